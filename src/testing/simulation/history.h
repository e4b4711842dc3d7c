#pragma once

// What the simulated clients and the operator saw. Times are simulated times.

#include <deque>

#include "common/protocol/cluster.h"
#include "common/protocol/engine.h"
#include "testing/simulated_environment/network.h"
#include "testing/simulation/clock_history.h"
#include "testing/simulation/payment_program.h"

namespace redoguard {

inline constexpr const char* kOperatorSite = "operator";  // Of the host that runs the commands.

struct CommitAttempt {
  Host host;
  Program program;
  Duration start_time{};
  Duration end_time{};
  CommitOutcome outcome = CommitOutcome::kUnknown;  // Also if no answer came.
  size_t epoch_index = 0;  // In which the site was last primary at end_time; see EpochTracker.
  Scn scn;
  QueryResult output;
  const void* process = nullptr;  // Identifies the run of the host.
};

// A read whose result reached the client.
struct CompletedRead {
  Host host;
  bool is_on_primary = false;
  Duration start_time{};
  Duration end_time{};
  CommitPoint snapshot;
  size_t epoch_index = 0;  // See EpochTracker::find_epoch_index.
  Query query;
  QueryResult result;
  ScnVector dependencies;       // Of the pages that it read.
  Scn last_kept_scn = kMaxScn;  // See EpochTracker::find_last_kept_scn.
};

// Commits that may be missing: a promotion has reported them, or no disk that it could consult held them.
struct PermittedLoss {
  size_t first_epoch_index = 0;
  size_t end_epoch_index = 0;  // Exclusive.
  Scn last_kept_scn;
  WallTime complete_time{};    // No commit that was acknowledged before is lost.
  bool is_exact = false;       // All those commits must be missing.
  Scn max_kept_scn = kMaxScn;  // Those above it must be missing in any case.

  [[nodiscard]] bool includes_commit(size_t epoch_index, Scn scn) const {
    return epoch_index >= first_epoch_index && epoch_index < end_epoch_index && scn > last_kept_scn;
  }
};

// `site` began to hold a record durably between these times.
struct RecordCopy {
  std::string site;
  Duration earliest_time{};
  Duration latest_time{};
};

struct RedoRecord {
  Epoch epoch;
  ScnVector dependencies;
  std::vector<RecordCopy> copies;

  [[nodiscard]] bool is_voided_by(const std::vector<EpochCut>& cuts) const {
    const auto cut = std::ranges::find(cuts, epoch, &EpochCut::epoch);
    return cut != cuts.end() && !dependencies.is_covered_by(cut->kept);
  }
};

// At `time`, an export saved the records of `site` that `kept` does not cover, or a fault destroyed them.
struct RemovedTail {
  std::string site;
  Duration time{};
  ScnVector kept;
  std::vector<EpochCut> other_cuts;  // An export omits the records that these have voided.
  Duration copy_time{};              // Of a restored disk, which still has what the site held by then.
};

// At `time`, a seed had erased `site`. Its source had these epochs and cuts.
struct ObservedSeed {
  std::string site;
  Duration time{};
  std::vector<size_t> epoch_indexes;
  std::vector<EpochCut> cuts;
};

struct History {
  std::deque<CommitAttempt> attempts;  // Program::attempt_index is the index.
  std::vector<CompletedRead> reads;
  std::vector<CompletedRead> reported_lags;  // The commit points that the status showed, without results.
  std::map<Scn, WallTime> frame_times;       // The latest time of the shipped frames with each last_scn.
  std::vector<PermittedLoss> losses;
  std::vector<RemovedTail> removed_tails;
  std::vector<ObservedSeed> seeds;
  std::map<Scn, RedoRecord> records;
  ClockHistory clocks;
};

// Thrown out of the simulation at the first broken promise.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace redoguard
