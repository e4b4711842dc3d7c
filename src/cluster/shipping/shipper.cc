#include "cluster/shipping/shipper.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"

namespace redoguard {
namespace {

constexpr Duration kReadTimeout = 120s;
constexpr Duration kReadRetryDelay = 200ms;
constexpr size_t kMinWindowCount = 4;
constexpr int kRelayKeepaliveCount = 10;
// Probes wait behind a message of this size. Changing the route would only send the message again.
constexpr uint64_t kLargeMessageSize = 8 * kMebibyte;
constexpr Duration kLargeMessageTransferTime = 200ms;

}  // namespace

Shipper::Shipper(EventLoop& loop, const InstanceIdentity& identity, const SiteTopology& standby,
                 const ShippingSettings& settings, ShipperHost& host)
    : loop_(loop),
      instance_(identity.instance),
      site_(standby.name),
      settings_(settings),
      host_(host),
      link_(loop, standby, settings,
            [this](const Acknowledgement& acknowledgement) {
              process_direct_acknowledgement(acknowledgement);
            }),
      route_(settings),
      storage_(loop, {identity.site, {}, Service::kStorage}),
      acknowledgement_time_(loop.get_time()) {}

void Shipper::add_stream(StreamIndex stream, const RecentFrames& frames) { cursors_[stream] = {&frames}; }

void Shipper::ship_stream(StreamIndex stream) {
  Cursor& cursor = cursors_.at(stream);
  if (cursor.attempt == 0) return;
  const RedoOffset durable_offset = acknowledgement_.streams[stream].durable_offset;
  cursor.sent_offset = std::max(cursor.sent_offset, durable_offset);
  const uint64_t window_size =
      settings_.window_size * kMinWindowCount / std::min(acknowledgement_.streams.size(), kMinWindowCount);
  while (cursor.sent_offset < cursor.frames->get_tail() &&
         cursor.sent_offset.value - durable_offset.value < window_size) {
    SharedBytes frames = cursor.frames->find_frames(cursor.sent_offset);
    if (frames.empty()) return read_frames(stream, cursor);
    send_frames(stream, cursor, std::move(frames));
  }
}

void Shipper::read_frames(StreamIndex stream, Cursor& cursor) {
  if (cursor.is_reading || loop_.get_time() < cursor.next_read_time) return;
  cursor.is_reading = true;
  const ReadFrames request{stream, cursor.sent_offset, settings_.read_size};
  storage_.send_request(request, kReadTimeout, [this, request](Result<FrameRange> range) {
    const auto entry = cursors_.find(request.stream);
    if (entry == cursors_.end()) return;
    Cursor& cursor = entry->second;
    cursor.is_reading = false;
    if (cursor.attempt == 0 || cursor.sent_offset != request.offset) return;
    cursor.is_recycled = !range && range.error().code == ErrorCode::kNotFound;
    if (!range || range->frames.empty()) {
      cursor.next_read_time = loop_.get_time() + kReadRetryDelay;
      return;
    }
    // Storage can be ahead of the tail that the writer has seen; the rest follows from memory.
    send_frames(request.stream, cursor,
                range->frames.get_slice(0, cursor.frames->get_tail().value - request.offset.value));
    ship_stream(request.stream);
  });
}

void Shipper::send_frames(StreamIndex stream, Cursor& cursor, SharedBytes frames) {
  ShipFrames message{host_.get_shipper_state(site_),
                     cursor.attempt == 0 ? FencingToken{} : acknowledgement_.receiver_token,
                     instance_,
                     stream,
                     cursor.attempt,
                     cursor.sent_offset,
                     std::move(frames)};
  cursor.sent_offset.value += message.frames.size();
  cursor.last_send_time = loop_.get_time();
  if (!message.frames.empty()) cursor.is_recycled = false;
  route_change_time_ =
      std::max(route_change_time_,
               cursor.last_send_time +
                   static_cast<int>(message.frames.size() / kLargeMessageSize) * kLargeMessageTransferTime);
  if (is_mutation_enabled(Mutation::kShipPartialRecord) && loop_.generate_random() % 4 == 0) {
    message.frames = message.frames.get_slice(0, sizeof(FrameHeader) + 1);
  }
  if (route_.get_assistant() == InstanceId{}) return link_.send_frames(message);
  if (RpcClient* assistant = host_.find_peer_client(route_.get_assistant())) {
    assistant->send_notification(RelayFrames{site_, instance_, std::move(message)});
  }
}

void Shipper::maintain_link(std::span<const PeerLinkDelay> peer_delays) {
  const TimePoint now = loop_.get_time();
  const InstanceId previous_assistant = route_.get_assistant();
  link_.probe_connections(std::ranges::any_of(cursors_, [this](const auto& entry) {
    return get_needed_offset(entry.first) < entry.second.frames->get_tail();
  }));
  const bool is_route_up = previous_assistant == InstanceId{}
                               ? link_.get_delay().has_value()
                               : host_.find_peer_client(previous_assistant) != nullptr;
  if (now >= route_change_time_ || !is_route_up) route_.update_route(now, link_.get_delay(), peer_delays);
  if (route_.get_assistant() != previous_assistant) {
    spdlog::info("shipping route changed: standby={} shipper={}", site_,
                 route_.get_assistant() == InstanceId{} ? instance_ : route_.get_assistant());
    // The next acknowledgement can be a keepalive interval away, and the receiver skips what it already has.
    for (auto& [stream, cursor] : cursors_) {
      if (cursor.attempt != 0) start_attempt(stream, cursor);
      ship_stream(stream);
      cursor.last_send_time = {};
    }
  }
  for (auto& [stream, cursor] : cursors_) {
    if (now - cursor.last_send_time >= settings_.keepalive_interval) send_frames(stream, cursor, {});
  }
}

void Shipper::start_attempt(StreamIndex stream, Cursor& cursor) {
  cursor.attempt = loop_.generate_random() | 1;
  cursor.sent_offset = acknowledgement_.streams[stream].durable_offset;
}

void Shipper::restart_cursors() {
  for (auto& [stream, cursor] : cursors_) {
    cursor.attempt = 0;
    cursor.last_send_time = {};
  }
}

void Shipper::relay_frames(RelayFrames request) {
  relay_deadlines_[request.origin] = loop_.get_time() + kRelayKeepaliveCount * settings_.keepalive_interval;
  request.message.shipper = instance_;
  link_.send_frames(request.message);
}

void Shipper::process_direct_acknowledgement(const Acknowledgement& acknowledgement) {
  std::erase_if(relay_deadlines_, [this](const auto& entry) { return entry.second < loop_.get_time(); });
  for (const auto& [origin, deadline] : relay_deadlines_) {
    if (RpcClient* peer = host_.find_peer_client(origin)) {
      peer->send_notification(RelayedAcknowledgement{site_, instance_, acknowledgement});
    }
  }
  // Acknowledgements count from one route only; the late one could name a receiver that has been replaced.
  if (route_.get_assistant() == InstanceId{}) process_acknowledgement(acknowledgement);
}

void Shipper::process_relayed_acknowledgement(const RelayedAcknowledgement& relayed) {
  link_.record_acknowledgement(relayed.acknowledgement);
  if (relayed.assistant == route_.get_assistant()) process_acknowledgement(relayed.acknowledgement);
}

void Shipper::process_acknowledgement(const Acknowledgement& acknowledgement) {
  const ShipperState state = host_.get_shipper_state(site_);
  if (acknowledgement.database_id != state.database_id || acknowledgement.epoch != state.epoch ||
      acknowledgement.streams.size() > kMaxStreamCount) {
    return;
  }
  has_other_history_ =
      std::ranges::any_of(acknowledgement.streams, &AcknowledgedStream::has_other_history) ||
      std::ranges::any_of(cursors_, [&](const auto& entry) {
        return entry.first >= acknowledgement.streams.size() ||
               acknowledgement.streams[entry.first].durable_offset > entry.second.frames->get_tail();
      });
  if (has_other_history_) return;

  if (acknowledgement.receiver_token != acknowledgement_.receiver_token) restart_cursors();
  acknowledgement_ = acknowledgement;
  acknowledgement_time_ = loop_.get_time();
  for (auto& [stream, cursor] : cursors_) {
    if (cursor.attempt == 0 || cursor.attempt == acknowledgement.streams[stream].rejected_attempt)
      start_attempt(stream, cursor);
    ship_stream(stream);
  }
  host_.process_acknowledgement(site_, acknowledgement);
}

RedoOffset Shipper::get_needed_offset(StreamIndex stream) const {
  return stream < acknowledgement_.streams.size() ? acknowledgement_.streams[stream].durable_offset
                                                  : RedoOffset{};
}

StandbyLinkStatus Shipper::get_status() const {
  StandbyLinkStatus status;
  status.site = site_;
  status.round_trip = link_.get_delay();
  status.silence = loop_.get_time() - acknowledgement_time_;
  status.is_protecting = acknowledgement_.protecting_term != 0 &&
                         acknowledgement_.protecting_term == host_.get_shipper_state(site_).protection_term;
  for (StreamIndex stream = 0; stream < acknowledgement_.streams.size(); ++stream) {
    status.durable[stream] = acknowledgement_.streams[stream].durable_scn;
  }
  status.apply_stall_time = acknowledgement_.apply_stall_time;
  status.assistant = route_.get_assistant();
  status.needs_seed = has_other_history_ || std::ranges::any_of(cursors_, [](const auto& entry) {
                        return entry.second.is_recycled;
                      });
  return status;
}

}  // namespace redoguard
