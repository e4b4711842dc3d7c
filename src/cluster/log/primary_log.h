#pragma once

#include "cluster/log/admission.h"
#include "cluster/log/dispatcher.h"
#include "cluster/log/read_gate.h"
#include "cluster/log/read_validator.h"
#include "cluster/log/route_exchange.h"
#include "cluster/log/submission_queue.h"

namespace redoguard {

// The log for as long as it holds its own stream: one incarnation in one epoch of a primary site. It decides
// the order of work. Events only record what happened and schedule process_batch.
class PrimaryLog {
 public:
  struct Dependencies {
    EventLoop& loop;
    EventLoop& planner_loop;
    const InstanceIdentity& identity;
    const LogSettings& settings;
    const ShippingSettings& shipping_settings;
    SiteConnectionsMap& site_connections;
    SubmissionQueue& submissions;
    SubmissionQueue& point_lookups;
    WakeupSignal& signal;  // Of the submissions and of the writer's output.
    ReadGate& read_gate;
    ReadValidator& read_validator;
    WriterStatus& statistics;
    std::shared_ptr<WriterChannel> channel;
  };

  PrimaryLog(Dependencies dependencies, const InstanceState& state);

  // `state` must still assign the own stream with get_token.
  void update_state(const InstanceState& state);
  // Answers every request; call it before destruction.
  void end_requests(CommitOutcome refusal, const std::string& reason);
  // Starts and answers no further request, and ends the membership.
  void leave_site(std::string_view reason);
  void schedule_batch() { batch_timer_->start_after(0s); }

  void process_message(const PeerState& message);
  void process_message(ReportSamples message);
  void process_message(AnnounceRoutes message);
  void process_message(const ForwardedPrograms& message);
  void process_message(const ForwardedResults& message);
  void process_message(const CancelProgram& message) { writer_.cancel_task(message.id); }
  [[nodiscard]] UnfinishedPrograms find_unfinished_programs(std::vector<TransactionId> ids) const {
    return writer_.find_unfinished_programs(std::move(ids));
  }

  [[nodiscard]] FencingToken get_token() const {
    return streams_.get_own_stream().get_appender().get_token();
  }
  [[nodiscard]] MemberLinks& get_links() { return context_.links; }
  [[nodiscard]] WriterStatus get_status() const;

 private:
  struct ClockReading {
    WallTime leased_time;
    Scn scn;  // Read after the time.
  };

  void change_membership();
  void open_if_ready();
  void process_batch();
  [[nodiscard]] Duration get_group_commit_interval(bool has_records) const;
  // Takes the new requests and records, and seals them. Returns false if there were none.
  bool run_group_commit(const Admission& admission);
  size_t take_requests(SubmissionQueue& queue);
  // Point lookups seal no frame, so their requests and results wait for no group commit.
  void process_point_lookups();
  void process_report(const WriterReport& report);
  // `value_blocks` are the first ones of Dispatcher::list_value_blocks.
  void append_batch(RecordBatch batch, Scn last_scn, std::vector<ByteSpan> value_blocks);
  void update_control(const Admission& admission);
  void update_writer(const Admission& admission);
  void release_replies();
  void process_tick();
  void expire_transactions(const Admission& admission);
  void advance_idle_clock();

  Dependencies dependencies_;
  LogContext context_;
  StreamSet streams_;
  RouteExchange routes_;
  ReplyGate replies_;
  WriterControl writer_control_;
  WriterProxy writer_;
  Dispatcher dispatcher_;
  WriterReport writer_report_;
  Scn last_record_scn_;
  uint64_t records_size_ = 0;  // The sum over all appended records.
  ClockReading previous_reading_;
  Bytes outcome_records_;
  std::optional<RpcClient> leave_client_;
  TimePoint batch_time_;
  TimePoint next_group_commit_time_;
  TimePoint next_heartbeat_time_;
  TimePoint last_tick_time_;
  TimePoint activity_time_ =
      context_.start_time;  // Of the last batch with unfinished work or without admission.
  bool is_ticking_slowly_ = false;
  TimePoint next_gossip_time_;
  TimePoint unpaced_time_;  // The last tick at which admission was not pacing the commits.
  TimePoint writer_response_time_ = context_.start_time;  // The last tick without an overdue refusal.
  TimePoint next_clock_step_time_;
  Scn clock_step_scn_;  // The clock after the last step.
  std::unique_ptr<Timer> batch_timer_;
  std::unique_ptr<Timer> group_commit_timer_;
  TimePoint group_commit_timer_deadline_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace redoguard
