#pragma once

#include "cluster/control/role_context.h"

namespace redoguard {

// On the primary's coordinator: decides when one of list_preferred_standbys becomes the
// synchronous standby.
class StandbyReturnMonitor {
 public:
  explicit StandbyReturnMonitor(RoleContext& context) : context_(context), timer_(context.loop) {}

  // Must be called at every step, before the other methods. No step waits for the preferred standby.
  void observe_step(const RoleInputs& inputs);
  // Returns the changed record for as long as the preferred standby is stable.
  [[nodiscard]] std::optional<ClusterRecord> plan_return(const RoleInputs& inputs) const;
  // The preferred standby has just become synchronous, and may need more time to pass its barrier and its
  // apply check.
  [[nodiscard]] bool is_barrier_expected() const { return context_.loop.get_time() < barrier_deadline_; }
  // The preferred standby has not shown that it applies redo since it became synchronous. A stall that began
  // just before the change would stop all commits, so the site must stay replaceable.
  [[nodiscard]] bool is_apply_check_pending() const { return apply_check_.has_value(); }

 private:
  // Consecutive samples in which the site was current, with the same storage process and the same members.
  struct StablePeriod {
    uint64_t protection_term = 0;
    SiteView view;
    TimePoint start_time;
    TimePoint end_time;
  };

  struct ApplyCheck {
    uint64_t protection_term = 0;
    TimePoint min_end_time;           // A loop that stalled before the change has been reported by then.
    std::optional<Scn> required_scn;  // The primary's watermark when the site had passed its barrier.
    std::optional<Scn> published_scn;
  };

  // The site to sample: the first candidate, and the next one whenever a site has not become current.
  [[nodiscard]] std::string select_preferred_site(const RoleInputs& inputs);
  Task<> sample_standby(RoleInputs inputs);
  Task<> sample_apply_progress(std::string site, SiteView view);
  // Returns nothing if apply has failed, a loop of its instance has stalled, or the data files do not answer.
  Task<std::optional<ApplierStatus>> fetch_applier_if_healthy(const std::string& site, const SiteView& view);
  // Returns nothing unless the preferred standby stores and applies redo with little lag.
  Task<std::optional<SiteView>> fetch_view_if_current(RoleInputs& inputs, std::string site);
  // No site can take over between the change and the barrier, which a failing primary would never complete.
  Task<bool> is_primary_healthy();
  [[nodiscard]] bool has_recent_sample() const;

  RoleContext& context_;
  uint64_t epoch_id_ = 0;
  int return_count_ = 0;  // In that epoch, and since the last return that lasted.
  std::optional<StablePeriod> period_;
  std::optional<ApplyCheck> apply_check_;
  TimePoint barrier_deadline_;
  TimePoint return_time_;
  std::string preferred_site_;  // At the last step.
  size_t skipped_site_count_ = 0;
  TimePoint selection_time_;  // Of `preferred_site_`.
  bool is_sampling_ = false;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

}  // namespace redoguard
