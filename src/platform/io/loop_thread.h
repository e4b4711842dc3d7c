#pragma once

#include <asio/io_context.hpp>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "common/runtime/runtime.h"

namespace redoguard {

// CLOCK_BOOTTIME, which also advances while the machine is suspended, as leases require.
struct BootClock {
  using duration = Duration;
  using rep = Duration::rep;
  using period = Duration::period;
  using time_point = TimePoint;
  static constexpr bool is_steady = true;
  static TimePoint now();
};

// The thread, tasks and timers of an EventLoop. One iteration runs the events that are ready, then the timers
// with delay 0, then the output timers.
class LoopThread : public EventLoop {
 public:
  explicit LoopThread(std::string name);

  void post_task(std::function<void()> task) override;
  [[nodiscard]] TimePoint get_time() const override { return BootClock::now(); }
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] uint64_t generate_random() override { return random_generator_(); }
  void record_commit_activity() override;
  [[nodiscard]] std::optional<Duration> get_cpu_time_if_runnable() const override;
  [[nodiscard]] std::unique_ptr<Timer> create_timer(std::function<void()> callback) override;
  // With delay 0 it runs last in the iteration.
  [[nodiscard]] std::unique_ptr<Timer> create_output_timer(std::function<void()> callback);

  [[nodiscard]] asio::io_context& get_context() { return context_; }
  // Whether the thread recently used much of a core. Called on the loop.
  [[nodiscard]] bool is_busy();
  // Thread-safe.
  [[nodiscard]] bool has_commit_activity() const;

  void start_thread();
  void stop_thread();
  // Destroys the pending tasks and handlers. They can own sockets of other loops, so it must be called on all
  // loops before any is destroyed.
  void discard_handlers();

 private:
  class LoopTimer;
  struct TimerState;
  using TimerQueue = std::vector<std::shared_ptr<TimerState>>;
  struct Context : asio::io_context {
    using asio::io_context::io_context;
    using asio::io_context::shutdown;
  };

  void run_tasks();
  void enqueue_timer(std::shared_ptr<TimerState> timer);
  void run_timers(TimerQueue& timers);
  void finish_iteration();

  std::string name_;
  Context context_{1};
  std::thread thread_;
  clockid_t cpu_clock_ = 0;
  std::atomic<pid_t> thread_id_ = 0;  // 0 until the thread runs and has set cpu_clock_.
  std::mt19937_64 random_generator_;

  std::atomic<TimePoint> commit_time_;
  std::mutex task_mutex_;
  std::vector<std::function<void()>> posted_tasks_;
  bool is_discarding_ = false;
  std::vector<std::function<void()>> running_tasks_;

  TimerQueue immediate_timers_;
  TimerQueue output_timers_;
  TimerQueue running_timers_;
  bool is_finish_posted_ = false;

  TimePoint load_sample_time_;
  Duration load_sample_cpu_time_{};
  bool is_busy_ = false;
};

}  // namespace redoguard
