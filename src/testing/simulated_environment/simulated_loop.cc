#include "testing/simulated_environment/simulated_loop.h"

#include "testing/simulated_environment/environment.h"

namespace redoguard {

class SimulatedLoop::SimulatedTimer final : public Timer {
 public:
  SimulatedTimer(SimulatedLoop& loop, std::function<void()> callback)
      : loop_(loop), state_(std::make_shared<State>(State{std::move(callback)})) {}
  ~SimulatedTimer() override { cancel_schedule(); }

  void start_after(Duration delay) override {
    state_->is_scheduled = true;
    std::function<void()> task = [weak_state = std::weak_ptr(state_), generation = ++state_->generation] {
      const std::shared_ptr<State> state = weak_state.lock();
      if (!state || state->generation != generation) return;
      state->is_scheduled = false;
      state->callback();
    };
    if (delay <= 0ns) {
      loop_.immediate_timers_.push_back(std::move(task));
      return loop_.wake_up();
    }
    loop_.scheduler_.schedule_after(
        loop_.process_.to_simulated_duration(delay),
        [&loop = loop_, task = std::move(task)]() mutable { loop.deliver_task(std::move(task)); });
  }

  void cancel_schedule() override {
    state_->is_scheduled = false;
    ++state_->generation;
  }

  [[nodiscard]] bool is_scheduled() const override { return state_->is_scheduled; }

 private:
  struct State {
    std::function<void()> callback;
    uint64_t generation = 0;
    bool is_scheduled = false;
  };

  SimulatedLoop& loop_;
  std::shared_ptr<State> state_;
};

SimulatedLoop::SimulatedLoop(SimulatedProcess& process, std::string name)
    : process_(process), scheduler_(process.get_environment().get_scheduler()), name_(std::move(name)) {}

void SimulatedLoop::deliver_task(std::function<void()> task) {
  if (!process_.is_alive()) return;
  ready_tasks_.push_back(std::move(task));
  if (is_awake_ || scheduler_.get_time() < busy_until_) return wake_up();
  run_iteration();
}

void SimulatedLoop::post_task(std::function<void()> task) {
  if (!process_.is_alive()) return;
  ready_tasks_.push_back(std::move(task));
  wake_up();
}

void SimulatedLoop::defer_output(std::function<void()> task) {
  output_tasks_.push_back(std::move(task));
  wake_up();
}

void SimulatedLoop::wake_up() {
  if (is_awake_ || stall_count_ != 0 || !process_.is_running()) return;
  if (ready_tasks_.empty() && immediate_timers_.empty() && output_tasks_.empty()) return;
  is_awake_ = true;
  const Duration busy_time = std::max<Duration>(busy_until_ - scheduler_.get_time(), 0ns);
  scheduler_.schedule_after(busy_time + scheduler_.draw_duration(1us, 10us), [this] { run_iteration(); });
}

void SimulatedLoop::discard_tasks() {
  for (TaskList* tasks : {&ready_tasks_, &immediate_timers_, &output_tasks_, &running_tasks_}) {
    std::exchange(*tasks, {}).clear();
  }
}

void SimulatedLoop::run_iteration() {
  is_awake_ = stall_count_ == 0 && process_.is_running();
  if (!is_awake_) return;
  Environment& environment = process_.get_environment();
  environment.set_current_loop(this);
  try {
    run_tasks(ready_tasks_);
    run_tasks(immediate_timers_);
    run_tasks(output_tasks_);
  } catch (const ProcessTermination&) {
    running_tasks_.clear();
  }
  environment.set_current_loop(nullptr);
  busy_until_ = std::max(busy_until_, scheduler_.get_time() + environment.draw_iteration_time());
  is_awake_ = false;
  wake_up();
}

void SimulatedLoop::run_tasks(TaskList& tasks) {
  running_tasks_.swap(tasks);
  for (std::function<void()>& task : running_tasks_) {
    if (process_.is_alive()) std::exchange(task, nullptr)();
  }
  running_tasks_.clear();
}

TimePoint SimulatedLoop::get_time() const { return process_.get_time(); }

WallTime SimulatedLoop::get_wall_time() const { return process_.get_wall_time(); }

std::unique_ptr<Timer> SimulatedLoop::create_timer(std::function<void()> callback) {
  return std::make_unique<SimulatedTimer>(*this, std::move(callback));
}

std::unique_ptr<Connection> SimulatedLoop::open_connection(const Address& address) {
  return process_.get_environment().get_network().open_connection(*this, address);
}

std::unique_ptr<Listener> SimulatedLoop::listen_for_service(
    Service service, std::function<void(std::unique_ptr<Connection>)> on_accept) {
  return process_.get_environment().get_network().listen_for_service(*this, service, std::move(on_accept));
}

}  // namespace redoguard
