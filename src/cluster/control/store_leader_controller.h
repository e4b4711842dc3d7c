#pragma once

#include "cluster/control/cluster_observer.h"
#include "cluster/control/site_member.h"
#include "cluster/control/store_member_health.h"

namespace redoguard {

// On the primary's coordinator: keeps the store's leader on the site that StoreMemberHealth selects. It is
// independent of SiteCoordinator, whose step may be waiting for the slow leader.
class StoreLeaderController {
 public:
  StoreLeaderController(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
                        const SiteMember& member, const ClusterObserver& observer, ConfigurationStore& store,
                        StoreMemberHealth& health);

 private:
  [[nodiscard]] bool is_primary_coordinator() const;
  void count_store_silence();
  void probe_before_timeout();
  void update_leader_site();
  Task<> probe_members(Duration timeout);
  Task<> run_controller_loop();

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  const SiteMember& member_;
  const ClusterObserver& observer_;
  ConfigurationStore& store_;
  StoreMemberHealth& health_;
  TimePoint check_time_;
  std::optional<TimePoint> resume_time_;  // The end of this process's last long pause.
  FailureDetector store_detector_;        // Its silence is the store's downtime without such pauses.
  bool is_silence_probed_ = false;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

}  // namespace redoguard
