#include "common/protocol/loop_monitor.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

// A loop that runs its tasks only on request.
class ManualLoop final : public EventLoop {
 public:
  void run_tasks() {
    for (const auto& task : std::exchange(tasks_, {})) task();
  }
  void add_cpu_time(Duration duration) { cpu_time_ = cpu_time_.value_or(0s) + duration; }

  void post_task(std::function<void()> task) override { tasks_.push_back(std::move(task)); }
  [[nodiscard]] std::optional<Duration> get_cpu_time_if_runnable() const override { return cpu_time_; }
  [[nodiscard]] TimePoint get_time() const override { return {}; }
  [[nodiscard]] WallTime get_wall_time() const override { return {}; }
  uint64_t generate_random() override { return 0; }
  std::unique_ptr<Timer> create_timer(std::function<void()> /*callback*/) override { return nullptr; }
  std::unique_ptr<Connection> open_connection(const Address& /*address*/) override { return nullptr; }
  std::unique_ptr<Listener> listen_for_service(
      Service /*service*/, std::function<void(std::unique_ptr<Connection>)> /*on_accept*/) override {
    return nullptr;
  }

 private:
  std::vector<std::function<void()>> tasks_;
  std::optional<Duration> cpu_time_;
};

class LoopMonitorTest : public testing::Test {
 protected:
  // The monitored loop is runnable throughout, and gets `cpu_percent` of a core.
  void run_busy_loop(Duration duration, int cpu_percent) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      loop_.add_cpu_time(cpu_percent * 100us);
      scheduler_.run_for(10ms);
    }
  }

  Environment environment_{1};
  Scheduler& scheduler_ = environment_.get_scheduler();
  SimulatedProcess& process_ = environment_.create_process({"a", {1}});
  ManualLoop loop_;
  LoopMonitor monitor_{process_.create_loop("agent"), {{"writer", &loop_}}, [] {}};
};

TEST_F(LoopMonitorTest, ReportsABlockedLoopUntilItRuns) {
  scheduler_.run_for(600ms);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "");
  scheduler_.run_for(300ms);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "writer");
  loop_.run_tasks();
  scheduler_.run_for(150ms);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "");
}

TEST_F(LoopMonitorTest, CountsOnlyTheCpuTimeOfARunnableLoop) {
  run_busy_loop(10s, 2);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "");
  run_busy_loop(600ms, 100);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "writer");
}

TEST_F(LoopMonitorTest, ExcusesABlockedLoopOnlyWhileAnotherIsStarved) {
  ManualLoop blocked_loop;
  const LoopMonitor monitor(process_.create_loop("monitor"), {{"apply", &blocked_loop}, {"apply-1", &loop_}},
                            [] {});
  run_busy_loop(10s, 0);
  EXPECT_EQ(monitor.get_stalled_loop_name(), "");
  run_busy_loop(1s, 2);
  EXPECT_EQ(monitor.get_stalled_loop_name(), "apply");
}

TEST_F(LoopMonitorTest, IgnoresAPauseOfTheWholeProcess) {
  scheduler_.run_for(150ms);
  process_.pause_process();
  scheduler_.run_for(10s);
  process_.resume_process();
  scheduler_.run_for(150ms);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "");
}

TEST_F(LoopMonitorTest, BulkWorkExtendsTheTimeoutOfOneTask) {
  loop_.announce_bulk_work(kGibibyte);
  run_busy_loop(4s, 100);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "");
  loop_.run_tasks();
  run_busy_loop(1100ms, 100);
  EXPECT_EQ(monitor_.get_stalled_loop_name(), "writer");
}

}  // namespace
}  // namespace redoguard
