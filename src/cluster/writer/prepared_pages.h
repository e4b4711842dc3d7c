#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/writer/page_ownership.h"

namespace redoguard {

// The pages that a sliced run has read without locks, and its early copies; see UnlockedPages. They are not
// evicted, but other transactions may change them and other instances may take them.
class PreparedPages {
 public:
  explicit PreparedPages(PageOwnership& ownership) : ownership_(ownership) {}

  [[nodiscard]] uint64_t get_size() const { return (retained_pages_.size() + copies_.size()) * kPageSize; }

  void retain_page(WriterPage& page) {
    if (!std::exchange(page.is_retained, true)) retained_pages_.push_back(&page);
  }

  void prepare_copy(PageId page_id) {
    const WriterPage* page = ownership_.find_page(page_id);
    if (page == nullptr || !page->is_readable()) return;
    Copy& copy = copies_[page_id];
    if (!copy.content) copy.content = allocate_page();
    *copy.content = *page->content;
    copy.scn = page->content->header.scn;
  }

  // nullptr unless there is a copy of the present content.
  [[nodiscard]] std::shared_ptr<Page> take_copy(const WriterPage& page) {
    const auto copy = copies_.find(page.page_id);
    if (copy == copies_.end() || copy->second.scn != page.content->header.scn) return nullptr;
    return std::move(copy->second.content);
  }

  void release_pages() {
    for (WriterPage* page : std::exchange(retained_pages_, {})) ownership_.end_retention(*page);
    copies_.clear();
  }

 private:
  struct Copy {
    std::shared_ptr<Page> content;
    Scn scn;  // That of `content`, which is no longer in the processor's cache when it is taken.
  };

  PageOwnership& ownership_;
  std::vector<WriterPage*> retained_pages_;
  absl::flat_hash_map<PageId, Copy> copies_;
};

}  // namespace redoguard
