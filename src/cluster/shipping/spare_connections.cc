#include "cluster/shipping/spare_connections.h"

#include "cluster/shipping/route.h"

namespace redoguard {

void SpareConnections::open_connections(const InstanceIdentity& identity) {
  constexpr Duration kRetryInterval = 1s;
  if (loop_.get_time() < next_open_time_) return;
  next_open_time_ = loop_.get_time() + kRetryInterval;
  spares_.remove_if([](const Spare& spare) { return !spare.client->has_connection(); });
  for (const SiteTopology& site : identity.sites) {
    if (site.name == identity.site) continue;
    const Address address{site.name, {}, Service::kIngest};
    for (size_t count = std::ranges::count(spares_, address, &Spare::address);
         count < 1 + Route::kDataConnectionCount; ++count) {
      Spare& spare = spares_.emplace_back(Spare{address, std::make_unique<RpcClient>(loop_, address)});
      spare.client->handle_notification<RouteProbeReply>(
          [&spare](RouteProbeReply) { spare.is_established = true; });
      spare.client->send_notification(RouteProbe{.requests_acknowledgements = false});
    }
  }
}

std::unique_ptr<RpcClient> SpareConnections::take_client(const Address& address) {
  const auto spare = std::ranges::find_if(spares_, [&](const Spare& candidate) {
    return candidate.address == address && candidate.is_established;
  });
  if (spare == spares_.end()) return std::make_unique<RpcClient>(loop_, address);
  std::unique_ptr<RpcClient> client = std::move(spare->client);
  client->handle_notification<RouteProbeReply>([](RouteProbeReply) {});
  spares_.erase(spare);
  return client;
}

}  // namespace redoguard
