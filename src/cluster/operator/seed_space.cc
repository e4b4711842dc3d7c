#include "cluster/operator/seed_space.h"

#include <deque>

#include "cluster/operator/segment_transfer.h"

namespace redoguard {
namespace {

Task<Result<uint64_t>> measure_target_segments(const SiteCopy& copy) {
  uint64_t size = 0;
  for (ListSegments request;;) {
    const Result<StoredRanges> stored = co_await copy.context.clients.send_storage_request(
        copy.site, request, copy.context.get_request_timeout());
    if (!stored) co_return tl::unexpected(stored.error());
    size += get_total_size(stored->ranges);
    if (!request.advance_past(*stored)) co_return size;
  }
}

// Stops once the result has reached `sufficient_size`.
Task<Result<uint64_t>> measure_target_pages(const SiteCopy& copy, uint64_t sufficient_size) {
  OperatorContext& context = copy.context;
  const PageId limit = copy.target.storage.page_limit;
  uint64_t size = 0;
  std::deque<Future<Result<PageRanges>>> listings;
  for (PageId start; size < sufficient_size && (start < limit || !listings.empty());) {
    for (; start < limit && listings.size() < context.settings.copy_batch_count;
         start.value += kMaxListedPageCount) {
      const ListStoredPages request{{start, std::min(limit, PageId{start.value + kMaxListedPageCount})}};
      listings.push_back(context.clients.send_request(copy.site, {}, Service::kPageStorage, request,
                                                      context.settings.request_timeout));
    }
    const Future<Result<PageRanges>> listing = listings.front();
    listings.pop_front();
    const Result<PageRanges> stored = co_await listing;
    if (!stored) co_return tl::unexpected(stored.error());
    for (const PageRange& range : stored->ranges) size += (range.end.value - range.start.value) * kPageSize;
    context.restart_timeout();
  }
  co_return size;
}

}  // namespace

// The source's other segments do not count, because it may retain them only for the target's old checkpoint.
Task<Result<>> check_seed_space(SiteCopy& copy) {
  uint64_t needed_size = copy.reader->get_verified_page_count() * kPageSize;
  if (const auto& measure_values = copy.options.table_checks.measure_values) {
    const Result<uint64_t> value_size = measure_values(copy.record.configuration.primary_site);
    // Damaged counters must not prevent a seed.
    if (!value_size && value_size.error().code != ErrorCode::kCorruption)
      co_return make_error(ErrorCode::kUnavailable, "{}", value_size.error().message);
    needed_size += value_size.value_or(0);
  }
  uint64_t available_size = copy.target.storage.free_disk_size;
  if (available_size >= needed_size) co_return Result<>();
  const Result<uint64_t> segment_size = co_await measure_target_segments(copy);
  if (!segment_size) co_return get_outcome(segment_size);
  available_size += *segment_size;
  if (available_size >= needed_size) co_return Result<>();
  const Result<uint64_t> page_size = co_await measure_target_pages(copy, needed_size - available_size);
  if (!page_size) co_return get_outcome(page_size);
  available_size += *page_size;
  if (available_size >= needed_size) co_return Result<>();
  co_return make_error(ErrorCode::kDiskFull,
                       "the database does not fit on the volume of site {}, so that site keeps its data: "
                       "needed_size={} available_size={}; add space, or free some on the primary",
                       copy.site, needed_size, available_size);
}

}  // namespace redoguard
