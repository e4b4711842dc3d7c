#pragma once

#include <absl/container/btree_map.h>
#include <sys/epoll.h>

#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "common/fiber/owned_descriptor.h"
#include "common/runtime/runtime.h"

namespace redoguard {

// CLOCK_BOOTTIME, which also advances while the machine is suspended, as leases require.
[[nodiscard]] TimePoint read_boot_clock();

class DescriptorWatcher {
 public:
  virtual ~DescriptorWatcher() = default;
  // `events` are those of epoll_wait. They repeat in each iteration while their condition holds.
  virtual void process_events(uint32_t events) = 0;
};

// The thread, descriptors, tasks and timers of an EventLoop. One iteration serves the ready descriptors, the
// posted tasks, the expired timers, the timers with delay 0, and then the output timers.
class LoopThread : public EventLoop {
 public:
  explicit LoopThread(std::string name);

  void post_task(std::function<void()> task) override;
  [[nodiscard]] TimePoint get_time() const override { return read_boot_clock(); }
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] uint64_t generate_random() override { return random_generator_(); }
  void record_commit_activity() override;
  [[nodiscard]] std::optional<Duration> get_cpu_time_if_runnable() const override;
  [[nodiscard]] std::unique_ptr<Timer> create_timer(std::function<void()> callback) override;
  // With delay 0 it runs last in the iteration.
  [[nodiscard]] std::unique_ptr<Timer> create_output_timer(std::function<void()> callback);

  // `operation` is that of epoll_ctl. After EPOLL_CTL_DEL, `watcher` gets no further call. Returns false if
  // the kernel lacks the resources.
  bool change_watch(int operation, const OwnedDescriptor& descriptor, uint32_t events,
                    DescriptorWatcher* watcher);

  void start_thread();
  void stop_thread();
  // Destroys the pending tasks. They can own connections of other loops, so it must be called on all loops
  // before any is destroyed.
  void discard_tasks();

 private:
  class LoopTimer;
  struct TimerState;
  using TimerQueue = std::vector<std::shared_ptr<TimerState>>;
  static constexpr size_t kMaxEventCount = 256;

  void run_loop();
  // Returns whether there is work.
  bool collect_events(bool may_block);
  void arm_deadline_timer();
  void run_tasks();
  void run_expired_timers(TimePoint now);
  void run_timers(TimerQueue& timers);

  std::string name_;
  std::thread thread_;
  clockid_t cpu_clock_ = 0;
  std::atomic<pid_t> thread_id_ = 0;  // 0 until the thread runs and has set cpu_clock_.
  // The CPU time and the time at which get_cpu_time_if_runnable first saw the latest uninterruptible wait.
  mutable std::pair<Duration, TimePoint> memory_wait_start_;
  std::mt19937_64 random_generator_;
  bool is_stopping_ = false;

  OwnedDescriptor epoll_;
  OwnedDescriptor wake_event_;
  OwnedDescriptor deadline_timer_;
  std::array<epoll_event, kMaxEventCount> event_buffer_{};
  std::span<epoll_event> events_;

  // By deadline and by the order of the calls.
  absl::btree_map<std::pair<TimePoint, uint64_t>, TimerState*> deadlines_;
  uint64_t schedule_count_ = 0;
  TimePoint armed_deadline_;  // Of deadline_timer_.
  TimerQueue immediate_timers_;
  TimerQueue output_timers_;
  TimerQueue running_timers_;
  std::vector<std::function<void()>> running_tasks_;

  std::mutex task_mutex_;
  std::vector<std::function<void()>> posted_tasks_;
  std::atomic<bool> has_posted_tasks_ = false;  // Also read without the mutex.
  bool is_blocking_ = false;                    // Only then does a task need a system call.
  bool is_discarding_ = false;
};

}  // namespace redoguard
