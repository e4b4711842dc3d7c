#include "cluster/storage/pages/page_deleter.h"

#include <spdlog/spdlog.h>

#include "cluster/storage/files/deallocation.h"

namespace redoguard::storage {
namespace {

// Nearby ranges share one request to the file system, which covers this many pages.
constexpr uint64_t kListingPageCount = uint64_t{1} << 16;
constexpr size_t kStepPageCount = 512;

}  // namespace

void PageDeleter::add_deletion(PageDeletion deletion) {
  waiting_deletion_ = std::move(deletion);
  waiting_writer_sequence_ = store_.get_writer_sequence();
  if (!is_running_) tasks_.start_task(run_deletions());
}

Task<> PageDeleter::run_deletions() {
  is_running_ = true;
  while (waiting_deletion_) {
    Task<> deletion = run_deletion(*std::exchange(waiting_deletion_, std::nullopt), waiting_writer_sequence_);
    co_await deletion;
  }
  is_running_ = false;
}

Task<std::vector<PageRange>> PageDeleter::find_allocated_ranges(const std::vector<PageRange>& ranges) {
  std::vector<PageRange> allocated_ranges;
  PageRange window;
  while (window.end < ranges.back().end) {
    window.start =
        std::max(window.end, std::ranges::upper_bound(ranges, window.end, {}, &PageRange::end)->start);
    if (window.start >= store_.get_files().get_page_limit()) break;
    window.end.value = window.start.value + kListingPageCount;
    const std::vector<PageRange> data_ranges = co_await store_.get_files().list_data_ranges(window);
    for (const PageRange& data : data_ranges) {
      for (auto range = std::ranges::upper_bound(ranges, data.start, {}, &PageRange::end);
           range != ranges.end() && range->start < data.end; ++range) {
        allocated_ranges.push_back({std::max(range->start, data.start), std::min(range->end, data.end)});
      }
    }
  }
  co_return allocated_ranges;
}

Task<> PageDeleter::run_deletion(PageDeletion deletion, uint64_t writer_sequence) {
  std::vector<PageRange> ranges = co_await find_allocated_ranges(deletion.pages);
  // A hole can be corruption too, after a lost write or a skipped change.
  const std::vector<PageRange> allocated_ranges = ranges;
  for (const PageId page_id : store_.get_invalid_pages().list_pages()) {
    if (contains_page(deletion.pages, page_id) && !contains_page(allocated_ranges, page_id))
      ranges.push_back({page_id, {page_id.value + 1}});
  }
  if (!ranges.empty())
    spdlog::info("deleting unused pages: scn={} range_count={}", deletion.scn, ranges.size());
  for (auto range = ranges.begin();
       range != ranges.end() && writer_sequence == store_.get_writer_sequence();) {
    if (permitted_scn_ < deletion.scn) {
      request_permission_(deletion.scn);
      co_await sleep_until(loop_, loop_.get_time() + settings_.maintenance_interval);
      continue;
    }
    std::vector<PageId> page_ids;
    while (range != ranges.end() && page_ids.size() < kStepPageCount) {
      page_ids.push_back({range->start.value++});
      if (range->start == range->end) ++range;
    }
    const TimePoint start_time = loop_.get_time();
    co_await store_.delete_pages(page_ids, deletion.scn);
    co_await pause_deallocation(loop_, start_time);
  }
}

}  // namespace redoguard::storage
