#pragma once

#include <deque>

#include "common/base/time.h"
#include "common/redo/page.h"

namespace redoguard {

// Decides when a sliced run may append its next part. Every commit of the site waits behind the parts that
// are being stored and shipped, so their number grows only while that does not delay their protection.
class PartPacer {
 public:
  static constexpr size_t kMinWindowPartCount = 4;
  static constexpr size_t kMaxWindowPartCount = 32;
  static constexpr Duration kMaxQueueingDelay = 3ms;
  // Apply is behind if it has not published a part after this long. Its backlog would soon slow all commits
  // down.
  static constexpr Duration kMaxApplyDelay = 60ms;
  // Under lasting overload apply stays behind, and the run still gets one part in this time.
  static constexpr Duration kMaxApplyWait = 50ms;

  struct StreamProgress {
    Scn protected_scn;
    Scn published_scn;
    uint64_t credit_size = 0;  // The record bytes that the stream may still get.
  };

  void record_part(Scn scn, TimePoint now);
  [[nodiscard]] bool may_append_part(const StreamProgress& progress, TimePoint now);

 private:
  struct Part {
    Scn scn;
    TimePoint time;
  };

  std::deque<Part> unprotected_parts_;
  std::deque<Part> unpublished_parts_;
  size_t window_part_count_ = kMinWindowPartCount;
  Duration min_latency_ = Duration::max();
  uint64_t max_credit_size_ = 0;
  TimePoint last_part_time_;
};

}  // namespace redoguard
