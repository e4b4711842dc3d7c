#pragma once

#include "cluster/control/agent_settings.h"
#include "cluster/control/messages.h"
#include "cluster/control/requests.h"

namespace redoguard {

inline constexpr Duration kGrantRequestInterval = 40ms;

// Delivers requests for write grants on the routes that redo can take: directly, through another instance of
// the primary, through one of the standby, or through both. A grant counts from its holder's request, so the
// route does not affect safety.
class GrantRouter {
 public:
  using Callback = std::function<void(const Result<EmptyResponse>&)>;

  GrantRouter(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
              RpcServer& server);

  // Uses the relays only with `allows_relays`, and while the direct route is silent. `callback` runs once,
  // with the first response of the standby's storage or with kUnavailable.
  void send_request(const RelayWriteGrant& relay, bool allows_relays, Callback callback);
  // A lost one only delays a promotion until the grant has ended.
  void send_release(const std::string& standby_site, const ReleaseWriteGrant& release) {
    clients_.get_client({standby_site, {}, Service::kStorage}).send_notification(release);
  }

 private:
  void send_copies(const RelayWriteGrant& relay, const std::vector<std::string>& relay_sites,
                   Callback callback);
  // The sites whose instances relay a request.
  [[nodiscard]] std::vector<std::string> list_relay_sites(const std::string& standby_site,
                                                          bool includes_own_site) const;

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  TimePoint direct_response_time_;
  RpcPool clients_;
};

}  // namespace redoguard
