#pragma once

#include <array>

#include "cluster/control/messages.h"
#include "cluster/control/standby_failure_monitor.h"
#include "cluster/control/standby_return_monitor.h"

namespace redoguard {

// The coordinator's steps on a primary site whose storage has run since its epoch began.
class PrimarySupervisor {
 public:
  // `schedule_step` runs when a step is due early.
  PrimarySupervisor(RoleContext& context, std::function<void()> schedule_step)
      : context_(context), failure_monitor_(context, std::move(schedule_step)), return_monitor_(context) {}

  Task<StepResult> execute_step(const RoleInputs& inputs);
  Task<StepResult> change_protection(const RoleInputs& inputs, const ChangeProtection& request);
  Task<StepResult> change_maintenance(const RoleInputs& inputs, const ChangeMaintenance& request);

 private:
  struct CatchUpTarget {
    Scn scn;
    TimePoint start_time;
  };

  // Commits `next` with the current grantor and isolation timeout.
  Task<StepResult> commit_record(const RoleInputs& inputs, ClusterRecord next);
  Task<StepResult> commit_requested_record(const RoleInputs& inputs, Result<ClusterRecord> next);
  Task<StepResult> open_site(const RoleInputs& inputs);
  // Returns the change of the record that is due, if any.
  [[nodiscard]] std::optional<ClusterRecord> plan_record_maintenance(const RoleInputs& inputs);
  // Whether a site holds the commits of all earlier terms, and no instance is still in one of those.
  [[nodiscard]] bool can_retire_terms(const RoleInputs& inputs) const;
  // Confirms a synchronous standby that has caught up, replaces one that cannot, or returns to the preferred
  // one.
  [[nodiscard]] std::optional<ClusterRecord> plan_standby_change(const RoleInputs& inputs) const;
  // Whether maximum availability should start or stop waiting for the synchronous standby.
  Task<bool> is_degradation_change_due(const RoleInputs& inputs);

  RoleContext& context_;
  StandbyFailureMonitor failure_monitor_;
  StandbyReturnMonitor return_monitor_;
  uint64_t adopted_term_ = 0;
  TimePoint adoption_time_;  // Storage had adopted that term by then.
  uint64_t opened_epoch_id_ = 0;
  WallTime opened_wall_time_{};
  TimePoint opened_time_;

  uint64_t observed_term_ = 0;
  TimePoint last_sample_time_;
  std::optional<TimePoint> mismatch_start_time_;  // Since when the standby's health contradicts is_degraded.
  std::array<CatchUpTarget, kMaxStreamCount> catch_up_targets_;  // By stream.
  bool has_recomputed_cut_ = false;
};

}  // namespace redoguard
