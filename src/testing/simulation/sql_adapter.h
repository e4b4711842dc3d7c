#pragma once

// The simulator's only use of the formats and executors in query/.

#include <variant>

#include "common/protocol/engine.h"

namespace redoguard {

struct SqlStatement {
  std::string text;
  std::vector<std::variant<uint64_t, std::string>> parameters;  // bigint in two's complement, or text.
};

struct SqlTransaction {
  std::vector<SqlStatement> statements;
  uint64_t owner_id = 0;           // Shared by a locking read and its commit.
  bool is_locking_read = false;    // Locks the rows that it reads, and rolls back.
  bool needs_coordinator = false;  // It is or follows a locking read.
  bool is_point_lookup = false;
  bool allows_pending_change = false;  // See derive_change_id.
};

using SqlRow = std::vector<std::string>;  // In text format.

struct SqlResult {
  std::vector<std::vector<SqlRow>> statement_rows;  // Of each statement that succeeded.
  std::string error;                                // The SQLSTATE and the message.
  bool is_queued = false;                           // The program did not run, because of a row lock.
  uint64_t last_row_count = 0;
};

[[nodiscard]] std::unique_ptr<ProgramExecutor> create_sql_executor();
[[nodiscard]] SqlResult decode_sql_output(ByteSpan output);

// Submits a transaction through `send_request`, with as many requests as a session thread would need.
using RequestSender = std::function<void(CommitRequest, CommitCallback)>;
using SqlSubmitter =
    std::function<void(const SqlTransaction&, WallTime, RequestSender send_request, CommitCallback)>;
[[nodiscard]] SqlSubmitter create_sql_submitter();

// Runs read-only statements, and keeps their plans as a session thread does. The result is meaningless if the
// run is incomplete afterwards.
using SqlReader = std::function<SqlResult(const std::vector<SqlStatement>&, const RunContext&)>;
[[nodiscard]] SqlReader create_sql_reader();

// Runs a lookup on cached pages as a session does. `callback` gets nullopt if the lookup must run elsewhere.
void start_cached_lookup(Engine& engine, const SqlReader& reader, const std::vector<SqlStatement>& statements,
                         const std::function<void(std::optional<SqlResult>)>& callback);

}  // namespace redoguard
