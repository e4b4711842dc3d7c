#include "cluster/shipping/receiver_locator.h"

namespace redoguard {
namespace {

constexpr Duration kSpareProbeInterval = 500ms;

}  // namespace

ReceiverLocator::ReceiverLocator(EventLoop& loop, const SiteTopology& standby,
                                 const ShippingSettings& settings)
    : loop_(loop), settings_(settings), contact_time_(loop.get_time()) {
  for (uint32_t index = 0; index < standby.instance_count; ++index) {
    endpoints_.push_back(
        {{standby.name, {index + 1}, Service::kReceiver},
         {failure_timing::kReceiverLinkTimeout, failure_timing::kReceiverEvidenceLifetime, contact_time_}});
  }
  for (Endpoint& endpoint : endpoints_) connect_endpoint(endpoint);
}

void ReceiverLocator::connect_endpoint(Endpoint& endpoint) {
  endpoint.client = std::make_unique<RpcClient>(loop_, endpoint.address);
  endpoint.client->handle_notification<ReceiverProbeReply>([this, &endpoint](ReceiverProbeReply reply) {
    endpoint.is_probe_pending = false;
    endpoint.has_answered = true;
    if (!reply.is_receiver) return endpoint.receiver_detector.advance_timeout(loop_.get_time());
    receiver_ = endpoint.address.instance;
    record_contact();
  });
  endpoint.has_answered = false;
  send_probe(endpoint);
}

void ReceiverLocator::send_probe(Endpoint& endpoint) {
  endpoint.probe_time = loop_.get_time();
  endpoint.is_probe_pending = true;
  endpoint.client->send_notification(
      ReceiverProbe{endpoint.has_answered && endpoint.receiver_detector.has_failed()});
}

void ReceiverLocator::probe_instances() {
  const TimePoint now = loop_.get_time();
  const bool has_contact = now - contact_time_ < failure_timing::kReceiverEvidenceLifetime;
  for (Endpoint& endpoint : endpoints_) {
    const Duration age = now - endpoint.probe_time;
    if (age < settings_.idle_probe_interval) continue;
    const bool is_spare = has_contact && receiver_ != InstanceId{} && endpoint.address.instance != receiver_;
    if (!endpoint.client->has_connection() || (endpoint.is_probe_pending && age > settings_.link_timeout)) {
      connect_endpoint(endpoint);
    } else if (!endpoint.is_probe_pending && (!is_spare || age >= kSpareProbeInterval)) {
      send_probe(endpoint);
    }
  }
}

// A connection carries a further probe only after a reply, so a growing count proves both directions.
void ReceiverLocator::record_acknowledgement(const Acknowledgement& acknowledgement) {
  const uint64_t probe_count = acknowledgement.receiver_probe_count;
  if (std::exchange(receiver_probe_count_, probe_count) != probe_count) record_contact();
}

void ReceiverLocator::record_contact() {
  contact_time_ = loop_.get_time();
  for (Endpoint& endpoint : endpoints_) endpoint.receiver_detector.record_progress(contact_time_);
}

}  // namespace redoguard
