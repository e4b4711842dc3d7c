#pragma once

#include "cluster/control/agent_settings.h"
#include "cluster/control/late_response_detector.h"
#include "common/protocol/storage_messages.h"
#include "common/runtime/failure_detector.h"

namespace redoguard {

// Keeps an instance a member of its site's storage service.
class SiteMember {
 public:
  // `on_change` runs after every change of what the getters return.
  SiteMember(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
             std::function<MemberHealth()> get_health, std::function<void()> on_change);

  // Gives up the view, leaves, and joins again at `rejoin_time`. `on_left` runs when storage has answered.
  void leave_site(TimePoint rejoin_time, std::function<void()> on_left);

  [[nodiscard]] bool is_member() const { return incarnation_ != FencingToken{}; }
  // See InstanceState.
  [[nodiscard]] bool is_rejoining() const;
  [[nodiscard]] bool is_coordinator() const {
    return is_member() && view_.members.front().instance == identity_.instance;
  }
  // Outlives the membership.
  [[nodiscard]] const SiteView& get_last_view() const { return view_; }
  [[nodiscard]] FencingToken get_incarnation() const { return incarnation_; }
  [[nodiscard]] TimePoint get_join_time() const { return join_time_; }
  // When the last lease arrived.
  [[nodiscard]] TimePoint get_renewal_time() const { return renewal_time_; }
  [[nodiscard]] TimePoint get_membership_deadline() const { return membership_deadline_; }
  [[nodiscard]] TimePoint get_evicted_lease_deadline() const { return evicted_lease_deadline_; }
  // When this instance learned of the view's verification.
  [[nodiscard]] TimePoint get_verification_time() const { return verification_time_; }
  // Storage refuses connections or does not renew memberships in time. An eviction alone is not a failure.
  [[nodiscard]] bool has_storage_failed() const { return has_storage_failed_; }
  [[nodiscard]] bool has_stalled_loop() const { return get_health_().has_stalled_loop; }
  // Why storage does not admit this instance; empty if it has not refused since the last membership began.
  [[nodiscard]] const std::string& get_join_refusal() const { return join_refusal_; }

 private:
  void handle_tick();
  void join_site();
  void probe_storage();
  void process_request_error(const Error& error);
  void renew_membership();
  // Returns whether it has left the site, or has postponed its next attempt to join.
  bool leave_if_storage_is_slow(const LateResponseDetector::RequestStart& start);
  void accept_response(TimePoint send_time, MembershipResponse response);
  void accept_view(Duration evicted_lease_remaining, SiteView view);
  void end_membership();
  // `on_closed` runs when the log answers no client as a primary, at `lease_deadline` at the latest.
  void wait_for_log_to_close(TimePoint lease_deadline, const std::function<void()>& on_closed);
  void report_storage_failure(std::string_view reason);

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  std::function<MemberHealth()> get_health_;
  std::function<void()> on_change_;
  RpcClient storage_;
  RpcClient log_;
  std::unique_ptr<Timer> tick_timer_;

  SiteView view_;
  FencingToken incarnation_;
  bool is_joining_ = false;
  bool has_storage_failed_ = false;
  FailureDetector storage_detector_;
  FailureDetector rejoin_detector_;  // Counts from the last lease.
  LateResponseDetector late_response_detector_;
  std::string join_refusal_;
  TimePoint rejoin_time_;
  TimePoint join_time_;
  TimePoint renewal_time_;
  TimePoint membership_deadline_;
  TimePoint evicted_lease_deadline_;
  TimePoint verification_time_;
};

}  // namespace redoguard
