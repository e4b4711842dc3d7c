#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "common/base/coroutine_local.h"

namespace redoguard::sql {

// Adds up the work of one statement and reports it about every 10 microseconds, so that no statement keeps
// its thread from other work or from a cancellation. A cost of 1 is about a nanosecond, or one byte.
//
// A meter is a local variable. The innermost one of a coroutine is its current meter. Nested meters share one
// budget: each passes its unreported work to the outer one, and measures the stack from the outermost one.
class WorkMeter {
 public:
  static constexpr size_t kOperandCost = 8;
  static constexpr size_t kRowCost = 64;
  static constexpr size_t kUnitCost = 256;  // Of one unit of RunControl::count_work.
  // The rest of kRequiredStackSize is for the caller of the outermost meter, and for the nesting of one text.
  static constexpr size_t kMaxStackSize = size_t{512} << 10;

  WorkMeter()
      : outer_meter_(static_cast<WorkMeter*>(std::exchange(coroutine_local_pointer, this))),
        stack_address_(outer_meter_ != nullptr ? outer_meter_->stack_address_ : get_stack_address()) {}
  WorkMeter(const WorkMeter&) = delete;
  WorkMeter& operator=(const WorkMeter&) = delete;
  virtual ~WorkMeter() {
    coroutine_local_pointer = outer_meter_;
    if (outer_meter_ != nullptr) outer_meter_->add_deferred_cost(pending_cost_);
  }

  // nullptr if the caller does not share its thread.
  [[nodiscard]] static WorkMeter* find_current() { return static_cast<WorkMeter*>(coroutine_local_pointer); }

  // May block, and may throw to end the statement.
  void add_cost(size_t cost) {
    pending_cost_ += cost;
    if (pending_cost_ >= kReportedUnitCount * kUnitCost)
      report_work(std::exchange(pending_cost_, 0) / kUnitCost);
  }
  // Neither blocks nor throws; the next add_cost reports `cost`.
  void add_deferred_cost(size_t cost) { pending_cost_ += cost; }
  // Reports more work than any run may do without an interruption.
  void end_slice() { report_work(kSliceEndUnitCount); }
  // Lets the thread do its other work for a short time. May throw like add_cost.
  virtual void wait_for_poll_interval();
  // Throws 54001 if the caller uses more than kMaxStackSize. Each recursion that the size of one text does
  // not bound calls it.
  void check_stack_depth() const {
    if (stack_address_ > get_stack_address() + kMaxStackSize) throw_stack_exhausted();
  }

 private:
  static constexpr size_t kReportedUnitCount = 32;
  static constexpr size_t kSliceEndUnitCount = size_t{1} << 24;

  [[nodiscard]] static uintptr_t get_stack_address() {
    return reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  }
  [[noreturn]] static void throw_stack_exhausted();
  // The units are those of RunControl::count_work.
  virtual void report_work(size_t unit_count) = 0;

  WorkMeter* outer_meter_;
  uintptr_t stack_address_;
  size_t pending_cost_ = 0;
};

// WorkMeter::add_cost of the current meter, if there is one.
inline void add_current_cost(size_t cost) {
  if (WorkMeter* meter = WorkMeter::find_current()) meter->add_cost(cost);
}

}  // namespace redoguard::sql
