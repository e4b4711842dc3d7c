#include "cluster/shipping/route_selector.h"

#include <algorithm>
#include <utility>

namespace redoguard {
namespace {

constexpr Duration kMaxJitter = 40ms;
constexpr int kPeakDecayDivisor = 50;  // 20 ms per second.

}  // namespace

void RouteSelector::update_route(TimePoint now, std::optional<Duration> own_delay,
                                 std::span<const PeerLinkDelay> peers) {
  if (!settings_.is_assistance_enabled || peers.empty()) {
    assistant_ = {};
    return;
  }
  const PeerLinkDelay& best = *std::ranges::min_element(peers, {}, &PeerLinkDelay::delay);
  peak_best_delay_ -= (now - std::exchange(update_time_, now)) / kPeakDecayDivisor;
  peak_best_delay_ = std::clamp(peak_best_delay_, best.delay, best.delay + kMaxJitter);
  const auto current = std::ranges::find(peers, assistant_, &PeerLinkDelay::instance);
  if (current != peers.end() && !is_late(current->delay, best.delay)) assistant_healthy_time_ = now;
  if (is_late(own_delay, best.delay)) {
    last_late_time_ = now;
    if (current == peers.end() || now - assistant_healthy_time_ >= settings_.assistant_replacement_delay) {
      assistant_ = best.instance;
      assistant_healthy_time_ = now;
    }
  } else if (current == peers.end() || is_late(current->delay, *own_delay) ||
             now - last_late_time_ >= settings_.link_recovery_time) {
    assistant_ = {};
  }
}

}  // namespace redoguard
