#pragma once

// A stream is a sequence of frames, byte-identical on every site. A frame is FrameHeader, zero or more
// complete records, the CRC32C of the values and the values if it has any, and zero padding up to
// kFrameAlignment, so that no write touches a block of an acknowledged frame. A frame with neither records
// nor values is a heartbeat.

#include "common/base/time.h"
#include "common/redo/record.h"

namespace redoguard {

inline constexpr uint32_t kFrameFormatVersion = 2;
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

// How frames follow each other in a buffer. Stream offsets always count the stored layout.
enum class FrameLayout : uint8_t {
  kStored,
  kWithoutValues,  // Has neither values nor padding, but keeps the CRC32C of the values.
};

struct FrameHeader {
  uint32_t checksum;  // CRC32C of the rest of the header, the records and the CRC32C of the values.
  uint32_t format_version;
  DatabaseId database_id;
  Epoch epoch;
  RedoOffset offset;
  Scn last_scn;
  WallTime time;  // The primary's clock when the frame was sealed.
  uint32_t previous_checksum;
  StreamIndex stream;
  uint32_t records_size;  // As stored.
  uint32_t values_size;   // 0 in version 1.

  [[nodiscard]] uint64_t get_frame_size(FrameLayout layout = FrameLayout::kStored) const {
    const uint64_t size = sizeof(FrameHeader) + records_size + (values_size > 0 ? sizeof(uint32_t) : 0);
    return layout == FrameLayout::kWithoutValues ? size : round_up(size + values_size, kFrameAlignment);
  }
  // The offset of the first byte of the values in the stream.
  [[nodiscard]] RedoOffset get_values_offset() const {
    return {offset.value + get_frame_size(FrameLayout::kWithoutValues)};
  }
  [[nodiscard]] StreamPosition get_end_position() const {
    return {{offset.value + get_frame_size()}, last_scn, checksum, time};
  }
};
static_assert(sizeof(FrameHeader) == 64);

struct Frame {
  FrameHeader header;
  ByteSpan stored_records;  // Possibly compressed; see extract_records.
  ByteSpan values;          // Empty in FrameLayout::kWithoutValues.
};

// `frame` holds sizeof(FrameHeader) reserved bytes and then the records. Appends `value_blocks`, without
// gaps between them, and the padding. Completes `header` and stores it; the caller sets database_id, epoch,
// stream, last_scn and time, and format_version after compress_records. The records and the values must each
// be smaller than 4 GiB.
StreamPosition seal_frame(Bytes& frame, FrameHeader header, const StreamPosition& start,
                          std::span<const ByteSpan> value_blocks = {});

// Checks that `frames` is whole frames that continue `start` with valid checksums, and returns their end.
// Does not parse the records.
[[nodiscard]] Result<StreamPosition> validate_frames(ByteSpan frames, DatabaseId database_id,
                                                     StreamIndex stream, const StreamPosition& start,
                                                     FrameLayout layout = FrameLayout::kStored);

// Converts `frames`, which passed validate_frames, from kStored to kWithoutValues. A single frame that is
// mostly records is not copied, so the result retains at most twice its size of `frames`.
[[nodiscard]] SharedBytes remove_frame_values(const SharedBytes& frames);

// Requires that `frames` is not empty and passed validate_frames.
[[nodiscard]] inline bool starts_with_heartbeat(ByteSpan frames) {
  const auto header = load_unaligned<FrameHeader>(frames.data());
  return header.records_size == 0 && header.values_size == 0;
}

// Removes the first frame from `frames`, which passed validate_frames, and returns it.
inline Frame take_frame(ByteSpan& frames, FrameLayout layout = FrameLayout::kStored) {
  const auto header = load_unaligned<FrameHeader>(frames.data());
  const ByteSpan records(frames.data() + sizeof(header), header.records_size);
  const ByteSpan values(frames.data() + header.get_frame_size(FrameLayout::kWithoutValues),
                        layout == FrameLayout::kWithoutValues ? 0 : header.values_size);
  frames.remove_prefix(header.get_frame_size(layout));
  return {header, records, values};
}

}  // namespace redoguard
