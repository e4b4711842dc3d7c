#include "cluster/control/recovery_plan.h"

#include <gmock/gmock.h>

#include "cluster/control/protection_terms.h"
#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Site d has replaced site b and has not passed its barrier. The primary is gone.
class RecoveryPlanTest : public RoleRulesTest {
 protected:
  RecoveryPlanTest() {
    sites_.push_back({"d", 2});
    statuses_["d"] = statuses_["c"];
    set_standby("d");
    statuses_.erase("a");
  }

  void set_standby(const std::string& site, ProtectionMode mode = ProtectionMode::kMaximumProtection) {
    store_record(*plan_protection_change(record_, sites_, mode, site));
  }
  std::string get_incompleteness(const std::string& site) {
    return get_refusal(plan_site_recovery(site).completeness);
  }
};

TEST_F(RecoveryPlanTest, NewStandbyNeedsTheReplacedOneUntilItsBarrier) {
  EXPECT_EQ(get_incompleteness("d"), "accepted");
  EXPECT_THAT(plan_site_recovery("d").sources, ElementsAre("b"));
  EXPECT_THAT(get_ineligibility("d"), HasSubstr("has not caught up"));
  restart_storage("b");
  EXPECT_THAT(get_incompleteness("d"), HasSubstr("has not caught up"));
  adopt_record("d");
  EXPECT_EQ(get_ineligibility("d"), "accepted");
}

TEST_F(RecoveryPlanTest, ReplacedStandbyLacksTheCommitsOfTheLastTerm) {
  EXPECT_THAT(get_incompleteness("b"), HasSubstr("asynchronous"));
  EXPECT_TRUE(plan_site_recovery("b").has_protected_commits);
  EXPECT_FALSE(plan_site_recovery("d").has_protected_commits);
}

TEST_F(RecoveryPlanTest, EveryLiveTermNeedsASite) {
  set_standby("c");
  EXPECT_THAT(plan_site_recovery("c").sources, ElementsAre("b", "d"));
  statuses_.erase("d");
  EXPECT_THAT(get_incompleteness("c"), HasSubstr("has not caught up"));
}

TEST_F(RecoveryPlanTest, OnlyALaterBarrierCoversATermWithoutAStandby) {
  set_standby("b", ProtectionMode::kMaximumPerformance);
  set_standby("b");
  EXPECT_THAT(get_incompleteness("b"), HasSubstr("has not caught up"));
  adopt_record("d");
  EXPECT_EQ(get_incompleteness("b"), "accepted");
  EXPECT_THAT(plan_site_recovery("b").sources, ElementsAre("d"));
}

TEST_F(RecoveryPlanTest, SourceMustRetainTheMissingRedo) {
  statuses_["b"].storage.streams[1] = {make_position(11), make_position(12)};
  EXPECT_EQ(get_incompleteness("d"), "site b has recycled redo that site d needs");
}

TEST_F(RecoveryPlanTest, KeepsTheLastTermOfEachStandbyInABoundedList) {
  for (size_t index = 0; index < 3 * kMaxEndedTermCount; ++index) set_standby(index % 2 == 0 ? "c" : "d");
  EXPECT_EQ(record_.ended_terms.size(), kMaxEndedTermCount);
  EXPECT_THAT(plan_site_recovery("d").sources, ElementsAre("b", "c"));
  store_record(confirm_synchronous_standby(record_));
  EXPECT_EQ(list_live_terms(record_).size(), 1);
  EXPECT_EQ(find_last_ended_term(record_, "b")->id, 1);
}

}  // namespace
}  // namespace redoguard
