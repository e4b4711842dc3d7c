#pragma once

#include <atomic>

#include "common/protocol/cluster.h"

namespace redoguard {

// The highest SCN that this instance knows of. Heartbeats repeat it. The writer's
// loop changes it, and any thread may read it.
class ScnClock {
 public:
  [[nodiscard]] Scn get_scn() const { return {value_.load(std::memory_order_acquire)}; }

  void advance_to(Scn scn) {
    if (scn > get_scn()) set_scn(scn);
  }

  // The low bits hold the stream, which makes SCNs unique across instances.
  Scn issue_scn(StreamIndex stream) {
    const Scn scn{(get_scn().value / kMaxStreamCount + 1) * kMaxStreamCount + stream};
    set_scn(scn);
    return scn;
  }

  void start_epoch(const ClusterConfiguration& configuration) { set_scn(configuration.get_start_scn()); }

  void set_scn(Scn scn) { value_.store(scn.value, std::memory_order_release); }

 private:
  std::atomic<uint64_t> value_ = 0;
};

}  // namespace redoguard
