#include "platform/etcd/election_request.h"

#include <absl/strings/numbers.h>

#include <algorithm>

namespace redoguard {
namespace {

constexpr uint64_t kTimeoutNowType = 14;

// A Protocol Buffers message whose fields 1 to n are `values`, for n below 16.
std::string encode_integer_fields(std::initializer_list<uint64_t> values) {
  std::string message;
  int field_number = 0;
  for (uint64_t value : values) {
    message.push_back(static_cast<char>(++field_number * 8));
    for (; value >= 0x80; value >>= 7) message.push_back(static_cast<char>(value | 0x80));
    message.push_back(static_cast<char>(value));
  }
  return message;
}

}  // namespace

bool needs_election(const std::vector<StoreMemberStatus>& statuses, const std::string& target) {
  size_t voter_count = 0;
  bool is_target_voter = false;
  for (const StoreMemberStatus& status : statuses) {
    if (!status.is_current_voter) continue;
    if (status.read_latency != Duration::max()) return false;
    ++voter_count;
    is_target_voter |= status.name == target;
  }
  return is_target_voter && 2 * voter_count > statuses.size();
}

Result<ElectionRequest> format_election_request(const EtcdMemberStatus& candidate) {
  uint64_t cluster_id = 0;
  uint64_t member_id = 0;
  uint64_t leader_id = 0;
  // A message with term 0 would be valid in every term.
  if (!absl::SimpleAtoi(candidate.cluster_id, &cluster_id) ||
      !absl::SimpleAtoi(candidate.member_id, &member_id) ||
      !absl::SimpleAtoi(candidate.leader_id, &leader_id) || candidate.raft_term == 0) {
    return make_error(ErrorCode::kUnavailable,
                      "incomplete etcd member status: cluster_id={} member_id={} leader_id={} raft_term={}",
                      candidate.cluster_id, candidate.member_id, candidate.leader_id, candidate.raft_term);
  }
  return ElectionRequest{
      {"Content-Type: application/protobuf", fmt::format("X-Etcd-Cluster-ID: {:x}", cluster_id),
       "X-Server-Version: " + candidate.version},
      encode_integer_fields({kTimeoutNowType, member_id, leader_id, candidate.raft_term})};
}

}  // namespace redoguard
