#pragma once

#include <absl/container/btree_set.h>

#include "cluster/apply/page_cache.h"
#include "cluster/apply/shard_protocol.h"
#include "common/redo/change_list.h"

namespace redoguard {

// Keeps changes of one shard's pages that are in neither the data files nor a dirty page. The current version
// of such a page is the stored one plus these changes, so it need not be cached, and a cached copy can be
// evicted without a write. A merge turns the changes into a dirty page.
class ChangeBuffer {
 public:
  enum class MergeState : uint8_t {
    kNotStarted,
    kLoadingToCache,  // The page will stay dirty for the rest of its period.
    kLoadingToWrite,  // The page will be written with its group.
  };
  struct Entry {
    Bytes changes;  // A change list.
    Scn first_scn;
    Scn combined_scn = kMaxScn;  // See HandoffPage.
    double first_clock = 0;      // PageWriter's clock at the first change.
    MergeState merge_state = MergeState::kNotStarted;
  };

  explicit ChangeBuffer(const ApplierSettings& settings)
      : max_size_(settings.change_buffer_size / settings.worker_count),
        io_page_count_(settings.io_page_count) {}

  // Valid until the next addition.
  [[nodiscard]] Entry* find_entry(PageId page_id) {
    const auto entry = entries_.find(page_id);
    return entry == entries_.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] bool is_full() const { return size_ >= max_size_; }
  // Of pages whose merge has not started, and of the others.
  [[nodiscard]] size_t get_waiting_count() const { return waiting_pages_.size(); }
  [[nodiscard]] size_t get_loading_count() const { return loading_pages_.size(); }
  // The oldest change; kMaxScn if there is none.
  [[nodiscard]] Scn get_first_scn() const;

  Entry& add_change(Scn scn, const PageChange& change, double clock);
  // `changes` precede those that the page already has.
  void add_inherited_changes(const HandoffPage& page, ByteSpan changes);
  void set_merge_state(PageId page_id, Entry& entry, MergeState state);
  void remove_entry(PageId page_id);
  // The page with the oldest change, if a merge is due. Like writes, merges proceed at the rate that empties
  // the buffer once per period of `clock`, and faster when it is almost full.
  [[nodiscard]] std::optional<PageId> find_due_page(double clock);

 private:
  using PageOrder = absl::btree_set<std::pair<Scn, PageId>>;  // By the first change.

  PageOrder& get_page_order(const Entry& entry) {
    return entry.merge_state == MergeState::kNotStarted ? waiting_pages_ : loading_pages_;
  }

  const uint64_t max_size_;
  const uint32_t io_page_count_;
  uint64_t size_ = 0;  // Memory, indexes included.
  absl::flat_hash_map<PageId, Entry> entries_;
  PageOrder waiting_pages_;
  PageOrder loading_pages_;
  double clock_ = 0;
  double credit_ = 0;  // The number of merges that the even rate allows now.
};

}  // namespace redoguard
