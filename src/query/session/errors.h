#pragma once

#include "query/program/statement_error.h"
#include "query/sql/types/sql_error.h"

namespace redoguard::sql::sqlstate {
inline constexpr std::string_view kTransactionResolutionUnknown = "08007";
inline constexpr std::string_view kActiveTransaction = "25001";
inline constexpr std::string_view kReadOnlyTransaction = "25006";
inline constexpr std::string_view kNoActiveTransaction = "25P01";
inline constexpr std::string_view kInFailedTransaction = "25P02";
inline constexpr std::string_view kInvalidStatementName = "26000";
inline constexpr std::string_view kInvalidAuthorization = "28000";
inline constexpr std::string_view kInvalidPassword = "28P01";
inline constexpr std::string_view kInvalidCursorName = "34000";
inline constexpr std::string_view kInvalidSavepoint = "3B001";
inline constexpr std::string_view kInvalidCatalogName = "3D000";
inline constexpr std::string_view kSerializationFailure = "40001";
inline constexpr std::string_view kDuplicateCursor = "42P03";
inline constexpr std::string_view kDuplicatePreparedStatement = "42P05";
inline constexpr std::string_view kTooManyConnections = "53300";
inline constexpr std::string_view kCannotChangeParameter = "55P02";
inline constexpr std::string_view kAdminShutdown = "57P01";
inline constexpr std::string_view kCannotConnectNow = "57P03";
inline constexpr std::string_view kInternalError = "XX000";
}  // namespace redoguard::sql::sqlstate

namespace redoguard {

namespace sqlstate = sql::sqlstate;

[[nodiscard]] inline sql::SqlError make_serialization_failure() {
  return {sqlstate::kSerializationFailure, "could not serialize access due to a concurrent transaction",
          "A result that this transaction has read has changed. It was not committed and can be retried."};
}

[[nodiscard]] inline sql::SqlError make_lock_loss_error() {
  return {sqlstate::kSerializationFailure,
          "could not serialize access because the transaction has lost its row locks",
          "The cause is a deadlock, row_lock_idle_timeout, or a change or outage of the instances. The "
          "transaction was not committed and can be retried."};
}

inline constexpr std::string_view kLockTimeoutReason = "canceling statement due to lock timeout";

// `reason` is the output of CommitOutcome::kCancelled.
[[nodiscard]] inline sql::SqlError make_cancellation_error(const std::string& reason) {
  return {reason == kLockTimeoutReason ? sqlstate::kLockNotAvailable : sqlstate::kQueryCanceled, reason};
}

// Ends the session with a FATAL response.
struct SessionTerminated {
  sql::SqlError error;
};

// Ends the session without a response.
struct ConnectionClosed {};

template <typename... Arguments>
[[noreturn]] void terminate_session(std::string_view code, fmt::format_string<Arguments...> format,
                                    Arguments&&... arguments) {
  throw SessionTerminated{sql::SqlError(code, fmt::format(format, std::forward<Arguments>(arguments)...))};
}

// pgJDBC and asyncpg prepare the statement again only if the error names this routine.
[[nodiscard]] inline sql::SqlError make_result_type_error() {
  return {sqlstate::kFeatureNotSupported,
          "cached plan must not change result type",
          {},
          {.routine = "RevalidateCachedQuery"}};
}

}  // namespace redoguard
