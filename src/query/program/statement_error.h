#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "query/sql/types/sql_error.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql::sqlstate {
inline constexpr std::string_view kSnapshotTooOld = "72000";
}  // namespace redoguard::sql::sqlstate

namespace redoguard {

[[nodiscard]] inline bool is_data_dependent(const sql::SqlError& error) { return error.is_data_dependent(); }

// Runs `function` and returns the statement error that it threw, so that the caller can wait while handling
// it; a fiber must not wait inside a catch block.
template <typename Function>
[[nodiscard]] std::optional<sql::SqlError> capture_statement_error(Function&& function) {
  try {
    function();
    return std::nullopt;
  } catch (sql::SqlError& error) {
    return std::move(error);
  } catch (const TreeError& error) {
    if (error.get_code() == ErrorCode::kSnapshotTooOld)
      return sql::SqlError(sql::sqlstate::kSnapshotTooOld, "snapshot too old", error.what());
    const bool is_limit = error.get_code() == ErrorCode::kLimitExceeded;
    return sql::SqlError(is_limit ? sql::sqlstate::kProgramLimitExceeded : sql::sqlstate::kDataCorrupted,
                         error.what());
  }
}

}  // namespace redoguard
