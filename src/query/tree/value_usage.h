#pragma once

// How many bytes the rows of each tree reference in each granule of each stream. The counters are page data,
// so the record that changes a row also changes them. Each executing stream has its own, which may be
// negative; only the sum over all of them has a meaning.
//
// The functions throw like TreeStore, and their results are provisional if a page is missing. They write no
// annotation and leave the caller's page pointers valid.

#include <absl/container/btree_map.h>

#include "query/tree/tree_id.h"

namespace redoguard {

inline constexpr uint64_t kMinGranuleSize = 64 * kKibibyte;
inline constexpr uint64_t kMaxGranuleSize = 32 * kMebibyte;
inline constexpr ValuePosition kEndOfStreams{kMaxStreamCount, {}};

// The granule that contains `position`. Granules grow with the offset, 256 per doubling, so a small database
// is counted precisely and a large one with few counters. This is part of the stored format.
[[nodiscard]] constexpr StreamRange get_granule(const ValuePosition& position) {
  const uint64_t size =
      std::clamp(std::bit_floor(position.offset.value) / 256, kMinGranuleSize, kMaxGranuleSize);
  const uint64_t start = position.offset.value & ~(size - 1);
  return {position.stream, {start}, {start + size}};
}

struct UsageKey {
  ValuePosition granule_start;
  uint64_t tree_stamp = 0;
  PageId tree_root;

  [[nodiscard]] TreeId get_tree() const { return {tree_root, tree_stamp}; }
  friend auto operator<=>(const UsageKey&, const UsageKey&) = default;
};

// Sizes in bytes. No entry is 0.
using ValueUsage = absl::btree_map<UsageKey, int64_t>;

// Records that the rows of `tree` hold `reference_count_delta` more copies of `reference`. A sliced run
// changes the counters at its end.
void count_value_usage(const RunContext& run, const TreeId& tree, const ValueReference& reference,
                       int reference_count_delta);
// The same for counters in memory.
void add_value_usage(ValueUsage& usage, const TreeId& tree, const ValueReference& reference,
                     int reference_count_delta);

struct UsageWindow {
  ValueUsage usage;  // The sums over all executing streams, for the trees that exist.
  ValuePosition end;
  std::vector<UsageKey> obsolete_keys;  // Their leaf counters cancel each other or belong to a dropped tree.
};

// Reads the granules from `start` on: at least one, and about `max_leaf_count` leaves per executing stream.
[[nodiscard]] UsageWindow read_value_usage(const RunContext& run, const ValuePosition& start = {},
                                           size_t max_leaf_count = SIZE_MAX);
// The stamp of a stream's counter tree, if `page` is the one that names it.
[[nodiscard]] std::optional<uint64_t> find_counter_tree_stamp(PageId page_id, const Page& page);
// Does nothing unless `key` is still obsolete.
void erase_obsolete_counters(const RunContext& run, const UsageKey& key);

}  // namespace redoguard
