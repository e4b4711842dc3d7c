#pragma once

#include "cluster/writer/planning_run.h"
#include "cluster/writer/row_lock_announcer.h"
#include "cluster/writer/short_runner.h"
#include "cluster/writer/sliced_runner.h"

namespace redoguard {

// The writer of one incarnation in one epoch of a primary site. It follows the WriterControl of its log, and
// decides the order of work. Events only record what happened and schedule process_batch.
class PrimaryWriter {
 public:
  struct Dependencies {
    EventLoop& loop;
    const InstanceIdentity& identity;
    const WriterSettings& settings;
    const LogSettings& log_settings;
    ProgramExecutor& executor;
    WakeupSignal& signal;
    std::shared_ptr<WriterChannel> channel;  // The log has sent its first input.
  };

  explicit PrimaryWriter(const Dependencies& dependencies);
  ~PrimaryWriter();
  PrimaryWriter(const PrimaryWriter&) = delete;
  PrimaryWriter& operator=(const PrimaryWriter&) = delete;

  void schedule_batch() { batch_timer_->start_after(0s); }
  template <typename T>
  void process_message(const T& message);
  void release_locks(uint64_t owner_id) {
    lock_announcer_.broadcast_release(owner_id);
    schedule_batch();
  }
  [[nodiscard]] WriterContext& get_context() { return context_; }

 private:
  void process_batch();
  void apply_input();
  [[nodiscard]] bool has_origin_left(const WriterTransaction& transaction) const;
  void change_membership();
  void return_waiting_programs();
  // Returns true if more can run without waiting for an event.
  bool run_transactions();
  // Ends the transaction if the control or a cancellation requires that.
  void enforce_control(WriterTransaction& transaction);
  // Without `outcome`, the origin gets the program back.
  void end_transaction(WriterTransaction& transaction, std::optional<CommitOutcome> outcome, ByteSpan reason);
  void process_page_arrival(WriterPage& page);
  void process_page_damage(WriterPage& page, const Error& damage);
  void process_tick();
  void refuse_stalled_reads();
  void publish_report();

  WakeupSignal& signal_;
  std::shared_ptr<WriterChannel> channel_;
  WriterInput input_;
  WriterContext context_;
  ShortRun short_run_;
  RowLockWaits lock_waits_;
  RowLockAnnouncer lock_announcer_{context_};
  ShortRunner short_runner_;
  SlicedRunner sliced_runner_;
  PlanningRunner planning_runner_{context_};
  std::shared_ptr<const SiteView> view_;
  PlacementVersion placement_version_;
  TimePoint next_expiry_time_;
  TimePoint next_pin_check_time_;
  bool has_new_tasks_ = false;  // Since the last tick.
  bool is_ticking_slowly_ = false;
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> tick_timer_;
};

template <typename T>
void PrimaryWriter::process_message(const T& message) {
  if (!context_.links.accept_header(message.header)) return;
  if constexpr (std::is_same_v<T, DemandPage>) {
    sliced_runner_.record_demand(message);
  } else if constexpr (requires { lock_announcer_.process_message(message); }) {
    lock_announcer_.process_message(message);
  } else if constexpr (std::is_same_v<T, ReportLongRun>) {
    sliced_runner_.extend_remote_waits();
  } else {
    context_.ownership.process_message(message);
  }
  schedule_batch();
}

}  // namespace redoguard
