#pragma once

#include "cluster/shipping/messages.h"
#include "cluster/shipping/settings.h"
#include "common/runtime/failure_detector.h"

namespace redoguard {

// One primary instance's connections to one standby site. It stays connected to every instance there, so a
// new receiver announces itself with its first acknowledgement and nobody has to search for it.
class StandbyLink {
 public:
  StandbyLink(EventLoop& loop, const SiteTopology& standby, const ShippingSettings& settings,
              std::function<void(const Acknowledgement&)> on_acknowledgement);

  // Probes the connections and replaces silent ones. Call it every few milliseconds. The receiver is probed
  // often only with `has_unacknowledged_frames`, because a late link delays nothing otherwise.
  void probe_connections(bool has_unacknowledged_frames);
  // Call it for an acknowledgement that arrived by another route.
  void record_acknowledgement(const Acknowledgement& acknowledgement);
  // When the receiver last confirmed that it gets input, by any route.
  [[nodiscard]] TimePoint get_delivery_time() const { return delivery_time_; }
  // Drops the message if no receiver is connected.
  void send_frames(const ShipFrames& message);
  // The round trip to the receiver, or the age of an unanswered probe if that is longer. It excludes
  // stalls of the own loop.
  [[nodiscard]] std::optional<Duration> get_delay() const;
  // What a peer must expect for the frames that this instance relays.
  [[nodiscard]] std::optional<Duration> get_delay_with_stalls() const;

 private:
  struct Endpoint {
    Address address;
    FailureDetector connection_detector;
    // Its silence is the time since delivery_time_ in which this endpoint answered probes.
    FailureDetector receiver_detector;
    std::unique_ptr<RpcClient> client;
    TimePoint probe_send_time;
    TimePoint probe_time;  // `probe_send_time` plus the discounted stalls.
    int probe_stall_count = 0;
    bool is_probe_pending = false;
    std::optional<Duration> round_trip;
    Duration round_trip_with_stalls{};
  };

  [[nodiscard]] Duration get_probe_interval(const Endpoint& endpoint, bool has_unacknowledged_frames) const;
  void exclude_stall_from_round_trips();
  void send_probe(Endpoint& endpoint);
  void connect_endpoint(Endpoint& endpoint);

  EventLoop& loop_;
  const ShippingSettings& settings_;
  std::function<void(const Acknowledgement&)> on_acknowledgement_;
  std::vector<Endpoint> endpoints_;
  Endpoint* receiver_ = nullptr;
  TimePoint last_call_time_;
  TimePoint delivery_time_;
};

}  // namespace redoguard
