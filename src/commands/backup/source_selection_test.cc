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

TEST_F(BackupCompletenessTest, PrefersASourceWithAnApplier) {
  ClusterState state;
  state.record = record_;
  state.statuses = statuses_;
  for (auto& [site, status] : state.statuses) status.storage.view.applier.instance = {1};
  EXPECT_EQ(select_source(state, {}), "c");
  state.statuses["c"].storage.view.applier = {};
  EXPECT_EQ(select_source(state, {}), "b");
}

}  // namespace
}  // namespace redoguard::backup
