#pragma once

#include "cluster/writer/row_lock_waits.h"
#include "cluster/writer/sliced_run.h"

namespace redoguard {

// Runs the large transactions in slices, one at a time.
//
// A sliced run takes pages in any order, so it can be part of a cycle of waits across instances. While it
// waits, it demands the page from its owner. Waiting transactions there give up their pins, and a younger
// sliced run that is itself waiting rolls back. So the oldest sliced run always proceeds.
class SlicedRunner {
 public:
  // `short_run` is idle whenever a slice runs.
  SlicedRunner(WriterContext& context, ShortRun& short_run, RowLockWaits& lock_waits)
      : context_(context), short_run_(short_run), lock_waits_(lock_waits) {}

  // Returns true if it can continue without waiting for an event.
  bool run_slice();
  // Rolls back the run, if there is one, and makes its transaction ready.
  void abort_run();

  void record_demand(const DemandPage& demand) { demands_[get_own_stream(demand.header.sender)] = demand; }
  // Sends the run's demand and yields to those of the other instances. Call it after every batch, because a
  // new wait on any instance can complete a cycle.
  void process_demands();
  // Extends the deadlines of the transactions that may be waiting for a long run of another instance.
  void extend_remote_waits();
  // Also aborts the run.
  void change_membership();
  // Requires a run.
  [[nodiscard]] WriterTransaction& get_transaction() {
    return *context_.transactions.find_first(ExecutionState::kInSlicedRun);
  }

 private:
  void start_run(WriterTransaction& transaction);
  void extend_deadlines();
  void extend_queued_deadlines();
  void finish_run();
  void destroy_run();
  void write_rollback_parts();
  void write_rollback_part(Scn first_scn);
  void unblock_transactions(const WriterTransaction& lock_holder);
  void yield_page(PageId page_id, RunPriority priority);

  WriterContext& context_;
  ShortRun& short_run_;
  RowLockWaits& lock_waits_;
  std::unique_ptr<SlicedRun> run_;
  // The first part of the last run, if that rolled back and the redo does not show it yet.
  std::optional<Scn> rolled_back_part_scn_;
  ScnVector ended_part_scns_;  // The WriterControl::abandoned_part_scns that have their rollback part.
  TimePoint next_extension_time_;
  DemandPage own_demand_;
  std::array<DemandPage, kMaxStreamCount> demands_;  // By the sender's own stream.
};

}  // namespace redoguard
