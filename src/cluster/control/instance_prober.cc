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
              {link_timeout, kInstanceProbeInterval, loop.get_time()}};
    link.detector.record_failure();
    return link;
  };
  const SiteTopology& site = *std::ranges::find(identity.sites, identity.site, &SiteTopology::name);
  for (InstanceId instance{1}; instance.value <= site.instance_count; ++instance.value) {
    if (instance != instance_) links_.emplace(instance, create_link({site.name, instance, Service::kAgent}));
  }
  if (links_.empty()) return;
  for (const SiteTopology& other : identity.sites) {
    if (other.name == site.name) continue;
    SiteLinks links{create_link({other.name, {}, Service::kIngest})};
    for (InstanceId instance{1}; instance.value <= other.instance_count; ++instance.value)
      links.instances.push_back(create_link({other.name, instance, Service::kAgent}));
    site_links_.emplace(other.name, std::move(links));
  }
  timer_->start_after(Duration::zero());
}

// A probe does not wait for the answer to the previous one, so the newest one is on time after a stall of
// either end.
template <typename Request>
void InstanceProber::send_probe(Link& link, uint64_t max_round_count) {
  link.detector.advance_timeout(loop_.get_time());
  const auto on_response = [this, &link, max_round_count,
                            round = round_count_](const Result<EmptyResponse>& response) {
    if (response && round_count_ - round <= max_round_count) link.detector.record_progress(loop_.get_time());
  };
  link.client->send_request(Request{}, failure_timing::kInstanceReconnectTimeout, on_response);
}

void InstanceProber::send_probes() {
  // Each commit waits for the links between the instances, so a round trip of two intervals is a failure.
  constexpr uint64_t kMaxInstanceRoundCount = 1;
  constexpr uint64_t kConnectionRoundCount = failure_timing::kInstanceLinkTimeout / kInstanceProbeInterval;
  timer_->start_after(kInstanceProbeInterval);
  // A loop that is short of CPU time also sends its probes and reads their answers late.
  const TimePoint now = loop_.get_time();
  if (now - std::exchange(round_time_, now) <= kInstanceProbeInterval * 3 / 2) ++round_count_;
  for (auto& [instance, link] : links_) send_probe<ProbeInstance>(link, kMaxInstanceRoundCount);
  for (auto& [site, links] : site_links_) {
    send_probe<ProbeIngest>(links.ingest);
    // The relays must have answered by the time that the direct link counts as failed.
    const bool needs_relay = links.ingest.detector.get_silence() > kInstanceProbeInterval * 3 / 2 &&
                             round_count_ > kConnectionRoundCount;
    for (Link& link : links.instances)
      needs_relay ? send_probe<ProbeIngest>(link) : link.detector.record_failure();
  }
}

std::vector<std::string> InstanceProber::list_reachable_sites() const {
  const auto is_up = [](const Link& link) { return !link.detector.has_failed(); };
  std::vector<std::string> sites;
  for (const auto& [site, links] : site_links_) {
    if (is_up(links.ingest) || std::ranges::any_of(links.instances, is_up)) sites.push_back(site);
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
