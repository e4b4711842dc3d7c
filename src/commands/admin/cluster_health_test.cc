#include <gmock/gmock.h>

#include "commands/admin/reports.h"

namespace redoguard {
namespace {

TEST(ClusterHealthTest, FollowedBackupThatLagsFailsTheCheck) {
  ClusterStatus status;
  ClusterConfiguration& configuration = status.state.record.emplace().configuration;
  configuration.synchronous_site = "b";
  configuration.protection_mode = ProtectionMode::kMaximumProtection;
  status.actual_protection = get_protection_mode_name(configuration.protection_mode);
  status.accepts_commits = true;
  status.sites.push_back({.name = "b", .is_failover_ready = true});
  status.backups = {{{.directory = "/interrupted"}, 10min},
                    {{.directory = "/followed", .is_followed = true}, 2s}};
  EXPECT_TRUE(check_cluster_health(status));
  status.backups.back().lag = 2min;
  const Result<> health = check_cluster_health(status);
  ASSERT_FALSE(health);
  EXPECT_THAT(health.error().message, testing::HasSubstr("directory=/followed lags"));
}

}  // namespace
}  // namespace redoguard
