#include "cluster/control/instance_prober.h"

#include "cluster/control/messages.h"
#include "common/protocol/failure_timing.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

using failure_timing::kInstanceProbeInterval;

InstanceProber::InstanceProber(EventLoop& loop, const InstanceIdentity& identity, Duration link_timeout,
                               RpcServer& server)
    : loop_(loop), instance_(identity.instance), timer_(loop.create_timer([this] { send_probes(); })) {
  server.handle_request<ProbeInstance>(
      [&server](ProbeInstance, auto responder) { server.send_response(responder, EmptyResponse{}); });
  const auto create_link = [&](const Address& address) {
    Link link{std::make_unique<RpcClient>(loop, address),
              {link_timeout, 2 * kInstanceProbeInterval, loop.get_time()}};
    link.detector.record_failure();
    return link;
  };
  const SiteTopology& site = *std::ranges::find(identity.sites, identity.site, &SiteTopology::name);
  for (InstanceId instance{1}; instance.value <= site.instance_count; ++instance.value) {
    if (instance != instance_) links_.emplace(instance, create_link({site.name, instance, Service::kAgent}));
  }
  if (links_.empty()) return;
  for (const SiteTopology& other : identity.sites) {
    if (other.name != site.name)
      site_links_.emplace(other.name, create_link({other.name, {}, Service::kIngest}));
  }
  timer_->start_after(Duration::zero());
}

// A probe does not wait for the answer to the previous one, so a link with a long delay still shows progress.
template <typename Request>
void InstanceProber::send_probe(Link& link) {
  link.detector.count_silence(loop_.get_time());
  link.client->send_request(Request{}, failure_timing::kInstanceReconnectTimeout,
                            [this, &detector = link.detector](const Result<EmptyResponse>& response) {
                              if (response) detector.record_progress(loop_.get_time());
                            });
}

void InstanceProber::send_probes() {
  timer_->start_after(kInstanceProbeInterval);
  for (auto& [instance, link] : links_) send_probe<ProbeInstance>(link);
  for (auto& [site, link] : site_links_) send_probe<ProbeIngest>(link);
}

std::vector<std::string> InstanceProber::list_reachable_sites() const {
  std::vector<std::string> sites;
  for (const auto& [site, link] : site_links_) {
    if (!link.detector.has_failed()) sites.push_back(site);
  }
  return sites;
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
