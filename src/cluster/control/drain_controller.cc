#include "cluster/control/drain_controller.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

// An instance drains when slow samples with gaps below kMaxSampleGap span this many times the threshold, and
// no peer was slow in between. On a shared slow disk a single sample often finds the peers early in their
// writes.
constexpr int kObservationThresholdCount = 3;
constexpr Duration kMaxSampleGap = 1s;
// A sample counts only if the own log has answered within the threshold divided by this.
constexpr int kResponseTimeDivisor = 8;
// A drain waits for an append for at most this many times the threshold, unless a peer is slow too.
constexpr int kDrainThresholdCount = kObservationThresholdCount + 1;
static_assert((kDrainThresholdCount + 1) * failure_timing::kSlowAppendThreshold +
                  failure_timing::kReconfigurationTime <=
              failure_timing::kMaxRecoveryTime);
// A large transaction takes long on a healthy disk, so sent bytes beyond an ordinary append get extra time.
constexpr uint64_t kOrdinaryAppendSize = 8 * kMebibyte;
constexpr Duration kDurationPerMebibyte = 50ms;
// The delay before rejoining doubles while the slowness recurs within kMaxRejoinDelay of rejoining.
constexpr Duration kMinRejoinDelay = 2s;
constexpr Duration kMaxRejoinDelay = 16s;
constexpr Duration kUnlimitedRejoinDelay = 24h * 365;

}  // namespace

DrainController::DrainController(EventLoop& loop, const InstanceIdentity& identity,
                                 const AgentSettings& settings, SiteMember& member,
                                 std::function<void()> on_change)
    : loop_(loop),
      identity_(identity),
      settings_(settings),
      member_(member),
      on_change_(std::move(on_change)),
      clients_(loop),
      timer_(loop) {
  tasks_.start_task(run_monitor_loop());
}

void DrainController::leave_site(std::function<void()> callback) {
  if (has_left_) return callback();
  leave_callbacks_.push_back(std::move(callback));
  timer_.notify_waiter();
}

Future<Result<WriterStatus>> DrainController::request_writer_status() {
  return clients_.send_request(identity_.site, identity_.instance, Service::kLog, GetWriterStatus{},
                               settings_.slow_append_threshold);
}

Task<> DrainController::run_monitor_loop() {
  std::optional<TimePoint> first_slow_time;
  TimePoint last_slow_time;
  Duration rejoin_delay{};
  TimePoint rejoin_time;
  while (leave_callbacks_.empty()) {
    co_await timer_.wait_for(settings_.slow_append_threshold / 4);
    const bool is_slow = co_await is_own_writer_slow(settings_.slow_append_threshold);
    const TimePoint now = loop_.get_time();
    if (now - last_slow_time > kMaxSampleGap) first_slow_time.reset();
    if (is_slow) {
      last_slow_time = now;
      first_slow_time = first_slow_time.value_or(now);
    }
    if (!first_slow_time) continue;
    const bool has_fast_peers = co_await are_peer_writers_fast();
    if (!has_fast_peers) first_slow_time.reset();
    if (!is_slow || !first_slow_time ||
        now - *first_slow_time < kObservationThresholdCount * settings_.slow_append_threshold) {
      continue;
    }

    rejoin_delay = now - rejoin_time < kMaxRejoinDelay
                       ? std::clamp(2 * rejoin_delay, kMinRejoinDelay, kMaxRejoinDelay)
                       : kMinRejoinDelay;
    spdlog::warn("leaving the site for {} ms because only this instance's redo writes exceed {} ms",
                 rejoin_delay / 1ms, settings_.slow_append_threshold / 1ms);
    co_await drain_instance(rejoin_delay);
    rejoin_time = loop_.get_time() + rejoin_delay;
    first_slow_time.reset();
    is_draining_ = false;
  }
  co_await drain_instance(kUnlimitedRejoinDelay);
  has_left_ = true;
  for (const auto& callback : std::exchange(leave_callbacks_, {})) callback();
}

Task<bool> DrainController::is_own_writer_slow(Duration threshold) {
  const SiteView& view = member_.get_last_view();
  if (!member_.is_member() || view.record.role != SiteRole::kPrimary || view.members.size() < 2) {
    co_return false;
  }
  const TimePoint request_time = loop_.get_time();
  const Result<WriterStatus> writer = co_await request_writer_status();
  // A log that waits for a core also reads the responses of storage late.
  if (!writer || loop_.get_time() - request_time > settings_.slow_append_threshold / kResponseTimeDivisor)
    co_return false;
  const uint64_t excess_size =
      writer->pending_append_size - std::min(writer->pending_append_size, kOrdinaryAppendSize);
  co_return writer->oldest_append_age >= threshold + excess_size / kMebibyte* kDurationPerMebibyte;
}

// A response after slow_append_threshold counts as slow, but its request does not time out then. That would
// close the connection, and a busy instance would start and cancel a TLS handshake with each peer forever.
Task<bool> DrainController::are_peer_writers_fast() {
  const Future<bool> result;
  const auto pending_count = std::make_shared<size_t>(0);
  const auto record_response = [result, pending_count](bool is_fast) {
    if (*pending_count == 0) return;
    *pending_count = is_fast ? *pending_count - 1 : 0;
    if (*pending_count == 0) result.set_value(is_fast);
  };
  const auto on_response = [this, record_response](const Result<WriterStatus>& peer) {
    record_response(peer && peer->oldest_append_age < settings_.slow_append_threshold / 2);
  };
  for (const Assignment& member : member_.get_last_view().members) {
    if (member.instance == identity_.instance) continue;
    ++*pending_count;
    clients_.get_client({identity_.site, member.instance, Service::kLog})
        .send_request(GetWriterStatus{}, failure_timing::kInstanceReconnectTimeout, on_response);
  }
  if (*pending_count == 0) co_return false;
  const std::unique_ptr<Timer> timer = loop_.create_timer([record_response] { record_response(false); });
  timer->start_after(settings_.slow_append_threshold);
  co_return co_await result;
}

Task<> DrainController::drain_instance(Duration rejoin_delay) {
  is_draining_ = true;
  on_change_();
  const TimePoint deadline = loop_.get_time() + settings_.drain_timeout;
  while (loop_.get_time() < deadline) {
    const Result<WriterStatus> writer = co_await request_writer_status();
    if (writer ? writer->is_idle : writer.error().code != ErrorCode::kTimeout) break;
    // The peers get neither their results nor the pages of that append until this instance has left.
    const bool has_overdue_append =
        co_await is_own_writer_slow(kDrainThresholdCount * settings_.slow_append_threshold);
    if (has_overdue_append) {
      const bool has_fast_peers = co_await are_peer_writers_fast();
      if (has_fast_peers) break;
    }
    co_await timer_.wait_for(settings_.retry_interval / 4);
  }
  const Future<bool> departure;
  member_.leave_site(loop_.get_time() + rejoin_delay, [departure] { departure.set_value(true); });
  co_await departure;
}

}  // namespace redoguard
