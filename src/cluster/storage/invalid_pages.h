#pragma once

#include "cluster/storage/page_files.h"

namespace redoguard::storage {

// The stored pages that a read found invalid, until they are written again. A page that redo after the
// checkpoint formats is *torn*: a crash interrupted its write, and recovery rewrites it. Any other is
// damaged.
class InvalidPages {
 public:
  // Returns the version that a format made, for those of the pages that are torn.
  using FormatSearch = std::function<Future<PageBatch>(std::vector<PageId>)>;

  // `on_change` runs when the result of describe_damage may have changed, except after a removal.
  InvalidPages(EventLoop& loop, std::function<void()> on_change)
      : on_change_(std::move(on_change)), search_finished_(loop) {}

  // Earlier processes wrote no page above `recovery_end_scn`, so none is torn once the checkpoint reaches it.
  void enable_format_search(Scn recovery_end_scn, FormatSearch search_formats);
  void set_checkpoint_scn(Scn scn);
  // Does nothing if the page is already known.
  void add_page(PageId page_id, std::string message, bool may_be_torn);
  void remove_page(PageId page_id) { entries_.erase(page_id); }
  void remove_all_pages() { entries_.clear(); }

  // Returns a version between the checkpoint and its page_scn_limit; empty unless the page is torn.
  Task<SharedBytes> find_formatted_version(PageId page_id);
  // Names one damaged page; empty if there is none.
  [[nodiscard]] std::string describe_damage() const;

 private:
  enum class SearchState : uint8_t { kPending, kRunning, kFinished };
  struct Entry {
    std::string message;
    SearchState search_state = SearchState::kPending;
    SharedBytes formatted_version;
  };

  [[nodiscard]] bool is_torn(const Entry& entry) const;
  Task<> run_searches();

  std::function<void()> on_change_;
  FormatSearch search_formats_;
  Scn recovery_end_scn_;
  Scn checkpoint_scn_;
  absl::btree_map<PageId, Entry> entries_;
  bool is_searching_ = false;
  Condition search_finished_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
