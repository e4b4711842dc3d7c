#pragma once

#include "query/program/program_builder.h"
#include "query/session/session_context.h"

namespace redoguard {

// Runs the last statement of `builder`, a SELECT that is alone in its transaction, on the cached pages of the
// newest commit point. Returns the output of a program with that statement, or nullopt if it must run
// elsewhere. If `can_use_writer`, the statement's LookupPolicy may omit the attempt. Throws 57014.
[[nodiscard]] std::optional<Bytes> run_cached_lookup(SessionContext& context, const ProgramBuilder& builder,
                                                     WallTime transaction_time, bool can_use_writer);

// True only if a snapshot that is opened now has `catalog_version_id`. Waits for one validation at most.
[[nodiscard]] bool is_catalog_version_current(SessionContext& context, uint64_t catalog_version_id);

}  // namespace redoguard
