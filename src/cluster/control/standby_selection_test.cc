#include "cluster/control/standby_selection.h"

#include <gmock/gmock.h>

#include "cluster/control/export_rules.h"
#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

using StandbySelectionTest = RoleRulesTest;

TEST_F(StandbySelectionTest, PrefersTheNearestCurrentSite) {
  promote_site("b");
  const std::vector<SiteTopology> sites{{"a", 2}, {"b", 2}, {"c", 1}, {"d", 1}};
  statuses_["d"] = statuses_["c"];
  statuses_["c"].round_trip = 30ms;
  statuses_["d"].round_trip = 5ms;
  EXPECT_EQ(select_synchronous_site(record_, sites, statuses_), "d");
  EXPECT_EQ(find_better_standby(record_, sites, statuses_), std::nullopt);
  for (const char* site : {"b", "c"}) set_tails(site, 500'000, 500'000);
  EXPECT_EQ(select_synchronous_site(record_, sites, statuses_), "c");
}

TEST_F(StandbySelectionTest, OldPrimaryIsSelectedIfNoOtherSiteIsReachable) {
  statuses_.erase("c");
  set_tails("a", 14, 14);
  promote_site("b");
  EXPECT_EQ(record_.configuration.synchronous_site, "a");
  EXPECT_TRUE(is_automatic_export_due(record_, "a", statuses_["a"]));
  EXPECT_TRUE(get_follow_plan("a").restarts_applier);
}

TEST_F(StandbySelectionTest, SiteWithAcknowledgedCommitsBeyondTheCutIsNoCandidate) {
  set_tails("c", 5, 5);
  promote_site("c", {true});
  for (const char* site : {"a", "b"}) {
    EXPECT_FALSE(check_standby_candidate(record_, site, statuses_));
    EXPECT_TRUE(get_follow_plan(site).needs_export);
    EXPECT_FALSE(can_rejoin_automatically(record_, site, statuses_[site]));
  }
}

TEST_F(StandbySelectionTest, ReturningSiteIsBetterThanAnUnreachableOne) {
  statuses_.erase("c");
  auto old_primary = statuses_.extract("a");
  promote_site("b");
  EXPECT_TRUE(record_.allows_unlisted_standby);
  EXPECT_EQ(find_better_standby(record_, sites_, statuses_), std::nullopt);
  statuses_.insert(std::move(old_primary));
  EXPECT_EQ(find_better_standby(record_, sites_, statuses_), "a");
  EXPECT_FALSE(plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c")
                   ->allows_unlisted_standby);
}

TEST_F(StandbySelectionTest, OldPrimaryNeedsTheOperatorAfterAForkOfItsEpochOrForARewind) {
  set_tails("a", 14, 14);
  ClusterRecord fork = record_;
  advance_version(record_, fork);
  promote_site("b");
  SiteStatus status = statuses_["a"];
  EXPECT_TRUE(can_rejoin_automatically(record_, "a", status));
  status.storage.checkpoint.page_scn_limit = {12};
  EXPECT_FALSE(can_rejoin_automatically(record_, "a", status));
  supersede_fork(record_, fork);
  EXPECT_FALSE(can_rejoin_automatically(record_, "a", statuses_["a"]));
}

TEST_F(StandbySelectionTest, OldPrimaryIsPreferredUntilItIsConfirmedOrTheOperatorNamesAStandby) {
  promote_site("b");
  record_ = confirm_synchronous_standby(record_);
  for (const std::string site : {"", "c"}) {
    const auto next = plan_protection_change(record_, sites_, ProtectionMode::kMaximumAvailability, site);
    EXPECT_EQ(is_standby_return_pending(*next), site.empty());
  }
  const ClusterRecord next = plan_standby_return(record_, list_preferred_standbys(record_, statuses_).at(0));
  EXPECT_EQ(next.configuration.synchronous_site, "a");
  EXPECT_TRUE(next.allows_unlisted_standby);
  EXPECT_FALSE(confirm_synchronous_standby(next).allows_unlisted_standby);
  EXPECT_FALSE(is_standby_return_pending(next));
}

TEST_F(StandbySelectionTest, ReturningStandbyIsReplaceableAfterAFurtherEpochOfThePrimary) {
  promote_site("b");
  ClusterRecord next = record_;
  next.promotion = Promotion{++last_promotion_id_, "b", PromotionReason::kRestart, true, true};
  store_record(begin_epoch(next, sites_, statuses_));
  for (const SiteTopology& site : sites_) adopt_record(site.name);
  EXPECT_EQ(
      find_better_standby(plan_standby_return(record_, list_preferred_standbys(record_, statuses_).at(0)),
                          sites_, statuses_),
      "c");
}

TEST_F(StandbySelectionTest, FollowsTheOrderOfTheList) {
  sites_.push_back({"d", 2});
  statuses_["d"] = statuses_["c"];
  statuses_["d"].round_trip = 3ms;
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "b", {"b", "d"}));
  EXPECT_EQ(record_.standby_sites, (std::vector<std::string>{"a", "b", "d"}));
  EXPECT_EQ(select_store_leader_site(record_), "d");
  promote_site("b");
  EXPECT_EQ(record_.configuration.synchronous_site, "d");
  EXPECT_EQ(list_preferred_standbys(record_, statuses_), std::vector<std::string>{"a"});
  EXPECT_FALSE(confirm_synchronous_standby(record_).allows_unlisted_standby);
  statuses_.erase("a");
  EXPECT_TRUE(list_preferred_standbys(record_, statuses_).empty());
}

TEST_F(StandbySelectionTest, RefusesAnInvalidList) {
  const auto get_outcome = [&](std::vector<std::string> list) {
    return get_refusal(
        plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "b", list));
  };
  EXPECT_EQ(get_outcome({"b", "c", "b"}), "--sync-standby names b twice");
  EXPECT_EQ(get_outcome({"b", "x"}), "--sync-standby names x, which is not a standby site");
  EXPECT_EQ(get_outcome({"c"}), "the list of standbys lacks site b");
}

// The storage of a primary with a hanging disk still answers, and has all redo.
TEST_F(RoleRulesTest, LaggingSiteIsPreferredToTheFailedPrimary) {
  for (const char* site : {"a", "b"}) set_tails(site, 100'000, 100'000);
  promote_site("b");
  EXPECT_EQ(record_.configuration.synchronous_site, "c");
  EXPECT_EQ(find_better_standby(record_, sites_, statuses_), std::nullopt);
  adopt_record("a");
  EXPECT_EQ(find_better_standby(record_, sites_, statuses_), "a");
}

TEST_F(StandbySelectionTest, CurrentSiteIsPreferredToAnEarlierPrimaryThatHasNotExported) {
  sites_.push_back({"d", 2});
  statuses_["d"] = statuses_["c"];
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "b", {"b", "d"}));
  set_tails("a", 14, 14);
  promote_site("b");
  for (const char* site : {"c", "d"}) adopt_record(site);
  statuses_.erase("b");
  promote_site("d");
  EXPECT_EQ(record_.configuration.synchronous_site, "c");
}

TEST_F(StandbySelectionTest, SiteUnderMaintenanceDoesNotBecomeTheStandby) {
  record_.maintenance_sites.push_back({"c"});
  statuses_.erase("a");
  promote_site("b");
  EXPECT_EQ(record_.configuration.synchronous_site, "a");

  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumPerformance, ""));
  record_.maintenance_sites.push_back({"a"});
  EXPECT_THAT(get_refusal(plan_protection_change(record_, sites_, ProtectionMode::kMaximumAvailability, "")),
              testing::HasSubstr("site a is under maintenance"));
}

TEST_F(StandbySelectionTest, LaggingSiteIsNoCurrentCandidate) {
  EXPECT_TRUE(is_current_standby_candidate(record_, "c", statuses_));
  set_tails("a", 10, 2010);
  EXPECT_FALSE(is_current_standby_candidate(record_, "c", statuses_));
}

}  // namespace
}  // namespace redoguard
