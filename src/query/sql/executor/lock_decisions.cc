#include "query/sql/executor/lock_decisions.h"

#include <algorithm>

#include "query/sql/executor/execution.h"
#include "query/sql/table/table.h"

namespace redoguard::sql {
namespace {

// It uses the name of the table, because a tree that the transaction creates has another stamp in each run.
uint64_t hash_lock_request(const Table& table, ByteSpan key, LockStrength strength, LockWaitPolicy policy) {
  const std::array<uint64_t, 4> parts{std::hash<ByteSpan>()(table.name), std::hash<ByteSpan>()(key),
                                      static_cast<uint64_t>(strength), static_cast<uint64_t>(policy)};
  return std::hash<ByteSpan>()(get_object_bytes(parts));
}

// No other request that is recorded waits.
uint64_t hash_visited_row(const Table& table, ByteSpan key) {
  return hash_lock_request(table, key, {}, LockWaitPolicy::kWait);
}

uint64_t combine_hashes(uint64_t first, uint64_t second) {
  const std::array parts{first, second};
  return std::hash<ByteSpan>()(get_object_bytes(parts));
}

// The inputs count because they can decide whether an expression reaches its call, as in `is_ready AND f()`.
uint64_t hash_site_visit(Execution& execution, const EffectSite& site, uint64_t row_hash) {
  uint64_t hash = combine_hashes(row_hash, site.id);
  execution.add_cost(site.input_registers.size() * WorkMeter::kOperandCost);
  for (const size_t index : site.input_registers) {
    const Value value = execution.buffers.row[index];
    hash = combine_hashes(hash, value.is_null() ? 0 : 1);
    if (value.is_null()) continue;
    if (!value.is_integer()) execution.add_cost(value.get_size());
    hash = combine_hashes(hash, value.is_integer() ? static_cast<uint64_t>(value.get_integer())
                                                   : std::hash<ByteSpan>()(value.get_bytes()));
  }
  return hash;
}

}  // namespace

size_t LockDecisions::start_clause() {
  has_clause_ = recorded_.empty();
  return recorded_.empty() || has_recorded_flag(kRequiresFullScan) ? SIZE_MAX
                                                                   : recorded_.size() / sizeof(uint64_t);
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

bool LockDecisions::visit_row(Execution& execution, const EffectSite& site, const Table& table, ByteSpan key,
                              LockStrength strength) {
  current_visit.reset();
  // A locked row is verified like that of any other locking clause.
  if (is_recorded(hash_lock_request(table, key, strength, LockWaitPolicy::kSkipLocked))) return true;
  const uint64_t row_hash = hash_visited_row(table, key);
  const uint64_t site_hash = hash_site_visit(execution, site, row_hash);
  current_visit = site_hash;
  if (!recorded_.empty()) return is_recorded(site_hash);
  // A join or a loop can visit a row many times.
  if (hashes_.size() + 2 > hashes_.capacity()) {
    remove_duplicate_hashes();
    hashes_.reserve(2 * hashes_.size());
  }
  hashes_.push_back(row_hash);  // For is_row_skipped.
  hashes_.push_back(site_hash);
  flags_ |= kHasVisitedRows;
  return true;
}

void LockDecisions::verify_write() {
  if (!current_visit) return;
  const uint64_t hash = combine_hashes(*current_visit, UINT64_MAX);
  if (recorded_.empty()) {
    if (hashes_.empty() || hashes_.back() != hash) hashes_.push_back(hash);
  } else if (!is_recorded(hash)) {
    SqlError error("40001", "a function would write for a row that SKIP LOCKED has not claimed");
    error.is_raised = true;  // So it counts as a changed result of the statement.
    throw std::move(error);
  }
}

bool LockDecisions::is_row_skipped(RowLockObserver* observer, const Table& table, ByteSpan key,
                                   LockStrength strength) const {
  if (recorded_.empty()) return observer != nullptr && observer->is_row_unavailable(table, key, strength);
  return !has_recorded_flag(kRequiresFullScan) &&
         !is_recorded(hash_lock_request(table, key, strength, LockWaitPolicy::kSkipLocked)) &&
         !(has_recorded_flag(kHasVisitedRows) && is_recorded(hash_visited_row(table, key)));
}

void LockDecisions::remove_duplicate_hashes() {
  std::ranges::sort(hashes_);
  hashes_.erase(std::ranges::unique(hashes_).begin(), hashes_.end());
}

Bytes LockDecisions::encode_hashes() {
  remove_duplicate_hashes();
  const std::vector<uint64_t> hashes = std::exchange(hashes_, {});
  Bytes encoded;
  for (const uint64_t hash : hashes) encoded.append(get_object_bytes(hash));
  encoded.push_back(static_cast<char>(flags_));
  return encoded;
}

bool LockDecisions::is_recorded(uint64_t hash) const {
  const auto get_hash = [this](size_t index) {
    return load_unaligned<uint64_t>(recorded_.data() + index * sizeof(uint64_t));
  };
  size_t count = recorded_.size() / sizeof(hash);
  if (count == 0) return false;
  // A binary search without a branch on the comparison, which is unpredictable for hashes.
  size_t index = 0;
  for (; count > 1; count -= count / 2) index += get_hash(index + count / 2) <= hash ? count / 2 : 0;
  return get_hash(index) == hash;
}

}  // namespace redoguard::sql
