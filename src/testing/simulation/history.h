#pragma once

// What the simulated clients and the operator saw. Times are simulated times.

#include <deque>

#include "common/protocol/engine.h"
#include "testing/simulated_environment/network.h"
#include "testing/simulation/payment_program.h"

namespace redoguard {

struct CommitAttempt {
  Host host;
  Program program;
  Duration start_time{};
  Duration end_time{};
  CommitOutcome outcome = CommitOutcome::kUnknown;  // Also if no answer came.
  Epoch epoch;                                      // In which the site was last primary at end_time.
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
  Query query;
  QueryResult result;
};

// A promotion for which the operator accepted data loss, and its report.
struct ReportedLoss {
  Epoch epoch;  // The epoch that ended.
  Scn last_kept_scn;
  bool is_exact = true;  // Otherwise the report says that later commits may be lost.
};

struct History {
  std::deque<CommitAttempt> attempts;  // Program::attempt_index is the index.
  std::vector<CompletedRead> reads;
  std::vector<ReportedLoss> losses;
  // The wall time of all hosts at simulated time 0; empty if a wall clock has jumped.
  std::optional<WallTime> wall_clock_start;
};

// Thrown out of the simulation at the first broken promise.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace redoguard
