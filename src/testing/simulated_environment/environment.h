#pragma once

#include "testing/simulated_environment/simulated_process.h"

namespace redoguard {

// A deterministic world of processes, threads and connections: equal seeds and equal calls give equal runs.
// Destroy the components of every process before the Environment, and do not run it afterwards unless those
// processes were crashed first.
class Environment {
 public:
  explicit Environment(uint64_t seed) : scheduler_(seed), network_(scheduler_) {}
  ~Environment() {
    for (SimulatedProcess& process : processes_) process.crash_process();
    scheduler_.discard_events();
  }
  Environment(const Environment&) = delete;
  Environment& operator=(const Environment&) = delete;

  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] SimulatedProcess& create_process(const Host& host) {
    return processes_.emplace_back(*this, host);
  }

  // One loop iteration in `period` takes up to `max_stall_time`, as if its thread had lost the processor.
  void set_thread_stalls(uint64_t period, Duration max_stall_time) {
    stall_period_ = period;
    max_stall_time_ = max_stall_time;
  }
  [[nodiscard]] Duration draw_iteration_time() {
    const bool is_stalled = stall_period_ != 0 && scheduler_.draw_below(stall_period_) == 0;
    return scheduler_.draw_duration(1us, is_stalled ? max_stall_time_ : 20us);
  }

  // The monotonic clock of each later process is exact, or fast or slow by one part in `divisor`.
  void set_clock_slew(int divisor) { clock_slew_divisor_ = divisor; }
  [[nodiscard]] double draw_clock_rate() {
    return clock_slew_divisor_ == 0 ? 1 : 1 + scheduler_.draw_element({-1.0, 0.0, 1.0}) / clock_slew_divisor_;
  }

  // Applies to every process of `host`. The reference stays valid.
  [[nodiscard]] Duration& get_wall_clock_offset(const Host& host) { return wall_clock_offsets_[host]; }

  // The loop whose iteration is running, if any.
  [[nodiscard]] const SimulatedLoop* get_current_loop() const { return current_loop_; }
  void set_current_loop(const SimulatedLoop* loop) { current_loop_ = loop; }

 private:
  Scheduler scheduler_;
  Network network_;
  std::map<Host, Duration> wall_clock_offsets_;
  std::list<SimulatedProcess> processes_;
  const SimulatedLoop* current_loop_ = nullptr;
  int clock_slew_divisor_ = 0;
  uint64_t stall_period_ = 0;
  Duration max_stall_time_{};
};

}  // namespace redoguard
