#pragma once

// The JSON of etcd 3.4's gRPC gateway: bytes are base64, 64-bit integers are strings, and a field with its
// default value is missing, so a failed transaction has no `succeeded`. Unknown request fields are ignored.

#include "common/runtime/configuration_store.h"

namespace redoguard {

// Reads the range from the lowest to the highest of `read_keys`, because etcd's cost is per operation.
[[nodiscard]] std::string format_transaction(const StoreTransaction& transaction);
[[nodiscard]] Result<StoreResponse> parse_transaction_response(std::string_view body,
                                                               const std::vector<std::string>& read_keys);

struct EtcdMemberStatus {
  std::string member_id;
  std::string leader_id;  // Empty if there is no leader.
  bool is_current_voter = false;
  std::string cluster_id;
  uint64_t raft_term = 0;
  std::string version;

  [[nodiscard]] bool is_follower() const { return !leader_id.empty() && leader_id != member_id; }
};

[[nodiscard]] Result<EtcdMemberStatus> parse_member_status(std::string_view body);
[[nodiscard]] std::string format_leader_transfer(const std::string& member_id);

}  // namespace redoguard
