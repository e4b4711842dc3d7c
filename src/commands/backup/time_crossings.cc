#include "commands/backup/time_crossings.h"

#include <functional>

#include "common/base/wall_time.h"

namespace redoguard::backup {
namespace {

// Exceeds the interval between the heartbeats of an idle stream.
constexpr std::chrono::seconds kMinJumpSize{1};

}  // namespace

bool TimeCrossingFinder::TimeStep::cancels_jump(const TimeStep& jump) const {
  // The time without frames, such as a restart, lengthens the jump and shortens the backward step.
  return get_size() <= jump.get_size() + kMaxFrameInterval &&
         get_size() >= jump.get_size() / 2 - kMaxFrameInterval;
}

void TimeCrossingFinder::add_frame(const StreamPosition& end) {
  // A writer without a valid time repeats that of the previous frame.
  if (end.time == position_.time) return;
  if (position_.time != WallTime{} && position_.time <= target_time_ && target_time_ < end.time)
    crossings_.push_back({position_, end, earlier_scn_});
  if (end.time < position_.time - kMaxClockSkew) backward_steps_.push_back({position_, end});
  if (position_.time != WallTime{} && end.time > position_.time + kMinJumpSize)
    jumps_.push_back({position_, end});
  if (std::chrono::abs(end.time - samples_.back().time) > kMaxClockSkew) samples_.push_back(end);
  if (end.time <= target_time_ - kMaxClockSkew) earlier_scn_ = end.scn;
  position_ = end;
}

const TimeCrossingFinder::TimeStep* TimeCrossingFinder::find_cancelling_step(const TimeCrossing& jump) const {
  const auto get_distance = [&](const TimeStep& step) {
    const auto [low, high] = std::minmax(step.end.offset.value, jump.end.offset.value);
    return high - low;
  };
  const TimeStep* nearest_step = nullptr;
  for (const TimeStep& step : backward_steps_) {
    if (!step.cancels_jump({jump.start, jump.end})) continue;
    if (nearest_step == nullptr || get_distance(step) < get_distance(*nearest_step)) nearest_step = &step;
  }
  return nearest_step;
}

TimeCrossingFinder::Pairing TimeCrossingFinder::pair_steps() const {
  Pairing pairing{.unpaired_jumps = jumps_};
  for (const TimeStep& step : backward_steps_) {
    const auto jump =
        std::ranges::find_if(pairing.unpaired_jumps, std::bind_front(&TimeStep::cancels_jump, step));
    if (jump == pairing.unpaired_jumps.end()) {
      pairing.unpaired_steps.push_back(step);
    } else {
      pairing.pairs.emplace_back(step, *jump);
      pairing.unpaired_jumps.erase(jump);
    }
  }
  return pairing;
}

std::vector<TimeCrossing> TimeCrossingFinder::list_crossings() const {
  const std::vector<TimeStep> unpaired_jumps = pair_steps().unpaired_jumps;
  std::vector<TimeCrossing> crossings;
  for (const TimeCrossing& crossing : crossings_) {
    const TimeStep* step = crossing.is_continuous() ? nullptr : find_cancelling_step(crossing);
    if (step != nullptr) {
      const TimeCrossing error = step->end.offset < crossing.end.offset
                                     ? TimeCrossing{step->start, crossing.end, {}, true}
                                     : TimeCrossing{crossing.start, step->end, {}, true};
      if (error.start.time <= target_time_ && target_time_ < error.end.time) {
        crossings.push_back(error);
        continue;
      }
    }
    if (step == nullptr ||
        std::ranges::any_of(unpaired_jumps, std::bind_front(&TimeStep::cancels_jump, step)))
      crossings.push_back(crossing);
  }
  return crossings;
}

std::vector<TimeCrossingFinder::ClockError> TimeCrossingFinder::list_possible_errors() const {
  const auto [pairs, unpaired_steps, unpaired_jumps] = pair_steps();
  std::vector<ClockError> errors;
  for (const TimeStep& step : unpaired_steps) {
    // The clock has drifted ahead, or has stepped before the first frame.
    errors.push_back({samples_.front(), step.end, step.get_size() + kMaxFrameInterval});
    errors.back().start.time = {};
  }
  for (const auto& [step, paired_jump] : pairs) {
    // A forward step is indistinguishable from an outage, so each unpaired jump is an alternative.
    std::vector<TimeStep> candidates = unpaired_jumps;
    candidates.push_back(paired_jump);
    ClockError ahead{step.end, step.end};
    ClockError behind{step.start, step.start};
    for (const TimeStep& jump : candidates) {
      if (!step.cancels_jump(jump)) continue;
      const auto size = std::max(jump.get_size(), step.get_size());
      if (jump.end.offset < step.end.offset) {
        ahead.start = std::ranges::min(ahead.start, jump.start, {}, &StreamPosition::offset);
        ahead.offset = std::max(ahead.offset, size);
      } else {
        behind.end = std::ranges::max(behind.end, jump.end, {}, &StreamPosition::offset);
        behind.offset = std::min(behind.offset, -size);
      }
    }
    if (ahead.offset != 0s) errors.push_back(ahead);
    if (behind.offset != 0s) errors.push_back(behind);
  }
  return errors;
}

std::optional<UncertainRange> TimeCrossingFinder::find_uncertain_range() const {
  UncertainRange bounds{kMaxScn, {}};
  // The bounds of the clock's reading at the target time.
  WallTime min_time = target_time_;
  WallTime max_time = target_time_;
  for (const ClockError& error : list_possible_errors()) {
    if (target_time_ < error.start.time || target_time_ >= error.end.time) continue;
    bounds = {std::min(bounds.start_scn, error.start.scn), std::max(bounds.end_scn, error.end.scn)};
    (error.offset < 0s ? min_time : max_time) += error.offset;
  }
  if (min_time == max_time) return std::nullopt;
  UncertainRange range{kMaxScn, {}};
  for (size_t index = 0; index < samples_.size(); ++index) {
    const StreamPosition& start = samples_[index];
    const StreamPosition& end = index + 1 < samples_.size() ? samples_[index + 1] : position_;
    if (end.scn <= bounds.start_scn || start.scn >= bounds.end_scn) continue;
    // The frames between two samples are dated within kMaxClockSkew of the first.
    if (std::max(start.time + kMaxClockSkew, end.time) <= min_time ||
        std::min(start.time, end.time) > max_time)
      continue;
    range = {std::min(range.start_scn, std::max(start.scn, bounds.start_scn)),
             std::min(end.scn, bounds.end_scn)};
  }
  return range;
}

}  // namespace redoguard::backup
