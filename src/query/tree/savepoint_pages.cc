#include "query/tree/savepoint_pages.h"

#include "common/base/check.h"

namespace redoguard {

const RunContext& SavepointPages::wrap_run(const RunContext& base) {
  base_ = &base;
  context_.row_observer = base.row_observer;
  return context_;
}

void SavepointPages::roll_back_level() {
  for (auto& [page_id, saved_page] : levels_.back()) {
    if (saved_page == nullptr) {
      pages_.erase(page_id);
    } else {
      pages_[page_id] = std::move(saved_page);
      --saved_page_count_;
    }
  }
  levels_.pop_back();
}

void SavepointPages::release_level() {
  PageMap released_level = std::move(levels_.back());
  levels_.pop_back();
  if (!levels_.empty()) levels_.back().merge(released_level);
  for (const auto& [page_id, saved_page] : released_level) saved_page_count_ -= saved_page != nullptr ? 1 : 0;
}

Page* SavepointPages::find_changed_page(PageId page_id) const {
  const auto found = pages_.find(page_id);
  return found == pages_.end() ? nullptr : found->second.get();
}

Page& SavepointPages::prepare_change(PageId page_id) {
  std::unique_ptr<Page>& page = pages_[page_id];
  if (!levels_.empty()) {
    const auto [saved, is_first_change] = levels_.back().try_emplace(page_id);
    if (is_first_change && page != nullptr) {
      saved->second = std::make_unique<Page>(*page);
      ++saved_page_count_;
    }
  }
  if (page == nullptr) page = std::make_unique<Page>();
  return *page;
}

const Page* SavepointPages::read_page(PageId page_id) {
  const Page* page = find_changed_page(page_id);
  return page != nullptr ? page : base_->pages.read_page(page_id);
}

const Page* SavepointPages::read_hint(PageId page_id) {
  const Page* page = find_changed_page(page_id);
  return page != nullptr ? page : base_->pages.read_hint(page_id);
}

const Page* SavepointPages::open_page_for_write(PageId page_id) {
  if (pages_.contains(page_id)) return &prepare_change(page_id);
  const Page* base_page = base_->pages.read_page(page_id);
  return base_page == nullptr ? nullptr : &(prepare_change(page_id) = *base_page);
}

void SavepointPages::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  Page* page = find_changed_page(page_id);
  REDOGUARD_CHECK(page != nullptr && (levels_.empty() || levels_.back().contains(page_id)) &&
                      offset + bytes.size() <= kPageBodySize,
                  "page_id={} offset={} size={}", page_id, offset, bytes.size());
  if (!bytes.empty()) std::memmove(page->body + offset, bytes.data(), bytes.size());
}

// A page that the overlay has allocated does not exist in the base run.
void SavepointPages::prefetch_pages(std::span<const PageId> page_ids) {
  std::vector<PageId> base_page_ids(page_ids.begin(), page_ids.end());
  std::erase_if(base_page_ids, [this](PageId page_id) { return pages_.contains(page_id); });
  base_->pages.prefetch_pages(base_page_ids);
}

}  // namespace redoguard
