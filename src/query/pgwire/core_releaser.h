#pragma once

#include <sys/resource.h>

#include <utility>

#include "common/base/thread_setup.h"

namespace redoguard {

// Moves a session thread to the shared cores while it runs long reads on a standby and competes for its
// dedicated core. Two sites on one machine may dedicate the same cores, and a scan on the standby would take
// half a core from the primary's clients. Used by that thread only.
class CoreReleaser {
 public:
  // Call it periodically.
  void update_affinity(bool runs_long_reads) {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    const bool is_contended =
        usage.ru_nivcsw - std::exchange(preemption_count_, usage.ru_nivcsw) >= kMinPreemptionCount;
    const bool should_release = runs_long_reads && (is_released_ || is_contended);
    if (own_cores_.size() != 1 || std::exchange(is_released_, should_release) == should_release) return;
    if (should_release) return leave_dedicated_core();
    std::ignore = set_allowed_cores(own_cores_);
  }

 private:
  static constexpr int64_t kMinPreemptionCount = 2;

  const std::vector<uint32_t> own_cores_ = list_allowed_cores();
  int64_t preemption_count_ = 0;
  bool is_released_ = false;
};

}  // namespace redoguard
