#pragma once

#include <optional>

#include "common/base/result.h"
#include "common/runtime/runtime.h"

namespace redoguard {

inline constexpr Duration kDefaultStatusTimeout = 800ms;
inline constexpr Duration kDefaultMaxStatusTimeout = 16 * kDefaultStatusTimeout;

// Decides whether a round of concurrent requests must be repeated with a longer timeout. On a busy machine,
// a timeout does not show that a process has failed. The first round starts with the construction.
class StatusRounds {
 public:
  // No repeated round has a timeout above `max_timeout`.
  StatusRounds(EventLoop& loop, Duration initial_timeout, Duration max_timeout);
  StatusRounds(const StatusRounds&) = delete;
  StatusRounds& operator=(const StatusRounds&) = delete;

  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  template <typename Response>
  void record_result(const Result<Response>& result) {
    if (!result && result.error().code == ErrorCode::kTimeout) return;
    round_.has_process_result = true;
    if (result && !round_.first_response_time) round_.first_response_time = loop_.get_time();
    record_result_time();
  }
  void record_store_response();
  // Call it when every request of a round has ended. Returns false if the results of that round are final.
  [[nodiscard]] bool start_next_round();

 private:
  struct Round {
    TimePoint start_time;
    TimePoint tick_time;
    Duration running_time{};                       // The sum of the intervals whose tick was punctual.
    std::optional<TimePoint> last_result_time;     // A timeout is no result.
    bool has_process_result = false;               // From storage or an instance.
    std::optional<TimePoint> first_response_time;  // The first such result that is no error.
    bool has_store_response = false;
    int idle_tick_count = 0;  // Since the last result.
  };

  [[nodiscard]] bool is_last_round() const { return timeout_ >= max_timeout_; }
  [[nodiscard]] bool are_timeouts_conclusive() const;
  void start_round();
  void record_result_time();
  void count_running_time();

  EventLoop& loop_;
  const Duration initial_timeout_;
  const Duration max_timeout_;
  Duration timeout_;
  bool is_first_round_ = true;
  Round round_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
