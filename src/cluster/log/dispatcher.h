#pragma once

#include "cluster/log/forwarding_queue.h"
#include "cluster/log/log_stream.h"
#include "cluster/log/outcome_recovery.h"
#include "cluster/log/reply_gate.h"
#include "cluster/log/writer_proxy.h"
#include "cluster/placement/contention_detector.h"

namespace redoguard {

// The origin's part of a commit: it waits until the values of a request are stored, sends the program to its
// executor, and passes the result to the ReplyGate.
class Dispatcher {
 public:
  Dispatcher(LogContext& context, const RouteTable& routes, ContentionDetector& contention,
             const WriterControl& control, WriterProxy& writer, ReplyGate& replies,
             std::function<void()> on_progress);

  void add_request(CommitRequest request, CommitCallback callback, TimePoint now);
  // The value blocks that the next frame should hold. Only the first one may exceed `credit_size`.
  [[nodiscard]] std::vector<ByteSpan> list_value_blocks(uint64_t credit_size);
  // The first `block_count` of those blocks are in a frame, from `values` on.
  void record_appended_values(size_t block_count, StoredValues values);
  // Sends every program whose values are ready in `own_stream`. Requires admission.
  void dispatch_programs(const LogStream& own_stream);
  void process_result(const ResultHeader& result, ByteSpan output, TimePoint now);

  // Call it after MemberLinks::change_membership.
  void find_departed_executors();
  void recover_outcomes() { recovery_.start_next_scan(); }
  void advance_executor_offsets() { recovery_.advance_executor_offsets(); }
  // Ends the requests that are cancelled or expired and cannot have a record, and cancels running programs.
  void expire_requests(const Expiry& expiry);
  // Requires that the results of the own writer have been processed, and that none of its other records is
  // appended.
  void end_all_requests(const Expiry& expiry);

  [[nodiscard]] bool is_empty() const { return transactions_.is_empty(); }
  // The transactions without a result, except those that may be waiting for a row lock.
  [[nodiscard]] size_t get_backlog_count() const { return backlog_count_; }
  [[nodiscard]] bool may_have_records() const {
    return transactions_.has_transactions(State::kExecuting) ||
           transactions_.has_transactions(State::kInDoubt) ||
           transactions_.has_transactions(State::kRecovering);
  }

 private:
  using State = ClientTransaction::State;

  [[nodiscard]] RoutingKey get_routing_key(const ClientTransaction& transaction) const;
  [[nodiscard]] ClientTransaction* find_transaction(const TransactionId& id);
  void release_unaccepted_programs(const StreamAppender& appender);
  // The program waits instead if its probe is unanswered, or if it is for another instance and its values are
  // above `accepted_scn`.
  void send_program(ClientTransaction& transaction, std::span<const InstanceId> available_instances,
                    Scn accepted_scn);
  void process_outcome_record(const CommitOutcomeRecord& outcome_record);
  void finish_transaction(ClientTransaction& transaction, const ResultHeader& result, ByteSpan output,
                          TimePoint now);
  void fail_transaction(ClientTransaction& transaction, CommitOutcome outcome, ByteSpan reason);
  void refuse_lost_program(ClientTransaction& transaction);
  void report_unknown_outcome(ClientTransaction& transaction);
  void erase_transaction(ClientTransaction& transaction);

  LogContext& context_;
  const RouteTable& routes_;
  ContentionDetector& contention_;
  const WriterControl& control_;
  WriterProxy& writer_;
  ReplyGate& replies_;
  TransactionTable<ClientTransaction> transactions_;
  absl::flat_hash_map<uint64_t, ClientTransaction*> transactions_by_number_;
  uint64_t last_number_;
  size_t backlog_count_ = 0;
  ForwardingQueue<ForwardedPrograms> forwarded_programs_;
  OutcomeRecovery recovery_;
};

}  // namespace redoguard
