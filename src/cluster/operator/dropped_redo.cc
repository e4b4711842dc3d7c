#include "cluster/operator/dropped_redo.h"

#include "common/protocol/hold_client.h"
#include "common/redo/record_compression.h"

namespace redoguard {
namespace {

constexpr uint64_t kRedoReadSize = 4 * kMebibyte;

Result<> add_changed_pages(ByteSpan records, Scn common_scn, absl::btree_set<PageId>& page_ids) {
  if (Result<> validity = validate_records(records); !validity) return validity;
  while (!records.empty()) {
    Record record = take_record(records);
    while (record.header.scn > common_scn && !record.changes.empty()) {
      page_ids.insert(take_page_change(record.changes).header.page_id);
    }
  }
  return {};
}

bool is_common(const EpochCut& limit, StreamIndex stream, const StreamPosition& position) {
  return position.scn <= limit.kept.get_minimum(limit.ends.size()) &&
         position.offset <= limit.ends[stream].offset;
}

}  // namespace

Result<std::vector<StreamPosition>> find_common_starts(const std::string& site, const StorageStatus& storage,
                                                       const EpochCut& limit) {
  std::vector<StreamPosition> starts = storage.checkpoint.starts;
  for (StreamIndex stream = 0; stream < storage.streams.size(); ++stream) {
    if (!is_common(limit, stream, starts[stream])) starts[stream] = storage.streams[stream].start;
    if (!is_common(limit, stream, starts[stream])) {
      return make_error(ErrorCode::kNotFound, "site {} has recycled the redo after SCN {}", site,
                        limit.kept.get_minimum(limit.ends.size()));
    }
  }
  return starts;
}

Task<Result<DroppedRedo>> scan_dropped_redo(OperatorContext& context, const std::string& site,
                                            const StorageStatus& storage, const EpochCut& limit,
                                            const std::vector<StreamPosition>& starts,
                                            std::string_view reader_name) {
  const Scn common_scn = limit.kept.get_minimum(limit.ends.size());
  HoldClient hold(context.loop, site);
  const Result<StorageStatus> held_status =
      co_await hold.acquire_hold(reader_name, HoldScope::kRetainedRedo, context.settings.request_timeout);
  if (!held_status) co_return tl::unexpected(held_status.error());
  const auto is_retained = [](const StreamPosition& start, const StreamExtent& extent) {
    return start.offset >= extent.start.offset;
  };
  // The next attempt selects `starts` from a newer status.
  if (!std::ranges::equal(starts, held_status->streams, is_retained))
    co_return make_error(ErrorCode::kUnavailable, "site {} has recycled redo since its last status", site);
  DroppedRedo dropped;
  for (StreamIndex stream = 0; stream < storage.streams.size(); ++stream) {
    StreamPosition start = starts[stream];
    for (RedoOffset offset = start.offset; offset < storage.streams[stream].tail.offset;) {
      const ReadFrames request{stream, offset, kRedoReadSize};
      const Result<FrameRange> range =
          co_await context.clients.send_storage_request(site, request, context.settings.request_timeout);
      if (!range) co_return tl::unexpected(range.error());
      if (range->frames.empty()) co_return make_error(ErrorCode::kUnavailable, "the site's redo has changed");
      context.restart_timeout();
      offset.value += range->frames.size();
      for (ByteSpan frames = range->frames.get_span(); !frames.empty();) {
        const Frame frame = take_frame(frames);
        if (is_common(limit, stream, frame.header.get_end_position()))
          start = frame.header.get_end_position();
        const Result<SharedBytes> records = extract_records(frame, range->frames);
        if (!records) co_return tl::unexpected(records.error());
        const Result<> validity = add_changed_pages(records->get_span(), common_scn, dropped.page_ids);
        if (!validity) co_return tl::unexpected(validity.error());
      }
    }
    dropped.starts.push_back(start);
  }
  co_return dropped;
}

}  // namespace redoguard
