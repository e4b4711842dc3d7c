#pragma once

// ProgramKind::kLockRows, which locks the rows that a statement has found on a snapshot.

#include "query/program/program.h"
#include "query/program/row_lock.h"

namespace redoguard {

struct LockRowsArguments {
  // As `savepoint_number`, for a program that only waits until the locks are available.
  static constexpr uint64_t kReleasedAtOnce = UINT64_MAX - 1;

  struct Row {
    ByteSpan key;
    sql::LockStrength strength{};
    std::optional<uint64_t> unique_tree_stamp;  // Set for the lock on a unique key of that tree.
  };

  ByteSpan table_name;
  TreeId tree;
  uint64_t savepoint_number = 0;
  std::vector<Row> rows;
  bool waits = true;  // False for the rows of SKIP LOCKED and NOWAIT.
};

struct LockRowsResult {
  Bytes digest;  // From digest_rows.
  // Not empty if the program does not wait, and one of its rows is unavailable. It has then locked nothing.
  // The list has further rows, so that the next attempt avoids them too.
  std::vector<UnavailableRow> unavailable_rows;
};

// Equal in two runs only if the table exists in both or neither, and the rows are equal. Throws like
// TreeStore.
[[nodiscard]] Bytes digest_rows(const LockRowsArguments& arguments, const RunContext& run);

// `held_lock_count` decides whether one lock on the table replaces those on its rows.
[[nodiscard]] std::vector<Lock> list_locks(const LockRowsArguments& arguments, size_t held_lock_count);

}  // namespace redoguard
