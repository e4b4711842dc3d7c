#pragma once

// Divides sampled runs into groups that use mostly different key ranges.

#include "cluster/placement/route_table.h"

namespace redoguard {

struct LeafAccess {
  KeyPosition leaf;
  size_t sample_index = 0;

  friend auto operator<=>(const LeafAccess&, const LeafAccess&) = default;
};

struct RowGroups {
  struct Range {
    KeyPosition start;
    size_t group = 0;
  };

  size_t group_count = 0;  // Some groups may be empty.
  std::vector<size_t> sample_groups;
  std::vector<Range> ranges;  // In the order of a RouteTable.
};

// `accesses` is ascending, and has at least one element for each of `sample_count` samples.
[[nodiscard]] RowGroups find_row_groups(std::span<const LeafAccess> accesses, size_t sample_count);

}  // namespace redoguard
