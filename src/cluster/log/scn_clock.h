#pragma once

#include <atomic>

#include "common/base/identifiers.h"

namespace redoguard {

// The highest SCN that one incarnation of a primary instance knows of. Thread-safe.
class ScnClock {
 public:
  explicit ScnClock(Scn start_scn = {}) : value_(start_scn.value) {}

  [[nodiscard]] Scn get_scn() const { return {value_.load()}; }

  void advance_to(Scn scn) {
    uint64_t current = value_.load();
    while (current < scn.value && !value_.compare_exchange_weak(current, scn.value)) {
    }
  }

  // The low bits hold the stream, which makes SCNs unique across instances.
  Scn issue_scn(StreamIndex stream) {
    for (uint64_t current = value_.load();;) {
      const uint64_t issued = (current / kMaxStreamCount + 1) * kMaxStreamCount + stream;
      if (value_.compare_exchange_weak(current, issued)) return {issued};
    }
  }

 private:
  alignas(64) std::atomic<uint64_t> value_;
};

}  // namespace redoguard
