#pragma once

#include <deque>

#include "commands/admin/process_description.h"
#include "query/pgwire/server.h"

namespace redoguard {

// Passes requests about sessions between the instances of a site, on the loop of Service::kProcess.
class SessionDirectory final : public SiteSessions {
 public:
  SessionDirectory(ProcessDescriber& describer, const SiteConfig& site);

  // Answers the requests of all instances, including this one. Call it before the runtime starts.
  void serve_sessions(PgwireServer& sessions);

  // Concurrent callers share one listing, which starts after their calls.
  void list_sessions(std::function<void(Listing)> callback) override;
  void send_signal(SignalRequest request, std::function<void(Result<SignalOutcome>)> callback) override;

 private:
  void start_listing();
  void finish_listing();

  EventLoop& loop_;
  RpcServer& server_;
  const std::string site_;
  std::deque<RpcClient> clients_;  // Instance n has index n - 1.
  std::vector<std::function<void(Listing)>> waiting_callbacks_;
  std::vector<std::function<void(Listing)>> running_callbacks_;
  std::vector<sql::InstanceSessions> instances_;
  size_t pending_request_count_ = 0;
};

}  // namespace redoguard
