#include "query/program/cached_page_run.h"

#include <algorithm>

namespace redoguard {
namespace {

constexpr size_t kMaxCachedRunPageCount = 64;
// About the time slice of a fiber.
constexpr size_t kMaxCachedRunWorkCount = 2048;
constexpr size_t kValueBytesPerWorkUnit = 128;

}  // namespace

const SnapshotPage* CachedPageRun::find_page(PageId page_id) {
  for (const auto& [loaded_id, page] : pages_) {
    if (loaded_id == page_id) return page.get();
  }
  if (pages_.size() == kMaxCachedRunPageCount) throw LimitExceeded{};
  SnapshotPagePointer page = source_.find_cached_page(page_id, commit_point_);
  if (!page && !missing_page_id_) missing_page_id_ = page_id;
  return pages_.emplace_back(page_id, std::move(page)).second.get();
}

const Page* CachedPageRun::read_hint(PageId page_id) {
  const SnapshotPage* page = find_page(page_id);
  return page != nullptr ? &page->page : nullptr;
}

const Page* CachedPageRun::read_page(PageId page_id) {
  const SnapshotPage* page = find_page(page_id);
  if (page == nullptr) return nullptr;
  if (std::ranges::count(read_page_ids_, page_id) == 0) {
    read_page_ids_.push_back(page_id);
    dependencies_.merge_from(page->dependencies);
  }
  return &page->page;
}

std::optional<ByteSpan> CachedPageRun::read_value(const ValueReference& reference) {
  for (const auto& [loaded_reference, value] : values_) {
    if (loaded_reference == reference) return value.get_span();
  }
  if (std::ranges::count(missing_values_, reference) == 0) {
    count_work(reference.size / kValueBytesPerWorkUnit);
    missing_values_.push_back(reference);
  }
  return std::nullopt;
}

void CachedPageRun::add_missing_values(std::vector<SharedBytes> values) {
  for (size_t index = 0; index < values.size(); ++index)
    values_.emplace_back(missing_values_[index], std::move(values[index]));
  missing_values_.clear();
  work_count_ = 0;
}

void CachedPageRun::count_work(size_t unit_count) {
  work_count_ += unit_count;
  if (work_count_ > kMaxCachedRunWorkCount) throw LimitExceeded{};
}

}  // namespace redoguard
