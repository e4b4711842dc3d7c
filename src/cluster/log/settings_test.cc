#include "cluster/log/settings.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(LogSettingsTest, OnlyABacklogLengthensTheGroupCommitInterval) {
  LogSettings settings;
  EXPECT_EQ(settings.get_group_commit_interval(0), 700us);
  EXPECT_EQ(settings.get_group_commit_interval(100), 700us);
  EXPECT_EQ(settings.get_group_commit_interval(200), 1200us);
  EXPECT_EQ(settings.get_group_commit_interval(100'000), 2ms);
  settings.group_commit_interval = 3ms;
  EXPECT_EQ(settings.get_group_commit_interval(100'000), 3ms);
}

}  // namespace
}  // namespace redoguard
