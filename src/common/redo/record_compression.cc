#include "common/redo/record_compression.h"

#include "common/redo/fast_compression.h"

namespace redoguard {
namespace {

// Fewer bytes would rarely save a block. More would delay the log's loop.
constexpr size_t kMinRecordsSize = kKibibyte;
constexpr size_t kMaxRecordsSize = 512 * kKibibyte;
// Bounds the memory that an applier needs for one read of stored frames.
constexpr size_t kMaxExpansionFactor = 16;

}  // namespace

uint32_t compress_records(Bytes& frame) {
  const ByteSpan records = ByteSpan(frame).substr(sizeof(FrameHeader));
  if (records.size() < kMinRecordsSize || records.size() > kMaxRecordsSize) return kFrameFormatVersion;
  const std::optional<Bytes> compressed = compress_bytes(records, records.size() * 3 / 4);
  if (!compressed || records.size() > kMaxExpansionFactor * round_up(compressed->size(), kFrameAlignment))
    return kFrameFormatVersion;
  frame.replace(sizeof(FrameHeader), records.size(), *compressed);
  return kCompressedFrameFormatVersion;
}

Result<SharedBytes> extract_records(const Frame& frame, const SharedBytes& buffer) {
  const ByteSpan stored = frame.stored_records;
  if (frame.header.format_version != kCompressedFrameFormatVersion)
    return buffer.get_slice(stored.data() - buffer.data(), stored.size());
  std::optional<Bytes> records = decompress_bytes(stored, kMaxRecordsSize);
  if (!records) {
    return make_error(ErrorCode::kCorruption, "malformed compressed redo records: thread={} offset={}",
                      frame.header.stream + 1, frame.header.offset);
  }
  return SharedBytes(std::move(*records));
}

}  // namespace redoguard
