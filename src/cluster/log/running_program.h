#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "cluster/log/program_task.h"
#include "common/protocol/failure_timing.h"

namespace redoguard {

// Lets the log find the program in which its writer has stalled.
class RunningProgram {
 public:
  // Early enough for the origin to hear of the program before the eviction.
  static constexpr Duration kReportDelay = failure_timing::kLoopStallTimeout / 2;

  // Writer. The result lives for one short run or one slice.
  [[nodiscard]] auto record_run(const TransactionId& id) {
    origin_.store(id.origin, std::memory_order_release);
    number_.store(id.number, std::memory_order_release);
    current_run_number_.store(++run_count_, std::memory_order_release);
    return absl::Cleanup([this] { current_run_number_.store(0, std::memory_order_release); });
  }

  // Log. The program whose run the calls of the last kReportDelay have all seen.
  [[nodiscard]] std::optional<TransactionId> find_stalled_program(TimePoint now) {
    const TransactionId id{origin_, number_};
    const uint64_t run_number = current_run_number_;
    if (std::exchange(observed_run_number_, run_number) != run_number) observation_start_time_ = now;
    if (run_number == 0 || now - observation_start_time_ < kReportDelay) return std::nullopt;
    return id;
  }

 private:
  std::atomic<InstanceId> origin_;
  std::atomic<uint64_t> number_ = 0;
  std::atomic<uint64_t> current_run_number_ = 0;  // 0 between runs.
  uint64_t run_count_ = 0;
  uint64_t observed_run_number_ = 0;
  TimePoint observation_start_time_;
};

}  // namespace redoguard
