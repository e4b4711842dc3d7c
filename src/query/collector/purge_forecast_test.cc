#include "query/collector/purge_forecast.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

// Each segment is one granule, of which a quarter is live.
class PurgeForecastTest : public testing::Test {
 protected:
  static UsageKey make_key(uint64_t index, uint64_t tree_stamp = 1) {
    return {{0, {index * kMinGranuleSize}}, tree_stamp};
  }
  // Adds the granule `next_index`, and removes the one that is `retained_count` older.
  void run_steps(int step_count, uint64_t retained_count, Duration interval = 10s) {
    for (int step = 0; step < step_count; ++step, ++next_index) {
      now += interval;
      window.usage[make_key(next_index)] = kMinGranuleSize / 4;
      if (next_index >= retained_count) window.usage.erase(make_key(next_index - retained_count));
      forecast.record_usage(window, {}, relocated_ranges, now);
    }
  }
  size_t count_candidates(uint64_t max_unused_size = UINT64_MAX) {
    std::vector<SegmentUsage> segments;
    for (const auto& [key, size] : window.usage)
      segments.push_back({get_granule(key.granule_start), kMinGranuleSize, static_cast<uint64_t>(size)});
    return forecast.remove_expiring_segments(segments, max_unused_size, now).size();
  }

  PurgeForecast forecast;
  UsageWindow window{.end = kEndOfStreams};
  std::vector<StreamRange> relocated_ranges;
  TimePoint now;
  uint64_t next_index = 0;
};

TEST_F(PurgeForecastTest, RollingPurgeDefersOnlyItsTableAndOnlyWithEnoughSpace) {
  window.usage[make_key(200, 2)] = 100;
  run_steps(13, 12);
  EXPECT_EQ(count_candidates(), 13U);
  run_steps(2, 12);
  EXPECT_EQ(count_candidates(), 1U);
  EXPECT_EQ(count_candidates(8 * kMinGranuleSize), 13U);
}

TEST_F(PurgeForecastTest, ValuesThatOutliveThePurgeBecomeCandidates) {
  window.usage[make_key(200)] = 100;
  run_steps(20, 12);
  EXPECT_EQ(count_candidates(), 0U);
  run_steps(10, 12);
  EXPECT_EQ(count_candidates(), 1U);
  run_steps(25, 1000);
  EXPECT_EQ(count_candidates(), window.usage.size());
}

TEST_F(PurgeForecastTest, RelocationIsNoPurge) {
  relocated_ranges = {{0, {}, {kGibibyte}}};
  run_steps(30, 12);
  EXPECT_EQ(count_candidates(), 12U);
}

TEST_F(PurgeForecastTest, LongRetentionDefersNothing) {
  run_steps(30, 12, 10min);
  EXPECT_EQ(count_candidates(), 12U);
}

}  // namespace
}  // namespace redoguard
