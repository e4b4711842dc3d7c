#pragma once

#include <optional>
#include <span>

#include "cluster/shipping/settings.h"
#include "common/base/identifiers.h"

namespace redoguard {

struct PeerLinkDelay {
  InstanceId instance;
  Duration delay;
};

// Decides whether an instance ships to one standby over its own link or through a peer.
class RouteSelector {
 public:
  explicit RouteSelector(const ShippingSettings& settings) : settings_(settings) {}

  // `own_delay` is empty while the own link is down; `peers` lists those whose links are up.
  void update_route(TimePoint now, std::optional<Duration> own_delay, std::span<const PeerLinkDelay> peers);
  // 0 for the own link.
  [[nodiscard]] InstanceId get_assistant() const { return assistant_; }

 private:
  [[nodiscard]] bool is_late(std::optional<Duration> delay, Duration reference_delay) const {
    return !delay || *delay > 2 * std::max(reference_delay, peak_best_delay_) + settings_.late_link_margin;
  }

  const ShippingSettings& settings_;
  InstanceId assistant_;
  // A decaying maximum of the best peer's delay. What delays even the best link is not a property of one.
  Duration peak_best_delay_{};
  TimePoint update_time_;
  TimePoint last_late_time_;
  TimePoint assistant_healthy_time_;  // When the assistant was selected, or its link was last not late.
};

}  // namespace redoguard
