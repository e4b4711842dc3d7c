#include "cluster/log/primary_log.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"

namespace redoguard {
namespace {

// Each step costs one heartbeat per stream.
constexpr Duration kClockStepInterval = 500ms;
// On slow storage, more frames would only add padding.
constexpr int kFramesPerAppendLatency = 8;

// Unreferenced values occupy the disk until the horizon has passed. Small ones advance the clock by their
// many commits; large ones do so by their size.
uint64_t get_clock_step(const std::vector<ByteSpan>& value_blocks, uint64_t reference_horizon) {
  constexpr uint64_t kSmallBlockSize = 8 * kKibibyte;
  constexpr uint64_t kSizePerHorizon = 512 * kMebibyte;
  // One huge value must not make those of concurrent transactions expire.
  constexpr uint64_t kMaxCountedSize = kSizePerHorizon / 16;
  uint64_t size = 0;
  for (const ByteSpan block : value_blocks) size += block.size() - std::min(block.size(), kSmallBlockSize);
  return std::min(size, kMaxCountedSize) * reference_horizon / kSizePerHorizon;
}

}  // namespace

PrimaryLog::PrimaryLog(Dependencies dependencies, const InstanceState& state)
    : dependencies_(std::move(dependencies)),
      context_{dependencies_.loop,       dependencies_.identity,
               dependencies_.settings,   dependencies_.channel->get_clock(),
               dependencies_.statistics, state},
      streams_(context_, dependencies_.site_connections, dependencies_.shipping_settings,
               [this] { schedule_batch(); }),
      routes_(context_, dependencies_.planner_loop),
      replies_(context_.statistics),
      writer_(context_, *dependencies_.channel,
              [this](const ResultHeader& result, ByteSpan output) {
                dispatcher_.process_result(result, output, batch_time_);
              }),
      dispatcher_(context_, routes_.get_routes(), routes_.get_contention_detector(), writer_control_, writer_,
                  replies_, [this] { schedule_batch(); }),
      last_tick_time_(context_.start_time),
      batch_timer_(context_.loop.create_timer([this] { process_batch(); })),
      group_commit_timer_(context_.loop.create_timer([this] { schedule_batch(); })),
      tick_timer_(context_.loop.create_timer([this] { process_tick(); })) {
  update_state(state);
  tick_timer_->start_after(context_.settings.tick_interval);
}

void PrimaryLog::update_state(const InstanceState& state) {
  context_.state = state;
  context_.protection.adopt_configuration(context_.get_configuration(), context_.clock.get_scn(),
                                          context_.loop.get_time());
  if (!writer_control_.view || writer_control_.view->membership_id != state.view->membership_id)
    change_membership();
  if (PeerState& own_state = context_.peers.get_own_state(); own_state.is_draining != state.is_draining) {
    own_state.is_draining = state.is_draining;
    context_.peers.broadcast_state();
  }
  release_replies();
  schedule_batch();
}

// Nobody knows which pages a departed member owned, so all ownership starts anew. The applier supplies the
// pages once it has passed the clocks of all members and the tails of all streams.
void PrimaryLog::change_membership() {
  const SiteView& view = *context_.state.view;
  spdlog::info("writer reconfiguring: epoch={} member_count={} applier={}", view.record.configuration.epoch,
               view.members.size(), view.applier.instance);
  context_.is_open = false;
  dependencies_.read_validator.set_membership(std::nullopt);
  context_.links.change_membership(view);
  context_.peers.reset_states();
  streams_.change_membership();
  dispatcher_.find_departed_executors();
  writer_control_.view = std::make_shared<const SiteView>(view);
  update_writer(decide_admission(context_, streams_, context_.loop.get_time()));
}

void PrimaryLog::open_if_ready() {
  PeerState& own_state = context_.peers.get_own_state();
  if (!own_state.is_ready && streams_.are_all_open() &&
      writer_report_.membership_id == context_.state.view->membership_id) {
    own_state.is_ready = true;
    routes_.broadcast_routes();
    context_.peers.broadcast_state();
  }
  if (!context_.peers.are_all_ready()) return;
  context_.is_open = true;
  if (!context_.predecessor_lease_deadline)
    context_.predecessor_lease_deadline = context_.state.evicted_lease_deadline;
  writer_control_.membership_scn = context_.clock.get_scn();
  context_.peers.announce_scn(writer_control_.membership_scn);
  if (const std::span<const InstanceId> peers = context_.links.get_peers(); !context_.is_leaving) {
    dependencies_.read_validator.set_membership({{context_.get_configuration().epoch,
                                                  context_.state.view->membership_id,
                                                  writer_control_.membership_scn,
                                                  {peers.begin(), peers.end()}}});
  }
  schedule_batch();
}

void PrimaryLog::process_message(const PeerState& message) {
  if (context_.links.accept_header(message.header)) context_.peers.process_state(message);
}

void PrimaryLog::process_message(ReportSamples message) {
  if (context_.links.accept_header(message.header)) routes_.add_samples(std::move(message.samples));
}

void PrimaryLog::process_message(AnnounceRoutes message) {
  context_.links.accept_header(message.header);
  // Routes do not depend on the membership, and the sender may have seen the new one first.
  routes_.adopt_routes(std::move(message));
}

// If either end has left, the origin learns the outcomes from the stream or reports them as unknown.
void PrimaryLog::process_message(const ForwardedPrograms& message) {
  if (!context_.links.is_member(message.sender) || !context_.links.is_member(message.addressee)) return;
  if (!message.headers.empty())
    routes_.update_origin(message.sender.instance, message.headers.back().placement_version.routes_version);
  visit_parts(message.headers, message.parts, std::bind_front(&WriterProxy::add_task, &writer_));
}

void PrimaryLog::process_message(const ForwardedResults& message) {
  if (!context_.links.is_member(message.sender) || !context_.links.is_member(message.addressee)) return;
  const TimePoint now = context_.loop.get_time();
  visit_parts(message.headers, message.parts, [&](const ResultHeader& result, const SharedBytes& output) {
    dispatcher_.process_result(result, output.get_span(), now);
  });
}

void PrimaryLog::process_batch() {
  batch_time_ = context_.loop.get_time();
  streams_.get_own_stream().update_apply_credits(streams_.get_apply_progress().credit,
                                                 context_.protection.get_apply_credit());
  Admission admission = decide_admission(context_, streams_, batch_time_);
  update_control(admission);
  // Two group commits may follow each other at once, so the values and the record of a single commit never
  // wait.
  while (batch_time_ >= next_group_commit_time_) {
    const Scn previous_record_scn = last_record_scn_;
    if (!run_group_commit(admission)) break;
    next_group_commit_time_ =
        std::max(next_group_commit_time_ + get_group_commit_interval(last_record_scn_ != previous_record_scn),
                 batch_time_);
    admission = decide_admission(context_, streams_, batch_time_);
  }
  process_point_lookups();
  if (!context_.is_open) open_if_ready();
  if (context_.is_open) dispatcher_.recover_outcomes();

  writer_.release_results(streams_.get_own_stream().get_appender().get_accepted_scn());
  if (admission.is_granted()) dispatcher_.dispatch_programs(streams_.get_own_stream());
  update_writer(admission);
  if (dependencies_.read_gate.needs_probe())
    dependencies_.read_gate.assign_probe(context_.peers.start_probe());
  context_.peers.send_pending_states();
  release_replies();

  if (!admission.is_granted() || !dispatcher_.is_empty() || !writer_.is_idle() || !replies_.is_empty() ||
      streams_.get_own_stream().get_appender().get_pending_count() > 0) {
    activity_time_ = batch_time_;
    if (std::exchange(is_ticking_slowly_, false)) tick_timer_->start_after(0s);
  }

  const bool is_rate_limited = batch_time_ < next_group_commit_time_;
  if (is_rate_limited) dependencies_.signal.disable_notifications();
  const TimePoint deadline = is_rate_limited ? next_group_commit_time_ : next_heartbeat_time_;
  if (deadline == TimePoint::max() ||
      (group_commit_timer_->is_scheduled() && group_commit_timer_deadline_ <= deadline))
    return;
  group_commit_timer_deadline_ = deadline;
  group_commit_timer_->start_after(std::max<Duration>(deadline - context_.loop.get_time(), 0s));
}

Duration PrimaryLog::get_group_commit_interval(bool has_records) const {
  const LogSettings& settings = context_.settings;
  const Duration interval =
      settings.get_group_commit_interval(dispatcher_.get_backlog_count() + writer_.get_held_result_count());
  // An executor's group commits delay the commits of all origins, so each of its frames saves more latency.
  return std::clamp(
      streams_.get_own_stream().get_appender().get_oldest_pending_age() / kFramesPerAppendLatency,
      interval / (has_records ? 2 : 1), settings.gossip_interval);
}

bool PrimaryLog::run_group_commit(const Admission& admission) {
  dependencies_.signal.enable_notifications();
  const size_t request_count = take_requests(dependencies_.submissions);
  std::vector<ByteSpan> value_blocks;
  if (admission.credit.values_size > 0)
    value_blocks = dispatcher_.list_value_blocks(admission.credit.values_size);
  if (const uint64_t step = get_clock_step(value_blocks, context_.settings.reference_horizon); step != 0)
    context_.clock.advance_to({context_.clock.get_scn().value + step});
  const WallTime leased_time = context_.peers.update_leased_time(context_.state.write_lease_deadline);
  // Only the clock of an open member has passed every acknowledged commit.
  const ClockReading reading{context_.is_open ? leased_time : WallTime{}, context_.clock.get_scn()};
  const bool needs_new_scn = !value_blocks.empty() && !is_mutation_enabled(Mutation::kValuesRepeatScn);
  WriterOutput output = dependencies_.channel->take_output(needs_new_scn);
  // The time of a frame claims that all commits which were acknowledged by then are at or below its SCN.
  const ClockReading& covered = reading.scn <= output.sealable_scn ? reading : previous_reading_;
  // Around a large record, frames end below sealable_scn.
  const bool is_time_valid =
      covered.scn <= output.sealable_scn && std::ranges::none_of(output.batches, &RecordBatch::is_large);
  streams_.set_leased_time(is_time_valid ? covered.leased_time : WallTime{});
  previous_reading_ = reading;
  process_report(output.report);
  routes_.add_samples(std::move(output.samples));

  const bool has_work = request_count > 0 || !value_blocks.empty() || !output.batches.empty();
  if (has_work) {
    context_.loop.record_commit_activity();
    if (output.batches.empty() || output.batches.back().is_large()) output.batches.emplace_back();
    for (RecordBatch& batch : std::span(output.batches).first(output.batches.size() - 1)) {
      const Scn last_scn = batch.last_scn;
      append_batch(std::move(batch), last_scn, {});
    }
    // With the SCN of an earlier frame, the values would count as protected too early. They wait for a group
    // commit.
    if (needs_new_scn &&
        output.sealable_scn == streams_.get_own_stream().get_appender().get_appended_tail().scn)
      value_blocks.clear();
    append_batch(std::move(output.batches.back()), output.sealable_scn, std::move(value_blocks));
  }
  next_heartbeat_time_ = streams_.append_heartbeats(output.sealable_scn, batch_time_);
  return has_work;
}

size_t PrimaryLog::take_requests(SubmissionQueue& queue) {
  return queue.take_requests([this](CommitRequest request, CommitCallback callback) {
    dispatcher_.add_request(std::move(request), std::move(callback), batch_time_);
  });
}

void PrimaryLog::process_point_lookups() {
  take_requests(dependencies_.point_lookups);
  ReadBatch batch = dependencies_.channel->take_reads();
  if (batch.results.empty()) return;
  writer_.add_results(batch.results, SharedBytes(std::move(batch.outputs)),
                      batch_time_ + context_.settings.outage_timeout);
}

void PrimaryLog::process_report(const WriterReport& report) {
  context_.statistics.page_transfer_count += report.page_transfer_count - writer_report_.page_transfer_count;
  routes_.get_contention_detector().record_transfer_waits(report.transfer_wait_count -
                                                          writer_report_.transfer_wait_count);
  context_.statistics.cached_page_count = report.cached_page_count;
  writer_report_ = report;
}

void PrimaryLog::append_batch(RecordBatch batch, Scn last_scn, std::vector<ByteSpan> value_blocks) {
  LogStream& stream = streams_.get_own_stream();
  const SharedBytes outputs(std::move(batch.outputs));
  const size_t request_count = value_blocks.size();
  const bool has_records = batch.last_scn != Scn{};
  if (has_records) {
    const Scn first_scn = load_unaligned<RecordHeader>(batch.frame.data() + sizeof(FrameHeader)).scn;
    REDOGUARD_CHECK(stream.get_appender().get_appended_tail().scn < first_scn && batch.last_scn <= last_scn,
                    "first_scn={} last_scn={}", first_scn, last_scn);
    last_record_scn_ = batch.last_scn;
    dependencies_.read_validator.get_changed_pages().record_changes(
        ByteSpan(batch.frame).substr(sizeof(FrameHeader)));
    // No result announces the SCN of a part, and the next parts wait until all streams have passed it.
    if (batch.results.empty()) context_.peers.announce_scn(batch.last_scn);
    records_size_ += batch.frame.size() - sizeof(FrameHeader);
    context_.statistics.redo_size += batch.frame.size() - sizeof(FrameHeader);
    const size_t outcome_record_count =
        encode_outcome_records(batch.results, outputs, context_.identity.instance, outcome_records_);
    if (outcome_record_count > 0) streams_.record_forwarded_commits();
    if (outcome_record_count + request_count > 0) value_blocks.emplace_back(outcome_records_);
  }
  if (has_records || request_count > 0) {
    const RedoOffset values_offset =
        stream.append_frame(std::move(batch.frame), last_scn, value_blocks, request_count > 0);
    dispatcher_.record_appended_values(request_count, {{context_.own_stream, values_offset}, last_scn});
  }
  writer_.add_results(
      batch.results, outputs,
      batch_time_ + context_.settings.get_commit_timeout(stream.get_appender().get_pending_size()));
}

void PrimaryLog::update_control(const Admission& admission) {
  WriterControl& control = writer_control_;
  control.block_reason = admission.block_reason;
  control.is_outage = admission.is_outage;
  control.disk_full_reason = find_disk_full_reason(context_);
  control.usable_disk_size =
      std::min(context_.state.view->usable_disk_size, context_.protection.get_standby_usable_disk_size());
  control.returns_own_programs = !context_.get_configuration().switchover_target.empty();
  control.returns_forwarded_programs = control.returns_own_programs || context_.state.is_draining;
  control.placement_version = routes_.get_version();
  control.abandoned_part_scns = streams_.get_abandoned_part_scns();
  control.accepted_scn =
      std::min(last_record_scn_, streams_.get_own_stream().get_appender().get_accepted_scn());
}

void PrimaryLog::update_writer(const Admission& admission) {
  update_control(admission);
  writer_.set_accepted_offset(streams_.get_own_stream().get_appender().get_accepted_offset());
  writer_.send_input(writer_control_, streams_.get_apply_progress().published_scn,
                     records_size_ + admission.credit.records_size);
}

void PrimaryLog::release_replies() {
  if (!context_.is_open || context_.is_leaving) return dependencies_.read_gate.update_limits({}, {});
  const InstanceState& state = context_.state;
  const ReplyWindow window{state.evicted_lease_deadline,
                           std::min(state.membership_deadline, state.write_lease_deadline)};
  const ScnVector& protected_vector = context_.protection.get_protected_vector();
  // A published SCN needs no confirmation: every stream's writer has already sealed a frame at or above it.
  dependencies_.read_gate.update_limits(protected_vector, window);
  dependencies_.read_gate.set_answered_probe_number(context_.peers.get_answered_probe_number());
  const TimePoint now = context_.loop.get_time();
  if (window.contains(now)) replies_.release_replies(protected_vector, now);
}

void PrimaryLog::process_tick() {
  const LogSettings& settings = context_.settings;
  const TimePoint now = context_.loop.get_time();
  is_ticking_slowly_ = now - activity_time_ > settings.gossip_interval;
  tick_timer_->start_after(is_ticking_slowly_ ? settings.idle_tick_interval : settings.tick_interval);
  const Duration stall = now - last_tick_time_ - settings.tick_interval;
  last_tick_time_ = now;
  context_.protection.count_standby_silence(now);
  const bool is_gossip_due = now >= next_gossip_time_;
  if (is_gossip_due) {
    next_gossip_time_ = now + settings.gossip_interval;
    context_.peers.broadcast_state();
    dispatcher_.advance_executor_offsets();
  }
  context_.links.maintain_links(now);
  // Read the messages that queued up before enforcing any deadline.
  if (stall > settings.standby_silence_limit) return;
  if (context_.is_leaving || context_.links.has_lost_messages() || writer_report_.has_lost_messages)
    leave_site("a connection to another instance broke");
  streams_.maintain_links();
  streams_.update_report_delay(dispatcher_.get_backlog_count() + replies_.get_held_count());
  const Shipper* standby = streams_.find_synchronous_shipper();
  context_.peers.update_late_instances(standby != nullptr ? standby->get_delay() : 0s, now);
  routes_.update_contention(now);
  routes_.deliver_samples(now);
  const Admission admission = decide_admission(context_, streams_, now);
  // Storage evicts nobody if all members have stalled. Only the end of the role makes their programs
  // refusable.
  if (!admission.is_outage || !context_.state.has_stalled_loop || writer_.is_idle())
    writer_response_time_ = now;
  if (now - writer_response_time_ > failure_timing::kLoopStallTimeout)
    leave_site("its stalled writer holds transactions");
  if (!admission.is_pacing) unpaced_time_ = now;
  if (admission.is_granted() && now >= next_clock_step_time_) advance_idle_clock();
  if (admission.is_outage || is_gossip_due) expire_transactions(admission);
  schedule_batch();
}

void PrimaryLog::expire_transactions(const Admission& admission) {
  const Expiry expiry{admission.is_outage ? TimePoint::max() : context_.loop.get_time(),
                      CommitOutcome::kUnavailable,
                      admission.is_granted() ? "timed out waiting for a redo write or for protection"
                                             : admission.block_reason};
  writer_.expire_results(expiry);
  dispatcher_.expire_requests(expiry);
  replies_.expire_replies(expiry, context_.loop.get_time());
}

// Checkpoints and the deletion of values need the clock to advance. It stays within kEpochScnGap of the
// synchronous standby, or a promotion of that site could issue an SCN that a client has seen here.
void PrimaryLog::advance_idle_clock() {
  const LogSettings& settings = context_.settings;
  const uint64_t step =
      settings.reference_horizon * (kClockStepInterval / 1ms) / (settings.horizon_duration / 1ms) + 1;
  const Scn target_scn{clock_step_scn_.value + step};
  const PeerGroup::InstanceList instances = context_.peers.list_available_instances();
  if (!instances.empty() && instances.front() == context_.identity.instance &&
      target_scn.value < context_.protection.get_protected_scn().value + kEpochScnGap / 2) {
    context_.clock.advance_to(target_scn);
    context_.peers.announce_scn(target_scn);
  }
  clock_step_scn_ = context_.clock.get_scn();
  next_clock_step_time_ = context_.loop.get_time() + kClockStepInterval;
}

void PrimaryLog::leave_site(std::string_view reason) {
  if (!context_.is_leaving) {
    spdlog::warn("leaving the site because {}", reason);
    context_.is_leaving = true;
    dependencies_.read_validator.set_membership(std::nullopt);
    leave_client_.emplace(context_.loop, Address{context_.identity.site, {}, Service::kStorage});
    release_replies();
  }
  if (leave_client_->has_connection()) return;
  const auto member =
      std::ranges::find(context_.state.view->members, context_.identity.instance, &Assignment::instance);
  leave_client_->send_request(LeaveSite{member->token}, failure_timing::kBrokenConnectionTimeout,
                              [](const Result<EmptyResponse>&) {});
}

void PrimaryLog::end_requests(CommitOutcome refusal, const std::string& reason) {
  context_.is_leaving = true;
  dependencies_.read_validator.set_membership(std::nullopt);
  dependencies_.read_gate.update_limits({}, {});
  const Expiry expiry{TimePoint::max(), refusal, reason};
  writer_.expire_results(expiry);
  dispatcher_.end_all_requests(expiry);
  replies_.expire_replies(expiry, context_.loop.get_time());
}

WriterStatus PrimaryLog::get_status() const {
  const LogSettings& settings = context_.settings;
  const TimePoint now = context_.loop.get_time();
  const Admission admission = decide_admission(context_, streams_, now);
  const Shipper* standby = streams_.find_synchronous_shipper();
  const Duration apply_stall_time = standby != nullptr ? standby->get_status().apply_stall_time : 0s;
  const bool is_short_pause =
      admission.is_pacing && std::max(now - unpaced_time_, apply_stall_time) < settings.outage_timeout;
  const char* block_reason = is_short_pause ? nullptr : admission.block_reason;
  const char* refusal =
      block_reason != nullptr ? block_reason : find_reply_block_reason(context_, streams_, now);
  if (const char* reason = find_disk_full_reason(context_)) refusal = reason;

  WriterStatus status = context_.statistics;
  status.configuration_version = context_.get_configuration().version;
  status.is_open = context_.is_open;
  if (refusal != nullptr) status.refusal = refusal;
  const bool has_requests =
      block_reason != nullptr ? dispatcher_.may_have_records() : !dispatcher_.is_empty();
  status.is_idle = !has_requests && writer_.is_idle() && replies_.is_empty();
  status.last_commit_scn = context_.clock.get_scn();
  status.oldest_append_age = streams_.get_own_stream().get_appender().get_oldest_pending_age();
  status.pending_append_size = streams_.get_own_stream().get_appender().get_sent_size();
  for (const auto& shipper : streams_.get_shippers()) {
    status.links.push_back(shipper->get_status());
  }
  return status;
}

}  // namespace redoguard
