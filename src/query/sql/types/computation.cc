#include "query/sql/types/computation.h"

#include <absl/cleanup/cleanup.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>

#include "common/base/thread_setup.h"
#include "query/sql/types/sql_error.h"

namespace redoguard::sql {
namespace {

struct InlineCostExceeded {};
struct ComputationAbandoned {};

std::atomic<bool> are_helper_threads_enabled = false;
thread_local bool is_helper_thread = false;

std::exception_ptr capture_exception(absl::FunctionRef<void()> function) try {
  function();
  return nullptr;
} catch (...) {
  return std::current_exception();
}

// What one computation on a helper thread shares with its caller.
class HelperTask {
 public:
  // These three are called on the helper thread.
  void check_not_abandoned() const {
    if (is_abandoned_) throw ComputationAbandoned{};
  }
  void request_call(const absl::FunctionRef<void()>& function) {
    std::unique_lock lock(mutex_);
    requested_call_ = &function;
    condition_.wait(lock, [this] { return requested_call_ == nullptr || is_abandoned_; });
    check_not_abandoned();
  }
  void finish_task(std::exception_ptr exception) {
    exception_ = std::move(exception);
    is_finished_ = true;
  }

  void wait_for_result(WorkMeter& meter) {
    const absl::Cleanup abandon_task = [this] { notify_helper([this] { is_abandoned_ = true; }); };
    while (!is_finished_) {
      if (const absl::FunctionRef<void()>* function = requested_call_) {
        (*function)();
        notify_helper([this] { requested_call_ = nullptr; });
      }
      meter.wait_for_poll_interval();
    }
    if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
  }
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  void notify_helper(absl::FunctionRef<void()> change_state) {
    const std::lock_guard lock(mutex_);
    change_state();
    condition_.notify_one();
  }

  std::mutex mutex_;
  std::condition_variable condition_;
  std::atomic<const absl::FunctionRef<void()>*> requested_call_ = nullptr;
  std::atomic<bool> is_abandoned_ = false;
  std::atomic<bool> is_finished_ = false;
  std::exception_ptr exception_;
};

class ComputationMeter final : public WorkMeter {
 public:
  ComputationMeter(size_t max_cost, HelperTask* helper_task) : task(helper_task), max_cost_(max_cost) {}

  [[nodiscard]] size_t get_reported_cost() const { return reported_cost_; }

  HelperTask* const task;  // nullptr on the calling thread.

 private:
  void report_work(size_t unit_count) override {
    if (task != nullptr) task->check_not_abandoned();
    reported_cost_ += unit_count * kUnitCost;
    if (reported_cost_ > max_cost_) throw InlineCostExceeded{};
  }

  size_t max_cost_;
  size_t reported_cost_ = 0;
};

// Runs one computation at a time, which bounds their memory.
struct HelperThread {
  HelperThread() {
    asio::post(pool, [] {
      is_helper_thread = true;
      leave_dedicated_core();
      set_up_thread("sql-helper");
    });
  }

  std::list<const WorkMeter*> waiters;  // In the order of arrival.
  std::shared_ptr<HelperTask> last_task;
  asio::thread_pool pool{1};
};

// Each thread has its own, so no session delays the writer. It is started on demand and then kept:
// libpg_query leaks one of the process's 1,024 keys for thread-specific data in each thread that calls it.
HelperThread& get_helper_thread() {
  thread_local HelperThread helper;
  thread_local const absl::Cleanup finish_tasks = [] { helper.pool.join(); };
  return helper;
}

void wait_until_free(HelperThread& helper, WorkMeter& meter) {
  const auto position = helper.waiters.insert(helper.waiters.end(), &meter);
  const absl::Cleanup leave_queue = [&] { helper.waiters.erase(position); };
  while (position != helper.waiters.begin() || (helper.last_task && !helper.last_task->is_finished()))
    meter.wait_for_poll_interval();
}

}  // namespace

void set_helper_threads_enabled(bool is_enabled) { are_helper_threads_enabled = is_enabled; }

void run_on_caller(absl::FunctionRef<void()> function) {
  const auto* meter = dynamic_cast<const ComputationMeter*>(WorkMeter::find_current());
  meter != nullptr && meter->task != nullptr ? meter->task->request_call(function) : function();
}

namespace computation_internal {

bool try_run_inline(absl::FunctionRef<void()> compute) {
  WorkMeter* caller_meter = WorkMeter::find_current();
  if (caller_meter == nullptr || dynamic_cast<ComputationMeter*>(caller_meter) != nullptr) {
    compute();
    return true;
  }
  size_t cost = 0;
  std::exception_ptr error;
  try {
    ComputationMeter meter(kMaxInlineCost, nullptr);
    const absl::Cleanup read_cost = [&] { cost = meter.get_reported_cost(); };
    compute();
  } catch (const InlineCostExceeded&) {
    return false;
  } catch (const SqlError&) {
    // Its cost counts too, because an incomplete run continues after an error.
    error = std::current_exception();
  }
  caller_meter->add_cost(cost);
  if (error) std::rethrow_exception(error);
  return true;
}

void run_on_helper(absl::FunctionRef<std::function<void()>()> make_task) {
  WorkMeter& caller_meter = *WorkMeter::find_current();
  // A run that cannot wait ends here.
  caller_meter.end_slice();
  if (!are_helper_threads_enabled) {
    ComputationMeter meter(SIZE_MAX, nullptr);
    return make_task()();
  }
  HelperThread& helper = get_helper_thread();
  wait_until_free(helper, caller_meter);
  const auto task = std::make_shared<HelperTask>();
  asio::post(helper.pool, [task, compute = make_task()] {
    ComputationMeter meter(SIZE_MAX, task.get());
    task->finish_task(capture_exception(compute));
  });
  helper.last_task = task;
  task->wait_for_result(caller_meter);
}

void post_to_helper(std::function<void()> task) {
  if (!are_helper_threads_enabled || is_helper_thread) return task();
  asio::post(get_helper_thread().pool, std::move(task));
}

}  // namespace computation_internal
}  // namespace redoguard::sql
