#include "query/session/cached_lookup.h"

#include "query/program/accessed_rows.h"
#include "query/program/cached_page_run.h"
#include "query/session/errors.h"
#include "query/session/transaction_snapshot.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

// nullptr if the statement has no plan on the pages of `run` that matches what the client was told.
sql::PlanPointer find_current_plan(SessionContext& context, const LoggedStatement& logged,
                                   const RunContext& run) {
  if (logged.plan != nullptr && sql::is_plan_valid(*logged.plan, run)) return logged.plan;
  sql::PlanPointer plan =
      context.environment.plans.get_plan(logged.statement->text, get_types(logged.parameter_types), run);
  if (logged.plan != nullptr && encode_plan_signature(*plan) != encode_plan_signature(*logged.plan))
    return nullptr;
  return plan;
}

// The snapshot or the writer reports any error.
std::optional<Bytes> run_on_cached_pages(SessionContext& context, const ProgramBuilder& builder,
                                         WallTime transaction_time, CachedPageRun& run) try {
  std::optional<Bytes> output;
  std::ignore = capture_statement_error([&] {
    const sql::PlanPointer plan =
        find_current_plan(context, builder.get_statements().back(), run.get_context());
    if (plan != nullptr && !plan->uses_session_functions && plan->random_call_count == 0) {
      output = run_last_statement(builder, *plan, transaction_time, context.environment.statement_cache,
                                  run.get_context());
    }
  });
  if (run.is_incomplete()) output.reset();
  return output;
} catch (const CachedPageRun::LimitExceeded&) {
  return std::nullopt;
}

bool validate_pages(SessionContext& context, const CommitPoint& commit_point,
                    std::span<const PageId> page_ids) {
  struct Timeout {};
  TimePoint deadline = kNoDeadline;
  try {
    return await_callback<bool>(
        [&](auto callback) {
          context.environment.engine.validate_pages(commit_point, page_ids, std::move(callback));
        },
        [&] {
          const TimePoint now = TimePoint::clock::now();
          deadline = std::min(deadline, now + Engine::kValidationTimeout);
          if (now >= deadline) throw Timeout{};
          return std::min(deadline, context.check_for_cancellation());
        });
  } catch (const Timeout&) {
    return false;
  }
}

struct CacheHit {
  Bytes output;
  bool has_fetched_values = false;
};

std::optional<CacheHit> run_validated_lookup(SessionContext& context, const ProgramBuilder& builder,
                                             WallTime transaction_time) {
  Engine& engine = context.environment.engine;
  SnapshotSource& source = engine.get_snapshot_source();
  const std::optional<CommitPoint> commit_point = source.get_commit_point();
  if (!commit_point) return std::nullopt;
  CachedPageRun run(source, *commit_point, context.identity.access.stream_count);
  std::optional<Bytes> output = run_on_cached_pages(context, builder, transaction_time, run);
  if (const std::optional<PageId> page_id = run.get_missing_page_id()) {
    if (context.environment.page_fetch_budget.record_miss())
      source.fetch_pages({*page_id}, *commit_point, [](const auto& /*pages*/) {});
    return std::nullopt;
  }
  // No snapshot keeps the values, so they may have been deleted.
  const bool needs_values = !run.get_missing_values().empty();
  if (needs_values && !capture_statement_error([&] {
        run.add_missing_values(fetch_stored_values(context, run.get_missing_values(), *commit_point));
      })) {
    output = run_on_cached_pages(context, builder, transaction_time, run);
  }
  context.check_for_cancellation();
  if (!output || !validate_pages(context, *commit_point, run.get_read_page_ids())) return std::nullopt;
  context.environment.page_fetch_budget.record_hit();
  check_standby_lag(context, *commit_point);
  confirm_read(context, *commit_point, run.get_dependencies());
  return CacheHit{std::move(*output), needs_values};
}

}  // namespace

std::optional<Bytes> run_cached_lookup(SessionContext& context, const ProgramBuilder& builder,
                                       WallTime transaction_time, bool can_use_writer) {
  const std::shared_ptr<CachedStatement> cached =
      can_use_writer ? context.environment.statement_cache.get_statement(builder.get_statements().back())
                     : nullptr;
  if (cached != nullptr && !cached->lookup_policy.should_try_cache()) return std::nullopt;
  std::optional<CacheHit> hit = run_validated_lookup(context, builder, transaction_time);
  if (!hit) {
    if (cached != nullptr) cached->lookup_policy.record_miss();
    return std::nullopt;
  }
  if (cached != nullptr) cached->lookup_policy.record_hit(hit->has_fetched_values);
  return std::move(hit->output);
}

bool is_catalog_version_current(SessionContext& context, uint64_t catalog_version_id) {
  SnapshotSource& source = context.environment.engine.get_snapshot_source();
  const std::optional<CommitPoint> commit_point = source.get_commit_point();
  if (!commit_point) return false;
  CachedPageRun run(source, *commit_point, context.identity.access.stream_count);
  return read_catalog_version_id(run.get_context()) == catalog_version_id &&
         validate_pages(context, *commit_point, run.get_read_page_ids());
}

}  // namespace redoguard
