#include "commands/etcd_launcher/start_rules.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

using Action = EtcdStartDecision::Action;
using State = EtcdPeer::State;

// Member a starts with an intact log. Member b leads, and all others follow it.
class StartRulesTest : public testing::Test {
 protected:
  StartRulesTest() {
    for (const char* name : {"b", "c"}) add_peer(name);
  }

  void add_peer(const std::string& name) {
    leader_.membership.push_back({leader_.membership.size() + 1, name, "https://" + name, false, true});
    if (name != leader_.name) leader_.follower_names.push_back(name);
    facts_.peers.push_back({name, "https://" + name, State::kRunning});
    replicate_membership();
  }
  void replicate_membership() {
    for (EtcdPeer& peer : facts_.peers) peer.membership = leader_.membership;
  }
  void stop_peer(const std::string& name, State state, RaftPosition last_entry = {}) {
    EtcdPeer& peer = *std::ranges::find(facts_.peers, name, &EtcdPeer::name);
    peer = {name, peer.peer_url, state, last_entry};
  }
  [[nodiscard]] Action decide_with_leader() const { return decide_start_with_leader(facts_, leader_).action; }
  [[nodiscard]] Action decide_without_leader() const { return decide_start_without_leader(facts_).action; }

  EtcdStartFacts facts_{"a", "https://a", RaftLogSummary{.member_id = 1, .last_entry = {5, 100}}};
  EtcdLeader leader_{"b", 5, {{1, "a", "https://a", false, true}}, {{1, 100}}};
};

TEST_F(StartRulesTest, KeepsALogThatHoldsEveryEntryAcknowledgedToTheLeader) {
  EXPECT_EQ(decide_with_leader(), Action::kStartFromData);
  leader_.term = 6;
  leader_.match_indexes[1] = 0;
  EXPECT_EQ(decide_with_leader(), Action::kStartFromData);
}

TEST_F(StartRulesTest, ReplacesAnOldDamagedForeignOrMissingLog) {
  const std::vector<std::optional<RaftLogSummary>> logs = {
      RaftLogSummary{1, {5, 99}},           RaftLogSummary{1, {4, 120}}, RaftLogSummary{1, {6, 120}},
      RaftLogSummary{1, {5, 100}, 0, true}, RaftLogSummary{9, {5, 100}}, std::nullopt};
  for (const auto& log : logs) {
    facts_.log = log;
    EXPECT_EQ(decide_with_leader(), Action::kRemoveEntry) << "index=" << &log - logs.data();
  }
}

TEST_F(StartRulesTest, ReplacesALogThatMayLackAVoteForAnUnreachableMember) {
  for (const char* name : {"w1", "w2"}) add_peer(name);
  EXPECT_EQ(decide_with_leader(), Action::kStartFromData);
  leader_.follower_names.pop_back();
  EXPECT_EQ(decide_with_leader(), Action::kRemoveEntry);
}

TEST_F(StartRulesTest, MovedMemberRemovesItsPredecessorAndJoinsAsALearner) {
  facts_.log.reset();
  facts_.peer_url = "https://new-a";
  ASSERT_EQ(decide_with_leader(), Action::kRemoveEntry);
  EXPECT_EQ(decide_start_with_leader(facts_, leader_).entry.id, 1);
  leader_.membership.erase(leader_.membership.begin());
  ASSERT_EQ(decide_with_leader(), Action::kAddLearner);
  leader_.membership.push_back({7, "", facts_.peer_url, true});
  EXPECT_EQ(decide_with_leader(), Action::kWait);
  replicate_membership();
  EXPECT_EQ(decide_with_leader(), Action::kStartAsLearner);
  leader_.match_indexes[7] = 3;
  EXPECT_EQ(decide_with_leader(), Action::kRemoveEntry);
}

TEST_F(StartRulesTest, ReplacesANamelessVoterBecauseItMayHaveVoted) {
  facts_.log.reset();
  leader_.membership[0] = {7, "", facts_.peer_url};
  EXPECT_EQ(decide_with_leader(), Action::kRemoveEntry);
}

TEST_F(StartRulesTest, RemovedMemberDoesNotAddItself) {
  leader_.membership.erase(leader_.membership.begin());
  replicate_membership();
  EXPECT_FALSE(is_log_known_to_all_peers(facts_));
  EXPECT_FALSE(is_bootstrap_expected(facts_));
  EXPECT_EQ(decide_with_leader(), Action::kRefuse);
}

TEST_F(StartRulesTest, LogOfAnEarlierClusterWithTheSameMemberIdIsReplaced) {
  EXPECT_TRUE(is_log_known_to_all_peers(facts_) && !is_bootstrap_expected(facts_));
  leader_.membership[0].has_run = false;
  replicate_membership();
  EXPECT_FALSE(is_log_known_to_all_peers(facts_));
  EXPECT_TRUE(is_bootstrap_expected(facts_));
  EXPECT_EQ(decide_with_leader(), Action::kRemoveEntry);
}

TEST_F(StartRulesTest, WaitsForAnUnreachableMemberUntilItIsDeclaredOff) {
  stop_peer("c", State::kUnreachable);
  EXPECT_EQ(decide_without_leader(), Action::kWait);
  facts_.members_off = {"c"};
  EXPECT_EQ(decide_without_leader(), Action::kStartFromData);
  facts_.log.reset();
  EXPECT_EQ(decide_without_leader(), Action::kWait);
}

TEST_F(StartRulesTest, NewestWaitingLogStartsFirstAndTheNameBreaksATie) {
  stop_peer("b", State::kWaiting, {4, 200});
  stop_peer("c", State::kWaiting, {6, 90});
  EXPECT_EQ(decide_without_leader(), Action::kWait);
  stop_peer("c", State::kWaiting, {5, 100});
  EXPECT_EQ(decide_without_leader(), Action::kStartFromData);
  facts_.name = "d";
  EXPECT_EQ(decide_without_leader(), Action::kWait);
}

TEST_F(StartRulesTest, DoesNotJoinTheElectionOfARunningMajority) {
  EXPECT_EQ(decide_without_leader(), Action::kWait);
  leader_.membership[2].is_learner = true;
  replicate_membership();
  EXPECT_EQ(decide_without_leader(), Action::kStartFromData);
}

TEST_F(StartRulesTest, LogsOfDifferentClustersAreOrderedByTheirCreation) {
  facts_.log = RaftLogSummary{.member_id = 1, .last_entry = {2, 10}, .cluster_id = 8};
  facts_.log_creation_time_ms = 2000;
  stop_peer("b", State::kWaiting, {2, 9});
  stop_peer("c", State::kWaiting, {9, 900});
  facts_.peers[0].cluster_id = 8;
  facts_.peers[1].cluster_id = 7;
  facts_.peers[1].log_creation_time_ms = 1000;
  EXPECT_EQ(decide_without_leader(), Action::kStartFromData);
  facts_.peers[1].log_creation_time_ms = 3000;
  EXPECT_EQ(decide_without_leader(), Action::kWait);
}

TEST_F(StartRulesTest, WaitsIfMostMembersBelongToAnotherClusterOrStartOne) {
  for (const char* name : {"b", "c"}) stop_peer(name, State::kWaiting);
  facts_.peers[0].cluster_id = 8;
  EXPECT_TRUE(is_log_known_to_all_peers(facts_));
  EXPECT_EQ(decide_without_leader(), Action::kStartFromData);
  facts_.peers[1].bootstrap_token = "";
  EXPECT_EQ(decide_without_leader(), Action::kWait);
  facts_.peers[1].cluster_id = 8;
  EXPECT_FALSE(is_log_known_to_all_peers(facts_));
}

TEST_F(StartRulesTest, RemovesAnotherLearnerOnlyIfItIsUnreachable) {
  facts_.log.reset();
  add_peer("w1");
  leader_.membership.erase(leader_.membership.begin());
  leader_.membership.back().is_learner = true;
  EXPECT_EQ(decide_with_leader(), Action::kWait);
  stop_peer("w1", State::kUnreachable);
  EXPECT_EQ(decide_with_leader(), Action::kRemoveUnreachableLearner);
  EXPECT_EQ(decide_start_with_leader(facts_, leader_).entry.name, "w1");
}

TEST_F(StartRulesTest, RemovedLearnerAddsItselfAgain) {
  leader_.membership.erase(leader_.membership.begin());
  facts_.is_learner = true;
  EXPECT_EQ(decide_with_leader(), Action::kAddLearner);
}

TEST_F(StartRulesTest, RefusesARemovalThatLosesTheMajority) {
  EXPECT_TRUE(check_member_removal(leader_, 1));
  EXPECT_FALSE(check_member_removal(leader_, 3));
  leader_.follower_names.emplace_back("a");
  EXPECT_TRUE(check_member_removal(leader_, 3));
}

}  // namespace
}  // namespace redoguard
