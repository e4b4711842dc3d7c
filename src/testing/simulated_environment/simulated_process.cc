#include "testing/simulated_environment/simulated_process.h"

#include "testing/simulated_environment/environment.h"

namespace redoguard {

SimulatedProcess::SimulatedProcess(Environment& environment, Host host)
    : environment_(environment),
      host_(std::move(host)),
      clock_offset_(environment.get_scheduler().draw_duration(1min, 1000h)),
      clock_rate_(environment.draw_clock_rate()),
      wall_clock_offset_(environment.get_wall_clock_offset(host_)) {}

EventLoop& SimulatedProcess::create_loop(const std::string& name) { return loops_.emplace_back(*this, name); }

void SimulatedProcess::terminate_process(const std::string& reason) {
  termination_reason_ = reason;
  stop_process();
  environment_.get_scheduler().schedule_after(0ns, [this] {
    crash_process();
    if (termination_handler_) termination_handler_(termination_reason_);
  });
  throw ProcessTermination{};
}

void SimulatedProcess::crash_process() {
  stop_process();
  for (SimulatedLoop& loop : loops_) loop.discard_tasks();
}

void SimulatedProcess::stop_process() {
  if (std::exchange(is_alive_, false)) environment_.get_network().close_process(*this);
}

void SimulatedProcess::resume_process() {
  is_paused_ = false;
  for (SimulatedLoop& loop : loops_) loop.wake_up();
}

void SimulatedProcess::set_clock_rate(double rate) {
  const TimePoint time = get_time();
  clock_rate_ = rate;
  clock_offset_ += time - get_time();
}

TimePoint SimulatedProcess::get_time() const {
  return TimePoint(std::chrono::floor<Duration>(environment_.get_scheduler().get_time() * clock_rate_) +
                   clock_offset_);
}

Duration SimulatedProcess::to_simulated_duration(Duration duration) const {
  return clock_rate_ == 1
             ? duration
             : std::chrono::ceil<Duration>(std::min<Duration>(duration, 8760h) / clock_rate_) + 1ns;
}

WallTime SimulatedProcess::get_wall_time() const {
  return kWallClockStart +
         std::chrono::floor<WallTime::duration>(environment_.get_scheduler().get_time() + wall_clock_offset_);
}

}  // namespace redoguard
