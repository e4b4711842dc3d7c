#include "commands/changes/transaction_assembler.h"

#include "common/redo/record_compression.h"
#include "query/tree/page_allocator.h"

namespace redoguard {
namespace {

std::optional<PartMarker> find_marker(ByteSpan record) { return find_part_marker(take_record(record)); }

}  // namespace

bool TransactionAssembler::add_record(const MergedRecord& record) {
  const std::optional<PartMarker> marker = find_marker(record.bytes);
  if (marker && marker->first_scn == record.scn)
    first_parts_[record.stream] = {record.scn, record.frame->offset};
  return !marker || marker->kind == PartMarker::Kind::kFinal;
}

Result<MergedRecord> TransactionAssembler::assemble_record(MergedRecord record) {
  const std::optional<PartMarker> marker = find_marker(record.bytes);
  const FirstPart& first_part = first_parts_[record.stream];
  if (!marker || marker->first_scn != first_part.scn) return record;
  assembler_ = {};
  // The final record can be large too, so its frame is read again only if it may hold a part.
  const bool is_only_record = record.frame->format_version != kCompressedFrameFormatVersion &&
                              record.frame->records_size == record.bytes.size();
  const RedoOffset end = is_only_record ? record.frame->offset : record.frame->get_end_position().offset;
  for (RedoOffset offset = first_part.frame_offset; offset < end;) {
    const Result<FrameRange> range = source_.read_frames(record.stream, offset).get();
    if (!range && range.error().code != ErrorCode::kCorruption) return tl::unexpected(range.error());
    if (!range || range->frames.empty()) return record;
    for (ByteSpan frames = range->frames.get_span(); !frames.empty();) {
      const Frame frame = take_frame(frames, FrameLayout::kWithoutValues);
      offset = frame.header.get_end_position().offset;
      const Result<SharedBytes> records = extract_records(frame, range->frames);
      const Result<> validity =
          records.and_then([](const SharedBytes& bytes) { return validate_records(bytes.get_span()); });
      if (!validity) return tl::unexpected(validity.error());
      for (ByteSpan remaining = records->get_span(); !remaining.empty();) {
        const char* start = remaining.data();
        const RecordHeader header = take_record(remaining).header;
        if (header.scn >= first_part.scn && header.scn < record.scn)
          std::ignore = assembler_.add_record({start, header.size});
      }
    }
  }
  record.bytes = assembler_.add_record(record.bytes).value();
  return record;
}

// Each schema change writes the guard pages.
bool is_schema_change(ByteSpan record) {
  for (ByteSpan changes = take_record(record).changes; !changes.empty();) {
    if (take_page_change(changes).header.page_id == get_guard_page(0)) return true;
  }
  return false;
}

}  // namespace redoguard
