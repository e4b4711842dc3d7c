#include "commands/backup/clock_evidence.h"

#include "common/protocol/stream_positions.h"
#include "common/redo/frame.h"

namespace redoguard::backup {
namespace {

constexpr std::chrono::minutes kMinRecordedJumpSize{10};
// Exceeds the time from the sealing of a frame to its flush.
constexpr std::chrono::seconds kMaxClockDifference{3};
// Clocks with one time source do not step at the same instant, and the redo shows a step that is corrected
// soon.
constexpr Duration kMinConflictDuration = 5s;
constexpr size_t kMaxConflictCount = 1000;

void store_conflict(std::vector<ClockConflict>& conflicts, const ClockConflict& conflict) {
  const bool is_continued = !conflicts.empty() && conflicts.back().first_scn == conflict.first_scn;
  if (!is_continued && conflicts.size() < kMaxConflictCount) return conflicts.push_back(conflict);
  ClockConflict& last = conflicts.back();
  last = {last.first_scn, conflict.last_scn, std::min(last.min_time, conflict.min_time),
          std::max(last.max_time, conflict.max_time), conflict.offset};
}

}  // namespace

void record_time_jumps(ArchivedStream& stream, ByteSpan frames) {
  for (StreamPosition start = stream.tail; !frames.empty();) {
    const StreamPosition end = take_frame(frames).header.get_end_position();
    if (start.time != WallTime{} && std::chrono::abs(end.time - start.time) >= kMinRecordedJumpSize)
      stream.time_jumps.value.push_back({start, end.time});
    start = end;
  }
}

WallTime::duration sum_time_jumps(const Catalog& catalog, Scn scn, WallTime time) {
  // A split leaves the same redo in two series.
  std::array<std::map<RedoOffset, WallTime::duration>, kMaxStreamCount> sizes;
  for (const Series& series : catalog.series) {
    if (series.state == SeriesState::kAbandoned) continue;
    for (StreamIndex stream = 0; stream < series.streams.size(); ++stream) {
      for (const auto& [start, end_time] : series.streams[stream].time_jumps.value) {
        const bool precedes_time = start.time < end_time && end_time <= time;
        if (start.scn >= scn && !precedes_time) sizes[stream][start.offset] = end_time - start.time;
      }
    }
  }
  WallTime::duration max_sum{};
  for (const auto& stream_sizes : sizes) {
    WallTime::duration sum{};
    for (const auto& [offset, size] : stream_sizes) sum += size;
    max_sum = std::max(max_sum, sum);
  }
  return max_sum;
}

void ClockComparer::add_sample(Series& series, const ClockSample& sample, TimePoint now) {
  const std::optional<ClockSample> previous = std::exchange(previous_sample_, sample);
  const WallTime time = get_newest_time(sample.tails);
  // Only a frame that is new shows what the clock has read since the previous sample.
  if (!previous || time <= get_newest_time(previous->tails)) return;
  const bool is_first = !std::exchange(has_compared_, true);
  if (get_oldest_time(sample.tails) <= sample.end_time + kMaxClockDifference &&
      time >= previous->start_time - kMaxClockDifference)
    return conflict_.reset();
  const Scn scn = std::ranges::max(sample.tails, {}, &StreamPosition::scn).scn;
  if (!conflict_) {
    conflict_ = {get_lowest_scn(previous->tails), scn, time, time};
    record_time_ = now + kMinConflictDuration;
  }
  // The error may also affect the redo that this command has archived before its first comparison.
  if (is_first) {
    conflict_->first_scn = std::min(conflict_->first_scn, initial_scn_);
    conflict_->min_time = {};
    record_time_ = now;
  }
  conflict_ = {conflict_->first_scn, scn, std::min(conflict_->min_time, time),
               std::max(conflict_->max_time, time), time - sample.end_time};
  if (now >= record_time_) store_conflict(series.clock_conflicts.value, *conflict_);
}

void check_clock_conflicts(const Series& series, WallTime time, Scn scn) {
  for (const ClockConflict& conflict : series.clock_conflicts.value) {
    if (scn < conflict.first_scn || scn > conflict.last_scn || time < conflict.min_time ||
        time > conflict.max_time)
      continue;
    throw BackupError(
        ErrorCode::kConflict,
        "the time {} is ambiguous, because the primary's clock differed from the backup machine's by "
        "{:+.0f} s: if the primary's was right, use --to-scn {}; otherwise select an SCN with `redoguard "
        "redo "
        "dump --backup` near the time {}",
        format_wall_time(time), conflict.offset / 1.0s, scn, format_wall_time(time + conflict.offset));
  }
}

}  // namespace redoguard::backup
