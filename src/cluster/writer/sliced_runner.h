#pragma once

#include "cluster/writer/reservation_waits.h"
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
  SlicedRunner(WriterContext& context, ShortRun& short_run, ReservationWaits& reservations)
      : context_(context), short_run_(short_run), reservations_(reservations) {}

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
  void unblock_transactions(const WriterTransaction& lock_holder);
  void yield_page(PageId page_id, RunPriority priority);

  WriterContext& context_;
  ShortRun& short_run_;
  ReservationWaits& reservations_;
  std::unique_ptr<SlicedRun> run_;
  TimePoint next_extension_time_;
  DemandPage own_demand_;
  std::array<DemandPage, kMaxStreamCount> demands_;  // By the sender's own stream.
};

}  // namespace redoguard
