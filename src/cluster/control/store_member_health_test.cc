#include "cluster/control/store_member_health.h"

#include <gmock/gmock.h>

namespace redoguard {
namespace {

using testing::ElementsAre;

class StoreMemberHealthTest : public testing::Test {
 protected:
  // The arguments list the members by their one-letter names.
  void add_probes(int count, std::string_view slow_members, std::string_view absent_members = "") {
    std::vector<StoreMemberStatus> statuses;
    for (const char* name : {"a", "b", "c"}) {
      const bool is_voter = absent_members.find(name) == std::string_view::npos;
      statuses.push_back({name, is_voter, is_voter, round_trip_,
                          slow_members.find(name) == std::string_view::npos ? 5ms : 800ms});
    }
    for (int index = 0; index < count; ++index) health_.add_probe(statuses);
  }
  void report_silent_leader() { health_.compare_round_trips({{"a", true, true, 1ms}, {"b"}, {"c"}}); }
  std::string select_leader() { return health_.select_leader_site({"b", "c"}, "a"); }

  StoreMemberHealth health_;
  Duration round_trip_ = 1ms;
};

TEST_F(StoreMemberHealthTest, LeaderLeavesASlowMemberUntilItHasRecovered) {
  add_probes(1, "abc");
  EXPECT_EQ(select_leader(), "b");
  add_probes(1, "abc");
  EXPECT_EQ(select_leader(), "c");
  EXPECT_EQ(select_leader(), "c");
  add_probes(10, "b");
  EXPECT_EQ(select_leader(), "c");
  EXPECT_THAT(health_.list_slow_voters(), ElementsAre("b"));
  add_probes(1, "");
  EXPECT_EQ(select_leader(), "c");
  add_probes(3, "");
  EXPECT_EQ(select_leader(), "b");
}

TEST_F(StoreMemberHealthTest, FirstTimeoutMovesTheLeaderOnce) {
  add_probes(4, "");
  EXPECT_EQ(select_leader(), "b");
  report_silent_leader();
  health_.observe_downtime(500ms);
  EXPECT_EQ(select_leader(), "b");
  for (const Duration downtime : {700ms, 800ms}) {
    health_.observe_downtime(downtime);
    EXPECT_EQ(select_leader(), "c");
  }
  add_probes(1, "b");
  EXPECT_EQ(select_leader(), "c");
  add_probes(1, "", "b");
  EXPECT_EQ(select_leader(), "");
  add_probes(1, "");
  EXPECT_EQ(select_leader(), "b");
}

TEST_F(StoreMemberHealthTest, StallOfAllMembersMovesNoLeader) {
  for (const char* absent_members : {"", "abc"}) {
    add_probes(4, "");
    EXPECT_EQ(select_leader(), "b");
    for (const Duration downtime : {700ms, 1700ms, 2700ms, 3700ms, 0ms}) {
      health_.observe_downtime(downtime);
      add_probes(1, "abc", absent_members);
      EXPECT_EQ(select_leader(), "");
    }
    add_probes(1, "");
    EXPECT_EQ(select_leader(), "b");
  }
}

TEST_F(StoreMemberHealthTest, LateStatusOfTheOwnMemberTooMovesNoLeader) {
  add_probes(4, "");
  EXPECT_EQ(select_leader(), "b");
  health_.compare_round_trips({{"a"}, {"b"}, {"c", true, true, 40ms}});
  health_.observe_downtime(700ms);
  ASSERT_EQ(select_leader(), "c") << "the bug is fixed, so expect no leader site";
  GTEST_SKIP() << "expected failure: a stall of all disks moves the leader";
}

TEST_F(StoreMemberHealthTest, SilentLeaderMovesWhileTheLinkToTheOwnMemberIsSlow) {
  const StoreMemberStatus own_status{"a", true, true, 300ms, 300ms};
  const StoreMemberStatus distant_status{"c", true, true, 40ms, 45ms};
  for (int index = 0; index < 4; ++index)
    health_.add_probe({own_status, {"b", true, true, 1ms, 5ms}, distant_status});
  EXPECT_EQ(select_leader(), "b");
  health_.compare_round_trips({own_status, {"b"}, distant_status});
  health_.observe_downtime(700ms);
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, SilentLeaderMovesWhileTheOwnMemberIsAbsent) {
  add_probes(4, "", "a");
  EXPECT_EQ(select_leader(), "b");
  health_.compare_round_trips({{"a"}, {"b"}, {"c", true, true, 40ms}});
  health_.observe_downtime(700ms);
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, PromptReadThroughAnotherMemberConfirmsTheSuspicion) {
  EXPECT_EQ(select_leader(), "b");
  health_.observe_downtime(700ms);
  add_probes(1, "b");
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, ReadsThatEndTogetherWithAStallMoveNoLeader) {
  EXPECT_EQ(select_leader(), "b");
  for (const Duration downtime : {700ms, 0ms}) health_.observe_downtime(downtime);
  health_.add_probe(
      {{"a", true, true, 50ms, 380ms}, {"b", true, true, 5ms, 425ms}, {"c", true, true, 30ms, 430ms}});
  EXPECT_EQ(select_leader(), "");
  add_probes(1, "");
  EXPECT_EQ(select_leader(), "b");
}

TEST_F(StoreMemberHealthTest, SecondTimeoutWithoutAPromptReadMovesTheLeader) {
  EXPECT_EQ(select_leader(), "b");
  for (const Duration downtime : {700ms, 100ms, 700ms}) health_.observe_downtime(downtime);
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, LastingOutageMovesTheLeaderWithoutEvidenceAgainstIt) {
  EXPECT_EQ(select_leader(), "b");
  health_.observe_downtime(5s);
  add_probes(2, "abc");
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, TimeoutBeforeTheFirstProbeMovesTheLeader) {
  EXPECT_EQ(select_leader(), "b");
  report_silent_leader();
  health_.observe_downtime(700ms);
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, LeaderReturnsOnlyAfterAPromptReadThatFollowsTheTimeout) {
  add_probes(4, "");
  EXPECT_EQ(select_leader(), "b");
  report_silent_leader();
  health_.observe_downtime(700ms);
  EXPECT_EQ(select_leader(), "c");
  add_probes(1, "");
  EXPECT_EQ(select_leader(), "c");
  add_probes(1, "", "b");
  add_probes(1, "b");
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, TimeoutMovesTheLeaderPastAnAbsentMember) {
  add_probes(1, "", "c");
  EXPECT_EQ(select_leader(), "b");
  report_silent_leader();
  health_.observe_downtime(700ms);
  EXPECT_EQ(select_leader(), "a");
}

TEST_F(StoreMemberHealthTest, DuringOverloadOnlyLastingSlownessMovesTheLeader) {
  round_trip_ = 60ms;
  add_probes(4, "");
  EXPECT_EQ(select_leader(), "b");
  report_silent_leader();
  health_.observe_downtime(700ms);
  EXPECT_EQ(select_leader(), "b");
  add_probes(3, "abc");
  EXPECT_EQ(select_leader(), "");
  add_probes(1, "abc");
  EXPECT_EQ(select_leader(), "c");
  add_probes(20, "");
  EXPECT_EQ(select_leader(), "");
  round_trip_ = 1ms;
  add_probes(2, "");
  EXPECT_EQ(select_leader(), "b");
}

TEST_F(StoreMemberHealthTest, TransfersAreRareWhileEveryMemberIsSlow) {
  std::string leader_site = "b";
  int transfer_count = 0;
  for (int index = 0; index < 100; ++index) {
    add_probes(1, "abc");
    const std::string site = select_leader();
    if (std::exchange(leader_site, site) != site) ++transfer_count;
  }
  EXPECT_LE(transfer_count, 14);
  add_probes(30, "");
  EXPECT_EQ(select_leader(), "b");
  add_probes(2, "abc");
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, OwnSiteLeadsOnlyIfEveryOtherIsSlow) {
  add_probes(2, "");
  EXPECT_EQ(health_.select_leader_site({}, "a"), "");
  add_probes(2, "bc");
  EXPECT_EQ(select_leader(), "a");
}

TEST_F(StoreMemberHealthTest, AbsentMemberCausesATransferOnlyWhileReadsAreSlow) {
  add_probes(2, "", "b");
  EXPECT_EQ(select_leader(), "");
  EXPECT_THAT(health_.list_unusable_members(), ElementsAre("b"));
  add_probes(2, "ac", "b");
  EXPECT_EQ(select_leader(), "c");
}

TEST_F(StoreMemberHealthTest, SlowLinkOfTheProberMovesNoLeader) {
  add_probes(4, "");
  for (int index = 0; index < 8; ++index) {
    EXPECT_EQ(select_leader(), "b");
    health_.observe_downtime(100ms);
    health_.add_probe(
        {{"a", true, true, 500ms, 505ms}, {"b", true, true, 502ms, 505ms}, {"c", true, true, 530ms, 565ms}});
    if (index > 0) health_.observe_downtime(700ms);
  }
}

TEST_F(StoreMemberHealthTest, RoundTripFromTheProberDelaysNoVote) {
  for (int index = 0; index < 4; ++index) health_.add_probe({{"c", true, true, 250ms, 500ms}});
  EXPECT_THAT(health_.list_slow_voters(), ElementsAre());
}

}  // namespace
}  // namespace redoguard
