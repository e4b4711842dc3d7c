#include "common/protocol/loop_monitor.h"

#include <spdlog/spdlog.h>

#include "common/protocol/failure_timing.h"

namespace redoguard {

using failure_timing::kLoopCheckInterval;
using failure_timing::kLoopStallTimeout;

LoopMonitor::Subject::Subject(MonitoredLoop monitored_loop, TimePoint now)
    : monitored(std::move(monitored_loop)), detector(kLoopStallTimeout, 2 * kLoopCheckInterval, now) {}

LoopMonitor::LoopMonitor(EventLoop& loop, const std::vector<MonitoredLoop>& monitored_loops,
                         std::function<void()> on_change)
    : loop_(loop), on_change_(std::move(on_change)), timer_(loop.create_timer([this] { check_loops(); })) {
  for (const MonitoredLoop& monitored : monitored_loops) subjects_.emplace_back(monitored, loop.get_time());
  timer_->start_after(kLoopCheckInterval);
}

Duration LoopMonitor::get_stall_time(std::string_view name_prefix) const {
  for (const Subject& subject : subjects_) {
    if (subject.has_stalled && subject.monitored.name.starts_with(name_prefix))
      return subject.detector.get_silence();
  }
  return {};
}

void LoopMonitor::check_loops() {
  timer_->start_after(kLoopCheckInterval);
  std::string_view stalled_loop_name;
  const bool has_starved_loop = std::ranges::any_of(subjects_, &Subject::is_starved);
  for (Subject& subject : subjects_) {
    subject.has_stalled = check_loop(subject, has_starved_loop);
    if (subject.has_stalled) stalled_loop_name = subject.monitored.name;
  }
  if (stalled_loop_name == stalled_loop_name_) return;
  if (stalled_loop_name.empty()) {
    spdlog::info("the stalled loop advances again: loop={}", stalled_loop_name_);
  } else {
    spdlog::error("a loop has stalled: loop={} timeout_ms={}", stalled_loop_name, kLoopStallTimeout / 1ms);
  }
  stalled_loop_name_ = stalled_loop_name;
  on_change_();
}

bool LoopMonitor::check_loop(Subject& subject, bool has_starved_loop) {
  EventLoop& monitored_loop = *subject.monitored.loop;
  const TimePoint now = loop_.get_time();
  // Read before is_probe_pending, so that a task that ends during this check keeps its allowance.
  const auto bulk_mebibytes = static_cast<int64_t>(monitored_loop.get_bulk_work_size() / kMebibyte);
  if (!subject.is_probe_pending.exchange(true)) {
    subject.detector.record_progress(now);
    subject.cpu_time.reset();
    subject.is_starved = false;
    monitored_loop.post_task([&subject] {
      subject.is_probe_pending = false;
      subject.monitored.loop->clear_bulk_work();
    });
    return false;
  }
  const std::optional<Duration> cpu_time = monitored_loop.get_cpu_time_if_runnable();
  if (cpu_time) {
    subject.detector.advance_timeout(now, *cpu_time - subject.cpu_time.value_or(*cpu_time));
  } else {
    subject.detector.advance_timeout(now, has_starved_loop ? 0s : Duration::max());
  }
  subject.is_starved = cpu_time && cpu_time == subject.cpu_time;
  subject.cpu_time = cpu_time;
  return subject.detector.get_silence() >=
         kLoopStallTimeout + bulk_mebibytes * failure_timing::kBulkWorkTimePerMebibyte;
}

}  // namespace redoguard
