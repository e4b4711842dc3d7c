#include "cluster/control/instance_prober.h"

#include "cluster/control/messages.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {

using failure_timing::kInstanceProbeInterval;

InstanceProber::InstanceProber(EventLoop& loop, const InstanceIdentity& identity, Duration link_timeout,
                               RpcServer& server)
    : loop_(loop), instance_(identity.instance), timer_(loop.create_timer([this] { send_probes(); })) {
  server.handle_request<ProbeInstance>(
      [&server](ProbeInstance, auto responder) { server.send_response(responder, EmptyResponse{}); });
  const SiteTopology& site = *std::ranges::find(identity.sites, identity.site, &SiteTopology::name);
  for (InstanceId instance{1}; instance.value <= site.instance_count; ++instance.value) {
    if (instance == instance_) continue;
    Link link{std::make_unique<RpcClient>(loop, Address{site.name, instance, Service::kAgent}),
              {link_timeout, 2 * kInstanceProbeInterval, loop.get_time()}};
    link.detector.record_failure();
    links_.emplace(instance, std::move(link));
  }
  if (!links_.empty()) timer_->start_after(Duration::zero());
}

// A probe does not wait for the answer to the previous one, so a link with a long delay still shows progress.
void InstanceProber::send_probes() {
  timer_->start_after(kInstanceProbeInterval);
  for (auto& [instance, link] : links_) {
    link.detector.count_silence(loop_.get_time());
    link.client->send_request(ProbeInstance{}, failure_timing::kInstanceReconnectTimeout,
                              [this, &detector = link.detector](const Result<EmptyResponse>& response) {
                                if (response) detector.record_progress(loop_.get_time());
                              });
  }
}

std::vector<InstanceId> InstanceProber::list_unreachable_instances() const {
  std::vector<InstanceId> instances;
  for (InstanceId instance{1}; instance.value <= kMaxStreamCount; ++instance.value) {
    const auto link = links_.find(instance);
    if (instance != instance_ && (link == links_.end() || link->second.detector.has_failed()))
      instances.push_back(instance);
  }
  return instances;
}

}  // namespace redoguard
