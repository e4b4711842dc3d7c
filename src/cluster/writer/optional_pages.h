#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/redo/page.h"

namespace redoguard {

// The pages that a transaction has passed to RunControl::should_skip_optional_page.
class OptionalPages {
 public:
  // Returns whether a load of `page_id` has failed because of damage.
  bool add_page(PageId page_id) { return failure_counts_[page_id] > 0; }
  // Returns whether the transaction should run again, without `page_id`.
  bool record_damage(PageId page_id) {
    const auto entry = failure_counts_.find(page_id);
    return entry != failure_counts_.end() && ++entry->second <= kMaxFailureCount;
  }

 private:
  // The transaction loads the page again if another instance takes it before the format, or, without end, if
  // another of its statements requires the content.
  static constexpr uint32_t kMaxFailureCount = 8;

  absl::flat_hash_map<PageId, uint32_t> failure_counts_;
};

}  // namespace redoguard
