#include "cluster/control/early_shipping_rules.h"

#include <gmock/gmock.h>

#include "cluster/control/test_roles.h"
#include "common/protocol/early_shipping_messages.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

// Sites a and b have restarted, and site b is ahead in stream 2.
class EarlyShippingRulesTest : public RoleRulesTest {
 protected:
  EarlyShippingRulesTest() {
    restart_storage("a");
    restart_storage("b");
    set_tails("b", 10, 12);
  }

  void expect_old_primary_disk() {
    EXPECT_THAT(get_verification_refusal(), HasSubstr("site a has an old disk"));
    EXPECT_THAT(plan_site_recovery("a").sources, testing::IsEmpty());
  }
};

TEST_F(EarlyShippingRulesTest, StandbyThatIsAheadIsCopiedAndNotPromoted) {
  EXPECT_EQ(get_verification_refusal(), "accepted");
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("restarted"));
  EXPECT_THAT(plan_site_recovery("a").sources, testing::ElementsAre("b"));
}

TEST_F(EarlyShippingRulesTest, StandbyBeyondTheLimitProvesAnOldDisk) {
  set_tails("b", 10, 10 + kMaxEarlyShippingSize / kFrameAlignment);
  EXPECT_EQ(get_verification_refusal(), "accepted");
  set_tails("b", 10, 11 + kMaxEarlyShippingSize / kFrameAlignment);
  expect_old_primary_disk();
  EXPECT_EQ(get_ineligibility("b"), "accepted");
}

TEST_F(EarlyShippingRulesTest, RecycledFrameProvesAnOldDisk) {
  statuses_["b"].storage.streams[1].start = make_position(11);
  expect_old_primary_disk();
}

TEST_F(EarlyShippingRulesTest, StandbyWithoutAStoredBarrierProvesAnOldDisk) {
  statuses_["b"].control.verified_term = 0;
  expect_old_primary_disk();
}

TEST_F(EarlyShippingRulesTest, UnfinishedCopyCountsOnlyUpToCompleteVectors) {
  statuses_["a"].control.tail_copy = {{{{{10}, {15}}}}, {{{{20}, {20}}}}};
  set_tails("a", 12, 15);
  set_tails("b", 5, 5);
  EXPECT_EQ(get_consistent_vector(record_, "a", statuses_), (ScnVector{{{{12}, {15}}}}));
  set_tails("a", 20, 15);
  EXPECT_EQ(get_consistent_vector(record_, "a", statuses_), (ScnVector{{{{15}, {15}}}}));
  set_tails("b", 17, 14);
  EXPECT_EQ(get_consistent_vector(record_, "a", statuses_), (ScnVector{{{{17}, {15}}}}));
  set_tails("a", 20, 20);
  EXPECT_EQ(get_consistent_vector(record_, "a", statuses_), statuses_["a"].get_durable_vector());
}

}  // namespace
}  // namespace redoguard
