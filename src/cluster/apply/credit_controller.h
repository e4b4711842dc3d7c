#pragma once

#include "cluster/apply/applier_settings.h"
#include "common/protocol/apply_credit.h"

namespace redoguard {

// Decides how many more record bytes the primary may write, so that the time to apply the backlog stays
// bounded whatever the apply rate. The credit is the part of a window that the backlog does not fill. The
// window is what apply handles in `max_backlog_time`, or in `overload_backlog_time` while it stays behind. It
// shrinks by at most half of what is applied, so commits stop for long only if apply does.
class CreditController {
 public:
  struct Sample {
    TimePoint time;
    Scn available_scn;  // Up to which the merge may proceed.
    Scn applied_scn;
    uint64_t applied_size = 0;
    uint64_t backlog_size = 0;
    uint64_t largest_frame_size = 0;  // Within the backlog.
    uint64_t checkpoint_age_size = 0;
    ScnVector received_scns;    // The end of the backlog.
    bool paces_commits = true;  // If false, only the limits on sizes apply.
  };

  explicit CreditController(const ApplierSettings& settings)
      : settings_(&settings), time_limit_(settings.max_backlog_time) {}

  // Call every tick.
  void add_sample(const Sample& sample);
  [[nodiscard]] const ApplyCredit& get_credit() const { return credit_; }
  // The estimated time to apply the backlog.
  [[nodiscard]] Duration get_backlog_time() const { return backlog_time_; }

 private:
  // Returns the time for which apply has been behind.
  Duration estimate_backlog_time(const Sample& sample, uint64_t backlog_size);
  void update_window(uint64_t backlog_size, uint64_t applied_size);
  void limit_credit(ApplyLimit limit, uint64_t max_size, uint64_t used_size);

  const ApplierSettings* settings_;
  Duration time_limit_;
  std::deque<Sample> unapplied_samples_;  // Those whose available_scn is not applied, oldest first.
  Sample last_sample_;
  Duration backlog_time_{};
  uint64_t window_size_ = UINT64_MAX;
  bool follows_stall_ = false;  // Until time_limit_ has recovered, the window grows only by what is applied.
  ApplyCredit credit_;
};

}  // namespace redoguard
