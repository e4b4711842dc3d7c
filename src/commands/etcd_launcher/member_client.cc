#include "commands/etcd_launcher/member_client.h"

#include <absl/strings/escaping.h>
#include <httplib.h>

#include <future>

namespace redoguard {
namespace {

using Json = nlohmann::json;

constexpr const char* kProbeKey = "redoguard-launcher-probe";
constexpr const char* kClusterIdHeader = "X-Etcd-Cluster-ID";

httplib::Client create_client(const std::string& url, const CredentialFiles& credentials) {
  httplib::Client client(url, credentials.certificate, credentials.key);
  client.set_ca_cert_path(credentials.authority_certificate.c_str());
  client.enable_server_certificate_verification(true);
  client.set_connection_timeout(kEtcdMemberRequestTimeout);
  client.set_read_timeout(kEtcdMemberRequestTimeout);
  client.set_write_timeout(kEtcdMemberRequestTimeout);
  client.set_tcp_nodelay(true);
  return client;
}

bool is_leader(const Json& raft_status) { return raft_status.at("raftState") == "StateLeader"; }

EtcdMembershipEntry parse_entry(uint64_t id, const Json& entry) {
  return {id, entry.value("name", ""), entry.at("peerURLs").at(0), entry.value("isLearner", false),
          entry.contains("clientURLs")};
}

Result<Json> parse_response(const std::string& url, const std::string& path,
                            const httplib::Result& response) {
  if (!response)
    return make_error(ErrorCode::kUnavailable, "{}{}: error={}", url, path,
                      httplib::to_string(response.error()));
  Json body = Json::parse(response->body, nullptr, false);
  if (response->status == 200 && body.is_structured()) return body;
  return make_error(ErrorCode::kConflict, "{}{}: status={} {}", url, path, response->status, response->body);
}

void ignore_response(const Json& /*response*/) {}

}  // namespace

Result<Json> EtcdMemberClient::send_request(const std::string& url, const std::string& path,
                                            const Json& request) const {
  httplib::Client client = create_client(url, config_.credentials);
  return parse_response(
      url, path,
      request.is_null() ? client.Get(path) : client.Post(path, request.dump(), "application/json"));
}

std::string EtcdMemberClient::get_client_url(const std::string& name) const {
  return config_.get_etcd_client_url(*config_.find_etcd_member(name).value(), {self_.name});
}

Result<Json> EtcdMemberClient::get_raft_status(const std::string& name) const {
  const Result<Json> variables = send_request(get_client_url(name), "/debug/vars");
  if (!variables) return tl::unexpected(variables.error());
  return variables->at("raft.status");
}

Result<EtcdPeer> EtcdMemberClient::query_running_member(const std::string& name,
                                                        const std::string& peer_url) const {
  const std::string path = "/members";
  const httplib::Result response = create_client(peer_url, config_.credentials).Get(path);
  return parse_response(peer_url, path, response).map([&](const Json& entries) {
    EtcdPeer peer{name, peer_url, EtcdPeer::State::kRunning};
    for (const Json& entry : entries) peer.membership.push_back(parse_entry(entry.at("id"), entry));
    peer.cluster_id = std::stoull(response->get_header_value(kClusterIdHeader), nullptr, 16);
    return peer;
  });
}

Result<EtcdMembership> EtcdMemberClient::list_members(const std::string& name) const {
  return send_request(get_client_url(name), "/v3/cluster/member/list", Json::object())
      .map([](const Json& list) {
        EtcdMembership membership;
        for (const Json& entry : list.at("members"))
          membership.push_back(parse_entry(std::stoull(entry.at("ID").get<std::string>()), entry));
        return membership;
      });
}

EtcdPeer EtcdMemberClient::query_peer(const EtcdMemberConfig& member) const {
  EtcdPeer peer{member.name, member.get_peer_url()};
  const Result<EtcdPeer> running_peer = query_running_member(peer.name, peer.peer_url);
  if (running_peer || running_peer.error().code == ErrorCode::kUnavailable)
    return running_peer.value_or(peer);
  if (const Result<Json> entry = send_request(peer.peer_url, kLastEntryPath)) {
    peer.state = EtcdPeer::State::kWaiting;
    peer.last_entry = {entry->at("term"), entry->at("index")};
    peer.cluster_id = entry->value("cluster_id", uint64_t{0});
    peer.log_creation_time_ms = entry->value("log_creation_time_ms", int64_t{0});
    if (entry->contains("bootstrap_token"))
      peer.bootstrap_token = entry->at("bootstrap_token").get<std::string>();
  }
  return peer;
}

std::vector<EtcdPeer> EtcdMemberClient::query_peers() const {
  std::vector<std::future<EtcdPeer>> responses;
  for (const EtcdMemberConfig& member : config_.etcd_members) {
    if (member.name != self_.name)
      responses.push_back(std::async(std::launch::async, [&] { return query_peer(member); }));
  }
  std::vector<EtcdPeer> peers(responses.size());
  std::ranges::transform(responses, peers.begin(), [](auto& response) { return response.get(); });
  return peers;
}

Result<EtcdLeader> EtcdMemberClient::confirm_leader(const std::string& name) const {
  const std::string url = get_client_url(name);
  // A member that joins before a new cluster has agreed on its version exits.
  const Result<Json> version = send_request(url, "/version");
  if (!version || version->value("etcdcluster", "") == "not_decided")
    return make_error(ErrorCode::kUnavailable, "the cluster has not decided its version");
  // A write, because etcd 3.4.23 can answer a read from an earlier state.
  if (const auto write = send_request(url, "/v3/kv/put", {{"key", absl::Base64Escape(kProbeKey)}}); !write)
    return tl::unexpected(write.error());
  const Result<EtcdMembership> membership = list_members(name);
  if (!membership) return tl::unexpected(membership.error());
  const Result<Json> status = get_raft_status(name);
  if (!status || !is_leader(*status))
    return make_error(ErrorCode::kUnavailable, "member {} is no longer the leader", name);
  EtcdLeader leader{name, status->at("term"), *membership};
  for (const auto& [id, progress] : status->at("progress").items())
    leader.match_indexes[std::stoull(id, nullptr, 16)] = progress.at("match");
  return leader;
}

Result<std::optional<EtcdLeader>> EtcdMemberClient::find_leader(const std::vector<std::string>& names) const {
  std::map<std::string, std::future<Result<Json>>> responses;
  for (const std::string& name : names) {
    responses[name] = std::async(std::launch::async, [&] { return get_raft_status(name); });
  }
  std::map<std::string, Json> statuses;
  for (auto& [name, response] : responses) {
    if (Result<Json> status = response.get()) statuses[name] = std::move(*status);
  }
  const auto claim =
      std::ranges::find_if(statuses, [](const auto& entry) { return is_leader(entry.second); });
  if (claim == statuses.end()) return std::nullopt;
  return confirm_leader(claim->first).map([&](EtcdLeader leader) {
    for (const auto& [name, status] : statuses) {
      if (name != claim->first && status.at("term") == leader.term &&
          status.at("lead") == claim->second.at("id"))
        leader.follower_names.push_back(name);
    }
    return std::optional(std::move(leader));
  });
}

Result<> EtcdMemberClient::remove_entry(const EtcdLeader& leader, uint64_t member_id) const {
  return send_request(get_client_url(leader.name), "/v3/cluster/member/remove",
                      {{"ID", std::to_string(member_id)}})
      .map(ignore_response);
}

Result<> EtcdMemberClient::add_learner(const EtcdLeader& leader) const {
  return send_request(get_client_url(leader.name), "/v3/cluster/member/add",
                      {{"peerURLs", Json::array({self_.get_peer_url()})}, {"isLearner", true}})
      .map(ignore_response);
}

bool EtcdMemberClient::is_voter() const {
  const Result<Json> status =
      send_request(get_client_url(self_.name), "/v3/maintenance/status", Json::object());
  return status && !status->value("isLearner", false);
}

bool EtcdMemberClient::has_leader() const {
  const Result<Json> status = get_raft_status(self_.name);
  return status && status->at("lead") != "0";
}

// The learner itself is not asked, because it serves no client for 6 s after it has installed a snapshot.
bool EtcdMemberClient::promote_learner() const {
  return std::ranges::any_of(config_.etcd_members, [&](const EtcdMemberConfig& member) {
    if (member.name == self_.name) return false;
    const EtcdMembership membership = list_members(member.name).value_or(EtcdMembership{});
    const auto entry = std::ranges::find(membership, self_.get_peer_url(), &EtcdMembershipEntry::peer_url);
    return entry != membership.end() && entry->is_learner && entry->has_run &&
           send_request(get_client_url(member.name), "/v3/cluster/member/promote",
                        {{"ID", std::to_string(entry->id)}});
  });
}

// etcd refuses the Raft stream of a removed member with 410. It refuses any other for lack of X-Raft-To.
bool EtcdMemberClient::is_member_removed(const RaftLogSummary& log,
                                         const std::vector<EtcdPeer>& peers) const {
  const std::string path = fmt::format("/raft/stream/message/{:x}", log.member_id);
  const httplib::Headers headers = {{kClusterIdHeader, fmt::format("{:x}", log.cluster_id)},
                                    {"X-Server-Version", "3.4.0"}};
  return std::ranges::any_of(peers, [&](const EtcdPeer& peer) {
    if (peer.state != EtcdPeer::State::kRunning) return false;
    const httplib::Result response = create_client(peer.peer_url, config_.credentials).Get(path, headers);
    return response && response->status == 410;
  });
}

Result<> EtcdMemberClient::send_members_off(const std::vector<std::string>& names) const {
  return send_request("https://" + format_endpoint({self_.host, self_.peer_port}), kMembersOffPath, names)
      .map(ignore_response);
}

}  // namespace redoguard
