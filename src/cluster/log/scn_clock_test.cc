#include "cluster/log/scn_clock.h"

#include <gtest/gtest.h>

#include "common/protocol/cluster.h"

namespace redoguard {
namespace {

TEST(ScnClockTest, NewEpochCommitsAboveTheSnapshotsOfAPrimaryThatWasAheadOfTheCut) {
  ClusterConfiguration configuration;
  ScnClock old_primary(configuration.get_start_scn());
  StreamPosition shipped_tail;
  shipped_tail.scn = old_primary.issue_scn(0);
  for (int index = 0; index < 1'000'000; ++index) old_primary.issue_scn(1);

  configuration.cuts.push_back({.epoch = {1}, .ends = {shipped_tail}});
  ScnClock new_primary(configuration.get_start_scn());
  EXPECT_GT(new_primary.issue_scn(0), old_primary.get_scn());
}

}  // namespace
}  // namespace redoguard
