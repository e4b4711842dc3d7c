#include "cluster/log/protection_tracker.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class ProtectionTrackerTest : public testing::Test {
 protected:
  ProtectionTrackerTest() { tracker_.adopt_configuration(configuration_, {}, {}); }

  void acknowledge_redo(const std::string& site, uint64_t term, uint64_t first_scn, uint64_t second_scn) {
    Acknowledgement acknowledgement;
    acknowledgement.protecting_term = term;
    acknowledgement.streams = {{{}, {first_scn}}, {{}, {second_scn}}};
    tracker_.process_acknowledgement(site, acknowledgement, {});
  }
  bool is_protected(uint64_t first_scn, uint64_t second_scn) {
    return ScnVector{{{{first_scn}, {second_scn}}}}.is_covered_by(tracker_.get_protected_vector());
  }

  ClusterConfiguration configuration_{.stream_count = 2, .synchronous_site = "b", .protection_term = 1};
  ProtectionTracker tracker_{configuration_};
};

TEST_F(ProtectionTrackerTest, ALateStreamDelaysOnlyItsDependents) {
  tracker_.process_primary_vector({{{{80}, {81}}}});
  acknowledge_redo("b", 1, 80, 9);
  EXPECT_TRUE(is_protected(80, 9));
  EXPECT_FALSE(is_protected(80, 17));
  EXPECT_EQ(tracker_.get_protected_scn(), Scn{9});
}

TEST_F(ProtectionTrackerTest, EachStreamNeedsBothSites) {
  acknowledge_redo("b", 1, 80, 9);
  EXPECT_FALSE(is_protected(8, 0));
  tracker_.process_primary_vector({{{{8}, {81}}}});
  EXPECT_EQ(tracker_.get_protected_vector(), (ScnVector{{{{8}, {9}}}}));
}

TEST_F(ProtectionTrackerTest, AcknowledgementsOfAReplacedStandbyDoNotCountAfterALateFlush) {
  acknowledge_redo("b", 1, 80, 81);
  configuration_.synchronous_site = "c";
  configuration_.protection_term = 2;
  tracker_.adopt_configuration(configuration_, {8}, {});
  tracker_.process_primary_vector({{{{80}, {81}}}});
  EXPECT_FALSE(is_protected(80, 0));
}

TEST_F(ProtectionTrackerTest, IgnoresOtherSitesOtherTermsAndLocalDurability) {
  acknowledge_redo("c", 1, 80, 81);
  acknowledge_redo("b", 0, 80, 81);
  tracker_.process_primary_vector({{{{80}, {81}}}});
  EXPECT_FALSE(is_protected(8, 0));
  EXPECT_FALSE(tracker_.has_standby_answered());
}

TEST_F(ProtectionTrackerTest, ANewTermKeepsOnlyWhatItsBarrierCovers) {
  tracker_.process_primary_vector({{{{80}, {161}}}});
  acknowledge_redo("b", 1, 80, 161);
  configuration_.synchronous_site = "c";
  configuration_.protection_term = 2;
  tracker_.adopt_configuration(configuration_, {88}, {});
  EXPECT_TRUE(is_protected(80, 81));
  EXPECT_FALSE(is_protected(0, 161));
}

TEST_F(ProtectionTrackerTest, LocalDurabilityIsEnoughAfterADowngrade) {
  configuration_.is_degraded = true;
  configuration_.protection_term = 2;
  tracker_.adopt_configuration(configuration_, {88}, {});
  tracker_.process_primary_vector({{{{80}, {81}}}});
  EXPECT_TRUE(is_protected(80, 81));
  EXPECT_FALSE(is_protected(88, 0));
  EXPECT_FALSE(is_protected(0, 88));
}

}  // namespace
}  // namespace redoguard
