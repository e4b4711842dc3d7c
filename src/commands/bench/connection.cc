#include "commands/bench/connection.h"

#include <absl/strings/ascii.h>
#include <openssl/crypto.h>
#include <poll.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>

#include "commands/bench/payment.h"
#include "common/tls/tls_context.h"

namespace redoguard::bench {
namespace {

constexpr Duration kPrimarySearchTimeout = 2s;
constexpr Duration kStatementTimeout = 120s;
constexpr size_t kParallelSessionCount = 8;

tl::unexpected<QueryError> make_connection_error(PGconn* connection) {
  return tl::unexpected(QueryError{"", std::string(absl::StripAsciiWhitespace(PQerrorMessage(connection)))});
}

QueryOutcome<> wait_for_socket(PGconn* connection, short events, TimePoint deadline,
                               const std::stop_token& stop_token = {}) {
  pollfd descriptor{.fd = PQsocket(connection), .events = events};
  if (descriptor.fd < 0) return make_connection_error(connection);
  while (Clock::now() < deadline && !stop_token.stop_requested()) {
    if (poll(&descriptor, 1, 20) > 0) return {};
  }
  return tl::unexpected(
      QueryError{"", fmt::format("timeout on {}:{}", PQhost(connection), PQport(connection))});
}

// Sends buffered output and receives input until PQgetResult does not block.
QueryOutcome<> wait_for_result(PGconn* connection, TimePoint deadline) {
  while (true) {
    const int flush_status = PQflush(connection);
    if (flush_status < 0) return make_connection_error(connection);
    if (flush_status == 0 && PQisBusy(connection) == 0) return {};
    if (auto ready = wait_for_socket(connection, flush_status == 0 ? POLLIN : POLLIN | POLLOUT, deadline);
        !ready) {
      return ready;
    }
    if (PQconsumeInput(connection) == 0) return make_connection_error(connection);
  }
}

bool is_transient(const QueryError& error) {
  const ErrorClass error_class = classify_error(error.sqlstate);
  // libpq reports no SQLSTATE for a failed connection attempt.
  const bool is_login_failure = error.message.find("password") != std::string::npos ||
                                error.message.find("does not exist") != std::string::npos;
  return error_class != ErrorClass::kUnexpected && error_class != ErrorClass::kDuplicateKey &&
         !is_login_failure;
}

}  // namespace

QueryError get_result_error(const PGresult* result) {
  const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
  return {
      sqlstate != nullptr ? sqlstate : "",
      std::string(absl::StripAsciiWhitespace(message != nullptr ? message : PQresultErrorMessage(result)))};
}

std::string_view get_text(const PGresult* result, int row, int column) {
  return {PQgetvalue(result, row, column), static_cast<size_t>(PQgetlength(result, row, column))};
}

int64_t get_integer(const PGresult* result, int row, int column) {
  return std::strtoll(PQgetvalue(result, row, column), nullptr, 10);
}

void use_private_openssl_context() {
  // Never freed: connections that refer to a context outlive its thread.
  static auto* const contexts = new std::vector<OSSL_LIB_CTX*>();
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  OSSL_LIB_CTX_set0_default(contexts->emplace_back(create_tls_library()));
}

QueryOutcome<Connection> open_connection(const Endpoint& endpoint, Duration timeout,
                                         const std::stop_token& stop_token) {
  const std::string port = std::to_string(endpoint.port);
  const std::array<const char*, 5> keywords{"host", "port", "gssencmode", "fallback_application_name",
                                            nullptr};
  const std::array<const char*, 5> values{endpoint.host.c_str(), port.c_str(), "disable", "redoguard bench",
                                          nullptr};
  const TimePoint deadline = Clock::now() + timeout;
  Connection connection(PQconnectStartParams(keywords.data(), values.data(), 0));
  for (auto status = PGRES_POLLING_WRITING; status != PGRES_POLLING_OK;
       status = PQconnectPoll(connection.get())) {
    if (status == PGRES_POLLING_FAILED) return make_connection_error(connection.get());
    const short events = status == PGRES_POLLING_READING ? POLLIN : POLLOUT;
    if (auto ready = wait_for_socket(connection.get(), events, deadline, stop_token); !ready) {
      return tl::unexpected(ready.error());
    }
  }
  PQsetnonblocking(connection.get(), 1);
  PQsetNoticeProcessor(
      connection.get(), [](void*, const char*) {}, nullptr);
  return connection;
}

QueryOutcome<QueryResult> execute_query(PGconn* connection, const std::string& query, Duration timeout,
                                        std::string_view copy_data) {
  const TimePoint deadline = Clock::now() + timeout;
  if (PQsendQuery(connection, query.c_str()) == 0) return make_connection_error(connection);
  QueryOutcome<QueryResult> outcome;
  while (true) {
    if (auto ready = wait_for_result(connection, deadline); !ready) return tl::unexpected(ready.error());
    QueryResult result(PQgetResult(connection));
    if (!result) return outcome;
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_COPY_IN) {
      if (PQputCopyData(connection, copy_data.data(), static_cast<int>(copy_data.size())) != 1 ||
          PQputCopyEnd(connection, nullptr) != 1) {
        return make_connection_error(connection);
      }
    } else if (status == PGRES_FATAL_ERROR) {
      outcome = tl::unexpected(get_result_error(result.get()));
    } else if (outcome) {
      outcome = std::move(result);
    }
  }
}

QueryOutcome<bool> query_is_primary(PGconn* connection, Duration timeout) {
  return execute_query(connection, "SELECT pg_is_in_recovery()", timeout).map([](const QueryResult& result) {
    return get_text(result.get(), 0, 0) == "f";
  });
}

PrimarySession::PrimarySession(const BenchSettings& settings, size_t first_endpoint_index)
    : settings_(settings), endpoint_index_(first_endpoint_index) {}

QueryOutcome<> PrimarySession::connect_to_primary() {
  QueryError error{"", "every endpoint is a standby"};
  for (size_t attempt = 0; attempt < settings_.endpoints.size(); ++attempt, ++endpoint_index_) {
    auto connection = open_connection(settings_.endpoints[endpoint_index_ % settings_.endpoints.size()],
                                      kPrimarySearchTimeout);
    const QueryOutcome<bool> is_primary = connection
                                              ? query_is_primary(connection->get(), kPrimarySearchTimeout)
                                              : tl::unexpected(connection.error());
    if (is_primary.value_or(false)) {
      connection_ = std::move(*connection);
      return {};
    }
    if (!is_primary) error = is_primary.error();
  }
  return tl::unexpected(error);
}

Result<QueryResult> PrimarySession::execute(const std::string& query, std::string_view copy_data) {
  std::optional<TimePoint> deadline;
  while (true) {
    auto result = (connection_ ? QueryOutcome<>() : connect_to_primary()).and_then([&] {
      return execute_query(connection_.get(), query, kStatementTimeout, copy_data);
    });
    last_sqlstate_ = result ? "" : result.error().sqlstate;
    if (result) return std::move(*result);
    const QueryError& error = result.error();
    if (!deadline) deadline = Clock::now() + settings_.recovery_timeout;
    if (!is_transient(error) || Clock::now() >= *deadline) {
      return make_error(error.sqlstate == "23505" ? ErrorCode::kConflict : ErrorCode::kUnavailable,
                        "query \"{:.80}\" failed: {}{}{}", query, error.sqlstate,
                        error.sqlstate.empty() ? "" : " ", error.message);
    }
    if (classify_error(error.sqlstate) != ErrorClass::kConflict) {
      connection_.reset();
      std::this_thread::sleep_for(50ms);
    }
  }
}

Result<> run_parallel_tasks(const BenchSettings& settings, size_t task_count,
                            const std::function<Result<>(PrimarySession&, size_t)>& task) {
  const size_t session_count = std::min(kParallelSessionCount, task_count);
  std::atomic<bool> has_failed = false;
  Result<> first_error;
  std::vector<std::jthread> threads;
  threads.reserve(session_count);
  for (size_t session_index = 0; session_index < session_count; ++session_index) {
    threads.emplace_back([&, session_index] {
      // Spreads the sessions over the first four endpoints, which normally are the primary's instances.
      PrimarySession session(settings, session_index % 4);
      const size_t end_index = task_count * (session_index + 1) / session_count;
      for (size_t index = task_count * session_index / session_count; index < end_index && !has_failed;
           ++index) {
        if (Result<> result = task(session, index); !result && !has_failed.exchange(true))
          first_error = result;
      }
    });
  }
  threads.clear();
  return first_error;
}

}  // namespace redoguard::bench
