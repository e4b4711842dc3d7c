#include "cluster/control/grant_router.h"

namespace redoguard {
namespace {

constexpr Duration kDirectSilenceLimit = kGrantRequestInterval * 3 / 2;

bool is_storage_response(const Result<EmptyResponse>& response) {
  return response || response.error().code == ErrorCode::kConflict;
}

// The copies of one request.
struct PendingRequest {
  GrantRouter::Callback callback;  // Empty once it has run.
  int copy_count = 0;

  void process_response(const Result<EmptyResponse>& response) {
    --copy_count;
    if (!callback) return;
    if (is_storage_response(response)) return std::exchange(callback, {})(response);
    if (copy_count == 0)
      callback(make_error(ErrorCode::kUnavailable, "no route reaches the standby's storage"));
  }
};

}  // namespace

GrantRouter::GrantRouter(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                         RpcServer& server)
    : loop_(loop), identity_(identity), settings_(settings), clients_(loop) {
  server.handle_request<RelayWriteGrant>([this, &server](const RelayWriteGrant& relay, auto responder) {
    if (std::ranges::count(identity_.sites, relay.standby_site, &SiteTopology::name) == 0) {
      return server.send_response(responder,
                                  make_error(ErrorCode::kUnavailable, "unknown site {}", relay.standby_site));
    }
    send_copies(relay, list_relay_sites(relay.standby_site, false),
                [&server, responder](const auto& response) { server.send_response(responder, response); });
  });
}

void GrantRouter::send_request(const RelayWriteGrant& relay, bool allows_relays, Callback callback) {
  send_copies(relay, allows_relays ? list_relay_sites(relay.standby_site, true) : std::vector<std::string>(),
              std::move(callback));
}

std::vector<std::string> GrantRouter::list_relay_sites(const std::string& standby_site,
                                                       bool includes_own_site) const {
  std::vector<std::string> sites;
  if (standby_site == identity_.site || loop_.get_time() - direct_response_time_ < kDirectSilenceLimit)
    return sites;
  if (includes_own_site) sites.push_back(identity_.site);
  if (get_active_version() != kFirstClusterVersion) sites.push_back(standby_site);
  return sites;
}

void GrantRouter::send_copies(const RelayWriteGrant& relay, const std::vector<std::string>& relay_sites,
                              Callback callback) {
  // The initial count is released below, so that the callback also runs if no copy is sent.
  const auto pending = std::make_shared<PendingRequest>(PendingRequest{std::move(callback), 1});
  const auto send_copy = [&](const Address& address, const auto& request) {
    RpcClient& client = clients_.get_client(address);
    if (client.get_queued_size() > kKibibyte) return;
    ++pending->copy_count;
    client.send_request(request, settings_.peer_timeout,
                        [this, pending, is_direct = address.service == Service::kStorage](
                            const Result<EmptyResponse>& response) {
                          if (is_direct && is_storage_response(response))
                            direct_response_time_ = loop_.get_time();
                          pending->process_response(response);
                        });
  };
  send_copy({relay.standby_site, {}, Service::kStorage}, relay.request);
  for (const SiteTopology& site : identity_.sites) {
    if (std::ranges::count(relay_sites, site.name) == 0) continue;
    for (InstanceId instance{1}; instance.value <= site.instance_count; ++instance.value) {
      if (site.name != identity_.site || instance != identity_.instance)
        send_copy({site.name, instance, Service::kAgent}, relay);
    }
  }
  pending->process_response(make_error(ErrorCode::kUnavailable, "no copy was sent"));
}

}  // namespace redoguard
