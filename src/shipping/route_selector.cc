#include "shipping/route_selector.h"

namespace redoguard {

void RouteSelector::update_route(TimePoint now, std::optional<Duration> own_delay,
                                 std::span<const PeerLinkDelay> peers) {
  if (!settings_.is_assistance_enabled || peers.empty()) {
    assistant_ = {};
    return;
  }
  const PeerLinkDelay& best = *std::ranges::min_element(peers, {}, &PeerLinkDelay::delay);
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
