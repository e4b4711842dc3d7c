#include "common/redo/record_parts.h"

#include <sys/mman.h>

#include <memory>

namespace redoguard {

void append_part_marker(const PartMarker& marker, Bytes& record) {
  record.append(get_object_bytes(marker.kind)).append(get_object_bytes(marker.first_scn));
}

void append_rollback_part(StreamIndex stream, Scn scn, Scn first_scn, Bytes& records) {
  RecordHeader header{sizeof(RecordHeader) + PartMarker::kSize, PartMarker::kSize, scn};
  header.dependencies[stream] = scn;
  records.append(get_object_bytes(header));
  append_part_marker({PartMarker::Kind::kPart, first_scn}, records);
}

void RecordAssembler::ChunkedBuffer::append_bytes(ByteSpan bytes) {
  constexpr size_t kChunkSize = 32 * kMebibyte;
  size_ += bytes.size();
  while (!bytes.empty()) {
    if (chunks_.empty()) chunks_.emplace_back();
    if (chunks_.back().size() == kChunkSize) chunks_.emplace_back().reserve(kChunkSize);
    const ByteSpan part = bytes.substr(0, kChunkSize - chunks_.back().size());
    chunks_.back().append(part);
    bytes.remove_prefix(part.size());
  }
}

void RecordAssembler::ChunkedBuffer::move_to(Bytes& output) {
  for (Bytes& chunk : chunks_) {
    output.append(chunk);
    // The allocator of a server keeps freed memory for seconds.
    constexpr size_t kAlignment = 64 * kKibibyte;
    void* start = chunk.data();
    size_t size = chunk.size();
    if (std::align(kAlignment, kAlignment, start, size) != nullptr)
      madvise(start, size / kAlignment * kAlignment, MADV_DONTNEED);
  }
  *this = {};
}

std::optional<ByteSpan> RecordAssembler::add_record(ByteSpan bytes) {
  ByteSpan input = bytes;
  Record record = take_record(input);
  const std::optional<PartMarker> marker = find_part_marker(record);
  if (!marker) return bytes;
  if (marker->first_scn == record.header.scn) {
    first_scn_ = marker->first_scn;
    changes_ = annotation_ = {};
    Bytes().swap(record_);
  }
  const bool has_first_part = first_scn_ != Scn{} && marker->first_scn == first_scn_;
  if (has_first_part) {
    changes_.append_bytes(record.changes);
    annotation_.append_bytes(record.annotation.substr(PartMarker::kSize));
  }
  if (marker->kind == PartMarker::Kind::kPart) return std::nullopt;
  first_scn_ = {};
  const uint64_t size = sizeof(RecordHeader) + changes_.get_size() + annotation_.get_size();
  if (!has_first_part || size > UINT32_MAX) return bytes;
  record.header.size = size;
  record.header.annotation_size = annotation_.get_size();
  record_.reserve(size);
  record_.assign(get_object_bytes(record.header));
  changes_.move_to(record_);
  annotation_.move_to(record_);
  return record_;
}

}  // namespace redoguard
