#pragma once

// The simulator's only use of the formats and executors in query/.

#include <variant>

#include "common/protocol/commit.h"

namespace redoguard {

struct SqlStatement {
  std::string text;
  std::vector<std::variant<uint64_t, std::string>> parameters;  // bigint in two's complement, or text.
};

struct SqlTransaction {
  std::vector<SqlStatement> statements;
  uint64_t owner_id = 0;          // Shared by a preview and its commit.
  bool is_preview = false;        // Reserves the rows that it reads, and rolls back.
  bool has_reservations = false;  // It is or follows a preview.
  bool is_short_read = false;
  bool allows_pending_change = false;  // See sql::ExecutionContext.
};

using SqlRow = std::vector<std::string>;  // In text format.

struct SqlResult {
  std::vector<std::vector<SqlRow>> statement_rows;  // Of each statement that succeeded.
  std::string error;                                // The SQLSTATE and the message.
  bool is_queued = false;                           // The program did not run, because of a reservation.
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

}  // namespace redoguard
