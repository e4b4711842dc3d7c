#pragma once

#include <algorithm>
#include <cstdint>

namespace redoguard {

// Decides whether the lookups of one statement try the cached pages before the writer. An attempt costs the
// session about as much as the request to the writer that it may save, so it pays if at least half succeed.
class LookupPolicy {
 public:
  // After this many misses in a row, a statement has no credit.
  static constexpr uint32_t kMaxMissCount = 1024;
  // Without credit, one of this many lookups tries, so that the cache can fill and a change is noticed.
  static constexpr uint32_t kProbeInterval = 16;

  [[nodiscard]] bool should_try_cache() {
    return credit_ >= kMissCost || ++uncredited_count_ % kProbeInterval == 0;
  }
  // With `has_fetched_values` the statement has run twice, so the hit has only relieved the writer. Such
  // attempts pay if about 9 of 10 succeed.
  void record_hit(bool has_fetched_values) {
    credit_ = std::min(credit_ + (has_fetched_values ? 1 : kMissCost), kMaxCredit);
  }
  void record_miss() { credit_ -= std::min(credit_, kMissCost); }

 private:
  static constexpr uint32_t kMissCost = 8;
  static constexpr uint32_t kMaxCredit = kMaxMissCount * kMissCost;

  uint32_t credit_ = kMaxCredit;
  uint32_t uncredited_count_ = 0;
};

}  // namespace redoguard
