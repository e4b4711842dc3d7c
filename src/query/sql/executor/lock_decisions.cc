#include "query/sql/executor/lock_decisions.h"

#include <algorithm>

#include "query/sql/table/table.h"

namespace redoguard::sql {
namespace {

// It uses the name of the table, because a tree that the transaction creates has another stamp in each run.
uint64_t hash_lock_request(const Table& table, ByteSpan key, LockStrength strength, LockWaitPolicy policy) {
  const std::array<uint64_t, 4> parts{std::hash<ByteSpan>()(table.name), std::hash<ByteSpan>()(key),
                                      static_cast<uint64_t>(strength), static_cast<uint64_t>(policy)};
  return std::hash<ByteSpan>()(get_object_bytes(parts));
}

}  // namespace

size_t LockDecisions::start_clause() {
  has_clause_ = recorded_.empty();
  return recorded_.empty() ? SIZE_MAX : recorded_.size() / sizeof(uint64_t);
}

bool LockDecisions::try_lock_row(RowLockObserver* observer, const Table& table, ByteSpan key,
                                 LockStrength strength, LockWaitPolicy policy) {
  const uint64_t hash = hash_lock_request(table, key, strength, policy);
  const bool skips_locked_rows = policy == LockWaitPolicy::kSkipLocked;
  if (recorded_.empty()) {
    const bool is_locked = observer == nullptr || observer->try_row_lock(table, key, strength);
    if (is_locked == skips_locked_rows) hashes_.push_back(hash);
    return is_locked;
  }
  const bool is_locked = is_recorded(hash) == skips_locked_rows;
  if (is_locked && observer != nullptr) observer->record_requested_lock(table, key, strength);
  return is_locked;
}

Bytes LockDecisions::encode_hashes() {
  std::vector<uint64_t> hashes = std::exchange(hashes_, {});
  std::ranges::sort(hashes);
  hashes.erase(std::ranges::unique(hashes).begin(), hashes.end());
  Bytes encoded;
  for (const uint64_t hash : hashes) encoded.append(get_object_bytes(hash));
  encoded.push_back('\0');
  return encoded;
}

bool LockDecisions::is_recorded(uint64_t hash) const {
  for (size_t begin = 0, end = recorded_.size() / sizeof(hash); begin < end;) {
    const size_t middle = begin + (end - begin) / 2;
    const auto middle_hash = load_unaligned<uint64_t>(recorded_.data() + middle * sizeof(hash));
    if (middle_hash == hash) return true;
    if (middle_hash < hash) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return false;
}

}  // namespace redoguard::sql
