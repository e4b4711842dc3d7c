#pragma once

#include "cluster/shipping/receiver_locator.h"
#include "cluster/shipping/route.h"
#include "cluster/shipping/route_selector.h"

namespace redoguard {

// One primary instance's routes to one standby's ingest: directly, through each peer, and through the
// standby's receiver. It uses one of them at a time.
class StandbyLink {
 public:
  struct Callbacks {
    std::function<void(const Acknowledgement&)> on_acknowledgement;
    // After each of these, the chunks that the standby has not received must be sent again.
    std::function<void()> on_route_change;
    std::function<void()> on_data_close;
  };

  StandbyLink(EventLoop& loop, SiteConnections& connections, const InstanceIdentity& identity,
              const SiteTopology& standby, const ShippingSettings& settings, Callbacks callbacks);

  // Probes the routes and replaces silent connections. Call it every few milliseconds. If the protection mode
  // needs this standby (`is_required`), peers replace a failed link even without is_assistance_enabled.
  void maintain_routes(bool has_unacknowledged_frames, bool is_required);
  // Call it for each acknowledgement. `has_delivered` means that a received_offset has advanced.
  void check_delivery(bool has_delivered, bool has_bytes_in_flight);
  void send_report(const ShipperReport& report) { get_current_route().send_report(report); }
  // Sets the fields that name the current route.
  void address_chunk(RedoChunk& chunk) const;
  void send_chunk(RedoChunk chunk) { get_current_route().send_chunk(std::move(chunk)); }
  [[nodiscard]] bool is_direct() const { return current_ == kDirectRoute; }

  // The peer that relays the redo; 0 if it takes this instance's own link.
  [[nodiscard]] InstanceId get_relay_instance() const { return {current_ == kReceiverRoute ? 0 : current_}; }
  // The round trip of the current route, or the age of an unanswered probe if that is longer.
  [[nodiscard]] Duration get_delay() const;
  // The same for the direct route; empty while that is down.
  [[nodiscard]] std::optional<Duration> get_direct_delay() const;
  // When the standby last confirmed that it gets input.
  [[nodiscard]] TimePoint get_delivery_time() const { return delivery_time_; }

 private:
  // The index of a route through a peer is that peer's identifier.
  static constexpr RouteIndex kReceiverRoute = UINT32_MAX;

  [[nodiscard]] static bool is_peer_route(RouteIndex index) {
    return index != kDirectRoute && index != kReceiverRoute;
  }
  // `index` has carried a probe or redo.
  void record_route_progress(RouteIndex index);
  [[nodiscard]] Route& get_current_route() { return routes_.at(current_); }
  void create_route(RouteIndex index, const Address& address);
  void add_peer_routes();
  void remove_peer_routes();
  void follow_receiver();
  // The peers that ship through this instance need the receiver whenever this instance does.
  void redirect_own_relay();
  void process_probe_reply(RouteIndex index, TimePoint send_time);
  void process_acknowledgement(RouteIndex index, const Acknowledgement& acknowledgement);
  void adopt_selected_route();

  EventLoop& loop_;
  SiteConnections& connections_;
  InstanceId instance_;
  std::string own_site_;
  uint32_t own_instance_count_;
  std::string site_;
  const ShippingSettings& settings_;
  Callbacks callbacks_;
  ReceiverLocator locator_;
  RouteSelector selector_;
  std::map<RouteIndex, Route> routes_;
  std::optional<RpcClient> own_relay_;  // Has sent RedirectRelay.
  RouteIndex current_ = kDirectRoute;
  bool is_synchronous_ = true;
  uint64_t control_input_count_ = 0;
  TimePoint delivery_time_;
  uint64_t data_input_count_ = 0;
  // Its silence is the time in which acknowledgements arrived and the bytes in flight did not.
  FailureDetector data_detector_;
  // Makes progress while a route without a peer works, however slowly.
  FailureDetector own_link_detector_;
};

}  // namespace redoguard
