#include "cluster/writer/active_writer.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"

namespace redoguard {

ActiveWriter::ActiveWriter(Dependencies dependencies, const InstanceState& state)
    : shared_(dependencies),
      loop_(shared_.loop),
      settings_(shared_.settings),
      clock_(shared_.clock),
      own_stream_(get_own_stream(shared_.identity.instance)),
      token_(state.view->stream_writers[own_stream_].token),
      peers_(loop_, shared_.identity, settings_, clock_),
      protection_(state.view->record.configuration),
      scheduler_(loop_, settings_, state.view->record.configuration.stream_count, shared_.executor, peers_,
                 clock_, shared_.statistics),
      start_time_(loop_.get_time()),
      last_tick_time_(start_time_),
      batch_timer_(loop_.create_timer([this] { process_batch(); })),
      heartbeat_timer_(loop_.create_timer([this] { process_batch(); })),
      tick_timer_(loop_.create_timer([this] { process_tick(); })) {
  clock_.start_epoch(state.view->record.configuration);
  for (const SiteTopology& site : shared_.identity.sites) {
    if (site.name == shared_.identity.site) continue;
    shippers_.push_back(std::make_unique<Shipper>(loop_, shared_.identity, site, shared_.shipping_settings,
                                                  static_cast<ShipperHost&>(*this)));
  }
  update_state(state);
  tick_timer_->start_after(settings_.tick_interval);
}

void ActiveWriter::update_state(const InstanceState& state) {
  const bool is_new_membership = !state_.view || state_.view->membership_id != state.view->membership_id;
  state_ = state;
  protection_.adopt_configuration(get_configuration(), clock_.get_scn(), loop_.get_time());
  if (is_new_membership) change_membership();
  if (std::exchange(peers_.get_own_state().is_draining, state.is_draining) != state.is_draining) {
    peers_.broadcast_state();
  }
  release_replies();
  schedule_batch();
}

// Nobody knows which pages a departed member owned, so all ownership starts anew. The applier supplies the
// pages once it has passed the clocks of all members and the tails of all streams.
void ActiveWriter::change_membership() {
  const SiteView& view = *state_.view;
  spdlog::info("writer reconfiguring: epoch={} member_count={} applier={}", get_configuration().epoch,
               view.members.size(), view.applier.instance);
  is_open_ = false;
  if (ownership_) loop_.announce_bulk_work(ownership_->get_page_count() * kPageSize);
  peers_.change_membership(view);
  scheduler_.change_membership();
  if (!feed_ || feed_->get_applier_token() != view.applier.token) {
    feed_.emplace(loop_, shared_.identity.site, view.applier, get_configuration().epoch,
                  [this] { schedule_batch(); });
  }
  if (ownership_) shared_.statistics.page_transfer_count += ownership_->get_transfer_count();
  ownership_.emplace(
      loop_, shared_.identity.site, view, settings_, peers_,
      [this](WriterPage& page) {
        scheduler_.pin_for_waiters(page);
        schedule_batch();
      },
      std::bind_front(&CommitScheduler::refuse_waiters, &scheduler_));
  assign_streams();
  ownership_->advance_durable_scn(get_own_stream_writer().get_appender().get_durable_tail().scn);
}

void ActiveWriter::assign_streams() {
  for (StreamIndex stream = 0; stream < state_.view->stream_writers.size(); ++stream) {
    const Assignment& assignment = state_.view->stream_writers[stream];
    if (const auto current = streams_.find(stream); current != streams_.end()) {
      if (current->second->get_appender().get_token() == assignment.token) continue;
      for (const auto& shipper : shippers_) shipper->remove_stream(stream);
      streams_.erase(current);
    }
    if (assignment.instance != shared_.identity.instance) continue;
    auto on_open = [this, stream] {
      StreamWriter& writer = *streams_.at(stream);
      for (const auto& shipper : shippers_) shipper->add_stream(stream, writer.get_recent_frames());
      if (stream == own_stream_)
        ownership_->advance_durable_scn(writer.get_appender().get_durable_tail().scn);
      schedule_batch();
    };
    auto on_durable = [this, stream](const FrameBatch& batch) { process_durable_frames(stream, batch); };
    streams_[stream] = std::make_unique<StreamWriter>(loop_, shared_.identity.site, get_configuration(),
                                                      stream, assignment.token, settings_, clock_,
                                                      StreamAppender::Callbacks{on_open, on_durable});
  }
}

void ActiveWriter::process_durable_frames(StreamIndex stream, const FrameBatch& batch) {
  if (stream == own_stream_) {
    protection_.process_local_progress(own_stream_, batch.end.scn, clock_.get_scn());
    ownership_->advance_durable_scn(batch.end.scn);
  }
  RedoOffset needed_offset = batch.end.offset;
  for (const auto& shipper : shippers_) {
    shipper->ship_stream(stream);
    needed_offset = std::min(needed_offset, shipper->get_needed_offset(stream));
  }
  feed_->offer_frames(stream, protection_.get_protected_scn(), batch.frames);
  streams_.at(stream)->get_recent_frames().trim_batches(needed_offset,
                                                        shared_.shipping_settings.recent_frames_size);
  schedule_batch();
}

void ActiveWriter::open_if_ready() {
  PeerState& own_state = peers_.get_own_state();
  if (!own_state.is_ready && std::ranges::all_of(streams_, [](const auto& entry) {
        return entry.second->get_appender().is_open();
      })) {
    own_state.is_ready = true;
    peers_.broadcast_state();
  }
  if (!peers_.are_all_ready()) return;
  is_open_ = true;
  ownership_->set_membership_scn(clock_.get_scn());
  announced_scn_ = clock_.get_scn();
}

void ActiveWriter::submit_program(SharedBytes program, const ProgramPlacement& placement,
                                  CommitCallback callback) {
  scheduler_.submit_program(std::move(program), placement, std::move(callback));
  schedule_batch();
}

ActiveWriter::Admission ActiveWriter::get_admission(TimePoint now) const {
  const Duration lease_overrun =
      now - std::max(start_time_, std::min(state_.membership_deadline, state_.write_lease_deadline));
  const Duration silence = protection_.get_standby_silence();
  const ApplyProgress& progress = feed_->get_progress();
  if (leave_client_) return {"this instance is leaving the site", true};
  if (state_.view->is_disk_full) return {"the primary's disk is full", true};
  if (silence > settings_.standby_silence_limit || !protection_.has_standby_answered()) {
    // A promoted standby becomes silent, which must not make an instance without a lease queue commits again.
    return {"the synchronous standby is unreachable or has not caught up",
            std::max(silence, lease_overrun) > settings_.outage_timeout};
  }
  if (lease_overrun >= 0s)
    return {"this instance has no valid lease", lease_overrun > settings_.outage_timeout};
  if (peers_.has_silent_peer()) return {"another instance of the primary does not answer"};
  if (!is_open_) return {"the instances are reconfiguring"};
  if (!get_configuration().switchover_target.empty()) return {"a switchover is in progress"};
  if (get_own_stream_writer().get_unflushed_size() > settings_.max_unflushed_size)
    return {"redo writes are slow"};
  if (std::max(progress.backlog_size, protection_.get_backlog_size()) > settings_.max_backlog_size) {
    return {"redo apply is too far behind"};
  }
  if (std::max(progress.checkpoint_age_size, protection_.get_checkpoint_age_size()) >
      settings_.max_checkpoint_age_size) {
    return {"the checkpoint is too far behind"};
  }
  if (progress.should_pause_commits || protection_.should_pause_commits())
    return {.obstacle = "redo apply is slower than the commits", .is_pacing = true};
  return {};
}

void ActiveWriter::process_batch() {
  if (!is_open_) open_if_ready();
  const TimePoint now = loop_.get_time();
  if (state_.is_draining || !get_configuration().switchover_target.empty())
    scheduler_.return_forwarded_programs();
  if (get_admission(now).obstacle == nullptr &&
      scheduler_.run_transactions(*ownership_, get_own_stream_writer())) {
    schedule_batch();
  }
  ownership_->send_page_loads();
  if (!scheduler_.has_large_transaction()) ownership_->evict_pages(feed_->get_progress().published_scn);

  const bool had_records = get_own_stream_writer().has_records();
  const Duration heartbeat_delay =
      feed_->get_progress().may_delay_offers ? settings_.lazy_heartbeat_delay : settings_.heartbeat_delay;
  const WallTime leased_time = peers_.update_leased_time(state_.write_lease_deadline);
  TimePoint heartbeat_time = TimePoint::max();
  for (const auto& [stream, writer] : streams_) {
    heartbeat_time = std::min(heartbeat_time, writer->seal_frame_if_due(now, heartbeat_delay, leased_time));
  }
  if (heartbeat_time != TimePoint::max() &&
      (!heartbeat_timer_->is_scheduled() || heartbeat_time < heartbeat_time_)) {
    heartbeat_time_ = heartbeat_time;
    heartbeat_timer_->start_after(heartbeat_time - now);
  }
  // The peers confirm the frame's SCNs while it is being flushed and shipped.
  if (had_records && !get_own_stream_writer().has_records() &&
      !is_mutation_enabled(Mutation::kPlainLamportClock)) {
    announced_scn_ = clock_.get_scn();
  }
  peers_.send_pending_states(announced_scn_);
  release_replies();
}

void ActiveWriter::release_replies() {
  if (!is_open_ || leave_client_) return shared_.read_gate.update_limits({}, {});
  protection_.process_local_progress(
      own_stream_, get_own_stream_writer().get_appender().get_durable_tail().scn, clock_.get_scn());
  const ReplyWindow window{state_.evicted_lease_deadline,
                           std::min(state_.membership_deadline, state_.write_lease_deadline)};
  ScnVector revealable = protection_.get_protected_vector();
  // A published SCN needs no confirmation: every stream's writer has already sealed a frame at or above it.
  shared_.read_gate.update_limits(revealable, window);
  if (!window.contains(loop_.get_time())) return;
  if (!is_mutation_enabled(Mutation::kPlainLamportClock)) {
    const Scn confirmed_scn = peers_.get_confirmed_scn();
    for (Scn& scn : revealable.scns) scn = std::min(scn, confirmed_scn);
  }
  scheduler_.release_replies(revealable);
}

void ActiveWriter::process_tick() {
  tick_timer_->start_after(settings_.tick_interval);
  const TimePoint now = loop_.get_time();
  const Duration stall = now - std::exchange(last_tick_time_, now) - settings_.tick_interval;
  protection_.count_standby_silence(now);
  peers_.count_peer_silence(now);
  if (now >= next_gossip_time_) {
    next_gossip_time_ = now + settings_.gossip_interval;
    peers_.broadcast_state();
  }
  // Read the messages that queued up before enforcing any deadline.
  if (stall > settings_.standby_silence_limit) return;
  if (peers_.has_unexplained_failure()) leave_site();

  std::vector<std::optional<Duration>>& link_delays = peers_.get_own_state().link_delays;
  link_delays.resize(shippers_.size());
  for (size_t index = 0; index < shippers_.size(); ++index) {
    peers_.get_link_delays(index, peer_delays_);
    shippers_[index]->maintain_link(peer_delays_);
    link_delays[index] = shippers_[index]->get_link_delay();
  }

  advance_idle_clock(now);
  process_batch();
  const Admission admission = get_admission(now);
  if (!admission.is_pacing) pause_start_time_ = now;
  scheduler_.expire_transactions(
      admission.is_outage ? TimePoint::max() : now, false, CommitOutcome::kUnavailable,
      admission.obstacle != nullptr ? admission.obstacle : "timed out waiting for pages or for protection");
  scheduler_.drop_finished_transactions(*ownership_);
}

void ActiveWriter::advance_idle_clock(TimePoint now) {
  if (std::exchange(idle_scn_, clock_.get_scn()) != clock_.get_scn()) idle_start_time_ = now;
  if (now - idle_start_time_ >= settings_.idle_scn_interval && get_admission(now).obstacle == nullptr &&
      peers_.get_forwarding_target() == shared_.identity.instance) {
    announced_scn_ = clock_.issue_scn(own_stream_);
  }
}

// Leaving forces a new membership, which replaces the ownership messages that a broken connection lost.
void ActiveWriter::leave_site() {
  if (!leave_client_) {
    spdlog::warn("leaving the site because a connection to another instance broke");
    leave_client_.emplace(loop_, Address{shared_.identity.site, {}, Service::kStorage});
    release_replies();
  }
  if (leave_client_->has_connection()) return;
  leave_client_->send_request(LeaveSite{peers_.get_incarnation(shared_.identity.instance)},
                              settings_.peer_failure_timeout, [](const Result<EmptyResponse>&) {});
}

void ActiveWriter::stop_writer(CommitOutcome refusal, const std::string& reason) {
  shared_.read_gate.update_limits({}, {});
  loop_.announce_bulk_work(ownership_->get_page_count() * kPageSize);
  shared_.statistics.page_transfer_count += ownership_->get_transfer_count();
  scheduler_.expire_transactions(TimePoint::max(), true, refusal, reason);
}

Shipper* ActiveWriter::find_shipper(const std::string& site) const {
  const auto shipper = std::ranges::find(shippers_, site, &Shipper::get_site);
  return shipper == shippers_.end() ? nullptr : shipper->get();
}

ShipperState ActiveWriter::get_shipper_state(const std::string& site) const {
  const bool is_member = loop_.get_time() < state_.membership_deadline;
  const bool may_apply_all =
      protection_.is_synchronous(site) || is_mutation_enabled(Mutation::kIgnoreAsynchronousApplyLimit);
  return {get_configuration().database_id,
          get_configuration().epoch,
          is_member ? protection_.get_term() : 0,
          clock_.get_scn(),
          may_apply_all ? clock_.get_scn() : protection_.get_protected_scn(),
          loop_.get_time() < state_.write_lease_deadline};
}

void ActiveWriter::process_acknowledgement(const std::string& site, const Acknowledgement& acknowledgement) {
  protection_.process_acknowledgement(site, acknowledgement, loop_.get_time());
  if (protection_.is_synchronous(site)) schedule_batch();
}

const char* ActiveWriter::find_reply_obstacle() const {
  if (state_.has_stalled_loop) return "a loop of this instance has stalled";
  for (const auto& shipper : shippers_) {
    if (protection_.is_synchronous(shipper->get_site()) &&
        loop_.get_time() - shipper->get_delivery_time() > settings_.outage_timeout) {
      return "no redo reaches the synchronous standby";
    }
  }
  const Duration append_age = get_own_stream_writer().get_appender().get_oldest_pending_age();
  return append_age > settings_.outage_timeout ? "a redo write does not complete" : nullptr;
}

WriterStatus ActiveWriter::get_status() const {
  WriterStatus status = shared_.statistics;
  status.configuration_version = get_configuration().version;
  status.is_open = is_open_;
  const TimePoint now = loop_.get_time();
  const Admission admission = get_admission(now);
  const bool is_short_pause = admission.is_pacing && now - pause_start_time_ < settings_.outage_timeout;
  const char* obstacle = is_short_pause ? nullptr : admission.obstacle;
  if (const char* refusal = obstacle != nullptr ? obstacle : find_reply_obstacle()) status.refusal = refusal;
  status.is_idle =
      !scheduler_.has_unanswered_commits() && (obstacle != nullptr || !scheduler_.has_waiting_transactions());
  status.last_commit_scn = clock_.get_scn();
  status.oldest_append_age = get_own_stream_writer().get_appender().get_oldest_pending_age();
  status.pending_append_size = get_own_stream_writer().get_appender().get_pending_size();
  for (const auto& shipper : shippers_) {
    const Acknowledgement& acknowledgement = shipper->get_last_acknowledgement();
    status.links.push_back(shipper->get_status());
    status.links.back().is_backlog_full =
        acknowledgement.backlog_size > settings_.max_backlog_size ||
        acknowledgement.checkpoint_age_size > settings_.max_checkpoint_age_size;
  }
  status.page_transfer_count += ownership_->get_transfer_count();
  status.cached_page_count = ownership_->get_page_count();
  return status;
}

}  // namespace redoguard
