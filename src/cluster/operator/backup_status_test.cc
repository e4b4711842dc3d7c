#include "cluster/operator/backup_status.h"

#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

using BackupStatusTest = RoleRulesTest;

TEST_F(BackupStatusTest, SiteThatNeedsASeedHidesNoGap) {
  statuses_["a"].storage.holds.push_back(
      make_backup_hold({}, {}, std::vector(kStreamCount, make_position(9).offset)));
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

class BackupLagTest : public RoleRulesTest {
 protected:
  static constexpr WallTime kTime{1'700'000'000s};

  void store_hold(const std::string& site, uint64_t scn, WallTime archived_time, WallTime report_time,
                  Epoch epoch = {1}) {
    statuses_[site].storage.holds = {
        make_backup_hold({.archived_scn = {scn}, .archived_time = archived_time, .report_time = report_time},
                         epoch, std::vector(kStreamCount, make_position(scn).offset))};
  }

  BackupReport get_report(WallTime now) {
    ClusterState state;
    state.statuses = statuses_;
    return summarize_backups(state, now).at(0);
  }
};

TEST_F(BackupLagTest, LagIsUnknownWhileTheClockOfTheOperatorIsBehind) {
  store_hold("a", 10, kTime, kTime + 1s);
  EXPECT_EQ(get_report(kTime - 1h).lag, std::nullopt);
  EXPECT_EQ(get_report(kTime + 8s).lag, 8s);
}

TEST_F(BackupLagTest, LagStaysUnknownIfTheCommandEndsDuringAForwardStep) {
  store_hold("a", 10, kTime + 40s, kTime + 41s);
  store_hold("b", 10, kTime + 40s, kTime + 1s);
  EXPECT_EQ(get_report(kTime + 8s).lag, std::nullopt);
  EXPECT_EQ(get_report(kTime + 50s).lag, std::nullopt);
  store_hold("a", 20, kTime + 60s, kTime + 61s);
  EXPECT_EQ(get_report(kTime + 62s).lag, 2s);
}

TEST_F(BackupLagTest, NewestHoldDoesNotDependOnWallTimes) {
  store_hold("a", 10, kTime + 1h, kTime + 1h);
  store_hold("b", 20, kTime + 5s, kTime + 6s);
  EXPECT_EQ(get_report(kTime + 8s).lag, 3s);
  store_hold("c", 15, kTime + 2s, kTime + 3s, {2});
  EXPECT_EQ(get_report(kTime + 8s).progress.archived_scn, Scn{15});
}

}  // namespace
}  // namespace redoguard
