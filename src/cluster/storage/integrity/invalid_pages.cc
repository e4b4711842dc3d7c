#include "cluster/storage/integrity/invalid_pages.h"

#include <spdlog/spdlog.h>

#include "common/base/serialization.h"

namespace redoguard::storage {
namespace {

// A crash tears at most one batch of pages, so this many include corrupt ones.
constexpr size_t kMaxEntryCount = 8192;
constexpr size_t kMaxLoggedEntryCount = 16;

struct StoredPages {
  std::vector<PageId> page_ids;
  PageRange overflow_range;
};

}  // namespace

InvalidPages::InvalidPages(DiskClient& disk, const CorruptionReporter& reporter)
    : reporter_(reporter),
      file_(disk, "damaged-pages", encode_value(StoredPages{}).size() + kMaxEntryCount * sizeof(PageId),
            [this] {
              return encode_value(StoredPages{list_pages(), overflow_range_});
            }),
      search_finished_(disk.get_loop()) {}

std::vector<PageId> InvalidPages::list_pages() const {
  std::vector<PageId> page_ids;
  for (const auto& [page_id, entry] : entries_) page_ids.push_back(page_id);
  return page_ids;
}

std::vector<PageId> InvalidPages::list_corrupt_pages(PageId start, size_t max_count) const {
  std::vector<PageId> page_ids;
  for (auto entry = entries_.lower_bound(start); entry != entries_.end() && page_ids.size() < max_count;
       ++entry) {
    if (entry->second.is_reported) page_ids.push_back(entry->first);
  }
  return page_ids;
}

bool InvalidPages::is_unpinned(PageId page_id) const {
  return entries_.contains(page_id) && !pinned_page_ids_.contains(page_id);
}

Task<std::vector<PageId>> InvalidPages::load_pages() {
  const Bytes body = co_await file_.load_body();
  StoredPages stored = decode_value<StoredPages>(body).value();
  overflow_range_ = stored.overflow_range;
  report_overflow_range();
  for (const PageId page_id : stored.page_ids) entries_.try_emplace(page_id);
  co_return std::move(stored.page_ids);
}

void InvalidPages::enable_format_search(Scn recovery_end_scn, FormatSearch search_formats) {
  recovery_end_scn_ = recovery_end_scn;
  search_formats_ = std::move(search_formats);
}

void InvalidPages::set_checkpoint_scn(Scn scn) {
  checkpoint_scn_ = scn;
  for (auto& [page_id, entry] : entries_) report_entry(entry);
}

void InvalidPages::add_page(Corruption corruption) {
  const PageId page_id = corruption.page_id;
  if (!entries_.contains(page_id)) {
    if (entries_.size() == kMaxEntryCount) return extend_overflow_range(page_id);
    entries_.try_emplace(page_id);
    file_.schedule_write();
  }
  if (entries_[page_id].search_state != SearchState::kUnread) return;
  if (entries_.size() < kMaxLoggedEntryCount) spdlog::warn("{}", corruption.message);
  const bool may_be_torn = corruption.kind != CorruptionKind::kLostPageWrite;
  const bool needs_search = may_be_torn && checkpoint_scn_ < recovery_end_scn_;
  entries_[page_id] = {std::move(corruption), needs_search ? SearchState::kPending : SearchState::kFinished};
  if (!needs_search) return report_entry(entries_[page_id]);
  if (!is_searching_) tasks_.start_task(run_searches());
}

void InvalidPages::extend_overflow_range(PageId page_id) {
  const auto [start, end] = overflow_range_;
  PageRange range{page_id, {page_id.value + 1}};
  if (start < end) range = {std::min(start, range.start), std::max(end, range.end)};
  if (std::exchange(overflow_range_, range) == range) return;
  file_.schedule_write();
  report_overflow_range();
}

void InvalidPages::record_scan(PageRange range) {
  if (get_range_to_scan().start != range.start || get_range_to_scan().end < range.end) return;
  overflow_range_.start = range.end;
  if (overflow_range_.start == overflow_range_.end) file_.schedule_write();
  report_overflow_range();
}

void InvalidPages::record_valid_read(PageId page_id) {
  if (is_unpinned(page_id)) remove_page(page_id);
}

void InvalidPages::remove_page(PageId page_id) {
  pinned_page_ids_.erase(page_id);
  const auto entry = entries_.find(page_id);
  if (entry == entries_.end()) return;
  if (entry->second.is_reported) reporter_.remove_corruption(entry->second.corruption);
  entries_.erase(entry);
  file_.schedule_write();
}

void InvalidPages::remove_all_pages() {
  for (const auto& [page_id, entry] : std::exchange(entries_, {})) {
    if (entry.is_reported) reporter_.remove_corruption(entry.corruption);
  }
  overflow_range_ = {};
  report_overflow_range();
  file_.schedule_write();
}

Task<> InvalidPages::run_searches() {
  is_searching_ = true;
  while (true) {
    std::vector<PageId> page_ids;
    for (auto& [page_id, entry] : entries_) {
      if (entry.search_state != SearchState::kPending) continue;
      entry.search_state = SearchState::kRunning;
      page_ids.push_back(page_id);
    }
    if (page_ids.empty()) break;
    const Future<PageBatch> search = search_formats_(std::move(page_ids));
    PageBatch versions = co_await search;
    if (!versions.empty()) spdlog::info("recovery rewrites torn pages: page_count={}", versions.size());
    for (auto& [page_id, entry] : entries_) {
      if (entry.search_state != SearchState::kRunning) continue;
      entry.search_state = SearchState::kFinished;
      entry.formatted_version = std::move(versions[page_id]);
      report_entry(entry);
    }
    search_finished_.notify_all();
  }
  is_searching_ = false;
}

bool InvalidPages::is_torn(const Entry& entry) const {
  return !entry.formatted_version.empty() &&
         load_unaligned<PageHeader>(entry.formatted_version.data()).scn > checkpoint_scn_;
}

Task<SharedBytes> InvalidPages::find_formatted_version(PageId page_id) {
  while (true) {
    const auto entry = entries_.find(page_id);
    if (entry == entries_.end()) co_return SharedBytes();
    if (entry->second.search_state == SearchState::kFinished) {
      if (!is_torn(entry->second)) co_return SharedBytes();
      co_return entry->second.formatted_version;
    }
    co_await search_finished_.wait_for_notification();
  }
}

void InvalidPages::report_entry(Entry& entry) {
  const bool is_corrupt = entry.search_state == SearchState::kFinished && !is_torn(entry);
  if (std::exchange(entry.is_reported, is_corrupt) == is_corrupt) return;
  (is_corrupt ? reporter_.record_corruption : reporter_.remove_corruption)(entry.corruption);
}

void InvalidPages::report_overflow_range() {
  const auto [start, end] = overflow_range_;
  const Corruption corruption{CorruptionKind::kUnlistedPages,
                              fmt::format("damaged pages: start_page_id={} end_page_id={}", start, end)};
  (start < end ? reporter_.record_corruption : reporter_.remove_corruption)(corruption);
}

}  // namespace redoguard::storage
