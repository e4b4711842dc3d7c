#include "commands/etcd_launcher/bootstrap_rules.h"

#include <endian.h>
#include <openssl/sha.h>

#include <algorithm>
#include <random>

namespace redoguard {
namespace {

using Action = EtcdStartDecision::Action;

// A member keeps its token while that can get a majority, so at most one token ever has one.
EtcdStartDecision decide_token(const EtcdStartFacts& facts, const std::string& own_token,
                               const std::string& new_token) {
  std::map<std::string, size_t> vote_counts = {{own_token, 1}};
  size_t marked_count = 1;
  bool has_lowest_name = true;
  for (const EtcdPeer& peer : facts.peers) {
    if (!peer.bootstrap_token) continue;
    ++vote_counts[*peer.bootstrap_token];
    ++marked_count;
    has_lowest_name &= facts.name < peer.name;
  }
  const size_t open_vote_count = facts.peers.size() + 1 - marked_count + vote_counts[""];
  vote_counts.erase("");
  if (!own_token.empty() && facts.is_majority(vote_counts[own_token])) {
    return {vote_counts[own_token] > facts.peers.size() ? Action::kBootstrap : Action::kBootstrapAfterDelay,
            "a majority has its token",
            {},
            own_token};
  }
  const bool is_vote_split = std::ranges::none_of(
      vote_counts, [&](const auto& entry) { return facts.is_majority(entry.second + open_vote_count); });
  if (!vote_counts.empty() && vote_counts.begin()->first != own_token && (own_token.empty() || is_vote_split))
    return {.action = Action::kAdoptToken, .token = vote_counts.begin()->first};
  if (own_token.empty() && has_lowest_name && facts.is_majority(marked_count))
    return {.action = Action::kAdoptToken, .token = new_token};
  return {Action::kWait, "a new cluster needs a majority of the members, each started after --bootstrap"};
}

}  // namespace

std::string generate_etcd_cluster_token() {
  std::random_device device;
  return fmt::format("{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

// As NewMember in etcd's etcdserver/api/membership/member.go.
uint64_t compute_initial_member_id(const std::string& peer_url, const std::string& token) {
  const std::string text = peer_url + token;
  std::array<char, SHA_DIGEST_LENGTH> digest{};
  SHA1(reinterpret_cast<const unsigned char*>(text.data()), text.size(),
       reinterpret_cast<unsigned char*>(digest.data()));
  return be64toh(load_unaligned<uint64_t>(digest.data()));
}

std::optional<EtcdStartDecision> decide_bootstrap(const EtcdStartFacts& facts, const std::string& new_token) {
  if (!facts.bootstrap_token || !is_bootstrap_expected(facts)) return std::nullopt;
  if (std::ranges::count(facts.peers, EtcdPeer::State::kRunning, &EtcdPeer::state) == 0)
    return decide_token(facts, *facts.bootstrap_token, new_token);
  const uint64_t member_id = compute_initial_member_id(facts.peer_url, *facts.bootstrap_token);
  for (const EtcdPeer& peer : facts.peers) {
    if (std::ranges::count(peer.membership, member_id, &EtcdMembershipEntry::id) != 0)
      return EtcdStartDecision{Action::kBootstrap,
                               fmt::format("member {} runs with its token", peer.name),
                               {},
                               *facts.bootstrap_token};
  }
  return std::nullopt;
}

}  // namespace redoguard
