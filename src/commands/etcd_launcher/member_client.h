#pragma once

#include <nlohmann/json.hpp>

#include "commands/etcd_launcher/start_rules.h"

namespace redoguard {

// The paths that a waiting launcher serves on the peer port.
inline constexpr const char* kLastEntryPath = "/redoguard/last-entry";
inline constexpr const char* kMembersOffPath = "/redoguard/members-off";
inline constexpr Duration kEtcdMemberRequestTimeout = 1s;

// Blocking requests on behalf of member `self`, to etcd members and their launchers. Thread-safe.
class EtcdMemberClient {
 public:
  EtcdMemberClient(const Config& config, const EtcdMemberConfig& self) : config_(config), self_(self) {}

  // Asks all other configured members in parallel.
  [[nodiscard]] std::vector<EtcdPeer> query_peers() const;
  // nullopt if none of the members `names` claims to lead. An error if one does, but cannot commit a write.
  [[nodiscard]] Result<std::optional<EtcdLeader>> find_leader(const std::vector<std::string>& names) const;
  // The cluster and the applied membership of the etcd process at `peer_url`. It answers also without a
  // majority.
  [[nodiscard]] Result<EtcdPeer> query_running_member(const std::string& name,
                                                      const std::string& peer_url) const;
  // Whether `self` serves clients and is no learner.
  [[nodiscard]] bool is_voter() const;
  // Whether `self` serves clients and knows a leader.
  [[nodiscard]] bool has_leader() const;
  // Whether one of `peers` has applied the removal of the member that wrote `log`. A membership without that
  // member does not show this, because it may be older than `log`.
  [[nodiscard]] bool is_member_removed(const RaftLogSummary& log, const std::vector<EtcdPeer>& peers) const;

  [[nodiscard]] Result<> remove_entry(const EtcdLeader& leader, uint64_t member_id) const;
  [[nodiscard]] Result<> add_learner(const EtcdLeader& leader) const;
  // Fails unless `self` is a learner that has caught up.
  [[nodiscard]] bool promote_learner() const;
  // To the waiting launcher of `self`.
  [[nodiscard]] Result<> send_members_off(const std::vector<std::string>& names) const;

 private:
  // A null `request` makes it a GET.
  [[nodiscard]] Result<nlohmann::json> send_request(const std::string& url, const std::string& path,
                                                    const nlohmann::json& request = {}) const;
  [[nodiscard]] std::string get_client_url(const std::string& name) const;
  [[nodiscard]] Result<nlohmann::json> get_raft_status(const std::string& name) const;
  // Through the client port of member `name`.
  [[nodiscard]] Result<EtcdMembership> list_members(const std::string& name) const;
  [[nodiscard]] EtcdPeer query_peer(const EtcdMemberConfig& member) const;
  [[nodiscard]] Result<EtcdLeader> confirm_leader(const std::string& name) const;

  const Config& config_;
  const EtcdMemberConfig& self_;
};

}  // namespace redoguard
