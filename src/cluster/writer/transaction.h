#pragma once

#include <absl/container/inlined_vector.h>

#include "cluster/log/program_task.h"
#include "cluster/log/transaction_table.h"
#include "cluster/writer/optional_pages.h"

namespace redoguard {

class FetchedValues;

// Orders sliced runs across instances. The lower one is older, and wins a conflict.
struct RunPriority {
  Scn start_scn;
  InstanceId instance;

  friend auto operator<=>(const RunPriority&, const RunPriority&) = default;
};

// A program at its executor, from its arrival until it has a result. It has no record.
struct WriterTransaction : TransactionNode {
  enum class State : uint8_t {
    kReady,
    kInBatch,       // Only within ShortRunner::run_batch.
    kAwaitingPage,  // In the queue of needed_pages[pinned_count].
    kAwaitingValues,
    kAwaitingUnlock,  // It needs a page that the sliced run has locked.
    kAwaitingRowLock,
    kAwaitingPlans,  // The first of these has the planning run.
    kAwaitingSlicedRun,
    kInSlicedRun,
    kCount,
  };

  State state{};
  bool is_sliced = false;         // Its further runs are in slices.
  bool was_unblocked = false;     // It precedes the next sliced run.
  bool uses_next_stream = false;  // Its next short run allocates from the stream after the own one.
  bool is_wait_marked = false;    // These two are for PageAcquirer::release_stalled_pins.
  uint8_t pin_release_count = 0;
  uint8_t remaining_planning_run_count = 8;
  uint8_t expired_run_count = 0;  // Of the sliced runs that had to be repeated for their parts.
  bool has_waited_for_sliced_run = false;
  bool is_escalated = false;  // It is short, and sliced only so that it keeps the pages that it has acquired.
  uint32_t run_count = 0;     // Of its short runs, or of its sliced ones.
  uint32_t value_wait_count = 0;
  ProgramTask task;
  TimePoint deadline;
  TimePoint initial_deadline;
  OptionalPages optional_pages;
  absl::InlinedVector<PageId, 12> needed_pages;  // Ascending.
  size_t pinned_count = 0;                       // This prefix of needed_pages is pinned.
  std::shared_ptr<FetchedValues> values;         // nullptr until it reads a value.
  std::optional<RunPriority> priority;           // From its first sliced run.
  uint64_t wait_id = 0;                          // From its first kAwaitingRowLock on.
  TimePoint resumption_deadline;  // After it, a granted lock answers the session instead of running again.

  // A point lookup takes no locks.
  void escalate_to_slices() {
    if (task.header.kind == TaskKind::kPointLookup) return;
    is_sliced = is_escalated = true;
    run_count = 0;
  }
};

using ExecutionState = WriterTransaction::State;

}  // namespace redoguard
