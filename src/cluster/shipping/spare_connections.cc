#include "cluster/shipping/spare_connections.h"

namespace redoguard {

void SpareConnections::open_connections() {
  spares_.remove_if([](const Spare& spare) { return !spare.client->has_connection(); });
  while (spares_.size() < spare_count_) {
    Spare& spare = spares_.emplace_back(Spare{std::make_unique<RpcClient>(loop_, ingest_address_)});
    spare.client->handle_notification<RouteProbeReply>(
        [&spare](RouteProbeReply) { spare.is_established = true; });
    spare.client->send_notification(RouteProbe{.requests_acknowledgements = false});
  }
}

std::unique_ptr<RpcClient> SpareConnections::take_client(const Address& address) {
  const auto spare = std::ranges::find_if(spares_, &Spare::is_established);
  if (address != ingest_address_ || spare == spares_.end()) {
    auto client = std::make_unique<RpcClient>(loop_, address);
    if (address.service == Service::kRelay) client->send_notification(OpenRelay{ingest_address_.site});
    return client;
  }
  std::unique_ptr<RpcClient> client = std::move(spare->client);
  client->handle_notification<RouteProbeReply>([](RouteProbeReply) {});
  spares_.erase(spare);
  return client;
}

}  // namespace redoguard
