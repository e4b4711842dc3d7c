#include <gmock/gmock.h>

#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

class RestartRulesTest : public RoleRulesTest {
 protected:
  RestartRulesTest() { restart_storage("a"); }

  void set_degraded(bool is_degraded) {
    ClusterRecord next = record_;
    next.configuration.protection_mode = ProtectionMode::kMaximumAvailability;
    next.configuration.is_degraded = is_degraded;
    store_record(next);
  }
};

TEST_F(RestartRulesTest, NeedsEveryStandbyFromADegradationUntilTheNextBarrier) {
  statuses_.erase("c");
  EXPECT_EQ(get_verification_refusal(), "accepted");
  for (const bool is_degraded : {true, false}) {
    set_degraded(is_degraded);
    EXPECT_THAT(get_verification_refusal(), HasSubstr("cannot be compared with site c"));
  }
  adopt_record("b");
  EXPECT_EQ(get_verification_refusal(), "accepted");
}

TEST_F(RestartRulesTest, NeedsEveryStandbyIfNoneIsSynchronous) {
  record_.configuration.protection_mode = ProtectionMode::kMaximumPerformance;
  record_.configuration.synchronous_site.clear();
  EXPECT_EQ(get_verification_refusal(), "accepted");
  statuses_.erase("c");
  EXPECT_THAT(get_verification_refusal(), HasSubstr("cannot be compared with site c"));
}

TEST_F(RestartRulesTest, OnlyRemainingSiteNeedsNoComparison) {
  sites_.resize(1);
  for (const char* site : {"b", "c"}) statuses_.erase(site);
  EXPECT_THAT(get_verification_refusal(), HasSubstr("cannot be compared with site b"));
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumPerformance, ""));
  EXPECT_EQ(get_verification_refusal(), "accepted");
}

}  // namespace
}  // namespace redoguard
