#pragma once

// Decides, without I/O, on the token of a new cluster. etcd derives the identifiers of the cluster and of its
// first members from it, and refuses the messages of a member that has another cluster identifier.

#include "commands/etcd_launcher/start_rules.h"

namespace redoguard {

[[nodiscard]] std::string generate_etcd_cluster_token();
// The identifier that etcd gives to an initial member.
[[nodiscard]] uint64_t compute_initial_member_id(const std::string& peer_url, const std::string& token);
// `new_token` is used if this member has to choose one. nullopt if the member is not marked, or can only join
// the running members through their leader.
[[nodiscard]] std::optional<EtcdStartDecision> decide_bootstrap(const EtcdStartFacts& facts,
                                                                const std::string& new_token);

}  // namespace redoguard
