#include "query/collector/relocation_plan.h"

#include <gmock/gmock.h>

#include <random>

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kSize = kMinGranuleSize;
constexpr RedoOffset kLastOffset{UINT64_MAX};

std::vector<SegmentUsage> make_segments(const std::vector<uint64_t>& live_percents) {
  std::vector<SegmentUsage> segments;
  for (const uint64_t percent : live_percents) {
    const uint64_t start = segments.size() * kSize;
    segments.push_back({{0, {start}, {start + kSize}}, kSize, kSize * percent / 100});
  }
  return segments;
}

TEST(RelocationPlanTest, EverythingOutsideTheWindowCountsAsReferenced) {
  const UsageWindow window{{{{{1, {3 * kSize}}, 1}, 5},
                            {{{1, {3 * kSize}}, 3}, 5},
                            {{{1, {4 * kSize}}, 1}, 5},
                            {{{2, {0}}, 1}, 5}},
                           {2, {7 * kSize}}};
  EXPECT_THAT(list_referenced_ranges(window, {1, {kSize}}, 4),
              ElementsAre(StreamRange{0, {}, kLastOffset}, StreamRange{1, {}, {kSize}},
                          StreamRange{1, {3 * kSize}, {5 * kSize}}, StreamRange{2, {}, {kSize}},
                          StreamRange{2, {7 * kSize}, kLastOffset}, StreamRange{3, {}, kLastOffset}));
  EXPECT_THAT(list_referenced_ranges({.end = kEndOfStreams}, {}, 4), IsEmpty());
}

TEST(RelocationPlanTest, SegmentsOfOneGranuleAreJudgedTogether) {
  const StreamRange granule = get_granule({0, {kGibibyte}});
  const UsageWindow window{{{{{0, {0}}, 1}, 10}, {{{0, {kSize}}, 1}, 20}, {{{0, granule.start}, 1}, 7}},
                           kEndOfStreams};
  const std::vector<StreamRange> stored{{0, {0}, {2 * kSize}},
                                        {0, {kGibibyte}, {kGibibyte + 2 * kSize}},
                                        {0, {kGibibyte + 2 * kSize}, {kGibibyte + 4 * kSize}}};
  const std::vector<SegmentUsage> segments = list_segment_usage(window, {}, stored);
  ASSERT_THAT(segments, SizeIs(2));
  EXPECT_THAT(segments[0], testing::FieldsAre(stored[0], 2 * kSize, 30));
  EXPECT_THAT(segments[1], testing::FieldsAre(granule, 4 * kSize, 7));
}

TEST(RelocationPlanTest, SelectsTheEmptiestSegmentsWithinTheLimits) {
  const std::vector<SegmentUsage> segments = make_segments({90, 12, 0, 10, 11, 13, 95});
  EXPECT_THAT(select_sparse_ranges(segments, {}),
              ElementsAre(segments[1].range, segments[3].range, segments[4].range, segments[5].range));
  EXPECT_THAT(select_sparse_ranges(segments, {.max_live_size = kSize / 8}), ElementsAre(segments[3].range));
  EXPECT_THAT(select_sparse_ranges(segments, {.excluded_ranges = {segments[3].range}}), SizeIs(3));
}

TEST(RelocationPlanTest, SelectsNothingWithoutAGain) {
  EXPECT_THAT(select_sparse_ranges(make_segments({1, 100, 1}), {}), IsEmpty());
  const std::vector<SegmentUsage> segments = make_segments(std::vector<uint64_t>(100, 50));
  EXPECT_THAT(select_sparse_ranges(segments, {.output_utilization = 0.6}), IsEmpty());
}

TEST(RelocationPlanTest, SelectsCopiesOnlyAfterTheyHaveBecomeSparser) {
  const RelocationLimits limits{.earlier_outputs = make_segments(std::vector<uint64_t>(100, 55))};
  EXPECT_THAT(select_sparse_ranges(limits.earlier_outputs, limits), IsEmpty());
  EXPECT_FALSE(select_sparse_ranges(make_segments(std::vector<uint64_t>(100, 40)), limits).empty());
}

TEST(RelocationPlanTest, LeavesAtMostOneAndAHalfTimesTheLiveSize) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 1000; ++round) {
    std::vector<uint64_t> percents(200);
    const uint64_t min_percent = 1 + random() % 100;
    const uint64_t spread = 1 + random() % (101 - min_percent);
    for (uint64_t& percent : percents) percent = random() % 20 == 0 ? 1 : min_percent + random() % spread;
    const std::vector<SegmentUsage> segments = make_segments(percents);
    const std::vector<StreamRange> ranges = select_sparse_ranges(segments, {});
    uint64_t stored_size = 0;
    uint64_t live_size = 0;
    for (const SegmentUsage& segment : segments) {
      stored_size += find_overlapping_range(ranges, segment.range) != nullptr ? segment.live_size : kSize;
      live_size += segment.live_size;
    }
    ASSERT_LE(stored_size, live_size * 3 / 2) << "round=" << round;
  }
}

}  // namespace
}  // namespace redoguard
