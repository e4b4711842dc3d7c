#include "commands/server/health.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(HealthTest, RequiresTheModeAndAKnownLagWithinTheLimit) {
  const InstanceHealth standby{AccessMode::kReadOnly, 100ms};
  EXPECT_EQ(check_health(standby, {}, {}).status, 200);
  EXPECT_EQ(check_health(standby, AccessMode::kReadWrite, {}).status, 503);
  EXPECT_EQ(check_health(standby, AccessMode::kReadOnly, "100ms").body, "role=standby lag_ms=100.0\n");
  EXPECT_EQ(check_health(standby, AccessMode::kReadOnly, "100ms").status, 200);
  EXPECT_EQ(check_health(standby, AccessMode::kReadOnly, "99ms").status, 503);
  EXPECT_EQ(check_health(standby, AccessMode::kReadOnly, "100").status, 400);
  EXPECT_EQ(check_health({AccessMode::kReadOnly}, AccessMode::kReadOnly, "1h").status, 503);
  EXPECT_EQ(check_health({AccessMode::kUnavailable, 0ms}, {}, {}).status, 503);
}

}  // namespace
}  // namespace redoguard
