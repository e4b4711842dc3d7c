#include "cluster/shipping/receiver.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"

namespace redoguard {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kApplierCheckInterval = 100ms;
constexpr size_t kMaxSubscriberQueueSize = kMebibyte;

}  // namespace

Receiver::Receiver(Runtime& runtime, InstanceIdentity identity, ShippingSettings settings)
    : loop_(runtime.create_monitored_loop("receiver")),
      identity_(std::move(identity)),
      settings_(settings),
      server_(loop_, Service::kReceiver),
      acknowledgement_timer_(loop_.create_timer([this] { send_acknowledgement(); })) {
  server_.handle_notification<LinkProbe>([this](LinkProbe probe, PeerId peer) {
    health_.record_probe(probe, loop_.get_time());
    server_.send_notification(peer, LinkProbeReply{});
    if (subscribers_.try_emplace(peer).second) schedule_acknowledgement();
  });
  server_.handle_notification<ShipFrames>(
      [this](const ShipFrames& message, PeerId) { receive_frames(message); });
  server_.handle_request<GetReceiverStatus>(
      [this](GetReceiverStatus, auto responder) { server_.send_response(responder, get_status()); });
  server_.handle_close([this](PeerId peer) { subscribers_.erase(peer); });
}

void Receiver::update_state(const InstanceState& state) {
  loop_.post_task([this, state] { apply_state(state); });
}

void Receiver::apply_state(const InstanceState& state) {
  const bool was_verified =
      state_.view && state.view &&
      state_.view->verification.protection_term == state.view->verification.protection_term;
  state_ = state;
  const std::optional<SiteView>& view = state_.view;
  if (!view || view->record.role != SiteRole::kStandby || view->stream_writers.empty() ||
      view->stream_writers[0].instance != identity_.instance) {
    role_.reset();
    return;
  }
  if (!role_ || role_->token != view->stream_writers[0].token) start_role(*view);
  const ClusterConfiguration& configuration = view->record.configuration;
  if (!role_->barrier || role_->barrier->get_protection_term() != configuration.protection_term) {
    role_->barrier.emplace(configuration.protection_term, configuration.stream_count);
  }
  if (!was_verified) schedule_acknowledgement();
}

void Receiver::start_role(const SiteView& view) {
  spdlog::info("receiving redo: epoch={}", view.record.configuration.epoch);
  role_ = std::make_unique<Role>();
  Role& role = *role_;
  role.token = view.stream_writers[0].token;
  role.storage.emplace(loop_, Address{identity_.site, {}, Service::kStorage});
  role.applier.emplace(loop_, Address{identity_.site, identity_.instance, Service::kApplier});
  role.feed.emplace(loop_, identity_.site, view.applier, view.record.configuration.epoch, [this] {
    if (role_->feed->get_progress().should_pause_commits != role_->has_paused_commits)
      schedule_acknowledgement();
  });
  role.streams.resize(view.stream_writers.size());
  for (StreamIndex stream = 0; stream < role.streams.size(); ++stream) {
    auto on_durable = [this, stream](const FrameBatch& batch) {
      role_->feed->offer_frames(stream, role_->apply_limit, batch.frames);
      // No commit waits for an asynchronous standby, so its next periodic acknowledgement is soon enough.
      if (state_.view->record.configuration.synchronous_site == identity_.site) schedule_acknowledgement();
    };
    role.streams[stream].appender = std::make_unique<StreamAppender>(
        loop_, identity_.site, stream, view.stream_writers[stream].token,
        StreamAppender::Callbacks{[this] { schedule_acknowledgement(); }, on_durable});
  }
}

void Receiver::receive_frames(const ShipFrames& message) {
  if (!is_open() || message.receiver_token != role_->token || message.stream >= role_->streams.size()) return;
  const ClusterConfiguration& configuration = state_.view->record.configuration;
  if (message.state.database_id != configuration.database_id || message.state.epoch != configuration.epoch)
    return;

  role_->barrier->record_state(message.stream, message.state);
  if (message.state.apply_limit > role_->apply_limit) {
    role_->apply_limit = message.state.apply_limit;
    if (message.frames.empty()) role_->feed->offer_frames(message.stream, role_->apply_limit, {});
  }

  ReceivedStream& stream = role_->streams[message.stream];
  const StreamPosition tail = stream.appender->get_appended_tail();
  if (message.offset > tail.offset) {
    if (std::exchange(stream.rejected_attempt, message.attempt) != message.attempt)
      schedule_acknowledgement();
    return;
  }
  const uint64_t duplicate_size = tail.offset.value - message.offset.value;
  if (duplicate_size >= message.frames.size()) return;
  SharedBytes frames = message.frames.get_slice(duplicate_size);
  if (is_mutation_enabled(Mutation::kShipPartialRecord) && frames.size() < kFrameAlignment) {
    stream.partial_frame_scn = load_unaligned<FrameHeader>(frames.data()).last_scn;
    return schedule_acknowledgement();
  }
  loop_.announce_bulk_work(frames.size());
  const auto end = validate_frames(frames.get_span(), configuration.database_id, message.stream, tail);
  if (!end) {
    if (stream.refusal.empty()) spdlog::error("refused shipped redo: {}", end.error().message);
    stream.refusal = end.error().message;
    return;
  }
  stream.refusal.clear();
  stream.shipper = message.shipper;
  if (!starts_with_heartbeat(frames.get_span())) loop_.record_commit_activity();
  if (configuration.synchronous_site == identity_.site)
    return stream.appender->append_frames(std::move(frames), *end);
  stream.appender->append_frames_lazily(std::move(frames), *end, settings_.lazy_append_size,
                                        settings_.lazy_append_delay);
}

void Receiver::check_barrier() {
  const SiteVerification verification{
      role_->barrier->get_protection_term(),
      is_mutation_enabled(Mutation::kSkipBarrier) ? Scn{} : role_->barrier->get_scn()};
  if (role_->is_verifying || state_.view->verification.protection_term == verification.protection_term ||
      get_watermark() < verification.scn) {
    return;
  }
  role_->is_verifying = true;
  role_->storage->send_request(SetSiteVerification{role_->token, verification}, kRequestTimeout,
                               [this](const Result<EmptyResponse>&) { role_->is_verifying = false; });
}

// Redo that this site cannot apply would not survive a failover, so storing it protects nothing.
void Receiver::check_applier() {
  if (loop_.get_time() < role_->next_applier_check_time) return;
  role_->next_applier_check_time = TimePoint::max();
  role_->applier->send_request(GetApplierStatus{}, kRequestTimeout,
                               [this](const Result<ApplierStatus>& status) {
                                 role_->next_applier_check_time = loop_.get_time() + kApplierCheckInterval;
                                 if (status) role_->apply_failure = status->failure;
                               });
}

// An applier without a commit point is recovering, and holds back no commit.
void Receiver::check_apply_progress() {
  const Scn published_scn = role_->feed->get_progress().published_scn;
  if (std::exchange(role_->published_scn, published_scn) != published_scn || published_scn == Scn{} ||
      published_scn >= std::min(get_watermark(), role_->apply_limit)) {
    return role_->apply_detector.record_progress(loop_.get_time());
  }
  role_->apply_detector.count_silence(loop_.get_time());
}

void Receiver::send_acknowledgement() {
  if (!is_open()) return;
  acknowledgement_timer_->start_after(settings_.keepalive_interval);
  // Without its lease this instance may have been replaced, and shippers follow the newest acknowledgement.
  if (loop_.get_time() >= state_.membership_deadline) return;
  check_barrier();
  check_applier();
  check_apply_progress();
  health_.record_acknowledgement(loop_.get_time());

  const SiteView& view = *state_.view;
  Acknowledgement acknowledgement{
      view.record.configuration.database_id,
      view.record.configuration.epoch,
      role_->token,
      view.is_disk_full || !role_->apply_failure.empty() ? 0 : view.verification.protection_term,
      role_->feed->get_progress().backlog_size,
      role_->feed->get_progress().checkpoint_age_size,
      role_->feed->get_progress().should_pause_commits,
      role_->apply_detector.get_silence()};
  role_->has_paused_commits = acknowledgement.should_pause_commits;
  for (const ReceivedStream& stream : role_->streams) {
    const StreamPosition& tail = stream.appender->get_durable_tail();
    acknowledgement.streams.push_back({tail.offset, std::max(tail.scn, stream.partial_frame_scn),
                                       stream.rejected_attempt, !stream.refusal.empty()});
    if (!stream.appender->get_failure().empty()) acknowledgement.protecting_term = 0;
  }
  for (auto& [subscriber, acknowledged_input_count] : subscribers_) {
    if (server_.get_queued_size(subscriber) >= kMaxSubscriberQueueSize) continue;
    const uint64_t input_count = server_.get_input_count(subscriber);
    acknowledgement.has_new_input = std::exchange(acknowledged_input_count, input_count) != input_count;
    server_.send_notification(subscriber, acknowledgement);
  }
}

bool Receiver::is_open() const {
  return role_ && std::ranges::all_of(role_->streams, [](const ReceivedStream& stream) {
           return stream.appender->is_open();
         });
}

Scn Receiver::get_watermark() const {
  Scn watermark = kMaxScn;
  for (const ReceivedStream& stream : role_->streams) {
    watermark = std::min(watermark, stream.appender->get_durable_tail().scn);
  }
  return watermark;
}

Result<ReceiverStatus> Receiver::get_status() const {
  if (!is_open())
    return make_error(ErrorCode::kUnavailable, "instance={} is not the receiver", identity_.instance);
  ReceiverStatus status;
  status.watermark_scn = get_watermark();
  for (const ReceivedStream& stream : role_->streams) {
    status.streams.push_back({stream.appender->get_durable_tail(), stream.shipper});
    if (status.failure.empty())
      status.failure = stream.refusal.empty() ? stream.appender->get_failure() : stream.refusal;
  }
  return status;
}

}  // namespace redoguard
