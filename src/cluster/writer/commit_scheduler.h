#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>

#include "cluster/writer/contention_tracker.h"
#include "cluster/writer/execution.h"
#include "cluster/writer/reply_queue.h"
#include "cluster/writer/sliced_execution.h"
#include "cluster/writer/stream_writer.h"
#include "cluster/writer/transaction.h"
#include "common/protocol/status_messages.h"

namespace redoguard {

// Takes each program from submission to its answer: run it, acquire missing pages or forward it, write its
// record, and hold the answer until it may be revealed.
//
// A waiting transaction pins its pages in ascending order and never one above the page that it waits for, so
// transactions on different instances cannot deadlock.
//
// A large program runs in slices. A transaction that needs one of its locked pages is blocked until that run
// ends, and holds no pin meanwhile.
class CommitScheduler {
 public:
  CommitScheduler(EventLoop& loop, const WriterSettings& settings, StreamIndex stream_count,
                  ProgramExecutor& executor, PeerGroup& peers, ScnClock& clock, WriterStatus& statistics);

  void submit_program(SharedBytes program, const ProgramPlacement& placement, CommitCallback callback);
  void process_message(ForwardProgram message);
  void process_message(ForwardedResult message);
  void process_message(const AnnounceContention& message);

  // Forgets all pins and waits, because the ownership of every page starts anew.
  void change_membership();
  void pin_for_waiters(WriterPage& page);
  void refuse_waiters(const WriterPage& page, const Error& damage);
  // Runs a bounded number of transactions. Returns true if more are ready.
  bool run_transactions(PageOwnership& ownership, StreamWriter& stream);
  void release_replies(const ScnVector& revealable);

  // Gives the programs that other instances forwarded, and that have not run, back to them.
  void return_forwarded_programs();
  // Ends the transactions whose deadline is at or before `time`: those that wrote no redo with `refusal`, the
  // others with kUnknown. Those that another instance runs keep waiting unless `includes_forwarded`.
  void expire_transactions(TimePoint time, bool includes_forwarded, CommitOutcome refusal,
                           const std::string& reason);
  // Releases the pins of transactions that ended while they waited.
  void drop_finished_transactions(PageOwnership& ownership);

  [[nodiscard]] bool has_unanswered_commits() const { return !replies_.is_empty() || !forwarded_.empty(); }
  // Evicting now could drop hints and pages that such a transaction has fetched and cannot pin yet.
  [[nodiscard]] bool has_large_transaction() const { return large_transaction_count_ > 0; }
  [[nodiscard]] bool has_waiting_transactions() const { return !transactions_.empty(); }

 private:
  // Between batches the loop serves page requests, storage responses and acknowledgements.
  static constexpr size_t kBatchTransactionCount = 8;
  // Up to this many runs of a large transaction extend its deadline.
  static constexpr uint32_t kMaxExtendedRunCount = 16;

  struct Recipient {
    CommitCallback callback;
    InstanceId origin;
    uint64_t forward_id = 0;
  };
  struct Reply {
    Recipient recipient;
    CommitResult result;
  };
  struct ForwardedProgram {
    Assignment executor;
    SharedBytes program;
    ProgramPlacement placement;
    CommitCallback callback;
    TimePoint deadline;
  };

  // A program that waits for another one; see ProgramExecutor::get_wait_id.
  struct SuspendedProgram {
    SharedBytes program;
    ProgramPlacement placement;
    Reply reply;
    TimePoint deadline;
  };

  WriterTransaction& add_transaction(SharedBytes program, const ProgramPlacement& placement,
                                     CommitCallback callback, InstanceId origin);
  bool pin_needed_pages(WriterTransaction& transaction, PageOwnership& ownership);
  static void unpin_pages(WriterTransaction& transaction, PageOwnership& ownership);
  static void clear_needed_pages(WriterTransaction& transaction, PageOwnership& ownership);
  void prefetch_batch(PageOwnership& ownership);
  void run_transaction(WriterTransaction& transaction, PageOwnership& ownership, StreamWriter& stream);
  // After a complete run, whose output is in `output_`.
  void answer_program(WriterTransaction& transaction, WriterPageAccess& execution, bool should_commit,
                      uint64_t wait_id, PageOwnership& ownership, StreamWriter& stream);
  // Commits and returns the SCN, or rolls back if `record_size` is 0.
  Scn end_run(WriterPageAccess& execution, uint64_t record_size, PageOwnership& ownership,
              StreamWriter& stream);
  // Releases the pins of the last run. Then erases the transaction, or prepares its next run.
  void release_transaction(WriterTransaction& transaction, const WriterPageAccess& execution,
                           PageOwnership& ownership);
  void enqueue_sliced_transaction(WriterTransaction& transaction, PageOwnership& ownership);
  // Returns true if it can continue without waiting for an event.
  bool advance_sliced_run(PageOwnership& ownership, StreamWriter& stream);
  void finish_sliced_run(PageOwnership& ownership, StreamWriter& stream);
  void record_sliced_progress(WriterTransaction& transaction);
  void extend_sliced_deadlines();
  void drop_finished_sliced_runs();
  void unblock_transactions();
  void suspend_program(WriterTransaction& transaction, uint64_t wait_id);
  void resume_programs();
  void expire_suspended_programs(TimePoint time);
  [[nodiscard]] bool may_forward(const WriterTransaction& transaction) const;
  [[nodiscard]] bool needs_contended_page() const;
  void forward_waiting_programs(PageOwnership& ownership);
  void forward_program(WriterTransaction& transaction);
  void request_needed_pages(WriterTransaction& transaction, const WriterPageAccess& execution,
                            PageOwnership& ownership);
  void send_result(Recipient& recipient, std::optional<CommitResult> result);
  void abandon_transaction(WriterTransaction& transaction, std::optional<CommitResult> result);

  EventLoop& loop_;
  const WriterSettings& settings_;
  ProgramExecutor& executor_;
  PeerGroup& peers_;
  ScnClock& clock_;
  WriterStatus& statistics_;
  Execution execution_;
  ContentionTracker contention_;
  TimePoint batch_time_;
  Bytes output_;
  std::list<WriterTransaction> transactions_;
  // No transaction expires earlier. Reading all deadlines at each tick would slow an overloaded writer.
  TimePoint earliest_deadline_;
  std::deque<WriterTransaction*> ready_queue_;
  std::deque<WriterTransaction*> sliced_queue_;  // The first one runs.
  std::unique_ptr<SlicedExecution> sliced_execution_;
  std::deque<WriterTransaction*> blocked_queue_;
  TimePoint sliced_start_time_;
  TimePoint sliced_deadline_;   // Both queues wait at least until then, because a long sliced run advances.
  size_t unblocked_count_ = 0;  // This many ready transactions precede the next sliced run.
  uint32_t busy_batch_count_ = 0;
  bool has_finished_transactions_ = false;
  size_t large_transaction_count_ = 0;
  absl::btree_map<uint64_t, ForwardedProgram> forwarded_;
  uint64_t last_forward_id_;
  std::multimap<uint64_t, SuspendedProgram> suspended_;  // By wait identifier.
  ReplyQueue<Reply> replies_;
  std::optional<ScnVector> checked_revealable_;  // No queued reply is covered by it.
};

}  // namespace redoguard
