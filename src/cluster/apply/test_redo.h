#pragma once

// For tests and the benchmark: builds records and frames.

#include <vector>

#include "common/redo/record_compression.h"

namespace redoguard {

inline constexpr DatabaseId kTestDatabaseId{77};

class RecordBuilder {
 public:
  RecordBuilder(Scn scn, const ScnVector& dependencies)
      : bytes_(get_object_bytes(RecordHeader{sizeof(RecordHeader), 0, scn, dependencies})) {}

  // Without `previous_scn` the change is a format.
  RecordBuilder& add_change(PageId page_id, std::optional<Scn> previous_scn,
                            const std::vector<ByteRange>& ranges) {
    PageChangeHeader header{page_id, previous_scn.value_or(Scn{}), 0, !previous_scn};
    for (const ByteRange& range : ranges) header.ranges_size += sizeof(ByteRangeHeader) + range.bytes.size();
    bytes_ += get_object_bytes(header);
    for (const ByteRange& range : ranges) {
      bytes_ += get_object_bytes(ByteRangeHeader{range.offset, static_cast<uint16_t>(range.bytes.size())});
      bytes_ += range.bytes;
    }
    store_unaligned(bytes_.data(), static_cast<uint32_t>(bytes_.size()));
    return *this;
  }

  [[nodiscard]] const Bytes& get_bytes() const { return bytes_; }

 private:
  Bytes bytes_;
};

// Returns the frame that continues `tail`, and advances `tail`.
inline SharedBytes make_test_frame(StreamIndex stream, StreamPosition& tail, ByteSpan records, Scn last_scn,
                                   Epoch epoch = Epoch{1}, WallTime time = {}) {
  Bytes frame(sizeof(FrameHeader), '\0');
  frame += records;
  tail = seal_frame(frame,
                    {.format_version = compress_records(frame),
                     .database_id = kTestDatabaseId,
                     .epoch = epoch,
                     .last_scn = last_scn,
                     .time = time,
                     .stream = stream},
                    tail);
  return SharedBytes(std::move(frame));
}

}  // namespace redoguard
