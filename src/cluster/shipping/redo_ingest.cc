#include "cluster/shipping/redo_ingest.h"

#include "cluster/shipping/send_window.h"
#include "common/base/mutation.h"
#include "common/protocol/durability_pacing.h"
#include "common/protocol/early_shipping_messages.h"
#include "common/protocol/status_messages.h"

namespace redoguard {
namespace {

constexpr size_t kMaxSubscriberQueueSize = kMebibyte;
// Beyond this, the applier reads the frames from storage.
constexpr size_t kMaxReceiverQueueSize = 64 * kMebibyte;
// Each transmission wakes the receiver and the applier, and no commit waits for them.
constexpr Duration kStoredFramesInterval = 2ms;

}  // namespace

RedoIngest::RedoIngest(EventLoop& loop, EventLoop& cascade_loop, std::string site,
                       const ShippingSettings& settings, std::function<Duration()> get_storage_stall_time)
    : loop_(loop),
      site_(std::move(site)),
      keepalive_interval_(settings.keepalive_interval),
      cascade_buffer_size_(settings.cascade_buffer_size),
      cascade_loop_(cascade_loop),
      get_storage_stall_time_(std::move(get_storage_stall_time)),
      server_(loop, Service::kIngest),
      acknowledgement_timer_(loop, kDurabilityReportInterval, [this] { send_acknowledgements(); }),
      stored_frames_timer_(loop, kStoredFramesInterval, [this] { send_stored_frames(); }),
      keepalive_timer_(loop.create_timer([this] { schedule_acknowledgements(); })) {
  server_.handle_request<OpenIngest>(std::bind_front(&RedoIngest::open_session, this));
  server_.handle_request<RenewIngest>([this](const RenewIngest& request, auto responder) {
    server_.send_response(responder, renew_session(request, responder.peer));
  });
  server_.handle_notification<RouteProbe>(std::bind_front(&RedoIngest::process_probe, this));
  server_.handle_notification<RedoChunk>(std::bind_front(&RedoIngest::receive_chunk, this));
  server_.handle_notification<CascadeChunk>(std::bind_front(&RedoIngest::send_cascade_chunk, this));
  server_.handle_notification<ShipperReport>([this](const ShipperReport& report, PeerId) {
    record_primary_vector(report.state);
    forward_report(report);
  });
  server_.handle_request<GetPrimaryVector>([this](GetPrimaryVector request, auto responder) {
    server_.send_response(responder, request.epoch_id == reported_epoch_id_ ? primary_durable_ : ScnVector{});
  });
  server_.handle_request<ProbeIngest>(
      [this](ProbeIngest, auto responder) { server_.send_response(responder, EmptyResponse{}); });
  server_.handle_close([this](PeerId peer) {
    subscribers_.erase(peer);
    data_connections_.erase(peer);
    for (auto& [receiver, session] : sessions_) session.cascade->remove_shipper(peer);
    end_session(peer);
  });
}

void RedoIngest::open_session(const OpenIngest& request, const Responder<OpenIngest>& responder) {
  if (request.tokens.empty() || request.tokens.size() > kMaxStreamCount ||
      sessions_.contains(responder.peer)) {
    return server_.send_response(
        responder, make_error(ErrorCode::kInvalidArgument, "invalid or repeated OpenIngest: stream_count={}",
                              request.tokens.size()));
  }
  // Storage cannot distinguish two sessions with the same tokens.
  const auto previous = std::ranges::find(sessions_, request.tokens[0], [](const auto& entry) {
    return entry.second.streams[0].get_appender().get_token();
  });
  if (previous != sessions_.end()) end_session(previous->first);

  Session& session = sessions_[responder.peer];
  session.receiver = responder.peer;
  session.session_id = loop_.generate_random() | 1;
  session.cascade.emplace(
      loop_,
      [this](const std::string& site) -> ChunkSender& {
        return cascade_senders_.try_emplace(site, cascade_loop_, site).first->second;
      },
      [this](PeerId shipper) { server_.close_peer(shipper); });
  for (StreamIndex stream = 0; stream < request.tokens.size(); ++stream) {
    session.streams.emplace_back(
        loop_, site_, request.database_id, stream, request.tokens[stream],
        [this, responder] { activate_session(responder); },
        [this, &session, stream](const FrameBatch& batch) {
          process_durable_frames(session, stream, batch);
        });
  }
}

void RedoIngest::activate_session(const Responder<OpenIngest>& responder) {
  Session& session = sessions_.at(responder.peer);
  IngestTails response;
  for (const IngestedStream& stream : session.streams) {
    if (!stream.get_appender().is_open()) return;
    response.tails.push_back(stream.get_appender().get_durable_tail());
  }
  if (active_session_ != nullptr) end_session(active_session_->receiver);
  active_session_ = &session;
  server_.send_response(responder, response);
}

void RedoIngest::end_session(PeerId receiver) {
  if (active_session_ != nullptr && active_session_->receiver == receiver) active_session_ = nullptr;
  if (sessions_.erase(receiver) != 0) server_.close_peer(receiver);
}

Result<IngestStatus> RedoIngest::renew_session(const RenewIngest& request, PeerId receiver) {
  if (active_session_ == nullptr || active_session_->receiver != receiver)
    return make_error(ErrorCode::kFenced, "the ingest has no session on this connection");
  Session& session = *active_session_;
  const TimePoint now = loop_.get_time();
  if (now >= session.deadline || request.acknowledgement.has_urgent_change(session.acknowledgement))
    schedule_acknowledgements();
  session.acknowledgement = request.acknowledgement;
  session.deadline = now + failure_timing::kRenewalSilenceLimit;
  IngestStatus status;
  for (const IngestedStream& stream : session.streams) {
    if (status.failure.empty()) status.failure = stream.get_failure();
  }
  return status;
}

void RedoIngest::process_probe(const RouteProbe& probe, PeerId peer) {
  server_.send_notification(peer, RouteProbeReply{probe.send_time});
  if (!probe.requests_acknowledgements) {
    subscribers_.erase(peer);
  } else if (subscribers_.try_emplace(peer, Subscriber{probe.route_id}).second) {
    schedule_acknowledgements(probe.route_id);
  }
}

void RedoIngest::receive_chunk(RedoChunk chunk, PeerId peer) {
  data_connections_[peer] = {chunk.route_id, server_.get_input_count(peer)};
  if (active_session_ == nullptr || chunk.session_id != active_session_->session_id ||
      chunk.stream >= active_session_->streams.size()) {
    return;
  }
  if (chunk.requests_outcome_record || is_mutation_enabled(Mutation::kShipPartialRecord))
    schedule_acknowledgements(chunk.route_id);
  IngestedStream& stream = active_session_->streams[chunk.stream];
  stream.receive_chunk(std::move(chunk));
}

void RedoIngest::send_cascade_chunk(const CascadeChunk& request, PeerId peer) {
  if (active_session_ == nullptr || request.source_session_id != active_session_->session_id)
    return server_.close_peer(peer);
  active_session_->cascade->send_chunk(request, peer);
}

void RedoIngest::record_primary_vector(const ShipperState& state) {
  if (state.identity.epoch_id != reported_epoch_id_) {
    if (active_session_ == nullptr || state.identity != active_session_->acknowledgement.identity) return;
    reported_epoch_id_ = state.identity.epoch_id;
    primary_durable_ = {};
  }
  primary_durable_.merge_from(state.primary_durable);
}

void RedoIngest::forward_report(const ShipperReport& report) {
  send_stored_frames();
  if (active_session_ != nullptr &&
      server_.get_queued_size(active_session_->receiver) < kMaxReceiverQueueSize)
    server_.send_notification(active_session_->receiver, report);
}

void RedoIngest::process_durable_frames(Session& session, StreamIndex stream, const FrameBatch& batch) {
  // No commit waits for an asynchronous standby, so its next keepalive is soon enough.
  if (session.acknowledgement.is_synchronous)
    schedule_acknowledgements(std::nullopt, has_records(batch.frames.get_span()));
  session.cascade->add_frames(stream, batch,
                              session.acknowledgement.is_synchronous ? cascade_buffer_size_ : 0);
  const bool has_queue_space = server_.get_queued_size(session.receiver) < kMaxReceiverQueueSize;
  session.unsent_frames.push_back({stream, batch.end, session.streams[stream].get_shipper(),
                                   has_queue_space ? remove_frame_values(batch.frames) : SharedBytes{}});
  stored_frames_timer_.schedule_callback(false);
}

void RedoIngest::send_stored_frames() {
  for (auto& [receiver, session] : sessions_) {
    for (const FramesStored& frames : session.unsent_frames) server_.send_notification(receiver, frames);
    session.unsent_frames.clear();
  }
}

void RedoIngest::schedule_acknowledgements(std::optional<uint64_t> route_id, bool is_urgent) {
  if (active_session_ == nullptr) return;
  for (auto& [peer, subscriber] : subscribers_) {
    if (!route_id || subscriber.route_id == route_id) subscriber.is_acknowledgement_due = true;
  }
  acknowledgement_timer_.schedule_callback(is_urgent);
  if (!route_id) keepalive_timer_->start_after(keepalive_interval_);
}

void RedoIngest::send_acknowledgements() {
  // Without a running receiver, nobody knows whether this site can apply what it stores.
  if (active_session_ == nullptr || loop_.get_time() >= active_session_->deadline) return;
  Acknowledgement acknowledgement = active_session_->acknowledgement;
  acknowledgement.session_id = active_session_->session_id;
  acknowledgement.sequence = ++sequence_;
  acknowledgement.drain_index = loop_.get_time().time_since_epoch() / SendWindow::kDrainInterval;
  // An incomplete frame needs no disk write, so its arriving bytes would hide a hanging disk.
  acknowledgement.apply_stall_time = std::max(acknowledgement.apply_stall_time, get_storage_stall_time_());
  acknowledgement.streams.clear();
  acknowledgement.streams.reserve(active_session_->streams.size());
  for (const IngestedStream& stream : active_session_->streams) {
    acknowledgement.streams.push_back(stream.get_acknowledgement());
    if (!stream.get_appender().get_failure().empty()) acknowledgement.protecting_term = 0;
  }
  for (auto& [peer, subscriber] : subscribers_) {
    if (!std::exchange(subscriber.is_acknowledgement_due, false) ||
        server_.get_queued_size(peer) >= kMaxSubscriberQueueSize) {
      continue;
    }
    acknowledgement.control_input_count = server_.get_input_count(peer);
    acknowledgement.data_input_count = get_data_input_count(subscriber.route_id);
    server_.send_notification(peer, acknowledgement);
  }
}

// Complete chunks do not count: those of a working connection must not hide that the other one is dead.
uint64_t RedoIngest::get_data_input_count(uint64_t route_id) const {
  uint64_t count = 0;
  for (const auto& [peer, connection] : data_connections_) {
    if (connection.route_id == route_id)
      count += server_.get_input_count(peer) - connection.counted_input_count;
  }
  return count;
}

}  // namespace redoguard
