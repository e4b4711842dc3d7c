#include "platform/io/time_slice_monitor.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "common/base/thread_setup.h"

namespace redoguard {
namespace {

constexpr Duration kSliceSampleInterval = 250ms;
// Threads start rarely, and listing them costs more than a sample.
constexpr uint32_t kSamplesPerThreadListing = 8;
// At the highest commit rate a thread waits for up to a fifth of the time, and on one core for over half.
constexpr int kStarvationWaitDivisor = 3;
// Of all threads together, in cores. A process that shares a core with a whole cluster stays below it, also
// before its own threads wait.
constexpr double kMinShortSliceUtilization = 0.6;

// The first version of `struct sched_attr`, which glibc 2.36 does not declare. See sched_setattr(2).
struct SchedulingAttributes {
  uint32_t size = 0;
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

// 0 for a thread outside the commit path. A session thread handles a whole batch within its slice.
Duration get_short_time_slice(std::string_view thread_name) {
  if (thread_name.starts_with("session-")) return 500us;
  const bool is_on_commit_path = thread_name == "log" || thread_name == "writer" ||
                                 thread_name == "storage" || thread_name == "durable-write" ||
                                 thread_name.starts_with("shipping-");
  return is_on_commit_path ? 100us : 0us;
}

// The short slice of each thread of the commit path.
std::map<pid_t, Duration> list_commit_path_threads() {
  std::map<pid_t, Duration> slices;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; !error && entry != end;
       entry.increment(error)) {
    std::string name;
    std::getline(std::ifstream(entry->path() / "comm"), name);
    const Duration slice = get_short_time_slice(name);
    if (pid_t thread_id = 0; slice != 0us && absl::SimpleAtoi(entry->path().filename().string(), &thread_id))
      slices[thread_id] = slice;
  }
  return slices;
}

// Omits the threads that have ended.
std::map<pid_t, ThreadTimes> read_thread_times(const std::map<pid_t, Duration>& threads) {
  std::map<pid_t, ThreadTimes> thread_times;
  for (const auto& [thread_id, slice] : threads) {
    std::ifstream file(fmt::format("/proc/self/task/{}/schedstat", thread_id));
    int64_t run_time_ns = 0;
    int64_t wait_time_ns = 0;
    if (file >> run_time_ns >> wait_time_ns)
      thread_times[thread_id] = {Duration(run_time_ns), Duration(wait_time_ns)};
  }
  return thread_times;
}

// A `slice` of 0 is the kernel's default. An operator's real-time or batch policy stays unchanged.
void set_time_slice(pid_t thread_id, Duration slice) {
  SchedulingAttributes attributes;
  if (::syscall(SYS_sched_getattr, thread_id, &attributes, sizeof(attributes), 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = slice / 1ns;
  ::syscall(SYS_sched_setattr, thread_id, &attributes, 0);  // A refusal costs only latency.
}

void run_time_slice_monitor(const std::stop_token& stop_token) {
  set_up_thread("time-slices");
  TimeSlicePolicy policy;
  std::map<pid_t, Duration> short_slices;
  std::map<pid_t, Duration> current_slices;
  std::mutex mutex;
  std::condition_variable_any stop_condition;
  std::unique_lock lock(mutex);
  const auto is_stopped = [&] { return stop_token.stop_requested(); };
  for (uint32_t sample_count = 0;
       !stop_condition.wait_for(lock, stop_token, kSliceSampleInterval, is_stopped); ++sample_count) {
    if (sample_count % kSamplesPerThreadListing == 0) short_slices = list_commit_path_threads();
    const std::map<pid_t, ThreadTimes> thread_times = read_thread_times(short_slices);
    const bool uses_short_slices = policy.record_sample(TimePoint::clock::now(), thread_times);
    for (const auto& [thread_id, times] : thread_times) {
      const Duration slice = uses_short_slices ? short_slices[thread_id] : 0us;
      if (std::exchange(current_slices[thread_id], slice) != slice) set_time_slice(thread_id, slice);
    }
  }
}

}  // namespace

bool TimeSlicePolicy::record_sample(TimePoint now, std::map<pid_t, ThreadTimes> thread_times) {
  // Nothing is known about the time before the first sample.
  if (thread_times_.empty()) starvation_time_ = now;
  const Duration elapsed_time = now - std::exchange(sample_time_, now);
  Duration run_time{};
  for (const auto& [thread_id, times] : thread_times) {
    const auto previous = thread_times_.find(thread_id);
    if (previous == thread_times_.end()) continue;
    run_time += times.run_time - previous->second.run_time;
    if (times.wait_time - previous->second.wait_time > elapsed_time / kStarvationWaitDivisor)
      starvation_time_ = now;
  }
  thread_times_ = std::move(thread_times);
  return now - starvation_time_ >= kRecoveryDuration && run_time >= kMinShortSliceUtilization * elapsed_time;
}

std::jthread start_time_slice_monitor() { return std::jthread(run_time_slice_monitor); }

}  // namespace redoguard
