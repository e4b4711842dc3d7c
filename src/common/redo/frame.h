#pragma once

// A stream is a sequence of frames, byte-identical on every site. A frame is FrameHeader, zero or more
// complete records, and zero padding up to kFrameAlignment, so that no write touches a block of an
// acknowledged frame. A frame without records is a heartbeat.

#include "common/base/time.h"
#include "common/redo/record.h"

namespace redoguard {

inline constexpr uint32_t kFrameFormatVersion = 1;
inline constexpr size_t kFrameAlignment = 4096;
inline constexpr uint64_t kMaxRecordSize = 3 * kGibibyte;

// A frame boundary in a stream. The default value is the start of the stream.
struct StreamPosition {
  RedoOffset offset;
  Scn scn;  // Every record before `offset` has at most this SCN, every later record a higher one.
  uint32_t checksum = 0;  // Of the frame that ends at `offset`.
  WallTime time{};        // Of the frame that ends at `offset`.

  friend bool operator==(const StreamPosition&, const StreamPosition&) = default;
};

struct FrameHeader {
  uint32_t checksum;  // CRC32C of the rest of the header and the records.
  uint32_t format_version;
  DatabaseId database_id;
  Epoch epoch;
  RedoOffset offset;
  Scn last_scn;
  WallTime time;  // The primary's clock when the frame was sealed.
  uint32_t previous_checksum;
  StreamIndex stream;
  uint64_t records_size;

  [[nodiscard]] uint64_t get_frame_size() const {
    return round_up(sizeof(FrameHeader) + records_size, kFrameAlignment);
  }
  [[nodiscard]] StreamPosition get_end_position() const {
    return {{offset.value + get_frame_size()}, last_scn, checksum, time};
  }
};
static_assert(sizeof(FrameHeader) == 64);

struct Frame {
  FrameHeader header;
  ByteSpan records;
};

// `frame` holds sizeof(FrameHeader) reserved bytes and then the records. Completes `header` from them and
// from `start`, stores it and appends the padding. The caller sets database_id, epoch, stream, last_scn and
// time.
StreamPosition seal_frame(Bytes& frame, FrameHeader header, const StreamPosition& start);

// Checks that `frames` is whole frames that continue `start` with valid checksums, and returns their end.
// Does not parse the records.
[[nodiscard]] Result<StreamPosition> validate_frames(ByteSpan frames, DatabaseId database_id,
                                                     StreamIndex stream, const StreamPosition& start);

// Requires that `frames` is not empty and passed validate_frames.
[[nodiscard]] inline bool starts_with_heartbeat(ByteSpan frames) {
  return load_unaligned<FrameHeader>(frames.data()).records_size == 0;
}

// Removes the first frame from `frames`, which passed validate_frames, and returns it.
inline Frame take_frame(ByteSpan& frames) {
  const auto header = load_unaligned<FrameHeader>(frames.data());
  const ByteSpan records(frames.data() + sizeof(header), header.records_size);
  frames.remove_prefix(header.get_frame_size());
  return {header, records};
}

}  // namespace redoguard
