#include "common/redo/frame.h"

#include "common/base/check.h"
#include "common/base/checksum.h"

namespace redoguard {
namespace {

uint32_t compute_frame_checksum(ByteSpan frame, uint64_t records_size) {
  return compute_crc32c(
      frame.substr(sizeof(uint32_t), sizeof(FrameHeader) - sizeof(uint32_t) + records_size));
}

// Returns nullptr if the first frame of `frames` is valid.
const char* find_frame_defect(ByteSpan frames, DatabaseId database_id, StreamIndex stream,
                              const StreamPosition& start) {
  if (frames.size() < sizeof(FrameHeader)) return "incomplete header";
  const auto header = load_unaligned<FrameHeader>(frames.data());
  if (header.records_size > frames.size() || header.get_frame_size() > frames.size())
    return "incomplete frame";
  if (header.checksum != compute_frame_checksum(frames, header.records_size)) return "checksum mismatch";
  if (header.format_version != kFrameFormatVersion) return "unsupported format version";
  if (header.database_id != database_id) return "frame of another database";
  if (header.stream != stream || header.offset != start.offset) return "frame of another thread or offset";
  if (header.previous_checksum != start.checksum) return "frame of another history";
  if (header.last_scn < start.scn) return "decreasing SCN";
  return nullptr;
}

}  // namespace

StreamPosition seal_frame(Bytes& frame, FrameHeader header, const StreamPosition& start) {
  REDOGUARD_CHECK(header.last_scn >= start.scn);
  header.format_version = kFrameFormatVersion;
  header.offset = start.offset;
  header.previous_checksum = start.checksum;
  header.records_size = frame.size() - sizeof(header);
  store_unaligned(frame.data(), header);
  header.checksum = compute_frame_checksum(frame, header.records_size);
  store_unaligned(frame.data(), header.checksum);
  frame.resize(header.get_frame_size());
  return header.get_end_position();
}

Result<StreamPosition> validate_frames(ByteSpan frames, DatabaseId database_id, StreamIndex stream,
                                       const StreamPosition& start) {
  StreamPosition position = start;
  while (!frames.empty()) {
    if (const char* defect = find_frame_defect(frames, database_id, stream, position)) {
      return make_error(ErrorCode::kCorruption, "invalid redo: {}: thread={} offset={}", defect, stream + 1,
                        position.offset);
    }
    position = take_frame(frames).header.get_end_position();
  }
  return position;
}

}  // namespace redoguard
