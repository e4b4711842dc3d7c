#include "cluster/apply/redo_merger.h"

#include "common/redo/record_compression.h"

namespace redoguard {
namespace {

constexpr size_t kCacheLineSize = 64;
constexpr size_t kPrefetchSize = 4 * kCacheLineSize;

Scn get_first_scn(ByteSpan records) {
  return load_unaligned<Scn>(records.data() + offsetof(RecordHeader, scn));
}

Result<> validate_frame_content(ByteSpan records, Scn previous_scn, Scn last_scn) {
  if (auto valid = validate_records(records); !valid) return valid;
  while (!records.empty()) {
    const Scn scn = take_record(records).header.scn;
    if (scn <= previous_scn || scn > last_scn) {
      return make_error(ErrorCode::kCorruption,
                        "redo record outside the SCN range of its frame: scn={} previous_scn={} last_scn={}",
                        scn, previous_scn, last_scn);
    }
  }
  return {};
}

}  // namespace

RedoMerger::RedoMerger(ClusterConfiguration configuration, const std::vector<StreamPosition>& starts,
                       Scn merged_scn, MarkerVisitor on_skipped_marker)
    : configuration_(std::move(configuration)),
      streams_(starts.size()),
      skipped_scn_(merged_scn),
      merged_scn_(merged_scn),
      on_skipped_marker_(std::move(on_skipped_marker)) {
  for (size_t stream = 0; stream < starts.size(); ++stream) {
    streams_[stream].merged = streams_[stream].end = starts[stream];
  }
}

Result<> RedoMerger::add_frames(StreamIndex stream, SharedBytes frames) {
  if (frames.empty()) return {};
  StreamQueue& queue = streams_[stream];
  const auto end = validate_frames(frames.get_span(), configuration_.database_id, stream, queue.end,
                                   FrameLayout::kWithoutValues);
  if (!end) return tl::unexpected(end.error());
  Scn previous_scn = queue.end.scn;
  std::vector<QueuedFrame> added_frames;
  for (ByteSpan remaining = frames.get_span(); !remaining.empty();) {
    const Frame frame = take_frame(remaining, FrameLayout::kWithoutValues);
    if (frame.header.epoch > configuration_.epoch) {
      return make_error(ErrorCode::kConflict,
                        "frame of a later epoch: thread={} offset={} frame_epoch={} epoch={}", stream + 1,
                        frame.header.offset, frame.header.epoch, configuration_.epoch);
    }
    Result<SharedBytes> records = extract_records(frame, frames);
    if (!records) return tl::unexpected(records.error());
    if (auto valid = validate_frame_content(records->get_span(), previous_scn, frame.header.last_scn);
        !valid) {
      return make_error(ErrorCode::kCorruption, "{} thread={} offset={}", valid.error().message, stream + 1,
                        frame.header.offset);
    }
    previous_scn = frame.header.last_scn;
    added_frames.push_back({frame.header, std::move(*records)});
  }
  queue.end = *end;
  for (QueuedFrame& frame : added_frames) {
    queue.queued_size += frame.get_size();
    queue.later_frames.push_back(std::move(frame));
  }
  return {};
}

void RedoMerger::skip_record(StreamQueue& queue) const {
  const Record record = take_record(queue.records);
  const std::optional<PartMarker> marker = find_part_marker(record);
  if (marker && on_skipped_marker_ && (queue.cut == nullptr || queue.cut->is_record_kept(record.header)))
    on_skipped_marker_(queue.frame->header.stream, record.header.scn, *marker, queue.merged);
}

bool RedoMerger::seek_record(StreamQueue& queue, Scn limit_scn) const {
  while (queue.records.empty()) {
    if (queue.frame) {
      if (queue.frame->header.last_scn > limit_scn) return false;
      queue.merged = queue.frame->header.get_end_position();
      queue.queued_size -= queue.frame->get_size();
      queue.frame.reset();
    }
    if (queue.later_frames.empty()) return false;
    queue.frame = std::move(queue.later_frames.front());
    queue.later_frames.pop_front();
    queue.records = queue.frame->records.get_span();
    queue.cut = configuration_.find_cut(queue.frame->header.epoch);
    while (!queue.records.empty() && get_first_scn(queue.records) <= skipped_scn_) skip_record(queue);
  }
  return true;
}

std::optional<MergedRecord> RedoMerger::take_next_record(Scn limit_scn) {
  limit_scn = std::min(limit_scn, get_watermark());
  StreamQueue* next_queue = nullptr;
  Scn next_scn = limit_scn;
  for (StreamQueue& queue : streams_) {
    if (seek_record(queue, limit_scn) && get_first_scn(queue.records) <= next_scn) {
      next_queue = &queue;
      next_scn = get_first_scn(queue.records);
    }
  }
  merged_scn_ = std::max(merged_scn_, next_scn);
  if (next_queue == nullptr) return std::nullopt;
  const char* start = next_queue->records.data();
  const RecordHeader header = take_record(next_queue->records).header;
  const ByteSpan next_bytes = next_queue->records.substr(0, kPrefetchSize);
  for (size_t offset = 0; offset < next_bytes.size(); offset += kCacheLineSize)
    __builtin_prefetch(&next_bytes[offset]);
  return MergedRecord{.bytes = {start, header.size},
                      .scn = header.scn,
                      .stream = next_queue->frame->header.stream,
                      .is_void = next_queue->cut != nullptr && !next_queue->cut->is_record_kept(header),
                      .frame = &next_queue->frame->header,
                      .buffer = &next_queue->frame->records};
}

Scn RedoMerger::get_watermark() const {
  Scn watermark = kMaxScn;
  for (const StreamQueue& queue : streams_) {
    if (!queue.is_finished) watermark = std::min(watermark, queue.end.scn);
  }
  return watermark;
}

std::vector<StreamPosition> RedoMerger::get_merged_positions() const {
  std::vector<StreamPosition> positions;
  positions.reserve(streams_.size());
  for (const StreamQueue& queue : streams_) positions.push_back(queue.merged);
  return positions;
}

}  // namespace redoguard
