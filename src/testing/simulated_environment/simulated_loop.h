#pragma once

#include "common/runtime/runtime.h"
#include "testing/simulated_environment/scheduler.h"

namespace redoguard {

class SimulatedProcess;

// One thread of a SimulatedProcess. An iteration runs the ready tasks, then the timers with delay 0, then
// writes its output, and keeps the thread busy for a random time.
class SimulatedLoop final : public EventLoop {
 public:
  SimulatedLoop(SimulatedProcess& process, std::string name);

  [[nodiscard]] SimulatedProcess& get_process() const { return process_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  // For scheduler events: like post_task, but runs `task` inside this call if the thread is idle.
  void deliver_task(std::function<void()> task);
  // `task` runs at the end of the current or next iteration, unless the process ends first.
  void defer_output(std::function<void()> task);
  // Schedules an iteration if there is work.
  void wake_up();
  void discard_tasks();
  // No iteration starts for this long, while the other threads of the process go on.
  void stall_thread(Duration duration) {
    busy_until_ = std::max(busy_until_, scheduler_.get_time() + duration);
  }
  // While the count is positive, no iteration starts.
  void change_stall_count(int difference) {
    stall_count_ += difference;
    wake_up();
  }

  void post_task(std::function<void()> task) override;
  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] uint64_t generate_random() override { return scheduler_.generate_random(); }
  [[nodiscard]] std::unique_ptr<Timer> create_timer(std::function<void()> callback) override;
  [[nodiscard]] std::unique_ptr<Connection> open_connection(const Address& address) override;
  [[nodiscard]] std::unique_ptr<Listener> listen_for_service(
      Service service, std::function<void(std::unique_ptr<Connection>)> on_accept) override;

 private:
  class SimulatedTimer;
  using TaskList = std::vector<std::function<void()>>;

  void run_iteration();
  void run_tasks(TaskList& tasks);

  SimulatedProcess& process_;
  Scheduler& scheduler_;
  std::string name_;
  TaskList ready_tasks_;
  TaskList immediate_timers_;
  TaskList output_tasks_;
  TaskList running_tasks_;
  bool is_awake_ = false;  // An iteration is running or scheduled.
  Duration busy_until_{};
  int stall_count_ = 0;
};

}  // namespace redoguard
