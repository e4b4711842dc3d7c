#include "commands/etcd_launcher/launcher_server.h"

#include <httplib.h>

#include "commands/etcd_launcher/member_client.h"

namespace redoguard {
namespace {

using Json = nlohmann::json;

// Each connection occupies a thread. A member has 2 streams, 4 pipeline connections and 2 probers, and a
// launcher or an operator sends a few requests.
constexpr size_t kThreadsPerMember = 10;

}  // namespace

EtcdLauncherServer::EtcdLauncherServer(const CredentialFiles& credentials, const EtcdStartFacts& facts,
                                       Duration stream_refusal_delay)
    : server_(std::make_unique<httplib::SSLServer>(credentials.certificate.c_str(), credentials.key.c_str(),
                                                   credentials.authority_certificate.c_str())) {
  // A leader posts its heartbeats here. A delayed refusal would keep them in its queue, and etcd exits when
  // an outdated one names an entry that its log lacks. So the connection stays open instead.
  server_->set_keep_alive_max_count(SIZE_MAX);
  server_->set_keep_alive_timeout(kEtcdMemberRequestTimeout / 1s);
  server_->set_read_timeout(kEtcdMemberRequestTimeout);
  server_->set_write_timeout(kEtcdMemberRequestTimeout);
  server_->set_tcp_nodelay(true);
  server_->set_socket_options([](int descriptor) {
    const int is_enabled = 1;
    ::setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  server_->new_task_queue = [thread_count = kThreadsPerMember * (facts.peers.size() + 1)] {
    return new httplib::ThreadPool(thread_count);
  };
  const auto refuse_stream = [=, this](const httplib::Request&, httplib::Response& response) {
    std::unique_lock lock(mutex_);
    stop_condition_.wait_for(lock, stream_refusal_delay, [this] { return is_stopping_; });
    response.status = 404;
  };
  server_->Get("/raft/stream/.*", refuse_stream);
  server_->Get(kLastEntryPath, [this](const httplib::Request&, httplib::Response& response) {
    const std::lock_guard lock(mutex_);
    response.set_content(report_, "application/json");
  });
  set_facts(facts);
  server_->Post(kMembersOffPath, [this](const httplib::Request& request, httplib::Response& response) {
    const Result<> result = accept_members_off(Json::parse(request.body));
    response.status = result ? 200 : 409;
    response.set_content(result ? "{}" : result.error().message, "text/plain");
  });
}

EtcdLauncherServer::~EtcdLauncherServer() {
  if (!listener_.valid()) return;
  // stop() has no effect before the listener runs.
  while (!server_->is_running() && listener_.wait_for(1ms) == std::future_status::timeout) {
  }
  server_->stop();
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  stop_condition_.notify_all();
  listener_.wait();
}

Result<> EtcdLauncherServer::start_listening(const Endpoint& endpoint) {
  if (!server_->is_valid())
    return make_error(ErrorCode::kInvalidArgument, "cannot load node.crt and node.key");
  if (!server_->bind_to_port(endpoint.host, endpoint.port))
    return make_error(ErrorCode::kIoError, "cannot listen on {}", format_endpoint(endpoint));
  listener_ = std::async(std::launch::async, [this] { server_->listen_after_bind(); });
  return {};
}

void EtcdLauncherServer::set_facts(const EtcdStartFacts& facts) {
  const RaftLogSummary log = facts.log && !facts.is_removed ? *facts.log : RaftLogSummary{};
  Json report = {{"term", log.last_entry.term},
                 {"index", log.last_entry.index},
                 {"cluster_id", log.cluster_id},
                 {"log_creation_time_ms", facts.log_creation_time_ms}};
  if (facts.bootstrap_token) report["bootstrap_token"] = *facts.bootstrap_token;
  const std::lock_guard lock(mutex_);
  report_ = report.dump();
  peers_ = facts.peers;
}

std::vector<std::string> EtcdLauncherServer::get_members_off() {
  const std::lock_guard lock(mutex_);
  return members_off_;
}

Result<> EtcdLauncherServer::accept_members_off(std::vector<std::string> names) {
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names) {
    const auto peer = std::ranges::find(peers_, name, &EtcdPeer::name);
    if (peer == peers_.end())
      return make_error(ErrorCode::kInvalidArgument, "{} is not another etcd member", name);
    if (peer->state != EtcdPeer::State::kUnreachable)
      return make_error(ErrorCode::kConflict, "etcd member {} is not off: it answers", name);
  }
  members_off_ = std::move(names);
  return {};
}

}  // namespace redoguard
