#include "query/tree/snapshot_page_access.h"

#include "common/base/check.h"

namespace redoguard {

SnapshotPageAccess::SnapshotPageAccess(PageFetcher fetcher, StreamIndex stream_count, uint64_t random_seed,
                                       ValueFetcher value_fetcher)
    : fetcher_(std::move(fetcher)),
      value_fetcher_(std::move(value_fetcher)),
      context_{*this, *this, *this, *this, 0, stream_count},
      random_state_(random_seed) {
  // release_memory would drop prefetched pages in `recent_pages_` before a scan reaches them.
  page_read_ahead_.set_starter([fetch_pages = fetcher_](std::span<const PageId> page_ids) {
    return [pages = fetch_pages(page_ids)]() mutable { return std::move(pages); };
  });
}

const Page* SnapshotPageAccess::read_page(PageId page_id) {
  if (const Page* page = find_private_page(page_id)) return page;
  const SnapshotPage* shared = load_shared_page(page_id);
  if (shared == nullptr) return nullptr;
  dependencies_.merge_from(shared->dependencies);
  return &shared->page;
}

const Page* SnapshotPageAccess::read_hint(PageId page_id) {
  if (const Page* page = find_private_page(page_id)) return page;
  const SnapshotPage* shared = load_shared_page(page_id);
  return shared == nullptr ? nullptr : &shared->page;
}

const Page* SnapshotPageAccess::open_page_for_write(PageId page_id) {
  if (const Page* page = find_private_page(page_id)) return page;
  const Page* shared = read_page(page_id);
  if (shared == nullptr) return nullptr;
  return (private_pages_[page_id] = std::make_unique<Page>(*shared)).get();
}

const Page* SnapshotPageAccess::format_page(PageId page_id) {
  std::unique_ptr<Page>& page = private_pages_[page_id];
  if (page == nullptr) {
    page = std::make_unique<Page>();
  } else {
    *page = {};
  }
  return page.get();
}

void SnapshotPageAccess::write_bytes(PageId page_id, size_t offset, ByteSpan bytes) {
  const auto found = private_pages_.find(page_id);
  REDOGUARD_CHECK(found != private_pages_.end() && offset + bytes.size() <= kPageBodySize,
                  "page_id={} offset={} size={}", page_id, offset, bytes.size());
  std::memmove(found->second->body + offset, bytes.data(), bytes.size());
}

void SnapshotPageAccess::prefetch_pages(std::span<const PageId> page_ids) {
  std::vector<PageId> absent_ids;
  for (const PageId page_id : page_ids) {
    if (find_private_page(page_id) == nullptr && find_shared_page(page_id) == nullptr &&
        !page_read_ahead_.has_key(page_id)) {
      absent_ids.push_back(page_id);
    }
  }
  if (absent_ids.empty()) return;
  std::ranges::sort(absent_ids);
  absent_ids.erase(std::unique(absent_ids.begin(), absent_ids.end()), absent_ids.end());
  const uint64_t size = absent_ids.size() * kPageSize;
  page_read_ahead_.start_fetch(std::move(absent_ids), size);
}

std::optional<ByteSpan> SnapshotPageAccess::read_value(const ValueReference& reference) {
  if (const std::optional<ByteSpan> value = find_value(reference)) return value;
  if (const std::optional<SharedBytes> prefetched = value_read_ahead_.take_value(reference)) {
    add_value(reference, *prefetched);
  } else {
    fetch_values({&reference, 1});
  }
  const std::optional<ByteSpan> value = find_value(reference);
  if (!value) missing_values_.push_back(reference);
  return value;
}

void SnapshotPageAccess::prefetch_values(std::span<const ValueReference> references) {
  std::vector<ValueReference> absent_references;
  uint64_t size = 0;
  for (const ValueReference& reference : references) {
    if (find_value(reference) || value_read_ahead_.has_key(reference)) continue;
    absent_references.push_back(reference);
    size += reference.size;
  }
  if (absent_references.empty()) return;
  if (!value_read_ahead_.is_enabled()) return fetch_values(absent_references);
  value_read_ahead_.start_fetch(std::move(absent_references), size);
}

void SnapshotPageAccess::fetch_values(std::span<const ValueReference> references) {
  REDOGUARD_CHECK(value_fetcher_ != nullptr);
  const std::vector<SharedBytes> values = value_fetcher_(references);
  REDOGUARD_CHECK(values.size() == references.size(), "fetched={} requested={}", values.size(),
                  references.size());
  for (size_t index = 0; index < values.size(); ++index) add_value(references[index], values[index]);
}

void SnapshotPageAccess::add_value(const ValueReference& reference, const SharedBytes& value) {
  if (!value.empty() && recent_values_.emplace(reference, value).second) recent_value_size_ += value.size();
}

std::optional<ByteSpan> SnapshotPageAccess::find_value(const ValueReference& reference) {
  if (const auto found = recent_values_.find(reference); found != recent_values_.end())
    return found->second.get_span();
  const auto found = older_values_.find(reference);
  if (found == older_values_.end()) return std::nullopt;
  recent_value_size_ += reference.size;
  return (recent_values_[reference] = found->second).get_span();
}

bool SnapshotPageAccess::release_memory() {
  if (recent_pages_.size() < kGenerationPageCount && recent_value_size_ < kGenerationValueSize) return false;
  older_values_ = std::exchange(recent_values_, {});
  recent_value_size_ = 0;
  older_pages_ = std::exchange(recent_pages_, {});
  return true;
}

// SplitMix64.
uint64_t SnapshotPageAccess::generate_random() {
  uint64_t value = random_state_ += 0x9E3779B97F4A7C15;
  value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9;
  value = (value ^ (value >> 27)) * 0x94D049BB133111EB;
  return value ^ (value >> 31);
}

const Page* SnapshotPageAccess::find_private_page(PageId page_id) const {
  const auto found = private_pages_.find(page_id);
  return found == private_pages_.end() ? nullptr : found->second.get();
}

const SnapshotPage* SnapshotPageAccess::find_shared_page(PageId page_id) {
  if (const auto found = recent_pages_.find(page_id); found != recent_pages_.end())
    return found->second.get();
  const auto found = older_pages_.find(page_id);
  return found == older_pages_.end() ? nullptr : (recent_pages_[page_id] = found->second).get();
}

const SnapshotPage* SnapshotPageAccess::load_shared_page(PageId page_id) {
  if (const SnapshotPage* page = find_shared_page(page_id)) return page;
  if (missing_page_set_.contains(page_id)) return nullptr;
  SnapshotPagePointer page = page_read_ahead_.take_value(page_id).value_or(nullptr);
  if (page == nullptr) page = fetcher_({&page_id, 1}).at(0);
  if (page != nullptr) return (recent_pages_[page_id] = std::move(page)).get();
  missing_page_set_.insert(page_id);
  missing_pages_.push_back(page_id);
  return nullptr;
}

}  // namespace redoguard
