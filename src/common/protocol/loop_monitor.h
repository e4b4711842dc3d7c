#pragma once

#include <deque>

#include "common/runtime/failure_detector.h"
#include "common/runtime/runtime.h"

namespace redoguard {

// Finds a loop of this process that is blocked, or busy with one task for too long. A loop that only waits
// for a core or for memory has not stalled. While one does, no other counts as blocked, because it may wait
// for a mutex that the first one holds.
class LoopMonitor {
 public:
  // `on_change` runs on `loop` when the result of get_stalled_loop_name changes.
  LoopMonitor(EventLoop& loop, const std::vector<MonitoredLoop>& monitored_loops,
              std::function<void()> on_change);

  // Empty if all loops advance.
  [[nodiscard]] const std::string& get_stalled_loop_name() const { return stalled_loop_name_; }
  // How long a loop whose name starts with `name_prefix` has not advanced; 0 unless one has stalled.
  [[nodiscard]] Duration get_stall_time(std::string_view name_prefix) const;

 private:
  struct Subject {
    Subject(MonitoredLoop monitored_loop, TimePoint now);

    MonitoredLoop monitored;
    FailureDetector detector;
    std::optional<Duration> cpu_time;  // At the last check, if the loop was runnable with a pending probe.
    bool is_starved = false;           // It was so, and had got no CPU time since the check before.
    bool has_stalled = false;
    std::atomic<bool> is_probe_pending = false;
  };

  void check_loops();
  // Returns whether the loop has stalled.
  bool check_loop(Subject& subject, bool has_starved_loop);

  EventLoop& loop_;
  std::function<void()> on_change_;
  std::deque<Subject> subjects_;
  std::string stalled_loop_name_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
