#pragma once

#include <algorithm>
#include <cstdint>

namespace redoguard {

// Decides whether a lookup that has missed the cache loads its page for later ones. If few pages are read
// again while they are cached and unchanged, that only burdens the applier, so only hits earn many fetches.
class PageFetchBudget {
 public:
  void record_hit() { credit_ = std::min(credit_ + kHitCredit, kMaxCredit); }
  // Returns whether to fetch the page.
  [[nodiscard]] bool record_miss() {
    if (++credit_ < kFetchCost) return false;
    credit_ -= kFetchCost;
    return true;
  }

 private:
  static constexpr uint32_t kFetchCost = 64;  // A miss earns 1.
  static constexpr uint32_t kHitCredit = 16;
  static constexpr uint32_t kMaxCredit = 4096 * kFetchCost;

  uint32_t credit_ = kMaxCredit;
};

}  // namespace redoguard
