#pragma once

#include "query/program/service_program.h"
#include "query/session/session_context.h"

namespace redoguard {

// How the steps of an online schema change wait for an outage.
inline constexpr Duration kChangeStepRetryInterval = 100ms;
// Hours of work should outlast the restart of an instance or of a standby.
inline constexpr Duration kMaxChangeStepRefusalDuration = 60s;
[[nodiscard]] bool is_retryable_change_step(const CommitResult& result);

struct IndexLoadResult {
  // The pending indexes have the entries of all rows. Otherwise kAdvance must verify the rows, or report that
  // the change has ended.
  bool is_loaded = false;
  std::optional<CommitResult> failure;  // Like the result of a step that has failed.
};

// Sorts the entries of a change that has only pending indexes, and submits them in key order; see
// sql/catalog/index_build.h. `send_keepalive` returns when it must run again. Throws SessionTerminated.
[[nodiscard]] IndexLoadResult load_pending_indexes(SessionContext& context, const ChangeStepArguments& step,
                                                   absl::FunctionRef<TimePoint()> send_keepalive);

}  // namespace redoguard
