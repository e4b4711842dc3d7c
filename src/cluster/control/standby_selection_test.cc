#include "cluster/control/standby_selection.h"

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

TEST_F(StandbySelectionTest, OldPrimaryFollowsUnaidedIfNoOtherSiteIsReachable) {
  statuses_.erase("c");
  set_tails("a", 14, 14);
  promote_site("b");
  EXPECT_EQ(record_.configuration.synchronous_site, "a");
  EXPECT_TRUE(can_follow_unaided(record_, "a", statuses_["a"]));
  EXPECT_TRUE(get_follow_plan("a").restarts_applier);
}

TEST_F(StandbySelectionTest, SiteWithAcknowledgedCommitsBeyondTheCutIsNoCandidate) {
  set_tails("c", 5, 5);
  promote_site("c", {true});
  for (const char* site : {"a", "b"}) {
    EXPECT_FALSE(check_standby_candidate(record_, site, statuses_));
    EXPECT_TRUE(get_follow_plan(site).needs_export);
  }
}

TEST_F(StandbySelectionTest, ReturningSiteIsBetterThanAnUnreachableOne) {
  statuses_.erase("c");
  auto old_primary = statuses_.extract("a");
  promote_site("b");
  EXPECT_TRUE(record_.is_standby_provisional);
  EXPECT_EQ(find_better_standby(record_, sites_, statuses_), std::nullopt);
  statuses_.insert(std::move(old_primary));
  EXPECT_EQ(find_better_standby(record_, sites_, statuses_), "a");
  EXPECT_FALSE(plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c")
                   ->is_standby_provisional);
}

}  // namespace
}  // namespace redoguard
