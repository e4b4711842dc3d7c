#include "cluster/shipping/route_selector.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class RouteSelectorTest : public testing::Test {
 protected:
  static constexpr RouteIndex kRelayRoute = 2;

  RouteSelectorTest() {
    selector_.reset_route(kDirectRoute);
    selector_.reset_route(kRelayRoute);
    stall_direct_route(0s);
  }

  // Runs for 5 s, and returns the time after which the relay was selected.
  std::optional<Duration> stall_direct_route(Duration duration) {
    const TimePoint start_time = now_;
    std::optional<Duration> change_delay;
    for (; now_ < start_time + 5s; now_ += 1ms) {
      for (; !replies_.empty() && replies_.begin()->first <= now_; replies_.erase(replies_.begin())) {
        const auto [route, send_time] = replies_.begin()->second;
        selector_.record_reply(now_, route, send_time, settings_.late_link_margin);
      }
      selector_.check_direct_route(now_);
      for (const RouteIndex route : selector_.take_due_probes(now_, true)) {
        const TimePoint time =
            route == kDirectRoute ? std::max(now_, start_time + duration) + 2ms : now_ + 3ms;
        replies_.emplace(time, std::pair(route, now_));
      }
      if (!change_delay && selector_.get_current_route() == kRelayRoute) change_delay = now_ - start_time;
    }
    return change_delay;
  }

  const ShippingSettings settings_{};
  RouteSelector selector_{settings_};
  TimePoint now_{1h};
  std::multimap<TimePoint, std::pair<RouteIndex, TimePoint>> replies_;
};

TEST_F(RouteSelectorTest, KeepsTheDirectRouteDuringJitter) {
  for (const Duration duration : {8ms, 14ms, 25ms, 8ms, 60ms, 12ms, 90ms})
    EXPECT_FALSE(stall_direct_route(duration)) << duration / 1ms;
  EXPECT_LT(stall_direct_route(300ms).value(), 120ms);
}

TEST_F(RouteSelectorTest, DoesNotTakeOutagesForJitter) {
  for (int index = 0; index < 3; ++index) EXPECT_LT(stall_direct_route(300ms).value(), 20ms);
}

}  // namespace
}  // namespace redoguard
