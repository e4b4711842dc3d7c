#pragma once

#include "platform/etcd/gateway_format.h"

namespace redoguard {

// A request for the path `/raft` of a member's peer port.
struct ElectionRequest {
  std::vector<std::string> header_lines;
  std::string body;
};

// Whether a probe shows that `target` and a majority answer, while no read gets through their leader.
[[nodiscard]] bool needs_election(const std::vector<StoreMemberStatus>& statuses, const std::string& target);

// Raft's MsgTimeoutNow, the last message of a leader transfer. `candidate` starts an election if it is still
// a follower in the term of its status, and otherwise ignores it.
[[nodiscard]] Result<ElectionRequest> format_election_request(const EtcdMemberStatus& candidate);

}  // namespace redoguard
