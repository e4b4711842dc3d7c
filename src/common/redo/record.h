#pragma once

// A record is one transaction: RecordHeader, page changes, annotation. A page change is PageChangeHeader and
// byte ranges; a byte range is ByteRangeHeader and the new bytes. A record has one change per page.

#include "common/redo/page.h"

namespace redoguard {

struct RecordHeader {
  uint32_t size;             // Including this header.
  uint32_t annotation_size;  // The annotation describes the changed rows and is not applied.
  Scn scn;
  ScnVector dependencies;  // The entry of the record's own stream is `scn`.
};

struct PageChangeHeader {
  PageId page_id;
  Scn previous_scn;  // 0 if is_format.
  uint32_t ranges_size;
  uint32_t is_format;  // Nonzero: the body is zeroed first, and the previous content is not needed.
};

struct ByteRangeHeader {
  uint16_t offset;
  uint16_t size;
};
static_assert(sizeof(RecordHeader) == 80 && sizeof(PageChangeHeader) == 24 && sizeof(ByteRangeHeader) == 4);

struct PageChange {
  PageChangeHeader header;
  ByteSpan ranges;
};

struct Record {
  RecordHeader header;
  ByteSpan changes;
  ByteSpan annotation;
};

struct ByteRange {
  uint16_t offset;
  ByteSpan bytes;
};

// Checks every size and offset in a sequence of records. The take_ functions require input that passed.
[[nodiscard]] Result<> validate_records(ByteSpan records);

// Each removes the first element from its non-empty argument and returns it.
inline Record take_record(ByteSpan& records) {
  const auto header = load_unaligned<RecordHeader>(records.data());
  const char* changes = records.data() + sizeof(header);
  const size_t changes_size = header.size - sizeof(header) - header.annotation_size;
  records.remove_prefix(header.size);
  return {header, {changes, changes_size}, {changes + changes_size, header.annotation_size}};
}

inline PageChange take_page_change(ByteSpan& changes) {
  const auto header = load_unaligned<PageChangeHeader>(changes.data());
  const ByteSpan ranges(changes.data() + sizeof(header), header.ranges_size);
  changes.remove_prefix(sizeof(header) + ranges.size());
  return {header, ranges};
}

inline ByteRange take_byte_range(ByteSpan& ranges) {
  const auto header = load_unaligned<ByteRangeHeader>(ranges.data());
  const ByteSpan bytes(ranges.data() + sizeof(header), header.size);
  ranges.remove_prefix(sizeof(header) + bytes.size());
  return {header.offset, bytes};
}

enum class ChangeOutcome { kApplied, kAlreadyApplied, kScnMismatch };

// The one function through which commits, standbys and recovery change a page. A format always applies.
[[nodiscard]] ChangeOutcome apply_page_change(Page& page, const PageChange& change, Scn scn);

}  // namespace redoguard
