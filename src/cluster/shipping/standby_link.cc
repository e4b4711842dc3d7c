#include "cluster/shipping/standby_link.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

// Replaces late_link_margin if no commit waits for the standby, or the direct route is still connecting.
constexpr Duration kLongLateLinkMargin = 100ms;
// In addition to this many round trips, which cover a handshake.
constexpr Duration kDataTimeout = 500ms;
constexpr int kDataTimeoutRoundTripCount = 5;
constexpr Duration kOwnLinkTimeout = 600ms;

// A peer takes over before maximum availability gives up the standby.
static_assert(kOwnLinkTimeout + kLongLateLinkMargin + 4 * failure_timing::kStandbyProbeInterval <
              failure_timing::kDowngradeTimeout);

}  // namespace

StandbyLink::StandbyLink(EventLoop& loop, SiteConnections& connections, const InstanceIdentity& identity,
                         const SiteTopology& standby, const ShippingSettings& settings, Callbacks callbacks)
    : loop_(loop),
      connections_(connections),
      instance_(identity.instance),
      own_site_(identity.site),
      own_instance_count_(
          std::ranges::find(identity.sites, identity.site, &SiteTopology::name)->instance_count),
      site_(standby.name),
      settings_(settings),
      callbacks_(std::move(callbacks)),
      locator_(loop, standby, settings),
      selector_(settings),
      delivery_time_(loop.get_time()),
      data_detector_(kDataTimeout, failure_timing::kStandbySilenceLimit, delivery_time_),
      own_link_detector_(kOwnLinkTimeout, failure_timing::kStandbySilenceLimit, delivery_time_) {
  create_route(kDirectRoute, {site_, {}, Service::kIngest});
  // After a promotion, the first commit waits until the standby has caught up.
  get_current_route().open_data_connections();
  if (settings.is_assistance_enabled) add_peer_routes();
}

void StandbyLink::add_peer_routes() {
  for (uint32_t peer = 1; peer <= own_instance_count_; ++peer) {
    if (peer != instance_.value && !routes_.contains(peer))
      create_route(peer, {own_site_, {peer}, Service::kRelay});
  }
}

void StandbyLink::remove_peer_routes() {
  for (const auto& [index, route] : routes_) {
    if (is_peer_route(index)) selector_.remove_route(loop_.get_time(), index);
  }
  adopt_selected_route();
  std::erase_if(routes_, [](const auto& entry) { return is_peer_route(entry.first); });
}

void StandbyLink::record_route_progress(RouteIndex index) {
  if (!is_peer_route(index)) own_link_detector_.record_progress(loop_.get_time());
}

void StandbyLink::create_route(RouteIndex index, const Address& address) {
  Route::Callbacks callbacks{std::bind_front(&StandbyLink::process_probe_reply, this, index),
                             std::bind_front(&StandbyLink::process_acknowledgement, this, index),
                             [this, index] {
                               if (index == current_) callbacks_.on_data_close();
                             }};
  routes_.erase(index);
  routes_.try_emplace(index, loop_, connections_, address, settings_, std::move(callbacks));
  selector_.reset_route(index);
}

void StandbyLink::follow_receiver() {
  const Address address{site_, locator_.get_receiver(), Service::kRelay};
  const auto route = routes_.find(kReceiverRoute);
  if (route == routes_.end() ? address.instance == InstanceId{} : route->second.get_address() == address)
    return;
  create_route(kReceiverRoute, address);
  own_relay_.reset();
  if (current_ == kReceiverRoute) callbacks_.on_data_close();
}

void StandbyLink::redirect_own_relay() {
  if (current_ != kReceiverRoute || own_instance_count_ == 1) return own_relay_.reset();
  if (own_relay_ && own_relay_->has_connection()) return;
  own_relay_.emplace(loop_, Address{own_site_, instance_, Service::kRelay});
  own_relay_->send_notification(RedirectRelay{site_, get_current_route().get_address().instance});
}

void StandbyLink::maintain_routes(bool has_unacknowledged_frames, bool is_required) {
  const TimePoint now = loop_.get_time();
  locator_.probe_instances();
  follow_receiver();
  own_link_detector_.advance_timeout(now);
  if (!settings_.is_assistance_enabled) {
    const bool needs_peer = is_required && own_link_detector_.has_failed();
    needs_peer ? add_peer_routes() : remove_peer_routes();
  }
  selector_.check_direct_route(now);
  adopt_selected_route();
  redirect_own_relay();
  for (const RouteIndex index : selector_.take_due_probes(now, has_unacknowledged_frames))
    routes_.at(index).send_probe(index == current_);
}

void StandbyLink::process_probe_reply(RouteIndex index, TimePoint send_time) {
  record_route_progress(index);
  const bool is_connecting = current_ == kDirectRoute && !get_current_route().is_established();
  selector_.record_reply(
      loop_.get_time(), index, send_time,
      is_synchronous_ && !is_connecting ? settings_.late_link_margin : kLongLateLinkMargin);
  if (selector_.is_leading(index)) routes_.at(index).open_data_connections();
  adopt_selected_route();
}

void StandbyLink::adopt_selected_route() {
  if (selector_.get_current_route() == current_) return;
  get_current_route().close_data_connections();
  get_current_route().send_probe(false);
  current_ = selector_.get_current_route();
  get_current_route().send_probe(true);
  data_detector_.record_progress(loop_.get_time());
  const Address& address = get_current_route().get_address();
  spdlog::info("shipping route changed: standby={} relay={}", site_,
               current_ == kDirectRoute ? "none" : fmt::format("{}.{}", address.site, address.instance));
  callbacks_.on_route_change();
}

// Only the current route counts; a late one could describe a session that has been replaced.
void StandbyLink::process_acknowledgement(RouteIndex index, const Acknowledgement& acknowledgement) {
  if (index != current_) return;
  const TimePoint now = loop_.get_time();
  if (control_input_count_ != acknowledgement.control_input_count) delivery_time_ = now;
  if (data_input_count_ != acknowledgement.data_input_count) {
    data_detector_.record_progress(now);
    record_route_progress(current_);
  }
  control_input_count_ = acknowledgement.control_input_count;
  data_input_count_ = acknowledgement.data_input_count;
  is_synchronous_ = acknowledgement.is_synchronous;
  locator_.record_acknowledgement(acknowledgement);
  callbacks_.on_acknowledgement(acknowledgement);
}

void StandbyLink::check_delivery(bool has_delivered, bool has_bytes_in_flight) {
  const TimePoint now = loop_.get_time();
  if (has_delivered) {
    selector_.record_delivery(now);
    record_route_progress(current_);
  }
  if (has_delivered || !has_bytes_in_flight) return data_detector_.record_progress(now);
  data_detector_.advance_timeout(now);
  if (data_detector_.get_silence() < kDataTimeout + kDataTimeoutRoundTripCount * get_delay()) return;
  spdlog::warn("reconnecting because no redo arrives: standby={} silence_ms={}", site_,
               data_detector_.get_silence() / 1ms);
  data_detector_.record_progress(now);
  get_current_route().close_data_connections();
  callbacks_.on_data_close();
}

void StandbyLink::address_chunk(RedoChunk& chunk) const {
  chunk.shipper = get_relay_instance() == InstanceId{} ? instance_ : get_relay_instance();
  chunk.route_id = routes_.at(current_).get_route_id();
}

Duration StandbyLink::get_delay() const {
  return selector_.get_delay(loop_.get_time(), current_).value_or(settings_.link_timeout);
}

std::optional<Duration> StandbyLink::get_direct_delay() const {
  if (!routes_.at(kDirectRoute).is_established()) return std::nullopt;
  return selector_.get_delay(loop_.get_time(), kDirectRoute);
}

}  // namespace redoguard
