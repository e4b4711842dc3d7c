#pragma once

#include <map>

#include "common/protocol/failure_timing.h"
#include "common/protocol/member_health.h"
#include "common/protocol/site_view.h"
#include "common/runtime/failure_detector.h"

namespace redoguard::storage {

// Decides from the reports of the instances which of them may be members, and which is the applier.
class HealthArbiter {
 public:
  struct Eviction {
    InstanceId instance;
    const char* reason = nullptr;
  };

  // `view` is the site's current view at every call.
  explicit HealthArbiter(const SiteView& view) : view_(view) {}

  void record_health(InstanceId instance, MemberHealth health, TimePoint now);
  // For a member that has joined at `join_time`, and is evicted for its silence. If that recurs at once, it
  // joins again only after kRejoinDelay without a pause, because each join and eviction delays commits.
  void record_silence(InstanceId instance, TimePoint join_time, TimePoint now);
  // kConflict if `instance` would stop the site by joining. Requires its report.
  Result<> check_admission(InstanceId instance, TimePoint now);
  // Call it every kMembershipCheckInterval, and evict the member that it returns.
  std::optional<Eviction> choose_eviction(TimePoint now);
  // For a site that has members and no applier.
  [[nodiscard]] InstanceId choose_applier() const;
  // The member that should replace a standby's receiver whose link to the primary has failed.
  [[nodiscard]] std::optional<InstanceId> choose_new_receiver(TimePoint now) const;

 private:
  struct Report {
    MemberHealth health;
    TimePoint time;
    // Set from an eviction until the next admission: when the instance last had a fault.
    std::optional<TimePoint> fault_time;
    bool was_silent = false;  // It has ever been evicted for that.
    bool is_starved = false;  // Its last such eviction followed its join at once.
  };

  [[nodiscard]] Result<> check_health(InstanceId instance, TimePoint now) const;
  [[nodiscard]] Result<> check_preparation(InstanceId instance) const;
  void count_applier_stall(TimePoint now);
  [[nodiscard]] std::optional<InstanceId> find_stalled_member() const;
  [[nodiscard]] std::optional<InstanceId> find_disconnected_member(TimePoint now) const;
  // Whether `instance` is or would be the coordinator, and unlike another instance gets no answer from the
  // store.
  [[nodiscard]] bool blocks_role_changes(InstanceId instance, TimePoint now) const;
  [[nodiscard]] bool can_hold_write_lease(InstanceId instance) const;
  [[nodiscard]] bool reaches_standby(InstanceId instance) const;
  // The store and, if the protection mode needs it, the synchronous standby.
  [[nodiscard]] bool reaches_required_services(InstanceId instance) const;
  [[nodiscard]] bool is_certain_to_commit(InstanceId instance) const;
  // Whether `instance` could commit as the only member of the primary.
  [[nodiscard]] bool can_commit(InstanceId instance, TimePoint now) const;
  [[nodiscard]] int64_t count_committing_members(TimePoint now) const;
  // Whether no member can commit, and `instance` has a failed link to the first other instance that can.
  [[nodiscard]] bool blocks_commits(InstanceId instance, TimePoint now) const;
  [[nodiscard]] bool has_link_failed(InstanceId first, InstanceId second) const;
  [[nodiscard]] bool has_current_report(InstanceId instance, TimePoint now) const;
  [[nodiscard]] const MemberHealth& get_health(InstanceId instance) const {
    return reports_.at(instance).health;
  }

  const SiteView& view_;
  std::map<InstanceId, Report> reports_;
  // Makes progress while all members reach each other.
  FailureDetector link_detector_{
      failure_timing::kLinkReportDelay, 2 * failure_timing::kMembershipCheckInterval, {}};
  // Makes progress while the applier has no stalled loop.
  FailureDetector applier_detector_{
      failure_timing::kRepeatedStallTimeout, 2 * failure_timing::kMembershipCheckInterval, {}};
  // Makes progress while the coordinator blocks no role changes.
  FailureDetector coordinator_detector_{
      failure_timing::kCoordinatorOutageTimeout, 2 * failure_timing::kMembershipCheckInterval, {}};
  // Makes progress while no member blocks commits.
  FailureDetector commit_detector_{
      failure_timing::kMemberReplacementDelay, 2 * failure_timing::kMembershipCheckInterval, {}};
  TimePoint immediate_replacement_deadline_;  // Until then `commit_detector_` need not have failed.

  TimePoint applier_stall_time_;    // When an applier last had one.
  int applier_eviction_count_ = 0;  // Since the last kApplierStallWindow without one.
};

}  // namespace redoguard::storage
