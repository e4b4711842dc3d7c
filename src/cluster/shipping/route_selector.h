#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/shipping/settings.h"

namespace redoguard {

using RouteIndex = uint32_t;
inline constexpr RouteIndex kDirectRoute = 0;

// Chooses the route to one standby. While a probe of the current route is overdue, all routes are probed. One
// that completes consecutive round trips before that probe returns is faster; a stall of either end delays
// all routes alike and changes nothing.
class RouteSelector {
 public:
  explicit RouteSelector(const ShippingSettings& settings) : settings_(settings) {}

  // Adds `route`, or forgets its measurements.
  void reset_route(RouteIndex route) { routes_[route] = {}; }
  // Selects kDirectRoute if `route` is the current one.
  void remove_route(TimePoint now, RouteIndex route);
  // Returns the routes that the caller must probe now. Call it every few milliseconds.
  [[nodiscard]] std::vector<RouteIndex> take_due_probes(TimePoint now, bool has_unacknowledged_frames);
  // Selects `route` once it has been ahead of the current one for `margin`, or for longer on a network
  // with jitter.
  void record_reply(TimePoint now, RouteIndex route, TimePoint send_time, Duration margin);
  // The current route has delivered redo, so its probes may only be waiting behind more redo.
  void record_delivery(TimePoint now);
  // Selects kDirectRoute once it has not been late for link_recovery_time. Call it periodically.
  void check_direct_route(TimePoint now);

  [[nodiscard]] RouteIndex get_current_route() const { return current_; }
  // Whether `route` is ahead of the current one, and may be selected soon.
  [[nodiscard]] bool is_leading(RouteIndex route) const { return routes_.at(route).lead.has_value(); }
  // The last round trip, or the age of an unanswered probe if that is longer. Empty before the first reply.
  [[nodiscard]] std::optional<Duration> get_delay(TimePoint now, RouteIndex route) const;

 private:
  struct Lead {
    TimePoint start_time;
    TimePoint deadline;
    int reply_count = 0;  // To probes that were sent after start_time.
  };
  struct Route {
    std::optional<TimePoint> probe_time;
    std::optional<TimePoint> pending_time;  // No probe that was sent at or after it has been answered.
    std::optional<Duration> round_trip;
    Duration smoothed_round_trip{};
    std::optional<Lead> lead;

    [[nodiscard]] Duration get_pending_age(TimePoint now) const { return now - pending_time.value_or(now); }
    [[nodiscard]] Duration get_delay(TimePoint now) const {
      return std::max(round_trip.value_or(0s), get_pending_age(now));
    }
  };

  [[nodiscard]] Duration get_expected_round_trip(TimePoint now) const;
  void record_jitter(TimePoint now, Duration jitter);
  void select_route(TimePoint now, RouteIndex route);
  void clear_leads();

  const ShippingSettings& settings_;
  std::map<RouteIndex, Route> routes_;
  RouteIndex current_ = kDirectRoute;
  TimePoint direct_healthy_time_;  // When kDirectRoute was last not late.
  TimePoint direct_late_time_;     // When it had last been late for longer than jitter lasts.
  // When another route first answered before the pending probe of kDirectRoute.
  std::optional<TimePoint> direct_overtake_time_;
  Duration max_jitter_{};  // The longest recent time from there to that probe's reply.
  TimePoint max_jitter_time_;
};

}  // namespace redoguard
