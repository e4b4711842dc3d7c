#include "cluster/shipping/route_selector.h"

#include <algorithm>
#include <utility>

namespace redoguard {
namespace {

constexpr Duration kSpareRouteProbeInterval = 1s;
// The interval of the probes grows with the delay of the current route, so that an outage costs few of them.
constexpr int kProbesPerDelay = 16;
constexpr int kMinLeadReplyCount = 2;
constexpr int kSmoothingDivisor = 8;
// SendWindow keeps the queue of a congested link well below this.
constexpr Duration kMaxQueueTime = 150ms;
constexpr Duration kMaxJitterDuration = 100ms;
// A change of the route sends redo again on new connections, so the margin stays well above the jitter.
constexpr int kJitterMarginFactor = 4;
constexpr Duration kJitterLifetime = 10min;

}  // namespace

void RouteSelector::remove_route(TimePoint now, RouteIndex route) {
  routes_.erase(route);
  if (route == current_) select_route(now, kDirectRoute);
}

std::vector<RouteIndex> RouteSelector::take_due_probes(TimePoint now, bool has_unacknowledged_frames) {
  const Duration expected = get_expected_round_trip(now);
  const Duration delay = routes_.at(current_).get_delay(now);
  const auto get_interval = [&](RouteIndex index) {
    if (delay > expected * 3 / 2 + 1ms)
      return std::min(delay / kProbesPerDelay, settings_.idle_probe_interval);
    if (index == current_ && has_unacknowledged_frames)
      return std::min(expected, settings_.idle_probe_interval);
    return index == current_ || index == kDirectRoute ? settings_.idle_probe_interval
                                                      : kSpareRouteProbeInterval;
  };
  std::vector<RouteIndex> due_routes;
  for (auto& [index, route] : routes_) {
    if (route.probe_time && now - *route.probe_time < get_interval(index)) continue;
    route.probe_time = now;
    route.pending_time = route.pending_time.value_or(now);
    due_routes.push_back(index);
  }
  return due_routes;
}

void RouteSelector::record_reply(TimePoint now, RouteIndex route, TimePoint send_time, Duration margin) {
  Route& state = routes_.at(route);
  const Duration round_trip = now - send_time;
  state.smoothed_round_trip +=
      (round_trip - state.smoothed_round_trip) / (state.round_trip ? kSmoothingDivisor : 1);
  state.smoothed_round_trip = std::min(state.smoothed_round_trip, 2 * round_trip);
  state.round_trip = round_trip;
  if (state.pending_time && send_time >= *state.pending_time) state.pending_time.reset();
  if (route == kDirectRoute && direct_overtake_time_)
    record_jitter(now, now - *std::exchange(direct_overtake_time_, std::nullopt));

  const std::optional<TimePoint> pending_time = routes_.at(current_).pending_time;
  if (!pending_time) return clear_leads();
  if (route == current_ || send_time < *pending_time) return;
  if (!state.lead) {
    const Duration jitter_margin = std::min(kJitterMarginFactor * max_jitter_, kMaxJitterDuration);
    state.lead = Lead{now, now + std::max(margin, jitter_margin)};
    if (current_ == kDirectRoute && routes_.at(kDirectRoute).round_trip)
      direct_overtake_time_ = direct_overtake_time_.value_or(now);
  } else if (send_time >= state.lead->start_time && ++state.lead->reply_count >= kMinLeadReplyCount &&
             now >= state.lead->deadline) {
    select_route(now, route);
  }
}

void RouteSelector::record_jitter(TimePoint now, Duration jitter) {
  if (jitter > kMaxJitterDuration || (jitter < max_jitter_ && now - max_jitter_time_ < kJitterLifetime))
    return;
  max_jitter_ = std::max(jitter, max_jitter_ / 2);
  max_jitter_time_ = now;
}

void RouteSelector::record_delivery(TimePoint now) {
  if (routes_.at(current_).get_delay(now) < kMaxQueueTime + get_expected_round_trip(now)) clear_leads();
}

void RouteSelector::check_direct_route(TimePoint now) {
  if (current_ == kDirectRoute) return;
  if (routes_.at(kDirectRoute).get_delay(now) >
      routes_.at(current_).get_delay(now) + settings_.late_link_margin) {
    if (now - direct_healthy_time_ > kMaxJitterDuration) direct_late_time_ = now;
    return;
  }
  direct_healthy_time_ = now;
  if (now - direct_late_time_ >= settings_.link_recovery_time) select_route(now, kDirectRoute);
}

std::optional<Duration> RouteSelector::get_delay(TimePoint now, RouteIndex route) const {
  const Route& state = routes_.at(route);
  return state.round_trip ? std::optional(state.get_delay(now)) : std::nullopt;
}

Duration RouteSelector::get_expected_round_trip(TimePoint now) const {
  std::optional<Duration> expected;
  for (const auto& [index, route] : routes_) {
    if (!route.round_trip) continue;
    const Duration round_trip =
        std::max(route.smoothed_round_trip, index == current_ ? 0ns : route.get_pending_age(now));
    expected = std::min(expected.value_or(round_trip), round_trip);
  }
  return expected.value_or(settings_.idle_probe_interval);
}

void RouteSelector::select_route(TimePoint now, RouteIndex route) {
  current_ = route;
  direct_healthy_time_ = direct_late_time_ = now;
  clear_leads();
}

void RouteSelector::clear_leads() {
  for (auto& [index, route] : routes_) route.lead.reset();
}

}  // namespace redoguard
