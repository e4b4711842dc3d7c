#include "commands/etcd_launcher/start_rules.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace redoguard {
namespace {

using Action = EtcdStartDecision::Action;
using State = EtcdPeer::State;

size_t count_voters(const EtcdMembership& membership) {
  return std::ranges::count(membership, false, &EtcdMembershipEntry::is_learner);
}

bool has_running_majority(const EtcdMembership& membership, const std::vector<EtcdPeer>& peers) {
  const size_t running_count = std::ranges::count_if(membership, [&](const EtcdMembershipEntry& entry) {
    const auto peer = std::ranges::find(peers, entry.peer_url, &EtcdPeer::peer_url);
    return !entry.is_learner && peer != peers.end() && peer->state == State::kRunning;
  });
  return 2 * running_count > count_voters(membership);
}

// The voters, other than `ignored_id`, that are not known to follow `leader`.
std::vector<std::string> list_missing_voters(const EtcdLeader& leader, uint64_t ignored_id) {
  std::vector<std::string> names;
  for (const EtcdMembershipEntry& entry : leader.membership) {
    if (entry.is_learner || entry.id == ignored_id || entry.name == leader.name) continue;
    if (!absl::c_linear_search(leader.follower_names, entry.name)) names.push_back(entry.name);
  }
  return names;
}

bool is_listed_by_all_peers(const EtcdStartFacts& facts, const auto& is_expected_entry) {
  return std::ranges::all_of(facts.peers, [&](const EtcdPeer& peer) {
    return peer.state != State::kRunning || std::ranges::any_of(peer.membership, is_expected_entry);
  });
}

bool is_foreign_peer(const EtcdPeer& peer, uint64_t cluster_id) {
  return peer.cluster_id != 0 && peer.cluster_id != cluster_id;
}

// Terms and indexes do not order the logs of different clusters. nullopt if `log` may be of the current one.
std::optional<std::string> find_cluster_conflict(const EtcdStartFacts& facts, const RaftLogSummary& log) {
  if (facts.is_majority(std::ranges::count_if(facts.peers, [&](const EtcdPeer& peer) {
        return peer.bootstrap_token || is_foreign_peer(peer, log.cluster_id);
      }))) {
    return "most members belong to another etcd cluster; it waits for a majority of the others";
  }
  for (const EtcdPeer& peer : facts.peers) {
    if (is_foreign_peer(peer, log.cluster_id) &&
        (peer.state == State::kRunning || peer.log_creation_time_ms > facts.log_creation_time_ms)) {
      return fmt::format(
          "member {} may have the data of a later etcd cluster; it waits for a majority of the others",
          peer.name);
    }
  }
  return std::nullopt;
}

// etcd allows one learner at a time.
EtcdStartDecision decide_addition(const EtcdStartFacts& facts, const EtcdLeader& leader) {
  const auto learner = std::ranges::find(leader.membership, true, &EtcdMembershipEntry::is_learner);
  if (learner == leader.membership.end()) return {Action::kAddLearner, "it is not a member"};
  const auto peer = std::ranges::find(facts.peers, learner->peer_url, &EtcdPeer::peer_url);
  const bool is_reachable = peer != facts.peers.end() && peer->state != State::kUnreachable;
  return {is_reachable ? Action::kWait : Action::kRemoveUnreachableLearner,
          fmt::format("the member at {} is joining", learner->peer_url), *learner};
}

bool is_entry_of_log(const EtcdMembershipEntry& entry, const EtcdStartFacts& facts) {
  return facts.log && entry.id == facts.log->member_id && entry.has_run && entry.peer_url == facts.peer_url;
}

// Includes a predecessor at another address. If that one never ran, it has no name.
bool is_own_entry(const EtcdMembershipEntry& entry, const EtcdStartFacts& facts) {
  return entry.name == facts.name || entry.peer_url == facts.peer_url ||
         (entry.name.empty() && std::ranges::count(facts.peers, entry.peer_url, &EtcdPeer::peer_url) == 0);
}

uint64_t get_match_index(const EtcdLeader& leader, const EtcdMembershipEntry& entry) {
  const auto match = leader.match_indexes.find(entry.id);
  return match == leader.match_indexes.end() ? 0 : match->second;
}

EtcdStartDecision decide_start_from_log(const RaftLogSummary& log, const EtcdLeader& leader,
                                        const EtcdMembershipEntry& entry) {
  if (log.is_damaged) return {Action::kRemoveEntry, "its log is damaged", entry};
  if (log.last_entry.term > leader.term) return {Action::kRemoveEntry, "its log has another history", entry};
  const uint64_t match_index = get_match_index(leader, entry);
  if (match_index != 0 && log.last_entry < RaftPosition{leader.term, match_index})
    return {Action::kRemoveEntry, "its log lacks entries that it has acknowledged", entry};
  // With 3 voters, both others took part in the leader's write.
  if (count_voters(leader.membership) > 3 && !list_missing_voters(leader, entry.id).empty())
    return {Action::kRemoveEntry, "its log may lack a vote for a member that is unreachable", entry};
  return {Action::kStartFromData, "the other members have a majority"};
}

}  // namespace

bool is_bootstrap_expected(const EtcdStartFacts& facts) {
  return is_listed_by_all_peers(
      facts, [&](const auto& entry) { return entry.name == facts.name && !entry.has_run; });
}

bool has_foreign_majority(const EtcdStartFacts& facts, uint64_t cluster_id) {
  return facts.is_majority(std::ranges::count_if(
      facts.peers, [&](const EtcdPeer& peer) { return is_foreign_peer(peer, cluster_id); }));
}

bool is_log_known_to_all_peers(const EtcdStartFacts& facts) {
  return facts.log && !has_foreign_majority(facts, facts.log->cluster_id) &&
         is_listed_by_all_peers(facts, [&](const auto& entry) { return is_entry_of_log(entry, facts); });
}

Result<> check_member_removal(const EtcdLeader& leader, uint64_t member_id) {
  EtcdMembership remaining = leader.membership;
  std::erase_if(remaining, [&](const auto& entry) { return entry.id == member_id; });
  const std::vector<std::string> missing_names = list_missing_voters(leader, member_id);
  if (2 * missing_names.size() < count_voters(remaining)) return {};
  return make_error(ErrorCode::kConflict,
                    "etcd would lose its majority: remaining_voter_count={} unreachable_members={}",
                    count_voters(remaining), fmt::join(missing_names, ","));
}

EtcdStartDecision decide_start_with_leader(const EtcdStartFacts& facts, const EtcdLeader& leader) {
  const auto entry =
      std::ranges::find_if(leader.membership, [&](const auto& other) { return is_own_entry(other, facts); });
  if (entry == leader.membership.end()) {
    // A replacement discards the data before it removes the entry, and other members remove only learners.
    // So the operator removed this one.
    if (facts.log && !facts.is_learner)
      return {Action::kRefuse, "it was removed from the cluster; empty its data directory to add it again"};
    return decide_addition(facts, leader);
  }
  if (facts.log && is_entry_of_log(*entry, facts)) return decide_start_from_log(*facts.log, leader, *entry);
  if (entry->peer_url != facts.peer_url) return {Action::kRemoveEntry, "its address has changed", *entry};
  if (facts.log || !entry->is_learner || entry->has_run || get_match_index(leader, *entry) != 0)
    return {Action::kRemoveEntry, "it lacks the data of that member", *entry};
  // etcd exits if the peer that it asks for the membership has not applied the addition.
  for (const EtcdPeer& peer : facts.peers) {
    if (absl::c_linear_search(leader.follower_names, peer.name) &&
        std::ranges::count(peer.membership, entry->id, &EtcdMembershipEntry::id) == 0) {
      return {Action::kWait, fmt::format("member {} has not applied its addition", peer.name)};
    }
  }
  return {Action::kStartAsLearner, "it votes once it has caught up"};
}

EtcdStartDecision decide_start_without_leader(const EtcdStartFacts& facts) {
  if (facts.bootstrap_token) {
    return {Action::kWait,
            "other members already run a cluster, so it waits for a majority of them; if the new cluster "
            "replaces theirs, stop them"};
  }
  if (!facts.log) {
    return {Action::kWait,
            fmt::format("it has no data and waits for a majority of the others; if the cluster is "
                        "new, run `redoguard etcd --site {} --bootstrap` once",
                        facts.name)};
  }
  if (facts.is_removed)
    return {Action::kWait, "its data is that of a removed member; it waits for a majority of the others"};
  if (const auto conflict = find_cluster_conflict(facts, *facts.log)) return {Action::kWait, *conflict};
  std::vector<std::string> missing_names;
  for (const EtcdPeer& peer : facts.peers) {
    if (has_running_majority(peer.membership, facts.peers))
      return {Action::kWait, "a majority of the members is running, but has no reachable leader"};
    if (peer.state == State::kUnreachable && !absl::c_linear_search(facts.members_off, peer.name))
      missing_names.push_back(peer.name);
  }
  if (!missing_names.empty()) {
    return {Action::kWait,
            fmt::format(
                "its data may be an old copy, and it cannot compare it with members {1}; if they are lost, "
                "run `redoguard etcd --site {0} --members-off {1}`",
                facts.name, fmt::join(missing_names, ","))};
  }
  for (const EtcdPeer& peer : facts.peers) {
    if (peer.state == State::kWaiting && !is_foreign_peer(peer, facts.log->cluster_id) &&
        std::tie(peer.last_entry, facts.name) > std::tie(facts.log->last_entry, peer.name)) {
      return {Action::kWait,
              fmt::format("member {} starts first, because its log is at least as new", peer.name)};
    }
  }
  return {Action::kStartFromData, "no waiting member has a newer log"};
}

}  // namespace redoguard
