#include "cluster/operator/segment_transfer.h"

#include "cluster/operator/pending_writes.h"
#include "common/protocol/value_messages.h"

namespace redoguard {

SegmentSink make_site_segment_sink(OperatorContext& context, std::string site, uint64_t record_revision) {
  return [&context, site = std::move(site), record_revision](ValuePosition position, SharedBytes bytes) {
    const WriteSegment request{record_revision, position, std::move(bytes)};
    return context.clients.send_request(site, {}, Service::kPageStorage, request,
                                        context.settings.request_timeout);
  };
}

uint64_t get_total_size(std::span<const StreamRange> ranges) {
  uint64_t size = 0;
  for (const StreamRange& range : ranges) size += range.end.value - range.start.value;
  return size;
}

std::span<const StreamRange> take_ranges(std::span<const StreamRange>& ranges, uint64_t max_size) {
  size_t count = 0;
  for (uint64_t size = 0; count < ranges.size() && size < max_size; ++count)
    size += get_total_size(ranges.subspan(count, 1));
  return std::exchange(ranges, ranges.subspan(count)).first(count);
}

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

Task<Result<>> transfer_ranges(OperatorContext& context, const std::string& source_site,
                               std::span<const StreamRange> ranges, const SegmentSink& sink) {
  const OperatorSettings& settings = context.settings;
  std::deque<std::pair<ValuePosition, Future<Result<StreamBytes>>>> reads;
  PendingWrites writes;
  while (!ranges.empty() || !reads.empty() || !writes.empty()) {
    for (; !ranges.empty() && reads.size() < settings.copy_batch_count; ranges = ranges.subspan(1)) {
      const ReadSegment request{ranges.front()};
      reads.emplace_back(ValuePosition{request.range.stream, request.range.start},
                         context.clients.send_request(source_site, {}, Service::kPageStorage, request,
                                                      settings.request_timeout));
    }
    if (reads.empty() || writes.size() >= settings.copy_batch_count) {
      const Result<> outcome = co_await wait_for_oldest_write(context, writes);
      if (!outcome) co_return outcome;
      continue;
    }
    const auto read = reads.front();
    reads.pop_front();
    const Result<StreamBytes> response = co_await read.second;
    if (!response && response.error().code == ErrorCode::kNotFound) continue;
    if (!response) co_return get_outcome(response);
    writes.push_back(sink(read.first, response->bytes));
  }
  co_return Result<>();
}

}  // namespace redoguard
