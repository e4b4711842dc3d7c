#pragma once

#include <deque>

#include "cluster/operator/operator_context.h"

namespace redoguard {

// The unanswered writes of a transfer, oldest first.
using PendingWrites = std::deque<Future<Result<EmptyResponse>>>;

// For a sink that does not wait.
[[nodiscard]] inline Future<Result<EmptyResponse>> make_finished_write() {
  Future<Result<EmptyResponse>> write;
  write.set_value(EmptyResponse{});
  return write;
}

// Removes that write from `writes`. Its success is progress, and restarts the timeout.
inline Task<Result<>> wait_for_oldest_write(OperatorContext& context, PendingWrites& writes) {
  const auto write = writes.front();
  writes.pop_front();
  const Result<EmptyResponse> response = co_await write;
  if (response) context.restart_timeout();
  co_return get_outcome(response);
}

}  // namespace redoguard
