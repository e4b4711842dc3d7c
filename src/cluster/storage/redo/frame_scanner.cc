#include "cluster/storage/redo/frame_scanner.h"

namespace redoguard::storage {
namespace {

constexpr uint64_t kScanSize = kMebibyte;

// `bytes` are stored bytes from `start`, and may end inside a frame.
ValidFrames extract_valid_frames(const SharedBytes& bytes, DatabaseId database_id, StreamIndex stream,
                                 const StreamPosition& start, RedoOffset limit, FrameLayout layout) {
  StreamPosition end = start;
  std::vector<ByteSpan> frames;
  size_t total_size = 0;
  while (end.offset.value - start.offset.value < bytes.size()) {
    const ByteSpan rest = bytes.get_span().substr(end.offset.value - start.offset.value);
    const ByteSpan frame = rest.substr(0, load_unaligned<FrameHeader>(rest.data()).get_frame_size(layout));
    const Result<StreamPosition> frame_end = validate_frames(frame, database_id, stream, end, layout);
    if (!frame_end || frame_end->offset > limit) break;
    end = *frame_end;
    total_size += frames.emplace_back(frame).size();
  }
  if (layout == FrameLayout::kStored || frames.size() == 1) return {bytes.get_slice(0, total_size), end};
  Bytes output;
  output.reserve(total_size);
  for (const ByteSpan frame : frames) output += frame;
  return {SharedBytes(std::move(output)), end};
}

}  // namespace

FrameScanner::FrameScanner(const RedoContext& context, StreamIndex stream, FrameLayout layout)
    : FrameScanner(context, stream, layout, [&context, stream](RedoOffset offset, uint64_t size) {
        return context.segments.read_range(stream, offset, size);
      }) {}

Task<ValidFrames> FrameScanner::read_valid_frames(RedoOffset offset, RedoOffset limit,
                                                  uint64_t max_size) const {
  const RedoOffset end = std::min(limit, context_.segments.get_map().get_segment_end(offset));
  const uint64_t size =
      round_up(std::clamp<uint64_t>(max_size, 1, end.value - offset.value), kFrameAlignment);
  SharedBytes bytes = co_await read_range_(offset, size);
  if (bytes.empty()) co_return ValidFrames{};
  const auto header = load_unaligned<FrameHeader>(bytes.data());
  if (header.offset != offset || header.stream != stream_ ||
      uint64_t{header.records_size} + header.values_size > kMaxPayloadSize ||
      header.get_frame_size() > limit.value - offset.value) {
    co_return ValidFrames{};
  }
  const uint64_t first_frame_size = round_up(header.get_frame_size(layout_), kFrameAlignment);
  if (first_frame_size > size) bytes = co_await read_range_(offset, first_frame_size);
  const StreamPosition start{.offset = offset, .checksum = header.previous_checksum};
  const auto extract_frames = [bytes, start, limit, stream = stream_, layout = layout_,
                               database_id = context_.view.record.configuration.database_id] {
    return extract_valid_frames(bytes, database_id, stream, start, limit, layout);
  };
  const auto extraction = context_.run_checksum_function(bytes.size(), extract_frames);
  const ValidFrames valid = co_await extraction;
  co_return remove_dropped_frames(valid);
}

// They are valid in themselves if the disk has lost a truncation and the writes after it.
ValidFrames FrameScanner::remove_dropped_frames(const ValidFrames& valid) const {
  const StreamPosition tail = context_.get_tail(stream_);
  StreamPosition end;
  for (ByteSpan rest = valid.frames.get_span(); !rest.empty();) {
    const size_t kept_size = valid.frames.size() - rest.size();
    const FrameHeader header = take_frame(rest, layout_).header;
    if (context_.is_frame_dropped(header, header.offset < tail.offset ? tail.scn : kMaxScn))
      return {valid.frames.get_slice(0, kept_size), end};
    end = header.get_end_position();
  }
  return valid;
}

Task<ValidFrames> FrameScanner::read_next_frames(StreamPosition start, RedoOffset limit,
                                                 uint64_t max_size) const {
  ValidFrames valid = co_await read_valid_frames(start.offset, limit, max_size);
  if (valid.frames.empty() ||
      load_unaligned<FrameHeader>(valid.frames.data()).previous_checksum != start.checksum) {
    co_return ValidFrames{};
  }
  co_return valid;
}

Task<StreamPosition> FrameScanner::scan_frames(StreamPosition start, RedoOffset target,
                                               RedoOffset limit) const {
  StreamPosition position = start;
  while (position.offset < target) {
    const uint64_t max_size = std::min(kScanSize, target.value - position.offset.value);
    const ValidFrames valid = co_await read_next_frames(position, limit, max_size);
    if (valid.frames.empty()) break;
    position = valid.end;
  }
  co_return position;
}

}  // namespace redoguard::storage
