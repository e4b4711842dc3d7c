#pragma once

#include <condition_variable>
#include <future>
#include <memory>
#include <mutex>

#include "commands/etcd_launcher/start_rules.h"

namespace httplib {
class SSLServer;
}

namespace redoguard {

// Answers on the peer port while the member waits to start: it tells other launchers the own log or token,
// and takes the operator's statement that members are off. Thread-safe.
class EtcdLauncherServer {
 public:
  // A running member dials each refused Raft stream again within 100 ms, with a new TLS handshake. That can
  // overload it, so the refusal comes only after `stream_refusal_delay`, or when the server stops.
  EtcdLauncherServer(const CredentialFiles& credentials, const EtcdStartFacts& facts,
                     Duration stream_refusal_delay = 2s);
  ~EtcdLauncherServer();
  EtcdLauncherServer(const EtcdLauncherServer&) = delete;
  EtcdLauncherServer& operator=(const EtcdLauncherServer&) = delete;

  [[nodiscard]] Result<> start_listening(const Endpoint& endpoint);
  // A statement is refused if it names one of `facts.peers` that is reachable.
  void set_facts(const EtcdStartFacts& facts);
  [[nodiscard]] std::vector<std::string> get_members_off();

 private:
  Result<> accept_members_off(std::vector<std::string> names);

  std::unique_ptr<httplib::SSLServer> server_;
  std::future<void> listener_;
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stopping_ = false;
  std::string report_;
  std::vector<EtcdPeer> peers_;
  std::vector<std::string> members_off_;
};

}  // namespace redoguard
