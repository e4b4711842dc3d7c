#include "cluster/writer/page_writes.h"

#include <algorithm>

#include "common/base/check.h"

namespace redoguard {
namespace {

// Consecutive rows of a leaf extend the same ranges: its header, its slots and its heap.
constexpr size_t kExtendedRangeCount = 4;
constexpr size_t kMinMergedRangeCount = 128;

// Joins two ranges if one header costs less than two.
bool join_range(ByteRangeHeader& range, ByteRangeHeader other) {
  const size_t begin = std::min(range.offset, other.offset);
  const size_t size = std::max(range.offset + range.size, other.offset + other.size) - begin;
  if (size > range.size + other.size + sizeof(ByteRangeHeader)) return false;
  range = {static_cast<uint16_t>(begin), static_cast<uint16_t>(size)};
  return true;
}

}  // namespace

void PageWrites::add_range(size_t offset, size_t size) {
  REDOGUARD_CHECK(offset + size <= kPageBodySize, "offset={} size={}", offset, size);
  const ByteRangeHeader added{static_cast<uint16_t>(offset), static_cast<uint16_t>(size)};
  for (ByteRangeHeader& range : std::span(ranges_).last(std::min(ranges_.size(), kExtendedRangeCount))) {
    if (join_range(range, added)) return;
  }
  ranges_.push_back(added);
  // Otherwise repeated writes of the same rows would grow the list without limit.
  if (ranges_.size() >= 2 * size_t{merged_count_} + kMinMergedRangeCount) merge_ranges();
}

void PageWrites::merge_ranges() {
  std::ranges::sort(ranges_, {}, &ByteRangeHeader::offset);
  size_t merged_count = 0;
  for (const ByteRangeHeader range : ranges_) {
    if (merged_count == 0 || !join_range(ranges_[merged_count - 1], range)) ranges_[merged_count++] = range;
  }
  ranges_.resize(merged_count);
  merged_count_ = static_cast<uint16_t>(merged_count);
}

uint64_t PageWrites::prepare_change() {
  if (ranges_.size() > 1) merge_ranges();
  ranges_size_ = 0;
  for (const ByteRangeHeader range : ranges_) ranges_size_ += sizeof(range) + range.size;
  return sizeof(PageChangeHeader) + ranges_size_;
}

void PageWrites::append_change(PageId page_id, const Page& page, Bytes& record) const {
  const size_t offset = record.size();
  record.append(sizeof(PageChangeHeader) + ranges_size_, '\0');
  char* next = record.data() + offset;
  store_unaligned(next, PageChangeHeader{page_id, page.header.scn, ranges_size_, is_format_});
  next += sizeof(PageChangeHeader);
  for (const ByteRangeHeader range : ranges_) {
    store_unaligned(next, range);
    next = std::copy_n(page.body + range.offset, range.size, next + sizeof(range));
  }
}

}  // namespace redoguard
