#include "commands/exports/stored_pages.h"

#include "common/protocol/checkpoint_messages.h"
#include "query/collector/reference_scan.h"

namespace redoguard {
namespace {

constexpr size_t kRequestPageCount = 128;
constexpr size_t kMaxPendingRequestCount = 32;

}  // namespace

void visit_stored_page_ids(BlockingClient& client, const std::string& site,
                           std::span<const PageId> extra_page_ids,
                           const std::function<bool(std::span<const PageId>)>& visitor) {
  const PageId page_limit =
      get_value_or_throw(client.send_request({site}, GetStorageStatus{}, kToolRequestTimeout)).page_limit;
  for (PageId start; start < page_limit || !extra_page_ids.empty(); start.value += kMaxListedPageCount) {
    const ListStoredPages request{{start, {start.value + kMaxListedPageCount}}};
    const PageRanges stored = get_value_or_throw(client.send_request({site}, request, kToolRequestTimeout));
    std::vector<PageId> stored_ids;
    for (const PageRange& range : stored.ranges) {
      for (PageId page_id = range.start; page_id < range.end; ++page_id.value) stored_ids.push_back(page_id);
    }
    const size_t extra_count =
        std::ranges::lower_bound(extra_page_ids, request.range.end) - extra_page_ids.begin();
    std::vector<PageId> page_ids;
    std::ranges::set_union(stored_ids, extra_page_ids.first(extra_count), std::back_inserter(page_ids));
    extra_page_ids = extra_page_ids.subspan(extra_count);
    if (!visitor(page_ids)) return;
  }
}

std::vector<Scn> read_page_scns(BlockingClient& client, const std::string& site,
                                std::span<const PageId> page_ids) {
  const auto get_batch = [&](size_t index) {
    return page_ids.subspan(index, std::min(kRequestPageCount, page_ids.size() - index));
  };
  std::vector<Scn> scns;
  std::deque<std::future<Result<PageImages>>> responses;
  for (size_t requested_count = 0; scns.size() < page_ids.size(); responses.pop_front()) {
    for (; requested_count < page_ids.size() && responses.size() < kMaxPendingRequestCount;
         requested_count += kRequestPageCount) {
      const std::span batch = get_batch(requested_count);
      const ReadPages request{
          .page_ids = {batch.begin(), batch.end()}, .omits_unused_pages = true, .unchanged_scn = kMaxScn};
      responses.push_back(client.start_request({site, {}, Service::kPageStorage},
                                               BackgroundRead<ReadPages>{request}, kToolRequestTimeout));
    }
    const PageImages images = get_value_or_throw(responses.front().get());
    for (size_t valid_count = 0; const PageId page_id : get_batch(scns.size()))
      scns.push_back(contains_page(images.unchanged_pages, page_id) ? images.unchanged_scns.at(valid_count++)
                                                                    : Scn{});
  }
  return scns;
}

}  // namespace redoguard
