#pragma once

#include <algorithm>
#include <functional>
#include <span>

#include "common/base/identifiers.h"
#include "query/sql/functions/row_lock_observer.h"

namespace redoguard {

// The hash of a row, a leaf or a table, equal on all instances. A collision only makes a transaction wait.
using LockKey = uint64_t;

[[nodiscard]] inline LockKey get_table_key(ByteSpan table_name) { return std::hash<ByteSpan>()(table_name); }

[[nodiscard]] inline LockKey get_row_key(uint64_t tree_stamp, ByteSpan key) {
  constexpr uint64_t kGoldenRatioMultiplier = 0x9e3779b97f4a7c15;
  return std::hash<ByteSpan>()(key) + (tree_stamp + 1) * kGoldenRatioMultiplier;
}

// Of a primary key or an entry of a unique index. Unlike a row lock, its lock makes a duplicate wait.
[[nodiscard]] inline LockKey get_unique_lock_key(uint64_t tree_stamp, ByteSpan key) {
  return ~get_row_key(tree_stamp, key);
}

[[nodiscard]] inline LockKey get_leaf_key(PageId page_id) {
  return get_row_key(0, get_object_bytes(page_id));
}

enum class LockKind : uint8_t {
  kRow,          // Also on a unique key.
  kIntention,    // On a table whose rows are locked. Two of these never conflict.
  kTable,        // On all rows of a table.
  kReservation,  // On a row or a leaf, for a retry. It expires, and its owner does not notice that.
};

struct Lock {
  [[nodiscard]] static Lock make_reservation(LockKey key) {
    return {key, LockKind::kReservation, sql::LockStrength::kNoKeyUpdate};
  }

  LockKey key = 0;
  LockKind kind = LockKind::kRow;
  sql::LockStrength strength = sql::LockStrength::kUpdate;
  uint64_t savepoint_number = 0;  // Of the innermost savepoint when it was taken, or 0.
};

// A row that another transaction has locked, or gets next.
struct UnavailableRow {
  LockKey key = 0;
  sql::LockStrength strength{};
};

// The bounds of the savepoint numbers of some locks.
struct SavepointRange {
  [[nodiscard]] static SavepointRange from_locks(std::span<const Lock> locks) {
    SavepointRange range;
    for (const Lock& lock : locks) {
      if (lock.kind != LockKind::kReservation)
        range.merge_from({lock.savepoint_number, lock.savepoint_number});
    }
    return range;
  }
  [[nodiscard]] bool is_empty() const { return min_number > max_number; }
  void merge_from(const SavepointRange& other) {
    min_number = std::min(min_number, other.min_number);
    max_number = std::max(max_number, other.max_number);
  }

  uint64_t min_number = UINT64_MAX;
  uint64_t max_number = 0;
};

}  // namespace redoguard
