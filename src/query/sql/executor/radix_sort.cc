// Sorts by the most significant differing byte. Each entry caches 8 bytes of its key, so most passes read no
// key.

#include "query/sql/executor/radix_sort.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "query/sql/types/byte_order.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxInsertionSortSize = 32;
constexpr size_t kRadixPrefetchDistance = 12;
constexpr size_t kRadixPassCost = 2;

// Entries whose keys are equal before `offset`, and whose prefixes start there.
struct UnsortedRange {
  std::span<SortEntry> entries;
  size_t offset = 0;
};

// Skips the bytes from `offset` on that all keys share. Returns nullopt if the keys are equal.
std::optional<UnsortedRange> load_range_prefixes(std::span<SortEntry> entries, size_t offset,
                                                 WorkMeter& meter) {
  const ByteSpan first_key = entries[0].get_key();
  if (offset >= first_key.size()) return std::nullopt;
  ByteSpan shared_bytes = first_key.substr(offset);
  for (size_t index = 1; index < entries.size() && !shared_bytes.empty(); ++index) {
    if (index + kRadixPrefetchDistance < entries.size())
      __builtin_prefetch(entries[index + kRadixPrefetchDistance].key_data + offset);
    meter.add_cost(WorkMeter::kOperandCost + shared_bytes.size() / 16);
    const ByteSpan bytes = entries[index].get_key().substr(offset);
    if (!bytes.starts_with(shared_bytes))
      shared_bytes = {shared_bytes.begin(), std::ranges::mismatch(shared_bytes, bytes).in1};
  }
  offset += shared_bytes.size();
  if (offset == first_key.size()) return std::nullopt;
  for (SortEntry& entry : entries) {
    meter.add_cost(WorkMeter::kOperandCost);
    entry.prefix = load_key_prefix(entry.get_key(), offset);
  }
  return UnsortedRange{entries, offset};
}

void sort_by_insertion(const UnsortedRange& range, WorkMeter& meter) {
  const auto is_less = [&](const SortEntry& left, const SortEntry& right) {
    if (left.prefix != right.prefix) return left.prefix < right.prefix;
    meter.add_cost(WorkMeter::kOperandCost + left.key_size / 16);
    return left.get_key() < right.get_key();
  };
  const std::span<SortEntry> entries = range.entries;
  meter.add_cost(entries.size() * WorkMeter::kOperandCost);
  for (size_t index = 1; index < entries.size(); ++index) {
    const SortEntry entry = entries[index];
    size_t target_index = index;
    for (; target_index > 0 && is_less(entry, entries[target_index - 1]); --target_index)
      entries[target_index] = entries[target_index - 1];
    entries[target_index] = entry;
  }
}

// Meters `visit_entry` for each entry, in their order.
template <typename Visitor>
void visit_metered_entries(std::span<const SortEntry> entries, WorkMeter& meter, Visitor visit_entry) {
  constexpr size_t kChunkSize = 1024;
  for (size_t begin = 0; begin < entries.size(); begin += kChunkSize) {
    const auto chunk = entries.subspan(begin, std::min(kChunkSize, entries.size() - begin));
    meter.add_cost(chunk.size() * kRadixPassCost);
    for (const SortEntry& entry : chunk) visit_entry(entry);
  }
}

// Orders `range` by the first 8 bits in which its prefixes differ, and adds the resulting ranges.
void partition_range(const UnsortedRange& range, uint64_t differing_bits, SortEntry* scratch,
                     std::vector<UnsortedRange>& ranges, WorkMeter& meter) {
  const int shift = std::max(0, 56 - std::countl_zero(differing_bits));
  const auto get_digit = [shift](const SortEntry& entry) { return (entry.prefix >> shift) & 0xFF; };
  std::array<size_t, 256> offsets{};
  visit_metered_entries(range.entries, meter, [&](const SortEntry& entry) { ++offsets[get_digit(entry)]; });
  meter.add_cost(offsets.size());
  size_t begin = 0;
  for (size_t& offset : offsets) {
    if (offset > 1) ranges.push_back({range.entries.subspan(begin, offset), range.offset});
    begin += std::exchange(offset, begin);
  }
  visit_metered_entries(range.entries, meter,
                        [&](const SortEntry& entry) { scratch[offsets[get_digit(entry)]++] = entry; });
  SortEntry* target = range.entries.data();
  visit_metered_entries({scratch, range.entries.size()}, meter,
                        [&](const SortEntry& entry) { *target++ = entry; });
}

}  // namespace

uint64_t load_key_prefix(ByteSpan key, size_t offset) {
  if (offset + sizeof(uint64_t) <= key.size()) return load_big_endian<uint64_t>(key.data() + offset);
  if (offset >= key.size()) return 0;
  const size_t missing_bit_count = 8 * (offset + sizeof(uint64_t) - key.size());
  if (key.size() >= sizeof(uint64_t))
    return load_big_endian<uint64_t>(key.data() + key.size() - sizeof(uint64_t)) << missing_bit_count;
  uint64_t prefix = 0;
  for (const char byte : key.substr(offset)) prefix = prefix << 8 | static_cast<uint8_t>(byte);
  return prefix << missing_bit_count;
}

void sort_entries(std::span<SortEntry> entries, std::pmr::memory_resource& memory, WorkMeter& meter) {
  if (entries.size() < 2) return;
  const std::optional<UnsortedRange> all_entries = load_range_prefixes(entries, 0, meter);
  if (!all_entries) return;
  if (entries.size() <= kMaxInsertionSortSize) return sort_by_insertion(*all_entries, meter);
  // Not a vector, whose initialization would not be metered.
  std::pmr::polymorphic_allocator<SortEntry> allocator(&memory);
  const auto free_scratch = [&](SortEntry* pointer) { allocator.deallocate(pointer, entries.size()); };
  const std::unique_ptr<SortEntry, decltype(free_scratch)> scratch(allocator.allocate(entries.size()),
                                                                   free_scratch);
  for (std::vector<UnsortedRange> ranges{*all_entries}; !ranges.empty();) {
    const UnsortedRange range = ranges.back();
    ranges.pop_back();
    if (range.entries.size() <= kMaxInsertionSortSize) {
      sort_by_insertion(range, meter);
      continue;
    }
    uint64_t differing_bits = 0;
    visit_metered_entries(range.entries, meter, [&](const SortEntry& entry) {
      differing_bits |= entry.prefix ^ range.entries[0].prefix;
    });
    if (differing_bits != 0) {
      partition_range(range, differing_bits, scratch.get(), ranges, meter);
    } else if (const auto rest = load_range_prefixes(range.entries, range.offset + sizeof(uint64_t), meter)) {
      ranges.push_back(*rest);
    }
  }
}

}  // namespace redoguard::sql
