#include "cluster/storage/control_record.h"

#include <gtest/gtest.h>

#include "cluster/control/agent_settings.h"
#include "cluster/control/protection_terms.h"
#include "cluster/storage/storage_settings.h"

namespace redoguard {
namespace {

TEST(SiteRecordSizeTest, HoldsAFullHistoryWithTheLongestSiteNames) {
  const std::string site(32, 's');
  const EpochRecord epoch{.promotion = {.target = site}, .opened_time = WallTime{}};
  const size_t epoch_count = AgentSettings().max_epoch_count + 1;
  ClusterRecord record{.promotion = epoch.promotion, .history = std::vector(epoch_count, epoch)};
  record.configuration.cuts.assign(epoch_count - 1, {.ends = std::vector<StreamPosition>(kMaxStreamCount)});
  record.configuration.synchronous_site = site;
  record.ended_terms.assign(kMaxEndedTermCount, {.synchronous_site = site});
  const SiteRecord site_record{
      .configuration = record.configuration,
      .control_state = encode_control_value(SiteControlState{record, record.get_epoch_ids()})};
  // Storage leaves half of its control record to the site record.
  EXPECT_LT(encode_value(site_record).size(), StorageSettings().max_control_record_size / 2 - kKibibyte);
}

TEST(StoredBoundariesTest, KeepTheirEndsAndDoNotGrowWithTheRetainedRedo) {
  for (const size_t count : {1, 256, 257, 100'000}) {
    std::vector<StreamPosition> boundaries(count);
    for (size_t index = 0; index < count; ++index) boundaries[index].offset = {index};
    const std::vector<StreamPosition> samples = storage::sample_boundaries(boundaries);
    EXPECT_LE(samples.size(), storage::kMaxStoredBoundaryCount);
    ASSERT_GE(samples.size(), std::min(count, storage::kMaxStoredBoundaryCount / 2));
    EXPECT_EQ(samples.front(), boundaries.front());
    EXPECT_EQ(samples.back(), boundaries.back());
    EXPECT_EQ(std::ranges::adjacent_find(samples, std::greater_equal(), &StreamPosition::offset),
              samples.end());
  }
}

}  // namespace
}  // namespace redoguard
