#pragma once

#include "cluster/shipping/messages.h"

namespace redoguard {

// A standby's durable SCN does not advance while it receives or flushes one large frame. This finds that
// progress in its acknowledgements, for all streams.
class LargeFrameTracker {
 public:
  void process_acknowledgement(const std::vector<AcknowledgedStream>& streams, TimePoint now);
  // Per stream, the time since its last such progress.
  [[nodiscard]] std::vector<Duration> get_idle_times(TimePoint now) const;

 private:
  struct StreamProgress {
    AcknowledgedStream acknowledged;
    TimePoint frame_start_time;  // Of the incomplete frame.
    std::optional<TimePoint> progress_time;
  };

  std::vector<StreamProgress> streams_;
  TimePoint flush_deadline_;  // All streams share one flush.
};

}  // namespace redoguard
