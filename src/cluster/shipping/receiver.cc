#include "cluster/shipping/receiver.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"
#include "common/protocol/storage_messages.h"

namespace redoguard {
namespace {

constexpr Duration kRequestTimeout = 2s;
// A response may follow the largest frame. check_ingest notices a dead connection much earlier.
constexpr Duration kIngestTimeout = 120s;
constexpr Duration kApplierCheckInterval = 100ms;
constexpr uint64_t kMinLargeBatchSize = 32 * kMebibyte;

}  // namespace

Receiver::Receiver(Runtime& runtime, InstanceIdentity identity, ShippingSettings settings)
    : loop_(runtime.create_monitored_loop("receiver")),
      identity_(std::move(identity)),
      settings_(settings),
      server_(loop_, Service::kReceiver),
      relay_(loop_),
      renewal_timer_(loop_.create_timer([this] { renew_ingest(); })) {
  server_.handle_notification<ReceiverProbe>([this](ReceiverProbe probe, PeerId peer) {
    ++probe_count_;
    health_.record_probe(probe, loop_.get_time());
    server_.send_notification(peer, ReceiverProbeReply{role_ && has_lease()});
  });
  server_.handle_request<GetReceiverStatus>(
      [this](GetReceiverStatus, auto responder) { server_.send_response(responder, get_status()); });
}

void Receiver::update_state(const InstanceState& state) {
  loop_.post_task([this, state] { apply_state(state); });
}

void Receiver::apply_state(const InstanceState& state) {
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
  // A starved instance may have a lease only for a moment after each of its pauses.
  if (role_->is_renewal_overdue && has_lease()) renewal_timer_->start_after(0s);
  renew_ingest_if_urgent();
}

void Receiver::start_role(const SiteView& view) {
  spdlog::info("receiving redo: epoch={}", view.record.configuration.epoch);
  role_ = std::make_unique<Role>();
  Role& role = *role_;
  role.token = view.stream_writers[0].token;
  role.storage.emplace(loop_, Address{identity_.site, {}, Service::kStorage});
  role.applier.emplace(loop_, Address{identity_.site, identity_.instance, Service::kApplier});
  role.feed.emplace(loop_, identity_.site, view.applier, view.record.configuration.epoch,
                    [this] { renew_ingest_if_urgent(); });
  open_ingest();
  renewal_timer_->start_after(settings_.keepalive_interval);
}

void Receiver::open_ingest() {
  IngestSession& session = role_->ingest.emplace(loop_, identity_.site);
  session.client.handle_notification<ShipperReport>(std::bind_front(&Receiver::process_report, this));
  session.client.handle_notification<FramesStored>(std::bind_front(&Receiver::process_stored_frames, this));
  OpenIngest request{state_.view->record.configuration.database_id};
  for (const Assignment& writer : state_.view->stream_writers) request.tokens.push_back(writer.token);
  session.client.send_request(request, kIngestTimeout, [this, &session](const Result<IngestTails>& response) {
    if (!response) return;
    for (const StreamPosition& tail : response->tails) session.streams.push_back({tail});
    renewal_timer_->start_after(0s);
  });
}

void Receiver::check_ingest() {
  IngestSession& session = *role_->ingest;
  const uint64_t read_count = session.client.get_read_count();
  if (std::exchange(session.read_count, read_count) != read_count)
    session.detector.record_progress(loop_.get_time());
  session.detector.advance_timeout(loop_.get_time());
  if (!session.client.has_connection() || session.detector.has_failed()) open_ingest();
}

void Receiver::process_report(const ShipperReport& report) {
  const ClusterConfiguration& configuration = state_.view->record.configuration;
  if (!is_open() || report.receiver_token != role_->token ||
      report.state.identity != get_epoch_identity(state_)) {
    return;
  }
  for (const StreamIndex stream : report.streams) {
    if (stream >= configuration.stream_count) return;
    role_->barrier->record_state(stream, report.state);
    // Otherwise frames are on their way, and carry times of their own.
    if (role_->ingest->streams[stream].durable.scn >= report.state.clock &&
        report.state.leased_time != WallTime{}) {
      role_->ingest->leased_times[stream].set_time(report.state.leased_time, loop_.get_time());
      role_->feed->offer_leased_time(stream, report.state.clock, report.state.leased_time);
    }
    if (report.state.apply_limit <= role_->apply_limit) continue;
    role_->apply_limit = report.state.apply_limit;
    role_->feed->offer_frames(stream, role_->apply_limit, {});
  }
  check_barrier();
}

void Receiver::process_stored_frames(FramesStored stored) {
  if (stored.stream >= role_->ingest->streams.size()) return;
  const uint64_t size = stored.end.offset.value - role_->ingest->streams[stored.stream].durable.offset.value;
  if (size >= kMinLargeBatchSize) {
    const Duration read_time =
        failure_timing::kBulkWorkTimePerMebibyte * static_cast<int64_t>(size / kMebibyte);
    role_->read_deadline = std::max(role_->read_deadline, loop_.get_time() + read_time);
  }
  role_->ingest->streams[stored.stream] = {stored.end, stored.shipper};
  role_->feed->offer_frames_without_values(stored.stream, role_->apply_limit, std::move(stored.frames));
  check_barrier();
}

void Receiver::check_barrier() {
  const uint64_t protection_term = role_->barrier->get_protection_term();
  if (role_->is_verifying || state_.view->verification.protection_term == protection_term) return;
  const SiteVerification verification{
      protection_term, is_mutation_enabled(Mutation::kSkipBarrier) ? Scn{} : role_->barrier->get_scn()};
  if (get_watermark() < verification.scn || !has_lease()) return;
  role_->is_verifying = true;
  role_->storage->send_request(SetSiteVerification{role_->token, verification}, kRequestTimeout,
                               [this](const Result<EmptyResponse>&) { role_->is_verifying = false; });
}

// Redo that this site cannot apply would not survive a failover, so storing it protects nothing.
void Receiver::check_applier() {
  if (loop_.get_time() < role_->next_applier_check_time) return;
  role_->next_applier_check_time = TimePoint::max();
  role_->applier->send_request(
      GetApplierStatus{}, kRequestTimeout, [this](const Result<ApplierStatus>& status) {
        role_->next_applier_check_time = loop_.get_time() + kApplierCheckInterval;
        if (!status) return;
        role_->apply_failure = status->failure;
        role_->idle_deadline = loop_.get_time() + (status->is_reading_redo ? 0s : 2 * kApplierCheckInterval);
        if (std::exchange(role_->partial_progress_count, status->partial_progress_count) !=
            status->partial_progress_count)
          role_->apply_detector.record_progress(loop_.get_time());
      });
}

// An applier without a commit point is recovering, and holds back no commit.
void Receiver::check_apply_progress() {
  const Scn published_scn = role_->feed->get_progress().published_scn;
  if (std::exchange(role_->published_scn, published_scn) != published_scn || published_scn == Scn{} ||
      published_scn >= std::min(get_watermark(), role_->apply_limit) ||
      (role_->idle_deadline <= loop_.get_time() && loop_.get_time() < role_->read_deadline)) {
    return role_->apply_detector.record_progress(loop_.get_time());
  }
  role_->apply_detector.advance_timeout(loop_.get_time());
}

// Without the barrier on this disk, a restarted primary would take such frames as proof that its own is old.
uint64_t Receiver::get_early_shipping_term() const {
  const ClusterConfiguration& configuration = state_.view->record.configuration;
  const bool is_required =
      configuration.requires_standby() &&
      (configuration.synchronous_site == identity_.site || is_mutation_enabled(Mutation::kShipEarlyToAll));
  const bool has_stored_barrier = state_.stored_barrier_term == configuration.protection_term ||
                                  is_mutation_enabled(Mutation::kShipEarlyBeforeBarrier);
  return is_required && has_stored_barrier ? configuration.protection_term : 0;
}

Acknowledgement Receiver::make_acknowledgement() const {
  const SiteView& view = *state_.view;
  const ApplyProgress& progress = role_->feed->get_progress();
  // Under maximum protection only commits can free the space, so the site protects them while its reserve
  // lasts. In the other modes the primary continues without it.
  const bool uses_reserve = view.record.configuration.protection_mode == ProtectionMode::kMaximumProtection &&
                            role_->ingest && role_->ingest->failure.empty();
  const bool can_protect = (!view.is_disk_full || uses_reserve) && role_->apply_failure.empty();
  return {.identity = get_epoch_identity(state_),
          .receiver_token = role_->token,
          .protecting_term = can_protect ? view.verification.protection_term : 0,
          .early_shipping_term = get_early_shipping_term(),
          .credit = progress.credit,
          .apply_stall_time = std::max(role_->apply_detector.get_silence(), state_.apply_stall_time),
          .is_synchronous = view.record.configuration.synchronous_site == identity_.site,
          .receiver_probe_count = probe_count_,
          .is_disk_full = view.is_disk_full,
          .usable_disk_size = view.usable_disk_size};
}

void Receiver::renew_ingest() {
  if (!role_) return;
  renewal_timer_->start_after(settings_.keepalive_interval);
  role_->is_renewal_overdue = !has_lease();
  if (role_->is_renewal_overdue) return;
  check_ingest();
  if (is_open()) {
    check_barrier();
    check_applier();
    check_apply_progress();
  }
  role_->acknowledgement = make_acknowledgement();
  IngestSession& session = *role_->ingest;
  // The ingest refuses a renewal until its streams are open, which also shows that the connection works.
  session.client.send_request(RenewIngest{role_->acknowledgement}, kIngestTimeout,
                              [this, &session](const Result<IngestStatus>& status) {
                                session.detector.record_progress(loop_.get_time());
                                if (!status) return;
                                session.failure = status->failure;
                                health_.record_acknowledgement(loop_.get_time());
                              });
}

void Receiver::renew_ingest_if_urgent() {
  if (is_open() && make_acknowledgement().has_urgent_change(role_->acknowledgement))
    renewal_timer_->start_after(0s);
}

Scn Receiver::get_watermark() const {
  Scn watermark = kMaxScn;
  for (const ReceivedStreamStatus& stream : role_->ingest->streams)
    watermark = std::min(watermark, stream.durable.scn);
  return watermark;
}

Result<ReceiverStatus> Receiver::get_status() const {
  if (!is_open())
    return make_error(ErrorCode::kUnavailable, "instance={} is not the receiver", identity_.instance);
  ReceiverStatus status{role_->ingest->streams, get_watermark(), role_->ingest->failure};
  const TimePoint now = loop_.get_time();
  for (StreamIndex stream = 0; stream < status.streams.size(); ++stream) {
    status.streams[stream].leased_time =
        role_->ingest->leased_times[stream].get_valid_time(now, loop_.get_wall_time());
  }
  return status;
}

}  // namespace redoguard
