#include "commands/backup/source_selection.h"

#include "cluster/control/test_roles.h"

namespace redoguard::backup {
namespace {

using BackupCompletenessTest = RoleRulesTest;

TEST_F(BackupCompletenessTest, RestartedStandbyConfirmsNothing) {
  const auto is_confirmed_without_primary = [&] {
    ClusterState state;
    state.record = record_;
    state.has_store_majority = true;
    state.statuses["b"] = statuses_["b"];
    return shows_all_acknowledged_commits(state);
  };
  EXPECT_TRUE(is_confirmed_without_primary());
  restart_storage("b");
  EXPECT_FALSE(is_confirmed_without_primary());
}

TEST_F(BackupCompletenessTest, DetachedRecordNeedsEverySiteThatCouldHaveChangedIt) {
  record_.is_detached = true;
  for (const bool has_store_majority : {false, true}) {
    const auto is_confirmed_by = [&](const std::vector<std::string>& sites) {
      ClusterState state;
      state.record = record_;
      state.has_store_majority = has_store_majority;
      for (const std::string& site : sites) state.statuses[site] = statuses_[site];
      return shows_all_acknowledged_commits(state, record_.get_epoch_id());
    };
    EXPECT_TRUE(is_confirmed_by({"a", "b", "c"}));
    EXPECT_FALSE(is_confirmed_by({"a"}));
    EXPECT_FALSE(is_confirmed_by({"b"}));
  }
}

TEST_F(BackupCompletenessTest, CityWithoutEtcdNeedsTheWriteLease) {
  ClusterState state;
  state.record = record_;
  for (const std::string site : {"a", "b"}) state.statuses[site] = statuses_[site];
  EXPECT_FALSE(shows_all_acknowledged_commits(state));
  EXPECT_FALSE(shows_all_acknowledged_commits(state, record_.get_epoch_id() + 1));
  EXPECT_TRUE(shows_all_acknowledged_commits(state, record_.get_epoch_id()));
}

TEST_F(BackupCompletenessTest, PrefersASourceWithAnApplier) {
  ClusterState state;
  state.record = record_;
  state.statuses = statuses_;
  for (auto& [site, status] : state.statuses) status.storage.view.applier.instance = {1};
  EXPECT_EQ(select_source(state, {}), "c");
  state.statuses["c"].storage.view.applier = {};
  EXPECT_EQ(select_source(state, {}), "b");
}

TEST_F(BackupCompletenessTest, StoppedSiteSuppliesThePagesThatTheOthersCannotRead) {
  ClusterState state;
  state.record = record_;
  state.statuses = statuses_;
  SourcePreferences preferences{.hold = RetentionHold{.scn = {}}, .failed_sites = {"a", "b"}};
  for (const StreamPosition& tail : statuses_["c"].get_tails())
    preferences.hold->offsets.push_back(tail.offset);
  for (const std::string site : {"a", "b"}) {
    for (StreamExtent& stream : state.statuses[site].storage.streams) stream.tail.time += 1min;
  }
  EXPECT_EQ(select_source(state, preferences), "c");
  preferences.hold->scn = kMaxScn;
  EXPECT_EQ(select_source(state, preferences), "b");
  // A gap must not wait for the pages.
  preferences.hold->scn = {};
  for (const std::string site : {"a", "b"})
    state.statuses[site].storage.streams[0].start.offset = {kGibibyte};
  EXPECT_EQ(select_source(state, preferences), std::nullopt);
}

}  // namespace
}  // namespace redoguard::backup
