#pragma once

// Coroutines for multi-step protocols. Each object is used on one loop. Destroying a suspended task runs
// no callback, and an exception propagates to the loop, as Runtime::terminate_process requires.

#include <coroutine>
#include <deque>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "common/base/result.h"
#include "common/runtime/runtime.h"

namespace redoguard {

template <typename T>
struct TaskResult {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

// Starts when it is awaited or given to a TaskScope.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  // NOLINTNEXTLINE(readability-identifier-naming): the language fixes this name.
  struct promise_type : TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> handle) noexcept {
        return handle.promise().continuation;
      }
    };
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { throw; }

    std::coroutine_handle<> continuation = std::noop_coroutine();
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  [[nodiscard]] bool await_ready() const { return false; }
  // A task that finishes without suspending returns here, so a loop over such tasks does not grow the stack.
  bool await_suspend(std::coroutine_handle<> caller) {
    handle_.resume();
    if (handle_.done()) return false;
    handle_.promise().continuation = caller;
    return true;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  friend class TaskScope;
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

// Owns concurrent tasks.
class TaskScope {
 public:
  // Runs `task` until it first suspends.
  void start_task(Task<> task) {
    tasks_.remove_if([](const Task<>& other) { return other.handle_.done(); });
    tasks_.emplace_back(std::move(task)).handle_.resume();
  }

 private:
  std::list<Task<>> tasks_;
};

// Runs tasks one after another, in the order of submission.
class SerialQueue {
 public:
  void enqueue_task(Task<> task) {
    tasks_.push_back(std::move(task));
    if (tasks_.size() == 1) scope_.start_task(run_tasks());
  }
  // Includes the running task.
  [[nodiscard]] size_t get_task_count() const { return tasks_.size(); }

 private:
  Task<> run_tasks() {
    while (!tasks_.empty()) {
      Task<> task = std::move(tasks_.front());
      co_await task;
      tasks_.pop_front();
    }
  }

  std::deque<Task<>> tasks_;
  TaskScope scope_;
};

// The result of an operation that has started. Copies share the result, and one task may await it.
template <typename T>
class Future {
 public:
  // Resumes the waiting task inside this call.
  void set_value(T value) const {
    state_->value.emplace(std::move(value));
    if (state_->waiter) std::exchange(state_->waiter, {}).resume();
  }

  [[nodiscard]] bool await_ready() const { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) const { state_->waiter = waiter; }
  T await_resume() const { return std::move(*state_->value); }

 private:
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// A condition variable. Waiters resume after the loop's ready events, and check their predicate again.
class Condition {
 public:
  explicit Condition(EventLoop& loop)
      : timer_(loop.create_timer([this] {
          for (const Future<bool>& waiter : std::exchange(waiters_, {})) waiter.set_value(true);
        })) {}

  Future<bool> wait_for_notification() { return waiters_.emplace_back(); }
  void notify_all() {
    if (!waiters_.empty() && !timer_->is_scheduled()) timer_->start_after(Duration::zero());
  }

 private:
  std::vector<Future<bool>> waiters_;
  std::unique_ptr<Timer> timer_;
};

inline Task<> sleep_until(EventLoop& loop, TimePoint time) {
  const Future<bool> expiry;
  const std::unique_ptr<Timer> timer = loop.create_timer([expiry] { expiry.set_value(true); });
  timer->start_after(time - loop.get_time());
  co_await expiry;
}

// Evaluates `function` on `target_loop` and delivers its result on `calling_loop`.
template <typename Function>
auto call_on_loop(EventLoop& calling_loop, EventLoop& target_loop, Function function) {
  Future<decltype(function())> future;
  target_loop.post_task([&calling_loop, future, function = std::move(function)] {
    calling_loop.post_task([future, value = function()]() mutable { future.set_value(std::move(value)); });
  });
  return future;
}

template <typename T = void>
using ResultCallback = std::function<void(Result<T>)>;

}  // namespace redoguard
