#include "cluster/operator/backup_status.h"

#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

using BackupStatusTest = RoleRulesTest;

TEST_F(BackupStatusTest, SiteThatNeedsASeedHidesNoGap) {
  BackupClaim claim;
  claim.offsets.assign(kStreamCount, make_position(9).offset);
  statuses_["a"].storage.backup_claims.push_back(claim);
  const auto get_gap = [&](uint64_t start_scn_of_b) {
    statuses_["a"].storage.streams.assign(kStreamCount, {make_position(50), make_position(60)});
    statuses_["b"].storage.streams.assign(kStreamCount, {make_position(start_scn_of_b), make_position(60)});
    ClusterState state;
    state.record = record_;
    state.statuses = statuses_;
    return summarize_backups(state, {}).at(0).gap;
  };
  EXPECT_EQ(get_gap(10), "");
  EXPECT_NE(get_gap(11), "");
}

}  // namespace
}  // namespace redoguard
