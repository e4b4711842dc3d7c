#include "cluster/shipping/standby_link.h"

namespace redoguard {
namespace {

// A stall can precede the send of a probe, the next tick, and the read of its reply. A probe that outlasts
// more was delayed by the link; discounting them all would hide any delay from a loop that always waits for a
// core.
constexpr int kMaxDiscountedStallCount = 3;

}  // namespace

StandbyLink::StandbyLink(EventLoop& loop, const SiteTopology& standby, const ShippingSettings& settings,
                         std::function<void(const Acknowledgement&)> on_acknowledgement)
    : loop_(loop),
      settings_(settings),
      on_acknowledgement_(std::move(on_acknowledgement)),
      last_call_time_(loop.get_time()),
      delivery_time_(last_call_time_) {
  for (uint32_t index = 0; index < standby.instance_count; ++index) {
    endpoints_.push_back(
        {{standby.name, {index + 1}, Service::kReceiver},
         {settings.link_timeout, settings.stall_threshold, last_call_time_},
         {failure_timing::kReceiverLinkTimeout, failure_timing::kReceiverEvidenceLifetime, last_call_time_}});
  }
  for (Endpoint& endpoint : endpoints_) connect_endpoint(endpoint);
}

void StandbyLink::connect_endpoint(Endpoint& endpoint) {
  if (receiver_ == &endpoint) receiver_ = nullptr;
  endpoint.client = std::make_unique<RpcClient>(loop_, endpoint.address);
  RpcClient& client = *endpoint.client;
  client.handle_notification<LinkProbeReply>([this, &endpoint](LinkProbeReply) {
    exclude_stall_from_round_trips();
    const TimePoint now = loop_.get_time();
    endpoint.connection_detector.record_progress(now);
    endpoint.receiver_detector.count_silence(now);
    endpoint.round_trip = now - endpoint.probe_time;
    endpoint.round_trip_with_stalls = now - endpoint.probe_send_time;
    endpoint.is_probe_pending = false;
  });
  client.handle_notification<Acknowledgement>([this, &endpoint](const Acknowledgement& acknowledgement) {
    record_acknowledgement(acknowledgement);
    endpoint.connection_detector.record_progress(loop_.get_time());
    receiver_ = &endpoint;
    on_acknowledgement_(acknowledgement);
  });
  client.handle_close([this, &endpoint] {
    if (receiver_ == &endpoint) receiver_ = nullptr;
  });
  endpoint.round_trip.reset();
  endpoint.connection_detector.record_progress(loop_.get_time());
  send_probe(endpoint);
}

void StandbyLink::send_probe(Endpoint& endpoint) {
  endpoint.probe_send_time = endpoint.probe_time = loop_.get_time();
  endpoint.probe_stall_count = 0;
  endpoint.is_probe_pending = true;
  endpoint.client->send_notification(
      LinkProbe{endpoint.round_trip && endpoint.receiver_detector.has_failed()});
}

void StandbyLink::record_acknowledgement(const Acknowledgement& acknowledgement) {
  if (!acknowledgement.has_new_input) return;
  delivery_time_ = loop_.get_time();
  for (Endpoint& endpoint : endpoints_) endpoint.receiver_detector.record_progress(delivery_time_);
}

// Time in which this loop was stalled says nothing about the link.
void StandbyLink::exclude_stall_from_round_trips() {
  const TimePoint now = loop_.get_time();
  const Duration stall = now - std::exchange(last_call_time_, now);
  if (stall <= settings_.stall_threshold) return;
  for (Endpoint& endpoint : endpoints_) {
    if (++endpoint.probe_stall_count <= kMaxDiscountedStallCount)
      endpoint.probe_time = std::min(endpoint.probe_time + stall, now);
  }
}

Duration StandbyLink::get_probe_interval(const Endpoint& endpoint, bool has_unacknowledged_frames) const {
  if (&endpoint == receiver_ && has_unacknowledged_frames) {
    return std::min(2 * endpoint.round_trip.value_or(0s), settings_.idle_probe_interval);
  }
  // A new receiver announces itself on an open connection, so that needs probes only against link_timeout.
  const bool is_spare = receiver_ != nullptr && &endpoint != receiver_ && endpoint.client->has_connection() &&
                        last_call_time_ - delivery_time_ < failure_timing::kStandbySilenceLimit;
  return is_spare ? settings_.link_timeout / 6 : settings_.idle_probe_interval;
}

void StandbyLink::probe_connections(bool has_unacknowledged_frames) {
  exclude_stall_from_round_trips();
  const TimePoint now = loop_.get_time();
  for (Endpoint& endpoint : endpoints_) {
    endpoint.connection_detector.count_silence(now);
    const bool is_probe_due =
        now - endpoint.probe_time >= get_probe_interval(endpoint, has_unacknowledged_frames);
    if (endpoint.client->has_connection() ? endpoint.connection_detector.has_failed() : is_probe_due) {
      connect_endpoint(endpoint);
    } else if (is_probe_due && !endpoint.is_probe_pending) {
      send_probe(endpoint);
    }
  }
}

void StandbyLink::send_frames(const ShipFrames& message) {
  // Each stream has a window, but repeated attempts could queue several windows on a stalled connection.
  if (receiver_ != nullptr &&
      receiver_->client->get_queued_size() <= settings_.window_size * kMaxStreamCount) {
    receiver_->client->send_notification(message);
  }
}

std::optional<Duration> StandbyLink::get_delay() const {
  if (receiver_ == nullptr) return std::nullopt;
  if (!receiver_->is_probe_pending) return receiver_->round_trip;
  return std::max(receiver_->round_trip.value_or(0s), loop_.get_time() - receiver_->probe_time);
}

std::optional<Duration> StandbyLink::get_delay_with_stalls() const {
  if (!get_delay()) return std::nullopt;
  return std::max(receiver_->round_trip_with_stalls,
                  receiver_->is_probe_pending ? loop_.get_time() - receiver_->probe_send_time : 0ns);
}

}  // namespace redoguard
