#pragma once

#include "common/base/bytes.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql {

struct Table;

// PostgreSQL's row lock modes, from the weakest to the strongest.
enum class LockStrength : uint8_t { kKeyShare, kShare, kNoKeyUpdate, kUpdate };

[[nodiscard]] constexpr bool are_conflicting(LockStrength left, LockStrength right) {
  return static_cast<int>(left) + static_cast<int>(right) >= static_cast<int>(LockStrength::kUpdate);
}

// Of several clauses for one table, the highest applies.
enum class LockWaitPolicy : uint8_t { kWait, kSkipLocked, kNoWait };

enum class UniqueKeyAccess : uint8_t { kInsert, kErase, kDuplicate };

// Only a change of a unique key makes another transaction wait.
[[nodiscard]] constexpr LockStrength get_lock_strength(UniqueKeyAccess access) {
  return access == UniqueKeyAccess::kDuplicate ? LockStrength::kKeyShare : LockStrength::kUpdate;
}

// Gets the locks that a statement needs.
class RowLockObserver {
 public:
  virtual ~RowLockObserver() = default;
  // For the rows that PostgreSQL would lock: those that the statement has written, and those that a locking
  // clause returns or skips by OFFSET.
  virtual void record_row_lock(const Table& table, ByteSpan key, LockStrength strength) = 0;
  // For a row that a statement of a function or trigger updates or deletes with RETURNING.
  virtual void record_returned_row_lock(const Table& table, ByteSpan key, LockStrength strength) {
    record_row_lock(table, key, strength);
  }
  // For a locking clause or an advisory lock.
  virtual void record_requested_lock(const Table& table, ByteSpan key, LockStrength strength) {
    record_row_lock(table, key, strength);
  }
  // Like record_requested_lock, but returns false instead if the statement would have to wait for that lock.
  [[nodiscard]] virtual bool try_row_lock(const Table& table, ByteSpan key, LockStrength strength) = 0;
  // Returns true only if try_row_lock would return false, and then has the same effect. It requests no lock.
  [[nodiscard]] virtual bool is_row_unavailable(const Table& /*table*/, ByteSpan /*key*/,
                                                LockStrength /*strength*/) {
    return false;
  }
  // `tree` is that of a unique index or of the table. A new primary key has only its row lock.
  virtual void record_unique_key(const Table& table, const TreeId& tree, ByteSpan key,
                                 UniqueKeyAccess access) = 0;
  // A statement below a VOLATILE function reads `table`, and must see all earlier writes of its transaction.
  virtual void record_volatile_read(const Table& /*table*/) {}
};

}  // namespace redoguard::sql
