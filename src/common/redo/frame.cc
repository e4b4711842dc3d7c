#include "common/redo/frame.h"

#include "common/base/check.h"
#include "common/redo/frame_checksum.h"
#include "common/redo/record_compression.h"

namespace redoguard {
namespace {

void append_values(Bytes& frame, std::span<const ByteSpan> value_blocks) {
  const size_t checksum_offset = frame.size();
  frame.resize(checksum_offset + sizeof(uint32_t));
  for (const ByteSpan block : value_blocks) frame.append(block);
  store_unaligned(frame.data() + checksum_offset,
                  compute_crc32c(ByteSpan(frame).substr(checksum_offset + sizeof(uint32_t))));
}

// Returns nullptr if the first frame of `frames` is valid.
const char* find_frame_defect(ByteSpan frames, DatabaseId database_id, StreamIndex stream,
                              const StreamPosition& start, FrameLayout layout) {
  if (frames.size() < sizeof(FrameHeader)) return "incomplete header";
  const auto header = load_unaligned<FrameHeader>(frames.data());
  if (header.get_frame_size(layout) > frames.size()) return "incomplete frame";
  if (header.checksum != compute_frame_checksum(frames, header)) return "checksum mismatch";
  if (header.format_version != kFrameFormatVersion &&
      header.format_version != kCompressedFrameFormatVersion &&
      (header.format_version != 1 || header.values_size != 0))
    return "unsupported format version";
  if (header.database_id != database_id) return "frame of another database";
  if (header.stream != stream || header.offset != start.offset) return "frame of another thread or offset";
  if (header.previous_checksum != start.checksum) return "frame of another history";
  if (header.last_scn < start.scn) return "decreasing SCN";
  const ByteSpan values = take_frame(frames, layout).values;
  if (!values.empty() && compute_crc32c(values) != load_unaligned<uint32_t>(values.data() - sizeof(uint32_t)))
    return "value checksum mismatch";
  return nullptr;
}

}  // namespace

StreamPosition seal_frame(Bytes& frame, FrameHeader header, const StreamPosition& start,
                          std::span<const ByteSpan> value_blocks) {
  REDOGUARD_CHECK(header.last_scn >= start.scn);
  if (header.format_version != kCompressedFrameFormatVersion) header.format_version = kFrameFormatVersion;
  header.offset = start.offset;
  header.previous_checksum = start.checksum;
  const uint64_t records_size = frame.size() - sizeof(header);
  uint64_t values_size = 0;
  for (const ByteSpan block : value_blocks) values_size += block.size();
  REDOGUARD_CHECK(records_size <= UINT32_MAX && values_size <= UINT32_MAX, "records_size={} values_size={}",
                  records_size, values_size);
  header.records_size = static_cast<uint32_t>(records_size);
  header.values_size = static_cast<uint32_t>(values_size);
  frame.reserve(header.get_frame_size());
  if (values_size > 0) append_values(frame, value_blocks);
  store_unaligned(frame.data(), header);
  header.checksum = compute_frame_checksum(frame, header);
  store_unaligned(frame.data(), header.checksum);
  frame.resize(header.get_frame_size());
  return header.get_end_position();
}

Result<StreamPosition> validate_frames(ByteSpan frames, DatabaseId database_id, StreamIndex stream,
                                       const StreamPosition& start, FrameLayout layout) {
  StreamPosition position = start;
  while (!frames.empty()) {
    if (const char* defect = find_frame_defect(frames, database_id, stream, position, layout)) {
      return make_error(ErrorCode::kCorruption, "invalid redo: {}: thread={} offset={}", defect, stream + 1,
                        position.offset);
    }
    position = take_frame(frames, layout).header.get_end_position();
  }
  return position;
}

SharedBytes remove_frame_values(const SharedBytes& frames) {
  if (frames.empty()) return {};
  size_t frame_count = 0;
  size_t output_size = 0;
  for (ByteSpan remaining = frames.get_span(); !remaining.empty(); ++frame_count) {
    output_size += take_frame(remaining).header.get_frame_size(FrameLayout::kWithoutValues);
  }
  if (frame_count == 1 && 2 * output_size >= frames.size()) return frames.get_slice(0, output_size);
  Bytes output;
  output.reserve(output_size);
  for (ByteSpan remaining = frames.get_span(); !remaining.empty();) {
    const char* start = remaining.data();
    output.append(start, take_frame(remaining).header.get_frame_size(FrameLayout::kWithoutValues));
  }
  return SharedBytes(std::move(output));
}

}  // namespace redoguard
