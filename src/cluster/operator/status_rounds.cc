#include "cluster/operator/status_rounds.h"

#include <algorithm>
#include <utility>

namespace redoguard {
namespace {

constexpr Duration kTickInterval = 5ms;
constexpr int kMaxTimeoutFactor = 8;
// A loop that has run this often without a result has no backlog of handshakes, however late its ticks were.
constexpr int kMinIdleTickCount = 20;

}  // namespace

StatusRounds::StatusRounds(EventLoop& loop, Duration initial_timeout, Duration max_timeout)
    : loop_(loop),
      initial_timeout_(initial_timeout),
      max_timeout_(max_timeout),
      timeout_(initial_timeout),
      timer_(loop.create_timer([this] { count_running_time(); })) {
  start_round();
}

void StatusRounds::start_round() {
  round_ = {loop_.get_time(), loop_.get_time()};
  count_running_time();
}

void StatusRounds::count_running_time() {
  const TimePoint now = loop_.get_time();
  const Duration interval = now - std::exchange(round_.tick_time, now);
  if (interval <= 2 * kTickInterval) round_.running_time += interval;
  ++round_.idle_tick_count;
  if (!is_last_round()) timer_->start_after(kTickInterval);
}

void StatusRounds::record_result_time() {
  round_.last_result_time = loop_.get_time();
  round_.idle_tick_count = 0;
}

void StatusRounds::record_store_response() {
  round_.has_store_response = true;
  record_result_time();
}

bool StatusRounds::are_timeouts_conclusive() const {
  if (!round_.last_result_time) return round_.running_time >= initial_timeout_ * 3 / 2;
  // The store's client has its own threads, so its response does not show that the other handshakes have
  // ended.
  if (!round_.has_process_result) return false;
  // The ticks show nothing about those threads, whose handshakes continue in the next round.
  const bool was_idle = round_.first_response_time && round_.idle_tick_count >= kMinIdleTickCount &&
                        (round_.has_store_response || !is_first_round_);
  if (!was_idle && round_.running_time < initial_timeout_ / 2) return false;
  // A process that is late again beside a prompt one is distant or slow itself.
  const TimePoint result_time = is_first_round_
                                    ? *round_.last_result_time
                                    : round_.first_response_time.value_or(*round_.last_result_time);
  return result_time - round_.start_time <= timeout_ / 2;
}

bool StatusRounds::start_next_round() {
  const bool has_timed_out = loop_.get_time() - round_.start_time >= timeout_;
  if (!has_timed_out || is_last_round() || are_timeouts_conclusive()) return false;
  // A timeout discards the unfinished handshakes, so a starved command must not try many rounds.
  const bool is_starved =
      round_.running_time < timeout_ / 4 || (round_.last_result_time && !round_.has_process_result);
  // The connections that have responded stay open, so the second round has less work for the same timeout.
  const bool keeps_timeout = std::exchange(is_first_round_, false) && round_.first_response_time;
  if (!keeps_timeout) timeout_ = std::min(timeout_ * (is_starved ? kMaxTimeoutFactor : 2), max_timeout_);
  start_round();
  return true;
}

}  // namespace redoguard
