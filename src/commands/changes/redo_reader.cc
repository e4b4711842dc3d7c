#include "commands/changes/redo_reader.h"

#include <thread>

#include "commands/changes/blocking_hold.h"
#include "common/redo/record_compression.h"

namespace redoguard {
namespace {

constexpr Duration kStatusTimeout = 2s;
constexpr Duration kLateThreadTimeout = 1s;
constexpr Duration kStatusPollInterval = 10ms;
constexpr Duration kRepairTimeout = 4s;
constexpr Duration kRepairRetryInterval = 250ms;
constexpr uint64_t kReadSize = 4 * kMebibyte;

// The position before the first intact frame after the damaged one at `offset`, or `tail`.
Result<StreamPosition> find_damage_end(const RedoSource& source, StreamIndex stream, RedoOffset offset,
                                       const StreamPosition& tail) {
  SharedBytes blocks;
  for (offset.value += kFrameAlignment; offset < tail.offset; offset.value += kFrameAlignment) {
    if (blocks.empty()) {
      const Result<StreamBytes> stored =
          source.read_segment({stream, offset, std::min(tail.offset, RedoOffset{offset.value + kReadSize})});
      if (!stored) return tl::unexpected(stored.error());
      blocks = stored->bytes;
    }
    const auto header = load_unaligned<FrameHeader>(blocks.data());
    blocks = blocks.get_slice(kFrameAlignment);
    if (header.stream != stream || header.offset != offset) continue;
    const Result<FrameRange> range = source.read_frames(stream, offset).get();
    if (!range && range.error().code != ErrorCode::kCorruption) return tl::unexpected(range.error());
    if (!range || range->frames.empty()) continue;
    ByteSpan frames = range->frames.get_span();
    return extract_records(take_frame(frames, FrameLayout::kWithoutValues), range->frames)
        .map([&](const SharedBytes& records) {
          const Scn scn = records.empty() ? header.last_scn
                                          : Scn{load_unaligned<RecordHeader>(records.data()).scn.value - 1};
          return StreamPosition{offset, scn, header.previous_checksum, header.time};
        });
  }
  return tail;
}

}  // namespace

std::vector<SiteStorageStatus> fetch_storage_statuses(BlockingClient& client,
                                                      const std::vector<SiteTopology>& sites) {
  std::vector<std::future<Result<StorageStatus>>> responses;
  responses.reserve(sites.size());
  for (const SiteTopology& site : sites) {
    responses.push_back(client.start_request({site.name}, GetStorageStatus{}, kStatusTimeout));
  }
  std::vector<SiteStorageStatus> statuses;
  statuses.reserve(sites.size());
  for (size_t index = 0; index < sites.size(); ++index) {
    statuses.push_back({sites[index].name, responses[index].get()});
  }
  return statuses;
}

Result<RedoSource> open_site_redo(BlockingClient& client, const std::string& site, HoldScope scope,
                                  std::string_view reader_name) {
  const auto hold = std::make_shared<BlockingHold>(client, site);
  Result<StorageStatus> status = hold->acquire_hold(reader_name, scope, kToolRequestTimeout);
  if (!status) return tl::unexpected(status.error());
  if (status->view.record.configuration.stream_count == 0)
    return make_error(ErrorCode::kUnavailable, "site={} holds no database", site);
  RedoSource source{"site=" + site, std::move(*status)};
  source.read_frames = [&client, site, hold](StreamIndex stream, RedoOffset offset) {
    auto range = client.start_request(
        {site}, ReadFrames{stream, offset, kReadSize, FrameLayout::kWithoutValues}, kToolRequestTimeout);
    return std::async(std::launch::deferred, [hold, range = std::move(range)]() mutable {
      return hold->check_response(range.get());
    });
  };
  const DatabaseId database_id = source.status.view.record.configuration.database_id;
  source.read_page = [&client, site, database_id](PageId page_id) -> std::optional<Page> {
    const auto images = client.send_request({site}, ReadPages{{page_id}}, kToolRequestTimeout);
    if (!images || !validate_page(images->pages.get_span(), database_id, page_id)) return {};
    return load_unaligned<Page>(images->pages.data());
  };
  source.read_values = [&client, site, hold](const ReadValues& request) {
    return hold->check_response(
        client.send_request({site, {}, Service::kPageStorage}, request, kToolRequestTimeout));
  };
  source.fetch_status = [&client, site] {
    return client.send_request({site}, GetStorageStatus{}, kToolRequestTimeout);
  };
  source.read_segment = [&client, site, hold](const StreamRange& range) {
    return hold->check_response(
        client.send_request({site, {}, Service::kPageStorage}, ReadSegment{range}, kToolRequestTimeout));
  };
  return source;
}

Result<StreamBytes> retry_value_read(const std::function<Result<StreamBytes>()>& read_values,
                                     std::optional<TimePoint>& deadline) {
  for (;; std::this_thread::sleep_for(kRepairRetryInterval)) {
    Result<StreamBytes> values = read_values();
    if (values || values.error().code != ErrorCode::kUnavailable) return values;
    const TimePoint now = std::chrono::steady_clock::now();
    if (!deadline) deadline = now + kRepairTimeout;
    if (now >= *deadline) return values;
  }
}

Result<Scn> wait_for_late_threads(RedoSource& source) {
  const auto get_tail_scn = [](const StreamExtent& extent) { return extent.tail.scn; };
  const Scn end_scn = std::ranges::max(source.status.streams, {}, get_tail_scn).tail.scn;
  const TimePoint deadline = TimePoint::clock::now() + kLateThreadTimeout;
  while (std::ranges::any_of(source.status.streams,
                             [&](const StreamExtent& extent) { return extent.tail.scn < end_scn; }) &&
         TimePoint::clock::now() < deadline) {
    std::this_thread::sleep_for(kStatusPollInterval);
    Result<StorageStatus> status = source.fetch_status();
    if (!status) return tl::unexpected(status.error());
    source.status = std::move(*status);
  }
  return end_scn;
}

bool is_void_on_site(const MergedRecord& record, const StorageStatus& status) {
  ScnVector tail_scns;
  for (StreamIndex stream = 0; stream < status.streams.size(); ++stream)
    tail_scns[stream] = status.streams[stream].tail.scn;
  ByteSpan bytes = record.bytes;
  return record.is_void || !take_record(bytes).header.dependencies.is_covered_by(tail_scns);
}

Result<> read_merged_redo(const RedoSource& source, std::vector<StreamExtent> ranges,
                          const RecordVisitor& visitor, const DamageVisitor& damage_visitor) {
  std::vector<StreamPosition> starts;
  starts.reserve(ranges.size());
  for (const StreamExtent& range : ranges) starts.push_back(range.start);
  RedoMerger merger(source.status.view.record.configuration, starts, {});
  // Each stream is read one range ahead, so that the merge overlaps the round trips.
  std::vector<std::future<Result<FrameRange>>> reads(ranges.size());
  const auto start_read = [&](StreamIndex stream, RedoOffset offset) {
    if (offset < ranges[stream].tail.offset) reads[stream] = source.read_frames(stream, offset);
  };
  for (StreamIndex stream = 0; stream < ranges.size(); ++stream) start_read(stream, starts[stream].offset);
  while (true) {
    // Merging only the stream that holds back the watermark bounds the memory.
    std::optional<StreamIndex> next_stream;
    for (StreamIndex stream = 0; stream < ranges.size(); ++stream) {
      if (merger.get_queue_end(stream).offset >= ranges[stream].tail.offset) {
        merger.finish_stream(stream);
      } else if (!next_stream || merger.get_queue_end(stream).scn < merger.get_queue_end(*next_stream).scn) {
        next_stream = stream;
      }
    }
    while (const std::optional<MergedRecord> record = merger.take_next_record()) {
      const Result<bool> continues = visitor(*record);
      if (!continues) return tl::unexpected(continues.error());
      if (!*continues) return {};
    }
    if (!next_stream) return {};

    const Result<FrameRange> range = reads[*next_stream].get();
    if (!range && range.error().code == ErrorCode::kCorruption && damage_visitor) {
      const StreamPosition start = merger.get_queue_end(*next_stream);
      const Result<StreamPosition> end =
          find_damage_end(source, *next_stream, start.offset, ranges[*next_stream].tail);
      if (!end) return tl::unexpected(end.error());
      damage_visitor(*next_stream, start, *end);
      merger.skip_frames(*next_stream, *end);
      start_read(*next_stream, end->offset);
      continue;
    }
    if (!range) return tl::unexpected(range.error());
    if (range->frames.empty()) {
      return make_error(ErrorCode::kConflict, "the thread was truncated: {} thread={}", source.name,
                        *next_stream + 1);
    }
    if (Result<> result = merger.add_frames(*next_stream, range->frames); !result) return result;
    start_read(*next_stream, merger.get_queue_end(*next_stream).offset);
  }
}

}  // namespace redoguard
