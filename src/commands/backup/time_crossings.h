#pragma once

#include <optional>
#include <vector>

#include "common/redo/frame.h"

namespace redoguard::backup {

// A running primary writes frames much more often. A longer interval is an outage or a clock step.
inline constexpr std::chrono::seconds kMaxFrameInterval{2};

// A range of one stream in which the target time passes.
struct TimeCrossing {
  StreamPosition start;  // Its time is at most the target.
  StreamPosition end;    // Its time is later.
  // Up to this SCN, the frames precede the target by more than kMaxClockSkew.
  Scn earlier_scn;
  // The clock stepped after `start` and was corrected at `end`. Otherwise no frame between them has a new
  // time.
  bool has_wrong_times = false;

  [[nodiscard]] bool is_continuous() const {
    return !has_wrong_times && end.time - start.time <= kMaxFrameInterval;
  }
};

// The commits of one stream above `start_scn` and up to `end_scn` may be on either side of the target time.
struct UncertainRange {
  Scn start_scn;
  Scn end_scn;
};

// Finds where the frames of one stream pass `target_time`. After a clock step that can happen more than once.
class TimeCrossingFinder {
 public:
  // The first frame begins at `start`.
  TimeCrossingFinder(WallTime target_time, const StreamPosition& start)
      : target_time_(target_time), position_(start), samples_{start} {}

  void add_frame(const StreamPosition& end);
  // In stream order. A jump over the target does not count if a backward step of a similar size cancels it,
  // unless the target lies between the two, or an unpaired jump shows that this one may be an outage.
  [[nodiscard]] std::vector<TimeCrossing> list_crossings() const;
  // Empty unless a backward step shows that the clock may have been wrong at the target time.
  [[nodiscard]] std::optional<UncertainRange> find_uncertain_range() const;

 private:
  struct TimeStep {
    StreamPosition start;
    StreamPosition end;

    [[nodiscard]] WallTime::duration get_size() const { return std::chrono::abs(end.time - start.time); }
    // Whether this backward step and the forward `jump` can be a clock step and its correction.
    [[nodiscard]] bool cancels_jump(const TimeStep& jump) const;
  };

  // Between `start` and `end`, the clock may have been ahead by up to `offset`, or behind if that is
  // negative.
  struct ClockError {
    StreamPosition start;
    StreamPosition end;
    WallTime::duration offset{};
  };

  struct Pairing {
    std::vector<std::pair<TimeStep, TimeStep>> pairs;  // Each has a backward step and a jump that it cancels.
    std::vector<TimeStep> unpaired_steps;
    std::vector<TimeStep> unpaired_jumps;
  };

  [[nodiscard]] Pairing pair_steps() const;
  [[nodiscard]] std::vector<ClockError> list_possible_errors() const;
  [[nodiscard]] const TimeStep* find_cancelling_step(const TimeCrossing& jump) const;

  WallTime target_time_;
  StreamPosition position_;
  Scn earlier_scn_;
  std::vector<TimeCrossing> crossings_;
  std::vector<TimeStep> backward_steps_;
  std::vector<TimeStep> jumps_;          // Forward steps and outages.
  std::vector<StreamPosition> samples_;  // Consecutive times differ by more than kMaxClockSkew.
};

}  // namespace redoguard::backup
