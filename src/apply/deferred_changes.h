#pragma once

#include <absl/container/btree_set.h>

#include "apply/change_list.h"
#include "apply/page_cache.h"
#include "apply/shard_protocol.h"

namespace redoguard {

// Keeps the changes of one shard's pages that are not loaded yet, so that apply continues without them. An
// entry of CachedPage::deferred_changes is that of a change list; above ShardContext::recovery_end_scn the
// record's dependency vector follows it.
class DeferredChanges {
 public:
  DeferredChanges(const ShardContext& context, size_t cache_capacity)
      : recovery_end_scn_(context.recovery_end_scn),
        max_size_(2 * context.settings.handoff_log_size / context.settings.worker_count),
        spare_page_count_(cache_capacity / 8),
        max_page_count_(spare_page_count_) {}

  // `page` is nullptr if it is not cached.
  [[nodiscard]] bool can_add_change(const CachedPage* page) const {
    return size_ < max_size_ && (has_changes(page) || first_scns_.size() < max_page_count_);
  }
  [[nodiscard]] static bool has_changes(const CachedPage* page) {
    return page != nullptr && !page->deferred_changes.empty();
  }

  void add_change(CachedPage& page, const ChangeReference& reference) {
    Bytes& changes = page.deferred_changes;
    const size_t previous_size = changes.size();
    if (changes.empty()) first_scns_.insert(reference.scn);
    append_listed_change(changes, reference.scn, reference.get_change());
    if (reference.scn > recovery_end_scn_) {
      changes.append(reference.get_dependencies(), sizeof(ScnVector));
    } else {
      // Recovery may defer every page that the predecessor had not written.
      max_page_count_ = first_scns_.size() + spare_page_count_;
    }
    size_ += changes.size() - previous_size;
  }

  // Removes the changes of `page` and calls `apply` with each change, its SCN and its dependency vector or
  // nullptr. If `apply` returns false, get_first_scn never passes these changes.
  template <typename Apply>
  void apply_changes(CachedPage& page, Apply apply) {
    const Bytes changes = std::exchange(page.deferred_changes, {});
    size_ -= changes.size();
    for (ByteSpan remaining = changes; !remaining.empty();) {
      const auto [scn, change] = take_listed_change(remaining);
      const char* dependencies = scn > recovery_end_scn_ ? remaining.data() : nullptr;
      if (dependencies != nullptr) remaining.remove_prefix(sizeof(ScnVector));
      if (!apply(change, scn, dependencies)) return;
    }
    first_scns_.erase(first_scns_.find(load_unaligned<Scn>(changes.data())));
    max_page_count_ = std::min(max_page_count_, first_scns_.size() + spare_page_count_);
  }

  // The oldest deferred change; kMaxScn if there is none.
  [[nodiscard]] Scn get_first_scn() const { return first_scns_.empty() ? kMaxScn : *first_scns_.begin(); }

 private:
  const Scn recovery_end_scn_;
  const uint64_t max_size_;
  const size_t spare_page_count_;
  size_t max_page_count_;
  uint64_t size_ = 0;
  absl::btree_multiset<Scn> first_scns_;  // One per page.
};

}  // namespace redoguard
