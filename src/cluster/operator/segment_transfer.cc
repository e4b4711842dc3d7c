#include "cluster/operator/segment_transfer.h"

#include "common/protocol/value_messages.h"

namespace redoguard {

Task<Result<std::vector<StreamRange>>> list_stored_ranges(OperatorContext& context, const std::string& site,
                                                          ValuePosition start,
                                                          std::vector<StreamPosition> ends) {
  const ListSegments request;
  const Result<StoredRanges> stored =
      co_await context.clients.send_storage_request(site, request, context.settings.request_timeout);
  if (!stored) co_return tl::unexpected(stored.error());
  const uint64_t max_size = uint64_t{context.settings.copy_batch_page_count} * kPageSize;
  std::vector<StreamRange> ranges;
  for (StreamRange range : stored->ranges) {
    if (range.stream < start.stream || range.stream >= ends.size()) continue;
    if (range.stream == start.stream) range.start = std::max(range.start, start.offset);
    range.end = std::min(range.end, ends[range.stream].offset);
    for (; range.start < range.end; range.start = ranges.back().end) {
      ranges.push_back(
          {range.stream, range.start, {std::min(range.start.value + max_size, range.end.value)}});
    }
  }
  co_return ranges;
}

Task<Result<>> transfer_ranges(OperatorContext& context, const SegmentTransfer& transfer,
                               std::span<const StreamRange> ranges) {
  const OperatorSettings& settings = context.settings;
  std::deque<std::pair<ValuePosition, Future<Result<StreamBytes>>>> reads;
  std::deque<Future<Result<EmptyResponse>>> writes;
  while (!ranges.empty() || !reads.empty() || !writes.empty()) {
    for (; !ranges.empty() && reads.size() < settings.copy_batch_count; ranges = ranges.subspan(1)) {
      const ReadSegment request{ranges.front()};
      reads.emplace_back(ValuePosition{request.range.stream, request.range.start},
                         context.clients.send_request(transfer.source_site, {}, Service::kPageStorage,
                                                      request, settings.request_timeout));
    }
    if (reads.empty() || writes.size() >= settings.copy_batch_count) {
      const auto write = writes.front();
      writes.pop_front();
      const Result<EmptyResponse> response = co_await write;
      if (!response) co_return get_outcome(response);
      context.restart_timeout();
      continue;
    }
    const auto read = reads.front();
    reads.pop_front();
    const Result<StreamBytes> response = co_await read.second;
    if (!response && response.error().code == ErrorCode::kNotFound) continue;
    if (!response) co_return get_outcome(response);
    const WriteSegment request{transfer.target_revision, read.first, response->bytes};
    writes.push_back(context.clients.send_request(transfer.target_site, {}, Service::kPageStorage, request,
                                                  settings.request_timeout));
  }
  co_return Result<>();
}

}  // namespace redoguard
