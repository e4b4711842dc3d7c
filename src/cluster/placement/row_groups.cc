#include "cluster/placement/row_groups.h"

#include <absl/container/flat_hash_map.h>

#include <set>

namespace redoguard {
namespace {

constexpr size_t kMaxSegmentCount = 128;
constexpr size_t kMinSegmentAccessCount = 8;
// An access divides its links evenly among the other accesses of its sample.
constexpr size_t kLinksPerAccess = 1000;
// A group with more external links per access than this is not independent.
constexpr double kMaxExternalLinkRatio = 0.2 * kLinksPerAccess;
// Fewer consecutive accesses of another group are transactions between two groups, and start no range.
constexpr size_t kMinRangeAccessCount = 4;

// Segments are runs of adjacent leaves. Each starts as a group of its own, and samples link them.
class SegmentGraph {
 public:
  void add_segment() { groups_.push_back({.parent = groups_.size()}); }
  // Counts one access of the last segment, and returns that segment.
  size_t add_access() {
    ++groups_.back().access_count;
    ++access_count_;
    return groups_.size() - 1;
  }
  void add_links(size_t first, size_t second, size_t link_count) {
    if (first == second) return;
    groups_[first].link_counts[second] += link_count;
    groups_[second].link_counts[first] += link_count;
  }

  // The smallest group first, so that one segment across a boundary cannot join two large groups.
  void merge_dependent_groups() {
    std::set<std::pair<size_t, size_t>> queue;
    for (size_t index = 0; index < groups_.size(); ++index) queue.emplace(groups_[index].access_count, index);
    while (!queue.empty()) {
      const size_t source = queue.extract(queue.begin()).value().second;
      const std::optional<size_t> target = find_merge_target(groups_[source]);
      if (!target) continue;
      queue.erase({groups_[*target].access_count, *target});
      groups_[source].parent = *target;
      groups_[*target].access_count += groups_[source].access_count;
      for (const auto& [neighbor, link_count] : std::exchange(groups_[source].link_counts, {})) {
        groups_[neighbor].link_counts.erase(source);
        add_links(neighbor, *target, link_count);
      }
      queue.emplace(groups_[*target].access_count, *target);
    }
  }

  [[nodiscard]] size_t find_group(size_t segment) const {
    while (groups_[segment].parent != segment) segment = groups_[segment].parent;
    return segment;
  }
  [[nodiscard]] size_t get_segment_count() const { return groups_.size(); }
  [[nodiscard]] size_t get_last_access_count() const { return groups_.back().access_count; }

 private:
  struct Group {
    size_t parent = 0;
    size_t access_count = 0;
    absl::flat_hash_map<size_t, size_t> link_counts;
  };

  // The neighbor whose links exceed most what its size alone explains. Empty if `group` is independent.
  [[nodiscard]] std::optional<size_t> find_merge_target(const Group& group) const {
    double external_count = 0;
    for (const auto& [neighbor, link_count] : group.link_counts) external_count += link_count;
    if (external_count <= kMaxExternalLinkRatio * group.access_count) return std::nullopt;
    std::pair<double, size_t> best{-external_count, 0};
    for (const auto& [neighbor, link_count] : group.link_counts) {
      const double expected_count = external_count * groups_[neighbor].access_count / access_count_;
      best = std::max(best, {link_count - expected_count, neighbor});
    }
    return best.second;
  }

  std::vector<Group> groups_;
  size_t access_count_ = 0;
};

bool starts_tree(std::span<const LeafAccess> accesses, size_t index) {
  return index == 0 || accesses[index].leaf.tree_stamp != accesses[index - 1].leaf.tree_stamp;
}

// The groups of the samples locate a boundary more exactly than the segments do.
std::vector<RowGroups::Range> find_ranges(std::span<const LeafAccess> accesses,
                                          std::span<const size_t> sample_groups) {
  std::vector<RowGroups::Range> ranges;
  size_t run_start = 0;
  bool is_provisional = false;  // The tree has had no run of kMinRangeAccessCount yet.
  for (size_t index = 0; index < accesses.size(); ++index) {
    const size_t group = sample_groups[accesses[index].sample_index];
    if (starts_tree(accesses, index)) {
      ranges.push_back({{accesses[index].leaf.tree_stamp}, group});
      is_provisional = true;
      run_start = index;
    }
    if (group != sample_groups[accesses[run_start].sample_index]) run_start = index;
    if (index + 1 - run_start != kMinRangeAccessCount) continue;
    if (is_provisional || ranges.back().start == accesses[run_start].leaf) ranges.back().group = group;
    if (ranges.back().group != group) ranges.push_back({accesses[run_start].leaf, group});
    is_provisional = false;
  }
  return ranges;
}

}  // namespace

RowGroups find_row_groups(std::span<const LeafAccess> accesses, size_t sample_count) {
  const size_t segment_access_count = std::max(kMinSegmentAccessCount, accesses.size() / kMaxSegmentCount);
  SegmentGraph graph;
  std::vector<std::vector<size_t>> sample_segments(sample_count);
  bool follows_hot_leaf = false;
  for (size_t index = 0; index < accesses.size();) {
    const size_t end =
        std::ranges::upper_bound(accesses, accesses[index].leaf, {}, &LeafAccess::leaf) - accesses.begin();
    // A hot leaf has enough links to be judged without its neighbors.
    const bool is_hot_leaf = end - index >= kMinSegmentAccessCount;
    if (starts_tree(accesses, index) || is_hot_leaf || follows_hot_leaf ||
        graph.get_last_access_count() >= segment_access_count) {
      graph.add_segment();
    }
    follows_hot_leaf = is_hot_leaf;
    for (; index < end; ++index) sample_segments[accesses[index].sample_index].push_back(graph.add_access());
  }
  // All pairs: a run may use its leaves in key order, and then consecutive ones link only adjacent segments.
  for (const std::vector<size_t>& segments : sample_segments) {
    for (size_t second = 1; second < segments.size(); ++second) {
      for (size_t first = 0; first < second; ++first)
        graph.add_links(segments[first], segments[second], kLinksPerAccess / (segments.size() - 1));
    }
  }
  graph.merge_dependent_groups();

  RowGroups result{.group_count = graph.get_segment_count()};
  for (std::vector<size_t>& groups : sample_segments) {
    for (size_t& segment : groups) segment = graph.find_group(segment);
    result.sample_groups.push_back(
        std::ranges::max(groups, {}, [&](size_t group) { return std::ranges::count(groups, group); }));
  }
  result.ranges = find_ranges(accesses, result.sample_groups);
  return result;
}

}  // namespace redoguard
