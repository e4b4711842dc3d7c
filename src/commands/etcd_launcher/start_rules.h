#pragma once

// Decides, without I/O, when and how an etcd member starts. README.md gives the reason for each rule.

#include <map>

#include "commands/etcd_launcher/raft_log.h"
#include "platform/config/config.h"

namespace redoguard {

struct EtcdMembershipEntry {
  uint64_t id = 0;
  std::string name;  // Of an added member: empty until it has run.
  std::string peer_url;
  bool is_learner = false;
  bool has_run = false;  // It has published its client URL, which takes a majority.
};
using EtcdMembership = std::vector<EtcdMembershipEntry>;

// What another configured member reports on its peer port.
struct EtcdPeer {
  enum class State : uint8_t { kUnreachable, kWaiting, kRunning };

  std::string name;
  std::string peer_url;
  State state = State::kUnreachable;
  RaftPosition last_entry;                     // If kWaiting; zero without data.
  EtcdMembership membership;                   // If kRunning.
  uint64_t cluster_id = 0;                     // Zero if kUnreachable or without data.
  int64_t log_creation_time_ms = 0;            // If kWaiting.
  std::optional<std::string> bootstrap_token;  // If kWaiting; as in EtcdStartFacts.
};

// The state of a leader that has committed a write while the own member was not running.
struct EtcdLeader {
  std::string name;
  uint64_t term = 0;
  EtcdMembership membership;
  std::map<uint64_t, uint64_t> match_indexes;  // By member: the last index that it acknowledged in `term`.
  std::vector<std::string> follower_names;     // The peers that report `term` and this leader.
};

struct EtcdStartFacts {
  std::string name;
  std::string peer_url;
  std::optional<RaftLogSummary> log;
  std::vector<EtcdPeer> peers;
  std::vector<std::string> members_off;  // The operator's statement.
  bool is_removed = false;               // A peer has applied the removal of the member that wrote `log`.
  // Orders the logs of different clusters. Zero for a log of 0.4.0 or earlier.
  int64_t log_creation_time_ms = 0;
  // Set if the member is marked by --bootstrap and has no log; empty until it adopts a token.
  std::optional<std::string> bootstrap_token;
  bool is_learner = false;  // The member that wrote `log` is not known to have become a voter.

  // Of the configured members.
  [[nodiscard]] bool is_majority(size_t member_count) const { return 2 * member_count > peers.size() + 1; }
};

struct EtcdStartDecision {
  enum class Action : uint8_t {
    kWait,
    kRefuse,
    kStartFromData,
    kRemoveEntry,
    kAddLearner,
    kStartAsLearner,
    kRemoveUnreachableLearner,
    kAdoptToken,
    kBootstrap,
    kBootstrapAfterDelay
  };

  Action action = Action::kWait;
  std::string reason;
  EtcdMembershipEntry entry;  // For kRemoveEntry and kRemoveUnreachableLearner.
  std::string token;          // For kAdoptToken and a bootstrap.
};

// Whether every running peer lists this member as an initial one that has never run.
[[nodiscard]] bool is_bootstrap_expected(const EtcdStartFacts& facts);
// Whether a majority of the members has data of clusters other than `cluster_id`.
[[nodiscard]] bool has_foreign_majority(const EtcdStartFacts& facts, uint64_t cluster_id);
// Whether every running peer knows that the member of `facts.log` has run at this address, and its cluster
// can still get a majority.
[[nodiscard]] bool is_log_known_to_all_peers(const EtcdStartFacts& facts);
[[nodiscard]] EtcdStartDecision decide_start_with_leader(const EtcdStartFacts& facts,
                                                         const EtcdLeader& leader);
[[nodiscard]] EtcdStartDecision decide_start_without_leader(const EtcdStartFacts& facts);
// Fails unless `leader` and its followers are still a majority without the member `member_id`.
[[nodiscard]] Result<> check_member_removal(const EtcdLeader& leader, uint64_t member_id);

}  // namespace redoguard
