#include "common/redo/record.h"

#include "common/redo/change_list.h"

namespace redoguard {
namespace {

bool are_ranges_valid(ByteSpan ranges) {
  while (!ranges.empty()) {
    if (ranges.size() < sizeof(ByteRangeHeader)) return false;
    const auto header = load_unaligned<ByteRangeHeader>(ranges.data());
    if (header.size > ranges.size() - sizeof(header)) return false;
    if (size_t{header.offset} + header.size > kPageBodySize) return false;
    take_byte_range(ranges);
  }
  return true;
}

// Removes the first change from `changes` if it is valid.
bool take_valid_change(ByteSpan& changes, Scn scn) {
  if (changes.size() < sizeof(PageChangeHeader)) return false;
  const auto header = load_unaligned<PageChangeHeader>(changes.data());
  if (header.ranges_size > changes.size() - sizeof(header) || header.previous_scn >= scn) return false;
  return are_ranges_valid(take_page_change(changes).ranges);
}

bool are_changes_valid(ByteSpan changes, Scn scn) {
  while (!changes.empty()) {
    if (!take_valid_change(changes, scn)) return false;
  }
  return true;
}

}  // namespace

bool is_change_list_valid(ByteSpan list) {
  while (list.size() >= sizeof(Scn)) {
    const auto scn = load_unaligned<Scn>(list.data());
    list.remove_prefix(sizeof(scn));
    if (!take_valid_change(list, scn)) return false;
  }
  return list.empty();
}

Result<> validate_records(ByteSpan records) {
  Scn previous_scn;
  while (!records.empty()) {
    const auto header =
        records.size() < sizeof(RecordHeader) ? RecordHeader{} : load_unaligned<RecordHeader>(records.data());
    if (header.size > records.size() || header.size < sizeof(header) + header.annotation_size ||
        header.scn <= previous_scn || !are_changes_valid(take_record(records).changes, header.scn)) {
      return make_error(ErrorCode::kCorruption, "malformed redo record: scn={} previous_scn={} size={}",
                        header.scn, previous_scn, header.size);
    }
    previous_scn = header.scn;
  }
  return {};
}

ChangeOutcome apply_page_change(Page& page, const PageChange& change, Scn scn) {
  if (change.header.is_format != 0) {
    std::memset(page.body, 0, kPageBodySize);
  } else if (page.header.scn != change.header.previous_scn) {
    return page.header.scn >= scn ? ChangeOutcome::kAlreadyApplied : ChangeOutcome::kScnMismatch;
  }
  for (ByteSpan ranges = change.ranges; !ranges.empty();) {
    const ByteRange range = take_byte_range(ranges);
    std::memcpy(page.body + range.offset, range.bytes.data(), range.bytes.size());
  }
  page.header.scn = scn;
  return ChangeOutcome::kApplied;
}

}  // namespace redoguard
