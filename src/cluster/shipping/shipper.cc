#include "cluster/shipping/shipper.h"

#include "common/base/mutation.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {

Shipper::Shipper(EventLoop& loop, SiteConnections& connections, const InstanceIdentity& identity,
                 const SiteTopology& standby, const ShippingSettings& settings, ShipperHost& host)
    : loop_(loop),
      own_site_(identity.site),
      site_(standby.name),
      settings_(settings),
      host_(host),
      link_(loop, connections, identity, standby, settings,
            {std::bind_front(&Shipper::process_acknowledgement, this), [this] { rewind_cursors(); },
             [this] { needs_rewind_ = true; }}),
      cascade_(loop, site_, settings, [this] { rewind_cursors(); }),
      acknowledgement_time_(loop.get_time()) {}

void Shipper::add_stream(StreamIndex stream, const RecentFrames& frames) {
  cursors_[stream] = {std::make_unique<StreamReader>(loop_, own_site_, stream, frames, settings_.read_size,
                                                     [this] { send_chunks(); })};
}

void Shipper::remove_stream(StreamIndex stream) {
  cursors_.erase(stream);
  other_history_time_.reset();
  window_.discard_samples(get_in_flight_size());
}

void Shipper::ship_stream(StreamIndex stream) {
  const Cursor& cursor = cursors_.at(stream);
  if (acknowledgement_.is_synchronous ||
      get_shipping_limit(cursor).value >= cursor.sent_offset.value + settings_.lazy_send_size) {
    send_chunks();
  }
}

void Shipper::send_chunks() {
  if (needs_rewind_ || has_other_history_) return;
  // The streams alternate, because the standby applies only as far as its shortest stream.
  auto next = cursors_.upper_bound(last_sent_stream_);
  for (size_t idle_count = 0; idle_count < cursors_.size(); ++next) {
    if (next == cursors_.end()) next = cursors_.begin();
    idle_count = send_chunk(next->first, next->second) ? 0 : idle_count + 1;
  }
  is_send_blocked_ = std::ranges::any_of(cursors_, [this](const auto& entry) {
    return entry.second.sent_offset <
           std::min(get_shipping_limit(entry.second), get_cascade_limit(entry.first));
  });
  constexpr Duration kSaturationLifetime = 1s;
  if (is_send_blocked_) saturation_end_time_ = loop_.get_time() + kSaturationLifetime;
}

bool Shipper::is_window_full(const Cursor& cursor) const {
  constexpr size_t kMinWindowCount = 4;
  const uint64_t window_size =
      settings_.window_size * kMinWindowCount / std::min(acknowledgement_.streams.size(), kMinWindowCount);
  const auto get_used_size = [](const Cursor& other) -> uint64_t {
    if (!other.acknowledged) return 0;
    // An incomplete frame does not count, because it may be larger than the window.
    const AcknowledgedStream& acknowledged = *other.acknowledged;
    const uint64_t incomplete_size = acknowledged.received_offset.value - acknowledged.appended_offset.value;
    return other.sent_offset.value - acknowledged.durable_offset.value - incomplete_size;
  };
  if (get_used_size(cursor) < window_size) return false;
  // An adopted stream is nearly idle, and the instance's own stream carries its load.
  uint64_t total_size = 0;
  for (const auto& [stream, other] : cursors_) total_size += get_used_size(other);
  return total_size >= window_size * cursors_.size();
}

bool Shipper::send_chunk(StreamIndex stream, Cursor& cursor) {
  const RedoOffset limit = std::min(get_shipping_limit(cursor), get_cascade_limit(stream));
  if (window_.get_chunk_size() == 0 || !cursor.acknowledged || cursor.sent_offset >= limit) return false;
  if (acknowledgement_time_ < cursor.retry_time || is_window_full(cursor)) return false;

  const bool is_interrupted =
      is_mutation_enabled(Mutation::kShipPartialRecord) && loop_.generate_random() % 4 == 0;
  const uint64_t max_size = is_interrupted ? sizeof(FrameHeader) + 1 : window_.get_chunk_size();
  RedoChunk chunk{.session_id = acknowledgement_.session_id, .stream = stream, .offset = cursor.sent_offset};
  uint64_t size = std::min(max_size, limit.value - chunk.offset.value);
  if (!cascade_.is_active()) {
    chunk.bytes =
        cursor.reader->find_bytes(chunk.offset, cursor.acknowledged->appended_offset).get_slice(0, max_size);
    size = chunk.bytes.size();
  }
  if (size == 0) return false;
  send_time_ = loop_.get_time();
  last_sent_stream_ = stream;
  cursor.sent_offset.value += size;
  chunk.requests_outcome_record = window_.record_send(send_time_, size);
  link_.address_chunk(chunk);
  if (cascade_.is_active()) {
    cascade_.send_chunk(std::move(chunk), size);
  } else {
    link_.send_chunk(std::move(chunk));
  }
  return !is_interrupted;
}

bool Shipper::is_link_healthy() const {
  return link_.is_direct() && !needs_rewind_ && !other_history_time_ &&
         loop_.get_time() - acknowledgement_time_ < 2 * failure_timing::kStandbySilenceLimit;
}

RedoOffset Shipper::get_cascade_limit(StreamIndex stream) const {
  if (!cascade_.is_active()) return {UINT64_MAX};
  const Shipper* source = host_.find_synchronous_shipper();
  return source != nullptr ? source->get_needed_offset(stream) : RedoOffset{};
}

void Shipper::update_cascade() {
  CascadeRoute::Observation observation{.delay = link_.get_delay(),
                                        .has_bytes_in_flight = get_in_flight_size() > 0};
  if (const Shipper* source = host_.find_synchronous_shipper(); source != nullptr && source != this) {
    if (source->is_link_healthy() && is_link_healthy()) observation.source_site = source->site_;
    observation.source_delay = source->get_delay();
    observation.source_session_id = source->acknowledgement_.session_id;
    for (const auto& [stream, cursor] : cursors_) {
      const uint64_t durable_offset = source->get_needed_offset(stream).value;
      observation.durable_size += durable_offset;
      observation.unsent_size = std::max(observation.unsent_size,
                                         durable_offset - std::min(durable_offset, cursor.sent_offset.value));
    }
  }
  cascade_.update_route(observation);
}

void Shipper::request_report() {
  // A single client causes fewer, so the report about its last commit precedes its reply.
  constexpr uint32_t kMinLoadedRequestCount = 5;
  ++report_request_count_;
  is_report_due_ = true;
  if (previous_report_request_count_ < kMinLoadedRequestCount) send_report();
}

void Shipper::send_report() {
  is_report_due_ = false;
  report_time_ = loop_.get_time();
  reported_state_ = host_.get_shipper_state(site_);
  ShipperReport report{reported_state_, acknowledgement_.receiver_token};
  for (const auto& [stream, cursor] : cursors_) {
    if (cursor.acknowledged) report.streams.push_back(stream);
  }
  link_.send_report(report);
}

void Shipper::maintain_link(bool is_required) {
  const TimePoint now = loop_.get_time();
  const uint64_t backlog_size = get_backlog_size();
  link_.maintain_routes(backlog_size > 0, is_required);
  const Duration delay = link_.get_delay();
  window_.record_round_trip(delay);
  backlog_limit_.update_limit(now, 0, backlog_size, delay);
  update_cascade();
  if (now - send_time_ >= settings_.lazy_send_delay) send_chunks();

  const ShipperState state = host_.get_shipper_state(site_);
  // The keepalive interval would be most of the lag of a nearby standby.
  const bool is_limit_due =
      state.apply_limit != reported_state_.apply_limit && 2 * delay < settings_.keepalive_interval;
  previous_report_request_count_ = std::exchange(report_request_count_, 0);
  if (is_report_due_ || is_limit_due || state.protection_term != reported_state_.protection_term ||
      now - report_time_ >= settings_.keepalive_interval) {
    send_report();
  }
}

bool Shipper::has_other_history(const Acknowledgement& acknowledgement) const {
  return std::ranges::any_of(cursors_, [&](const auto& entry) {
    return entry.first >= acknowledgement.streams.size() ||
           acknowledgement.streams[entry.first].received_offset >
               entry.second.reader->get_recent_frames().get_released_end();
  });
}

void Shipper::process_acknowledgement(const Acknowledgement& acknowledgement) {
  const ShipperState state = host_.get_shipper_state(site_);
  const bool is_new_session = acknowledgement.session_id != acknowledgement_.session_id;
  if (acknowledgement.identity != state.identity || acknowledgement.streams.size() > kMaxStreamCount ||
      (!is_new_session && acknowledgement.sequence < acknowledgement_.sequence)) {
    return;
  }
  has_other_history_ = has_other_history(acknowledgement);
  needs_rewind_ = needs_rewind_ || is_new_session || has_other_history_;
  const bool is_refusing = std::ranges::any_of(acknowledgement.streams, &AcknowledgedStream::is_refusing);
  if (has_other_history_ || is_refusing) {
    other_history_time_ = other_history_time_.value_or(loop_.get_time());
  } else {
    other_history_time_.reset();
  }
  if (has_other_history_) return;

  if (acknowledgement.drain_index != acknowledgement_.drain_index) window_.drain_if_congested();
  acknowledgement_ = acknowledgement;
  acknowledgement_time_ = loop_.get_time();
  large_frames_.process_acknowledgement(acknowledgement.streams, acknowledgement_time_);
  const bool has_new_stream =
      std::ranges::any_of(cursors_, [](const auto& entry) { return !entry.second.acknowledged; });
  advance_cursors();
  if (needs_rewind_) {
    // A restart of the receiver says nothing about the path, so the window keeps its size.
    if (is_new_session) window_.discard_samples(0);
    rewind_cursors();
  } else if (is_send_blocked_ || has_new_stream) {
    send_chunks();
  }
  // The barrier waits for a report that names this receiver and all streams.
  if (is_new_session || has_new_stream) send_report();
  if (!is_refusing) host_.process_acknowledgement(site_, acknowledgement);
}

void Shipper::advance_cursors() {
  uint64_t stored_size = 0;
  bool has_delivered = false;
  for (auto& [stream, cursor] : cursors_) {
    const AcknowledgedStream& current = acknowledgement_.streams[stream];
    const AcknowledgedStream previous = std::exchange(cursor.acknowledged, current).value_or(current);
    stored_size +=
        current.durable_offset.value - std::min(previous.durable_offset, current.durable_offset).value;
    has_delivered = has_delivered || current.received_offset > previous.received_offset;
    cursor.sent_offset = std::max(cursor.sent_offset, current.received_offset);
    if (current.refusal_count > previous.refusal_count) {
      constexpr Duration kRefusalRetryDelay = 50ms;
      cursor.retry_time = acknowledgement_time_ + kRefusalRetryDelay;
      cursor.reader->invalidate_cached_frames();
      needs_rewind_ = true;
    }
  }
  if (!needs_rewind_) window_.record_delivery(acknowledgement_time_, get_in_flight_size());
  if (has_delivered) cascade_.record_delivery();
  link_.check_delivery(has_delivered, !needs_rewind_ && window_.get_in_flight_size() > 0);
  backlog_limit_.update_limit(acknowledgement_time_, stored_size, get_backlog_size(), link_.get_delay());
}

void Shipper::rewind_cursors() {
  cascade_.fail_route("chunks were lost");
  needs_rewind_ = false;
  for (auto& [stream, cursor] : cursors_) {
    if (cursor.acknowledged) cursor.sent_offset = cursor.acknowledged->received_offset;
  }
  // A whole window could delay the probes of the new route, and so cause the next change. Commits wait for
  // the synchronous standby, whose BacklogLimit already follows the rate of its link.
  if (!acknowledgement_.is_synchronous) window_.restart_growth();
  window_.discard_samples(0);
  send_chunks();
}

uint64_t Shipper::get_backlog_size() const {
  uint64_t size = 0;
  for (const auto& [stream, cursor] : cursors_) {
    const RedoOffset limit = get_shipping_limit(cursor);
    if (cursor.acknowledged) size += limit.value - std::min(limit, cursor.acknowledged->durable_offset).value;
  }
  return size;
}

uint64_t Shipper::get_saturating_size() const {
  if (loop_.get_time() >= saturation_end_time_) return UINT64_MAX;
  return std::max(BacklogLimit::kMinSize, window_.get_size() * 3 / 2);
}

uint64_t Shipper::get_in_flight_size() const {
  uint64_t size = 0;
  for (const auto& [stream, cursor] : cursors_) {
    if (cursor.acknowledged) size += cursor.sent_offset.value - cursor.acknowledged->received_offset.value;
  }
  return size;
}

RedoOffset Shipper::get_needed_offset(StreamIndex stream) const {
  return stream < acknowledgement_.streams.size() ? acknowledgement_.streams[stream].durable_offset
                                                  : RedoOffset{};
}

StandbyLinkStatus Shipper::get_status() const {
  StandbyLinkStatus status;
  status.site = site_;
  status.round_trip = link_.get_direct_delay();
  status.silence = loop_.get_time() - acknowledgement_time_;
  status.is_protecting = acknowledgement_.protecting_term != 0 &&
                         acknowledgement_.protecting_term == host_.get_shipper_state(site_).protection_term;
  for (StreamIndex stream = 0; stream < acknowledgement_.streams.size(); ++stream) {
    status.durable[stream] = acknowledgement_.streams[stream].durable_scn;
  }
  status.apply_stall_time = acknowledgement_.apply_stall_time;
  status.is_backlog_full = acknowledgement_.credit.is_backlog_full();
  status.large_frame_idle_times = large_frames_.get_idle_times(loop_.get_time());
  status.relay_instance = link_.get_relay_instance();
  // The standby is also ahead if another instance has taken over a stream. A membership lease that was
  // granted after the acknowledgement rules that out.
  status.has_other_history =
      other_history_time_ &&
      loop_.get_time() - *other_history_time_ > failure_timing::kMembershipLeaseDuration &&
      host_.get_shipper_state(site_).protection_term != 0;
  status.needs_seed = status.has_other_history || std::ranges::any_of(cursors_, [](const auto& entry) {
                        return entry.second.reader->is_recycled();
                      });
  return status;
}

}  // namespace redoguard
