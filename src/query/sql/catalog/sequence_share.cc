#include "query/sql/catalog/sequence_share.h"

#include <algorithm>
#include <vector>

namespace redoguard::sql {
namespace {

// All branches start below 2^53, up to which a double is exact.
constexpr __int128_t kMaxFirstSegmentSize = __int128_t{1} << 52;
constexpr __int128_t kMinLaterSegmentSize = __int128_t{1} << 32;
// A range with fewer values belongs to the root alone, because its user probably counts on each of them.
constexpr __int128_t kMinDividedValueCount = 16'384;

__int128_t get_share_size(const SequenceShare& share) { return share.end - share.begin; }

SequenceShare get_last_quarter(const SequenceShare& cell) {
  return {cell.end - get_share_size(cell) / 4, cell.end};
}

// Slots 1 to 3 get 1/4 each, the next three 1/16 each, and so on.
SequenceShare get_slot_part(SequenceShare cell, uint64_t slot) {
  for (; slot > 3; slot -= 3) cell = get_last_quarter(cell);
  const __int128_t size = get_share_size(cell) / 4;
  return {cell.begin + size * (slot - 1), cell.begin + size * slot};
}

// The root's own generation gets 1/16, and generation n after it 1/(n(n+1)) of the rest.
SequenceShare get_generation_cell(const SequenceShare& reserve, uint32_t distance) {
  const __int128_t size = get_share_size(reserve) - get_share_size(reserve) / 16;
  if (distance == 0) return {reserve.begin, reserve.end - size};
  return {reserve.end - size / distance, reserve.end - size / (__int128_t{distance} + 1)};
}

// The slots that lead to `branch` from `root`, or from the start of a later generation. nullopt if `branch`
// does not descend from `root`.
std::optional<std::vector<uint64_t>> list_branch_slots(const HistoryBranch& root,
                                                       const HistoryBranch& branch) {
  if (branch.generation < root.generation || branch.path == HistoryBranch::kOverflowPath) return std::nullopt;
  const uint64_t start_path = branch.generation == root.generation ? root.path : 0;
  std::vector<uint64_t> slots;
  for (uint64_t path = branch.path; path != start_path; path >>= HistoryBranch::kSlotBitCount) {
    if (path == 0) return std::nullopt;
    slots.push_back(path & HistoryBranch::kSlotMask);
  }
  std::ranges::reverse(slots);
  return slots;
}

SequenceShare get_segment_share(const SequenceShare& segment, uint32_t generation_distance,
                                const std::vector<uint64_t>& slots) {
  SequenceShare part = segment;
  SequenceShare cell = get_generation_cell(get_last_quarter(segment), generation_distance);
  for (const uint64_t slot : slots) {
    part = get_slot_part(cell, slot);
    cell = get_last_quarter(part);
  }
  return {part.begin, get_last_quarter(part).begin};
}

}  // namespace

std::optional<SequenceShare> find_sequence_share(const SequenceDivision& division,
                                                 const HistoryBranch& branch, __int128_t position) {
  const std::optional<std::vector<uint64_t>> slots = list_branch_slots(division.root, branch);
  if (!slots) return std::nullopt;
  SequenceShare segment{0, std::clamp<__int128_t>(division.range_size, 1, kMaxFirstSegmentSize)};
  while (segment.begin <= UINT64_MAX) {
    SequenceShare share = slots->empty() ? segment : SequenceShare{};
    if (segment.begin > 0 || segment.end >= kMinDividedValueCount * division.step)
      share = get_segment_share(segment, branch.generation - division.root.generation, *slots);
    if (share.end > std::max(position, share.begin)) return share;
    segment = {segment.end, segment.end + std::max(segment.end, kMinLaterSegmentSize)};
  }
  return std::nullopt;
}

}  // namespace redoguard::sql
