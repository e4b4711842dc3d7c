#pragma once

// A computation is work that reads no page and cannot yield, such as parsing and planning. It starts on the
// calling thread. If its cost exceeds kMaxInlineCost, it starts again on that thread's helper thread while
// the caller waits through its WorkMeter, and so yields and can be cancelled.

#include <absl/functional/function_ref.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "query/sql/types/work_meter.h"

namespace redoguard::sql {

inline constexpr size_t kMaxInlineCost = 4096 * WorkMeter::kUnitCost;

// For the whole process. Without helper threads all computations run on the calling thread, which keeps a
// simulation deterministic.
void set_helper_threads_enabled(bool is_enabled);

namespace computation_internal {

// Returns false if it has interrupted `compute` at kMaxInlineCost.
[[nodiscard]] bool try_run_inline(absl::FunctionRef<void()> compute);
// Calls `make_task` once the helper thread is free.
void run_on_helper(absl::FunctionRef<std::function<void()>()> make_task);
void post_to_helper(std::function<void()> task);

template <typename T>
using Owned = std::conditional_t<std::is_same_v<T, std::string_view>, std::string, T>;

}  // namespace computation_internal

// Returns `function(arguments...)`, or rethrows its exception. `function` may run twice, and must call
// add_current_cost before long work. It can outlive a cancelled caller, so it captures nothing, and gets
// copies of the arguments on a helper thread. Of the borrowing types, only std::string_view is allowed.
template <typename Function, typename... Arguments>
[[nodiscard]] auto run_computation(Function function, const Arguments&... arguments) {
  static_assert(std::is_empty_v<Function>);
  using Result = std::optional<decltype(function(arguments...))>;
  if (Result result; computation_internal::try_run_inline([&] { result.emplace(function(arguments...)); }))
    return std::move(*result);
  const auto result = std::make_shared<Result>();
  computation_internal::run_on_helper([&]() -> std::function<void()> {
    return [function, result, copies = std::tuple<computation_internal::Owned<Arguments>...>(arguments...)] {
      result->emplace(std::apply(function, copies));
    };
  });
  return std::move(**result);
}

// Lets a computation run `function` on the coroutine that waits for it, where it may use that coroutine's
// state and block. Ends the computation if that coroutine has stopped waiting. `function` must not start a
// computation.
void run_on_caller(absl::FunctionRef<void()> function);

// Like std::make_shared. A large `value` is later destroyed on a helper thread, because it may consist of
// millions of allocations.
template <typename T>
[[nodiscard]] std::shared_ptr<const T> share_computed_value(T value, size_t memory_size) {
  constexpr size_t kMaxInlineDestructionSize = size_t{16} << 20;
  if (memory_size <= kMaxInlineDestructionSize) return std::make_shared<const T>(std::move(value));
  return {new T(std::move(value)),
          [](const T* shared) { computation_internal::post_to_helper([shared] { delete shared; }); }};
}

}  // namespace redoguard::sql
