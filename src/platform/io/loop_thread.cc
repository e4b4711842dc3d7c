#include "platform/io/loop_thread.h"

#include <fmt/format.h>
#include <unistd.h>

#include <asio/basic_waitable_timer.hpp>
#include <asio/post.hpp>
#include <fstream>

#include "platform/io/context_thread.h"

namespace redoguard {
namespace {

constexpr Duration kLoadSampleInterval = 10ms;
constexpr double kBusyUtilization = 0.35;
constexpr Duration kMaxDelay = 24h * 365;

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

TimePoint BootClock::now() { return TimePoint(read_clock(CLOCK_BOOTTIME)); }

// Postponing or cancelling a schedule leaves the asio timer alone, so neither makes a system call.
struct LoopThread::TimerState : std::enable_shared_from_this<TimerState> {
  enum class Schedule : uint8_t { kNone, kImmediate, kDeadline };

  TimerState(asio::io_context& context, std::function<void()> timer_callback, bool is_output_timer)
      : timer(context), callback(std::move(timer_callback)), is_output(is_output_timer) {}

  void wait_for_deadline() {
    if (armed_deadline <= deadline) return;
    armed_deadline = deadline;
    timer.expires_at(deadline);
    timer.async_wait([self = shared_from_this()](std::error_code error) {
      if (error) return;
      self->armed_deadline = TimePoint::max();
      if (self->schedule != Schedule::kDeadline) return;
      if (self->deadline > BootClock::now()) return self->wait_for_deadline();
      self->run_callback();
    });
  }

  void run_callback() {
    schedule = Schedule::kNone;
    is_running = true;
    callback();
    is_running = false;
  }

  asio::basic_waitable_timer<BootClock, asio::wait_traits<BootClock>, asio::io_context::executor_type> timer;
  std::function<void()> callback;
  const bool is_output;
  Schedule schedule = Schedule::kNone;
  bool is_queued = false;
  bool is_running = false;
  TimePoint deadline;
  TimePoint armed_deadline = TimePoint::max();
};

class LoopThread::LoopTimer final : public Timer {
 public:
  LoopTimer(LoopThread& loop, std::function<void()> callback, bool is_output)
      : loop_(loop), state_(std::make_shared<TimerState>(loop.context_, std::move(callback), is_output)) {}

  ~LoopTimer() override {
    cancel_schedule();
    state_->timer.cancel();
    if (!state_->is_running) state_->callback = nullptr;
  }

  void start_after(Duration delay) override {
    if (delay > 0ns) {
      state_->schedule = TimerState::Schedule::kDeadline;
      state_->deadline = BootClock::now() + std::min(delay, kMaxDelay);
      return state_->wait_for_deadline();
    }
    state_->schedule = TimerState::Schedule::kImmediate;
    if (!std::exchange(state_->is_queued, true)) loop_.enqueue_timer(state_);
  }
  void cancel_schedule() override { state_->schedule = TimerState::Schedule::kNone; }
  [[nodiscard]] bool is_scheduled() const override { return state_->schedule != TimerState::Schedule::kNone; }

 private:
  LoopThread& loop_;
  std::shared_ptr<TimerState> state_;
};

LoopThread::LoopThread(std::string name) : name_(std::move(name)) {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device(), device(), device(), device(), device()};
  random_generator_.seed(seed);
}

void LoopThread::post_task(std::function<void()> task) {
  {
    const std::lock_guard lock(task_mutex_);
    if (is_discarding_) return;
    posted_tasks_.push_back(std::move(task));
    if (posted_tasks_.size() > 1) return;
  }
  asio::post(context_, [this] { run_tasks(); });
}

void LoopThread::run_tasks() {
  {
    const std::lock_guard lock(task_mutex_);
    running_tasks_.swap(posted_tasks_);
  }
  for (std::function<void()>& task : running_tasks_) std::exchange(task, nullptr)();
  running_tasks_.clear();
}

WallTime LoopThread::get_wall_time() const {
  return std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
}

void LoopThread::record_commit_activity() {
  BusyPoller::record_commit_activity();
  commit_time_.store(get_time(), std::memory_order_relaxed);
}

bool LoopThread::has_commit_activity() const {
  return get_time() - commit_time_.load(std::memory_order_relaxed) < BusyPoller::kCommitPollTime;
}

std::unique_ptr<Timer> LoopThread::create_timer(std::function<void()> callback) {
  return std::make_unique<LoopTimer>(*this, std::move(callback), false);
}

std::unique_ptr<Timer> LoopThread::create_output_timer(std::function<void()> callback) {
  return std::make_unique<LoopTimer>(*this, std::move(callback), true);
}

void LoopThread::enqueue_timer(std::shared_ptr<TimerState> timer) {
  TimerQueue& queue = timer->is_output ? output_timers_ : immediate_timers_;
  queue.push_back(std::move(timer));
  if (!std::exchange(is_finish_posted_, true)) asio::post(context_, [this] { finish_iteration(); });
}

void LoopThread::run_timers(TimerQueue& timers) {
  running_timers_.swap(timers);
  for (const auto& timer : running_timers_) {
    timer->is_queued = false;
    if (timer->schedule == TimerState::Schedule::kImmediate) timer->run_callback();
  }
  running_timers_.clear();
}

void LoopThread::finish_iteration() {
  run_timers(immediate_timers_);
  run_timers(output_timers_);
  is_finish_posted_ = !immediate_timers_.empty() || !output_timers_.empty();
  if (is_finish_posted_) asio::post(context_, [this] { finish_iteration(); });
}

bool LoopThread::is_busy() {
  const TimePoint now = BootClock::now();
  if (now - load_sample_time_ >= kLoadSampleInterval) {
    const Duration cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    is_busy_ = cpu_time - load_sample_cpu_time_ > (now - load_sample_time_) * kBusyUtilization;
    load_sample_time_ = now;
    load_sample_cpu_time_ = cpu_time;
  }
  return is_busy_;
}

std::optional<Duration> LoopThread::get_cpu_time_if_runnable() const {
  if (thread_id_ == 0) return Duration::zero();
  // proc_pid_stat(5): the state follows the thread's name, which is in parentheses.
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/self/task/{}/stat", thread_id_.load())), line);
  if (line.find(") R ") == std::string::npos) return std::nullopt;
  return read_clock(cpu_clock_);
}

void LoopThread::start_thread() {
  asio::post(context_, [this] {
    pthread_getcpuclockid(pthread_self(), &cpu_clock_);
    thread_id_ = gettid();
  });
  thread_ = start_context_thread(context_, name_);
}

void LoopThread::stop_thread() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

void LoopThread::discard_handlers() {
  {
    const std::lock_guard lock(task_mutex_);
    is_discarding_ = true;
    running_tasks_.swap(posted_tasks_);
  }
  running_tasks_.clear();
  immediate_timers_.clear();
  output_timers_.clear();
  context_.shutdown();
}

}  // namespace redoguard
