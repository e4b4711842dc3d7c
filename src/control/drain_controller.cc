#include "control/drain_controller.h"

#include <spdlog/spdlog.h>

namespace redoguard {
namespace {

// An instance drains after this many slow samples with gaps below kMaxSampleGap.
constexpr int kSlowSampleCount = 3;
constexpr Duration kMaxSampleGap = 1s;
// A large transaction takes long on a healthy disk, so bytes beyond an ordinary append get extra time.
constexpr uint64_t kOrdinaryAppendSize = 8 * kMebibyte;
constexpr Duration kDurationPerMebibyte = 50ms;
// The absence doubles while the slowness recurs within kMaxAbsence of rejoining.
constexpr Duration kMinAbsence = 2s;
constexpr Duration kMaxAbsence = 16s;
constexpr Duration kPermanentAbsence = 24h * 365;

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
      alarm_(loop) {
  tasks_.start_task(run_monitor_loop());
}

void DrainController::leave_site(std::function<void()> callback) {
  if (has_left_) return callback();
  leave_callbacks_.push_back(std::move(callback));
  alarm_.notify_waiter();
}

Future<Result<WriterStatus>> DrainController::request_writer_status(InstanceId instance) {
  return clients_.send_request(identity_.site, instance, Service::kWriter, GetWriterStatus{},
                               settings_.slow_append_threshold);
}

Task<> DrainController::run_monitor_loop() {
  int slow_sample_count = 0;
  TimePoint slow_sample_time;
  Duration absence{};
  TimePoint rejoin_time;
  while (leave_callbacks_.empty()) {
    co_await alarm_.wait_for(settings_.slow_append_threshold / 4);
    const bool is_slow = co_await is_only_slow_writer();
    if (!is_slow) continue;
    const TimePoint now = loop_.get_time();
    if (now - std::exchange(slow_sample_time, now) > kMaxSampleGap) slow_sample_count = 0;
    if (++slow_sample_count < kSlowSampleCount) continue;

    absence =
        now - rejoin_time < kMaxAbsence ? std::clamp(2 * absence, kMinAbsence, kMaxAbsence) : kMinAbsence;
    spdlog::warn("leaving the site for {} ms because only this instance's redo writes exceed {} ms",
                 absence / 1ms, settings_.slow_append_threshold / 1ms);
    co_await drain_instance(absence);
    rejoin_time = loop_.get_time() + absence;
    slow_sample_count = 0;
    is_draining_ = false;
  }
  co_await drain_instance(kPermanentAbsence);
  has_left_ = true;
  for (const auto& callback : std::exchange(leave_callbacks_, {})) callback();
}

Task<bool> DrainController::is_only_slow_writer() {
  const SiteView& view = member_.get_last_view();
  if (!member_.is_member() || view.record.role != SiteRole::kPrimary || view.members.size() < 2) {
    co_return false;
  }
  const auto is_slow = [this](const Result<WriterStatus>& writer) {
    if (!writer) return false;
    const uint64_t excess_size =
        writer->pending_append_size - std::min(writer->pending_append_size, kOrdinaryAppendSize);
    return writer->oldest_append_age >=
           settings_.slow_append_threshold + excess_size / kMebibyte * kDurationPerMebibyte;
  };
  const Result<WriterStatus> before = co_await request_writer_status(identity_.instance);
  if (!is_slow(before)) co_return false;
  std::vector<Future<Result<WriterStatus>>> requests;
  for (const Assignment& member : view.members) {
    if (member.instance != identity_.instance) requests.push_back(request_writer_status(member.instance));
  }
  for (const auto& request : requests) {
    const Result<WriterStatus> peer = co_await request;
    if (!peer || peer->oldest_append_age >= settings_.slow_append_threshold / 4) co_return false;
  }
  // A stall of the whole disk may have ended between the samples.
  const Result<WriterStatus> after = co_await request_writer_status(identity_.instance);
  co_return !requests.empty() && is_slow(after);
}

Task<> DrainController::drain_instance(Duration absence) {
  is_draining_ = true;
  on_change_();
  const TimePoint deadline = loop_.get_time() + settings_.drain_timeout;
  while (loop_.get_time() < deadline) {
    const Result<WriterStatus> writer = co_await request_writer_status(identity_.instance);
    if (writer ? writer->is_idle : writer.error().code != ErrorCode::kTimeout) break;
    co_await alarm_.wait_for(settings_.retry_interval / 4);
  }
  const Future<bool> departure;
  member_.leave_site(loop_.get_time() + absence, [departure] { departure.set_value(true); });
  co_await departure;
}

}  // namespace redoguard
