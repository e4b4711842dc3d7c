#pragma once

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
  EtcdLauncherServer(const CredentialFiles& credentials, const EtcdStartFacts& facts);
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
  std::string report_;
  std::vector<EtcdPeer> peers_;
  std::vector<std::string> members_off_;
};

}  // namespace redoguard
