#pragma once

#include <list>

#include "testing/simulated_environment/network.h"
#include "testing/simulated_environment/simulated_loop.h"

namespace redoguard {

class Environment;

// The wall time at simulated time 0.
inline constexpr WallTime kWallClockStart{1'800'000'000s};

// Thrown by terminate_process to unwind to the loop.
struct ProcessTermination {};

// One run of a process. It is started from its creation, and stays valid until the Environment is destroyed.
// A restart is a new SimulatedProcess with the same Host.
class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(Environment& environment, Host host);

  [[nodiscard]] EventLoop& create_loop(const std::string& name) override;
  [[noreturn]] void terminate_process(const std::string& reason) override;

  // Nothing runs afterwards, and the owner may destroy the components. Peers see their connections close.
  void crash_process();
  void pause_process() { is_paused_ = true; }
  void resume_process();
  // Of the monotonic clock, which does not jump. Timers that have started keep their simulated times.
  void set_clock_rate(double rate);
  // `handler` runs as its own event after terminate_process.
  void handle_termination(std::function<void(const std::string& reason)> handler) {
    termination_handler_ = std::move(handler);
  }

  [[nodiscard]] std::list<SimulatedLoop>& get_loops() { return loops_; }
  [[nodiscard]] bool is_alive() const { return is_alive_; }
  [[nodiscard]] bool is_running() const { return is_alive_ && !is_paused_; }
  // The argument of terminate_process; empty if it was not called.
  [[nodiscard]] const std::string& get_termination_reason() const { return termination_reason_; }
  [[nodiscard]] const Host& get_host() const { return host_; }
  [[nodiscard]] Environment& get_environment() const { return environment_; }
  [[nodiscard]] TimePoint get_time() const;
  [[nodiscard]] WallTime get_wall_time() const;
  // The time in which the monotonic clock advances by at least `duration`.
  [[nodiscard]] Duration to_simulated_duration(Duration duration) const;

 private:
  void stop_process();

  Environment& environment_;
  Host host_;
  std::list<SimulatedLoop> loops_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  Duration clock_offset_;
  double clock_rate_;
  const Duration& wall_clock_offset_;
  std::string termination_reason_;
  std::function<void(const std::string&)> termination_handler_;
};

}  // namespace redoguard
