#pragma once

#include "cluster/control/cluster_observer.h"
#include "cluster/control/grant_holder.h"
#include "cluster/control/site_member.h"

namespace redoguard {

// One instance's write lease, which holds while its key in the configuration store or its grant does.
// Acquires, renews and releases that key, and polls the store otherwise.
class LeaseHolder {
 public:
  // `on_change` runs when the deadline changes.
  LeaseHolder(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
              const SiteMember& member, ClusterObserver& observer, ConfigurationStore& renewal_store,
              RpcServer& server, std::function<void()> on_change);

  // Must be called after the membership or the newest record has changed.
  void update_role();
  // Polls soon unless the snapshot has `revision`, but at most once per store_poll_interval.
  void expect_revision(uint64_t revision);
  [[nodiscard]] TimePoint get_deadline() const;
  // The lease is held in the store, not only by virtue of a grant or a detached record.
  [[nodiscard]] bool holds_stored_lease() const { return loop_.get_time() < deadline_; }
  // A renewal, possibly of an idle key, has succeeded within the last lease duration.
  [[nodiscard]] bool has_current_key() const {
    return !get_own_lease().lease.is_released &&
           loop_.get_time() < renewal_time_ + settings_.write_lease_duration;
  }
  [[nodiscard]] bool is_lease_needed() const;
  [[nodiscard]] const GrantHolder& get_grant_holder() const { return grant_holder_; }

 private:
  [[nodiscard]] bool can_renew_lease() const;
  [[nodiscard]] std::optional<GrantHolder::Source> find_grant_source() const;
  [[nodiscard]] bool can_rely_on_grants() const;
  [[nodiscard]] bool has_lease_expired_in_stall() const;
  [[nodiscard]] const ClusterObserver::ObservedLease& get_own_lease() const;
  [[nodiscard]] Duration get_poll_interval() const;
  [[nodiscard]] Duration get_renewal_interval() const;
  [[nodiscard]] Duration get_renewal_timeout() const;
  void poll_if_outdated();
  void notify_standby();
  void log_expiry() const;
  Task<> run_lease_loop();
  Task<Result<bool>> renew_lease();
  Task<Result<bool>> release_lease();

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  const SiteMember& member_;
  ClusterObserver& observer_;
  ConfigurationStore& renewal_store_;
  std::function<void()> on_change_;

  uint64_t holder_id_;
  uint64_t epoch_id_ = 0;  // The epoch that `deadline_` belongs to.
  TimePoint deadline_;
  TimePoint last_deadline_;  // A release does not reset it, because the log may not have seen the release.
  TimePoint renewal_time_;   // When the last successful renewal started.
  uint64_t max_condition_revision_ = 0;  // The highest revision of the own key that a renewal has required.
  bool was_last_renewal_applied_ = false;
  Duration renewal_latency_{};             // Of the last renewal that was answered.
  int timeout_count_ = 0;                  // Of the renewals since then.
  std::tuple<bool, bool, uint64_t> role_;  // What update_role last saw.
  TimePoint request_time_;                 // When the last request to the store started.
  uint64_t expected_revision_ = 0;
  std::unique_ptr<Timer> poll_timer_;
  std::unique_ptr<Timer> expiry_timer_;
  GrantHolder grant_holder_;
  RpcPool clients_;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

}  // namespace redoguard
