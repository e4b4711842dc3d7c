#pragma once

#include <absl/container/btree_set.h>

#include "cluster/storage/integrity/corruption_file.h"
#include "cluster/storage/pages/page_files.h"
#include "common/protocol/corruption.h"

namespace redoguard::storage {

// Forwards calls from the page loop to the CorruptionRegistry, in order.
struct CorruptionReporter {
  std::function<void(const Corruption&)> record_corruption;
  std::function<void(const Corruption&)> remove_corruption;
};

// The durable set of stored pages that a read found invalid, until they are rewritten or read intact. A page
// that redo after the checkpoint formats is *torn*: a crash interrupted its write, and recovery rewrites it.
// Any other is corrupt, and has an entry in the CorruptionRegistry.
class InvalidPages {
 public:
  // Returns the version that a format made, for those of the pages that are torn.
  using FormatSearch = std::function<Future<PageBatch>(std::vector<PageId>)>;

  InvalidPages(DiskClient& disk, const CorruptionReporter& reporter);

  // Returns the pages of the stored set. The caller reads each, which restores or removes its entry.
  Task<std::vector<PageId>> load_pages();
  Task<> wait_until_durable() { return file_.wait_until_durable(); }

  // Earlier processes wrote no page above `recovery_end_scn`, so none is torn once the checkpoint reaches it.
  void enable_format_search(Scn recovery_end_scn, FormatSearch search_formats);
  void set_checkpoint_scn(Scn scn);
  // Does nothing if the page is already known.
  void add_page(Corruption corruption);
  // An applier treats a page as corrupt for the rest of its session, so a valid read keeps a pinned entry.
  void pin_page(PageId page_id) { pinned_page_ids_.insert(page_id); }
  void unpin_all_pages() { pinned_page_ids_.clear(); }
  void record_valid_read(PageId page_id);
  void remove_page(PageId page_id);
  void remove_all_pages();
  [[nodiscard]] std::vector<PageId> list_pages() const;
  // Those that are not torn, from `start` on.
  [[nodiscard]] std::vector<PageId> list_corrupt_pages(PageId start, size_t max_count) const;
  [[nodiscard]] bool contains_page(PageId page_id) const { return entries_.contains(page_id); }
  // Whether the page is listed, and the current applier has not received it as invalid.
  [[nodiscard]] bool is_unpinned(PageId page_id) const;

  // Contains the invalid pages that exceeded the capacity of the set. Empty while the set has entries.
  [[nodiscard]] PageRange get_range_to_scan() const {
    return entries_.empty() ? overflow_range_ : PageRange{};
  }
  // The pages of `range`, a prefix of get_range_to_scan, have been read.
  void record_scan(PageRange range);

  // Returns a version between the checkpoint and its page_scn_limit; empty unless the page is torn.
  Task<SharedBytes> find_formatted_version(PageId page_id);

 private:
  enum class SearchState : uint8_t { kUnread, kPending, kRunning, kFinished };
  struct Entry {
    Corruption corruption;
    SearchState search_state = SearchState::kUnread;
    SharedBytes formatted_version;
    bool is_reported = false;
  };

  [[nodiscard]] bool is_torn(const Entry& entry) const;
  void report_entry(Entry& entry);
  void report_overflow_range();
  void extend_overflow_range(PageId page_id);
  Task<> run_searches();

  const CorruptionReporter& reporter_;
  FormatSearch search_formats_;
  Scn recovery_end_scn_;
  Scn checkpoint_scn_;
  absl::btree_map<PageId, Entry> entries_;
  absl::btree_set<PageId> pinned_page_ids_;  // Also those beyond the capacity of `entries_`.
  PageRange overflow_range_;
  CorruptionFile file_;
  bool is_searching_ = false;
  Condition search_finished_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
