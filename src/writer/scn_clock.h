#pragma once

#include <atomic>

#include "base/identifiers.h"

namespace redoguard {

// The highest SCN that this instance knows of. Heartbeats repeat it. The writer's
// loop changes it, and any thread may read it.
class ScnClock {
 public:
  [[nodiscard]] Scn get_scn() const { return {value_.load(std::memory_order_acquire)}; }

  void advance_to(Scn scn) {
    if (scn > get_scn()) set_scn(scn);
  }

  // The low bits hold the thread, which makes SCNs unique across instances.
  Scn issue_scn(ThreadIndex thread) {
    const Scn scn{(get_scn().value / kMaxThreadCount + 1) * kMaxThreadCount + thread};
    set_scn(scn);
    return scn;
  }

  void set_scn(Scn scn) { value_.store(scn.value, std::memory_order_release); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

}  // namespace redoguard
