#pragma once

#include <cstddef>
#include <utility>

namespace redoguard::sql {

// Adds up the work of one statement and reports it about every 10 microseconds, so that no statement keeps
// its thread from other work or from a cancellation. A cost of 1 is about a nanosecond, or one byte.
class WorkMeter {
 public:
  static constexpr size_t kOperandCost = 8;
  static constexpr size_t kRowCost = 64;

  virtual ~WorkMeter() = default;
  // May block, and may throw to end the statement.
  void add_cost(size_t cost) {
    pending_cost_ += cost;
    if (pending_cost_ >= kReportedUnitCount * kUnitCost)
      report_work(std::exchange(pending_cost_, 0) / kUnitCost);
  }

 private:
  static constexpr size_t kUnitCost = 256;
  static constexpr size_t kReportedUnitCount = 32;

  // The units are those of RunControl::count_work.
  virtual void report_work(size_t unit_count) = 0;

  size_t pending_cost_ = 0;
};

}  // namespace redoguard::sql
