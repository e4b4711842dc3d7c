#pragma once

// Blocking libpq calls with timeouts, for opening connections and for everything except the measured load.

#include <libpq-fe.h>

#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string_view>
#include <tl/expected.hpp>

#include "commands/bench/settings.h"
#include "common/base/result.h"

namespace redoguard::bench {

using Clock = std::chrono::steady_clock;

struct LibpqDeleter {
  void operator()(PGconn* connection) const { PQfinish(connection); }
  void operator()(PGresult* result) const { PQclear(result); }
};
using Connection = std::unique_ptr<PGconn, LibpqDeleter>;
using QueryResult = std::unique_ptr<PGresult, LibpqDeleter>;

struct QueryError {
  std::string sqlstate;  // Empty if the connection failed or timed out.
  std::string message;
};
template <typename T = void>
using QueryOutcome = tl::expected<T, QueryError>;

[[nodiscard]] QueryError get_result_error(const PGresult* result);
[[nodiscard]] std::string_view get_text(const PGresult* result, int row, int column);
// 0 for NULL.
[[nodiscard]] int64_t get_integer(const PGresult* result, int row, int column);

// Call first on a thread that opens many connections. In libpq's SCRAM, each of the 4,096 iterations takes
// the locks of OpenSSL's library context, so threads that share one are slower together than one alone.
void use_private_openssl_context();
// The connection is in non-blocking mode.
[[nodiscard]] QueryOutcome<Connection> open_connection(const Endpoint& endpoint, Duration timeout,
                                                       const std::stop_token& stop_token = {});
// Returns the last result. `copy_data` is the input of a COPY FROM STDIN. After an error without a SQLSTATE
// the connection must be closed.
[[nodiscard]] QueryOutcome<QueryResult> execute_query(PGconn* connection, const std::string& query,
                                                      Duration timeout, std::string_view copy_data = {});
[[nodiscard]] QueryOutcome<bool> query_is_primary(PGconn* connection, Duration timeout);

// A session on whichever endpoint is a primary.
class PrimarySession {
 public:
  // The search for a primary starts at endpoints[first_endpoint_index % endpoints.size()].
  PrimarySession(const BenchSettings& settings, size_t first_endpoint_index);

  // Repeats `query`, reconnecting as needed, until it succeeds, fails with an error that is not transient, or
  // has failed for settings.recovery_timeout. It may therefore run more than once.
  [[nodiscard]] Result<QueryResult> execute(const std::string& query, std::string_view copy_data = {});
  // Of the last call of execute; empty if it succeeded or got no answer.
  [[nodiscard]] const std::string& get_last_sqlstate() const { return last_sqlstate_; }

 private:
  QueryOutcome<> connect_to_primary();

  const BenchSettings& settings_;
  size_t endpoint_index_;
  Connection connection_;
  std::string last_sqlstate_;
};

// Calls `task` with each index below `task_count`, on several sessions in parallel; stops at the first error.
// Each session takes consecutive indexes.
[[nodiscard]] Result<> run_parallel_tasks(const BenchSettings& settings, size_t task_count,
                                          const std::function<Result<>(PrimarySession&, size_t)>& task);

}  // namespace redoguard::bench
