#include "cluster/log/link_preparer.h"

#include "cluster/log/member_links.h"

namespace redoguard {

LinkPreparer::LinkPreparer(EventLoop& loop, const InstanceIdentity& identity, Service service,
                           RpcServer& server, std::function<MemberLinks*()> find_links)
    : loop_(loop), site_(identity.site), instance_(identity.instance), service_(service) {
  server.handle_request<PrepareLink>([this, &server, find_links = std::move(find_links)](
                                         const PrepareLink& request, auto responder) {
    const MemberLinks* links = find_links();
    const PrepareLink::Response response{links != nullptr && links->get_applier() == instance_};
    connections_.send_request({site_, request.sender, service_}, Ping{},
                              [&server, responder, response](const Result<EmptyResponse>& result) {
                                server.send_response(responder, result.map([&](auto) { return response; }));
                              });
  });
}

void LinkPreparer::prepare_links(std::vector<InstanceId> unreachable_instances) {
  loop_.post_task([this, unreachable_instances = std::move(unreachable_instances)] {
    for (InstanceId peer{1}; peer.value <= kMaxStreamCount; ++peer.value) {
      if (peer == instance_) continue;
      if (std::ranges::count(unreachable_instances, peer) == 0) {
        prepare_link(peer);
        continue;
      }
      // After a cut, a new connection works earlier than one that retransmits.
      connections_.close_connection({site_, peer, service_});
      is_prepared_[get_own_stream(peer)] = false;
    }
  });
}

void LinkPreparer::prepare_link(InstanceId peer) {
  std::atomic<bool>& is_prepared = is_prepared_[get_own_stream(peer)];
  const auto on_response = [this, peer, &is_prepared](const Result<PrepareLink::Response>& response) {
    if (!response || !response->is_applier) {
      is_prepared = response.has_value();
      return;
    }
    connections_.send_request(
        {site_, peer, Service::kApplier}, Ping{},
        [&is_prepared](const Result<EmptyResponse>& result) { is_prepared = result.has_value(); });
  };
  connections_.send_request({site_, peer, service_}, PrepareLink{instance_}, on_response);
}

void LinkPreparer::forget_links() {
  for (std::atomic<bool>& is_prepared : is_prepared_) is_prepared = false;
}

void LinkPreparer::prepare_connection(const Address& address) {
  connections_.send_request(address, Ping{}, [](const Result<EmptyResponse>&) {});
}

}  // namespace redoguard
