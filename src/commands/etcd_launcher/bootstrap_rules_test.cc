#include "commands/etcd_launcher/bootstrap_rules.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

using Action = EtcdStartDecision::Action;
using Tokens = std::vector<std::optional<std::string>>;
constexpr auto kUnreachable = std::nullopt;

// The members are named by their indexes in `tokens`.
EtcdStartFacts make_facts(const Tokens& tokens, size_t own_index) {
  EtcdStartFacts facts{
      .name = std::to_string(own_index), .peer_url = "https://self", .bootstrap_token = tokens[own_index]};
  for (size_t index = 0; index < tokens.size(); ++index) {
    if (index == own_index) continue;
    facts.peers.push_back({.name = std::to_string(index),
                           .state = tokens[index] ? EtcdPeer::State::kWaiting : EtcdPeer::State::kUnreachable,
                           .bootstrap_token = tokens[index]});
  }
  return facts;
}

std::string describe_decision(const EtcdStartFacts& facts) {
  const std::optional<EtcdStartDecision> decision = decide_bootstrap(facts, "new");
  if (!decision) return "join";
  if (decision->action == Action::kWait) return "wait";
  if (decision->action == Action::kBootstrapAfterDelay) return "delay " + decision->token;
  return (decision->action == Action::kBootstrap ? "start " : "adopt ") + decision->token;
}

TEST(BootstrapRulesTest, MemberIdIsThatOfEtcdWithItsDefaultFlags) {
  EXPECT_EQ(compute_initial_member_id("http://localhost:2380", "etcd-cluster"), 0x8e9e05c52164694d);
}

TEST(BootstrapRulesTest, FirstMemberOfAMarkedMajorityChoosesTheToken) {
  EXPECT_EQ(describe_decision(make_facts({"", kUnreachable, kUnreachable}, 0)), "wait");
  EXPECT_EQ(describe_decision(make_facts({"", "", kUnreachable}, 1)), "wait");
  EXPECT_EQ(describe_decision(make_facts({"", "", kUnreachable}, 0)), "adopt new");
  EXPECT_EQ(describe_decision(make_facts({"", "x", kUnreachable}, 0)), "adopt x");
  EXPECT_EQ(describe_decision(make_facts({""}, 0)), "adopt new");
}

TEST(BootstrapRulesTest, OnlyTheTokenOfAMajorityStartsACluster) {
  EXPECT_EQ(describe_decision(make_facts({"x", "", ""}, 0)), "wait");
  EXPECT_EQ(describe_decision(make_facts({"x", "y", "y"}, 0)), "wait");
  EXPECT_EQ(describe_decision(make_facts({"x", "y", "y"}, 1)), "delay y");
  EXPECT_EQ(describe_decision(make_facts({"y", "y", "y"}, 1)), "start y");
}

TEST(BootstrapRulesTest, TokenChangesOnlyIfNoneCanGetAMajority) {
  EXPECT_EQ(describe_decision(make_facts({"x", "x", "y", "y", kUnreachable}, 2)), "wait");
  EXPECT_EQ(describe_decision(make_facts({"x", "x", "y", "y", "z"}, 2)), "adopt x");
}

TEST(BootstrapRulesTest, LateMemberStartsBesideARunningOneOnlyWithItsToken) {
  EtcdStartFacts facts = make_facts({"x", kUnreachable, kUnreachable}, 0);
  facts.peers[0].state = EtcdPeer::State::kRunning;
  facts.peers[0].membership = {{compute_initial_member_id(facts.peer_url, "x"), facts.name, facts.peer_url}};
  EXPECT_EQ(describe_decision(facts), "start x");
  facts.bootstrap_token = "y";
  EXPECT_EQ(describe_decision(facts), "join");
}

}  // namespace
}  // namespace redoguard
