#pragma once

#include "cluster/control/standby_return_monitor.h"

namespace redoguard {

// The coordinator's steps on a primary site whose storage has run since its epoch began.
class PrimarySupervisor {
 public:
  explicit PrimarySupervisor(RoleContext& context) : context_(context), return_monitor_(context) {}

  Task<StepResult> execute_step(const RoleInputs& inputs);
  Task<StepResult> change_protection(const RoleInputs& inputs, ProtectionMode mode,
                                     const std::string& synchronous_site);

 private:
  Task<StepResult> open_site(const RoleInputs& inputs);
  // Returns the change of the record that is due, if any.
  [[nodiscard]] std::optional<ClusterRecord> plan_record_maintenance(const RoleInputs& inputs);
  // Confirms a provisional synchronous standby that has caught up, replaces one that cannot, or returns to
  // the preferred standby.
  [[nodiscard]] std::optional<ClusterRecord> plan_standby_change(const RoleInputs& inputs) const;
  // Whether maximum availability should start or stop waiting for the synchronous standby.
  Task<bool> is_degradation_change_due(const RoleInputs& inputs);

  RoleContext& context_;
  StandbyReturnMonitor return_monitor_;
  uint64_t opened_epoch_id_ = 0;
  WallTime opened_wall_time_{};
  TimePoint opened_time_;

  uint64_t observed_term_ = 0;
  TimePoint last_sample_time_;
  std::optional<TimePoint> mismatch_start_time_;  // Since when the standby's health contradicts is_degraded.
  Scn catch_up_scn_;
  TimePoint catch_up_start_time_;
  bool has_recomputed_cut_ = false;
};

}  // namespace redoguard
