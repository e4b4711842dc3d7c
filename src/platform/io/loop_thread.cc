#include "platform/io/loop_thread.h"

#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <fstream>

#include "common/base/check.h"
#include "common/base/thread_setup.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {
namespace {

constexpr Duration kMaxDelay = 24h * 365;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

TimePoint read_boot_clock() { return TimePoint(read_clock(CLOCK_BOOTTIME)); }

// Outlives its LoopTimer while it is queued or its callback runs.
struct LoopThread::TimerState : std::enable_shared_from_this<TimerState> {
  enum class Schedule : uint8_t { kNone, kImmediate, kDeadline };

  void run_callback() {
    schedule = Schedule::kNone;
    is_running = true;
    callback();
    is_running = false;
  }

  std::function<void()> callback;
  Schedule schedule = Schedule::kNone;
  bool is_queued = false;
  bool is_running = false;
};

class LoopThread::LoopTimer final : public Timer {
 public:
  LoopTimer(LoopThread& loop, TimerQueue& queue, std::function<void()> callback)
      : loop_(loop), queue_(queue) {
    state_->callback = std::move(callback);
  }

  ~LoopTimer() override {
    cancel_schedule();
    if (!state_->is_running) state_->callback = nullptr;
  }

  void start_after(Duration delay) override {
    cancel_schedule();
    if (delay > 0ns) {
      state_->schedule = Schedule::kDeadline;
      deadline_key_ = {read_boot_clock() + std::min(delay, kMaxDelay), ++loop_.schedule_count_};
      loop_.deadlines_.emplace(deadline_key_, state_.get());
      return;
    }
    state_->schedule = Schedule::kImmediate;
    if (!std::exchange(state_->is_queued, true)) queue_.push_back(state_);
  }
  void cancel_schedule() override {
    if (std::exchange(state_->schedule, Schedule::kNone) == Schedule::kDeadline)
      loop_.deadlines_.erase(deadline_key_);
  }
  [[nodiscard]] bool is_scheduled() const override { return state_->schedule != Schedule::kNone; }

 private:
  using Schedule = TimerState::Schedule;

  LoopThread& loop_;
  TimerQueue& queue_;
  std::shared_ptr<TimerState> state_ = std::make_shared<TimerState>();
  std::pair<TimePoint, uint64_t> deadline_key_;
};

LoopThread::LoopThread(std::string name)
    : name_(std::move(name)),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      wake_event_(::eventfd(0, EFD_CLOEXEC)),
      deadline_timer_(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)) {
  // Each write and each expiry is a new edge, so neither descriptor is ever read.
  REDOGUARD_CHECK(change_watch(EPOLL_CTL_ADD, wake_event_, EPOLLIN | EPOLLET, nullptr) &&
                      change_watch(EPOLL_CTL_ADD, deadline_timer_, EPOLLIN | EPOLLET, nullptr),
                  "cannot create loop={}: errno={}", name_, errno);
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  random_generator_.seed(seed);
}

void LoopThread::post_task(std::function<void()> task) {
  {
    const std::lock_guard lock(task_mutex_);
    if (is_discarding_) return;
    posted_tasks_.push_back(std::move(task));
    has_posted_tasks_.store(true, std::memory_order_relaxed);
    if (!std::exchange(is_blocking_, false)) return;
  }
  ::eventfd_write(wake_event_.get_number(), 1);
}

WallTime LoopThread::get_wall_time() const {
  return std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
}

void LoopThread::record_commit_activity() { BusyPoller::record_commit_activity(); }

std::unique_ptr<Timer> LoopThread::create_timer(std::function<void()> callback) {
  return std::make_unique<LoopTimer>(*this, immediate_timers_, std::move(callback));
}

std::unique_ptr<Timer> LoopThread::create_output_timer(std::function<void()> callback) {
  return std::make_unique<LoopTimer>(*this, output_timers_, std::move(callback));
}

bool LoopThread::change_watch(int operation, const OwnedDescriptor& descriptor, uint32_t events,
                              DescriptorWatcher* watcher) {
  for (epoll_event& event : events_) {
    if (operation == EPOLL_CTL_DEL && event.data.ptr == watcher) event.data.ptr = nullptr;
  }
  epoll_event event{events, {watcher}};
  return ::epoll_ctl(epoll_.get_number(), operation, descriptor.get_number(), &event) == 0;
}

void LoopThread::run_loop() {
  BusyPoller poller = set_up_thread(name_);
  pthread_getcpuclockid(pthread_self(), &cpu_clock_);
  thread_id_ = gettid();
  while (!is_stopping_) {
    poller.wait_for_event([this] { return collect_events(false); }, [this] { collect_events(true); });
    // A timeout that expires during this iteration waits until the sockets have been read again.
    const TimePoint start_time = get_time();
    for (const epoll_event& event : events_) {
      if (event.data.ptr != nullptr)
        static_cast<DescriptorWatcher*>(event.data.ptr)->process_events(event.events);
    }
    run_tasks();
    run_expired_timers(start_time);
    run_timers(immediate_timers_);
    run_timers(output_timers_);
  }
}

bool LoopThread::collect_events(bool may_block) {
  bool has_work = has_posted_tasks_.load(std::memory_order_relaxed) || !immediate_timers_.empty() ||
                  !output_timers_.empty() ||
                  (!deadlines_.empty() && deadlines_.begin()->first.first <= get_time());
  if (may_block && !has_work) {
    arm_deadline_timer();
    const std::lock_guard lock(task_mutex_);
    has_work = !posted_tasks_.empty();
    is_blocking_ = !has_work;
  }
  const bool is_blocking = may_block && !has_work;
  // A resumed process gets EINTR, and must read its sockets before it runs the expired timers.
  const auto event_count = TEMP_FAILURE_RETRY(
      ::epoll_wait(epoll_.get_number(), event_buffer_.data(), kMaxEventCount, is_blocking ? -1 : 0));
  REDOGUARD_CHECK(event_count >= 0, "errno={}", errno);
  events_ = std::span(event_buffer_).first(event_count);
  if (is_blocking) {
    const std::lock_guard lock(task_mutex_);
    is_blocking_ = false;
  }
  return has_work || event_count > 0;
}

// A deadline that was postponed or cancelled causes at most one needless iteration, and no system call.
void LoopThread::arm_deadline_timer() {
  if (deadlines_.empty()) return;
  const TimePoint deadline = deadlines_.begin()->first.first;
  if (armed_deadline_ <= deadline && armed_deadline_ > get_time()) return;
  armed_deadline_ = deadline;
  const Duration time = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {time / 1s, time % 1s / 1ns}};
  REDOGUARD_CHECK(::timerfd_settime(deadline_timer_.get_number(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

void LoopThread::run_tasks() {
  if (!has_posted_tasks_.load(std::memory_order_relaxed)) return;
  {
    const std::lock_guard lock(task_mutex_);
    running_tasks_.swap(posted_tasks_);
    has_posted_tasks_.store(false, std::memory_order_relaxed);
  }
  for (std::function<void()>& task : running_tasks_) std::exchange(task, nullptr)();
  running_tasks_.clear();
}

void LoopThread::run_expired_timers(TimePoint now) {
  while (!deadlines_.empty() && deadlines_.begin()->first.first <= now)
    deadlines_.extract(deadlines_.begin()).mapped()->shared_from_this()->run_callback();
}

void LoopThread::run_timers(TimerQueue& timers) {
  running_timers_.swap(timers);
  for (const auto& timer : running_timers_) {
    timer->is_queued = false;
    if (timer->schedule == TimerState::Schedule::kImmediate) timer->run_callback();
  }
  running_timers_.clear();
}

std::optional<Duration> LoopThread::get_cpu_time_if_runnable() const {
  if (thread_id_ == 0) return Duration::zero();
  // proc_pid_stat(5): the state follows the thread's name, which is in parentheses. D is the state of a
  // thread that waits for mmap_lock, for memory compaction or for the hypervisor to supply a page.
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id_.load())), line);
  const Duration cpu_time = read_clock(cpu_clock_);
  if (line.find(") R ") != std::string::npos) return cpu_time;
  if (line.find(") D ") == std::string::npos) return std::nullopt;
  if (memory_wait_start_.first != cpu_time) memory_wait_start_ = {cpu_time, get_time()};
  if (get_time() - memory_wait_start_.second > failure_timing::kMemoryWaitTimeout) return std::nullopt;
  return cpu_time;
}

void LoopThread::start_thread() { thread_ = std::thread(&LoopThread::run_loop, this); }

void LoopThread::stop_thread() {
  if (!thread_.joinable()) return;
  post_task([this] { is_stopping_ = true; });
  thread_.join();
}

void LoopThread::discard_tasks() {
  {
    const std::lock_guard lock(task_mutex_);
    is_discarding_ = true;
    running_tasks_.swap(posted_tasks_);
  }
  running_tasks_.clear();
}

}  // namespace redoguard
