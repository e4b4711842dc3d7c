#pragma once

#include <deque>

#include "cluster/apply/applier_settings.h"
#include "common/base/identifiers.h"

namespace redoguard {

// Decides when the primary must pause its commits, so that the time to apply the backlog stays bounded
// whatever the apply rate. Above the limit the primary gets half of the apply rate, so it stops for long only
// if apply does. The limit is `max_backlog_time`, and falls to `overload_backlog_time` while apply stays
// behind.
class BacklogLimiter {
 public:
  struct Sample {
    TimePoint time;
    Scn available_scn;  // Up to which the merge may proceed.
    Scn applied_scn;
    uint64_t applied_offset = 0;  // The sum over the streams.
    uint64_t backlog_size = 0;
  };

  explicit BacklogLimiter(const ApplierSettings& settings)
      : max_time_(settings.max_backlog_time),
        overload_time_(settings.overload_backlog_time),
        time_limit_(max_time_) {}

  // Call every tick.
  void add_sample(const Sample& sample);
  [[nodiscard]] bool should_pause_commits() const { return should_pause_commits_; }
  // The estimated time to apply the backlog.
  [[nodiscard]] Duration get_backlog_time() const { return backlog_time_; }

 private:
  Duration max_time_;
  Duration overload_time_;
  Duration time_limit_;
  std::deque<Sample> unapplied_samples_;  // Those whose available_scn is not applied, oldest first.
  Sample last_sample_;
  Duration backlog_time_{};
  uint64_t size_limit_ = 0;  // Applies while backlog_time_ exceeds time_limit_.
  bool should_pause_commits_ = false;
};

}  // namespace redoguard
