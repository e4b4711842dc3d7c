#pragma once

// What the catalog records about errors of the primary's clock, which the times of single frames do not show.

#include "commands/backup/catalog.h"

namespace redoguard::backup {

// Appends the jumps in the times of `frames`, which are valid and follow the tail of `stream`.
void record_time_jumps(ArchivedStream& stream, ByteSpan frames);
// By how much the times of the frames have advanced in jumps since `scn` and `time`. That is no elapsed time
// if the clock has stepped.
[[nodiscard]] WallTime::duration sum_time_jumps(const Catalog& catalog, Scn scn, WallTime time);

// The tails of the primary's streams, which were read between two times of this machine.
struct ClockSample {
  std::vector<StreamPosition> tails;
  WallTime start_time{};
  WallTime end_time{};
};

// Finds the periods in which the primary's clock differs from this machine's.
class ClockComparer {
 public:
  // Earlier commands have archived the redo up to `initial_scn`.
  explicit ClockComparer(Scn initial_scn) : initial_scn_(initial_scn) {}

  // Adds to `series.clock_conflicts`.
  void add_sample(Series& series, const ClockSample& sample, TimePoint now);

 private:
  Scn initial_scn_;
  std::optional<ClockSample> previous_sample_;
  bool has_compared_ = false;
  std::optional<ClockConflict> conflict_;  // The current one.
  TimePoint record_time_;                  // From then on `conflict_` is recorded.
};

// Throws BackupError if the clocks differed when the primary's showed `time` at `scn`.
void check_clock_conflicts(const Series& series, WallTime time, Scn scn);

}  // namespace redoguard::backup
