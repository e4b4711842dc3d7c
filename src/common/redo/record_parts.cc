#include "common/redo/record_parts.h"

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

std::optional<ByteSpan> RecordAssembler::add_record(ByteSpan bytes) {
  ByteSpan input = bytes;
  Record record = take_record(input);
  const std::optional<PartMarker> marker = find_part_marker(record);
  if (!marker) return bytes;
  if (marker->first_scn == record.header.scn) {
    first_scn_ = marker->first_scn;
    record_.resize(sizeof(RecordHeader));
    annotation_.clear();
  }
  const bool has_first_part = first_scn_ != Scn{} && marker->first_scn == first_scn_;
  if (has_first_part) {
    record_.append(record.changes);
    annotation_.append(record.annotation.substr(PartMarker::kSize));
  }
  if (marker->kind == PartMarker::Kind::kPart) return std::nullopt;
  first_scn_ = {};
  if (!has_first_part || record_.size() + annotation_.size() > UINT32_MAX) return bytes;
  record.header.size = record_.append(annotation_).size();
  record.header.annotation_size = annotation_.size();
  store_unaligned(record_.data(), record.header);
  return record_;
}

}  // namespace redoguard
