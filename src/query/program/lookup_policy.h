#pragma once

#include <algorithm>
#include <cstdint>

namespace redoguard {

// Decides whether the lookups of one statement try the cached pages before the writer. An attempt costs the
// session about as much as the request to the writer that it may save, so it pays if at least half succeed.
class LookupPolicy {
 public:
  static constexpr uint32_t kMaxCredit = 1024;
  // Without credit, one of this many lookups tries, so that the cache can fill and a change is noticed.
  static constexpr uint32_t kProbeInterval = 16;

  [[nodiscard]] bool should_try_cache() { return credit_ > 0 || ++uncredited_count_ % kProbeInterval == 0; }
  void record_hit() { credit_ = std::min(credit_ + 1, kMaxCredit); }
  void record_miss() { credit_ -= credit_ > 0 ? 1 : 0; }

 private:
  uint32_t credit_ = kMaxCredit;
  uint32_t uncredited_count_ = 0;
};

}  // namespace redoguard
