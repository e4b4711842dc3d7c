#include "query/program/statement_registry.h"

#include <algorithm>

#include "query/sql/planner/plan_body.h"
#include "query/tree/tree_store.h"

namespace redoguard {
namespace {

constexpr size_t kMaxRecentPlanCount = 16'384;

// Whether `run` is incomplete and cannot read the catalog row of a table of `plan`.
bool lacks_catalog_page(const sql::Plan& plan, const RunContext& run) {
  return std::ranges::any_of(plan.body->tables, [&](const sql::PlanTable& used) {
    return !TreeStore(run).find_value(kCatalogTree, used.table->name) && run.control.is_incomplete();
  });
}

}  // namespace

tl::expected<sql::PlanPointer, ProgramStatus> StatementRegistry::get_plan(const ProgramStatement& statement,
                                                                          uint64_t catalog_version_id,
                                                                          const RunContext& run) {
  if (const auto found = recent_plans_.find(statement.id); found != recent_plans_.end()) {
    sql::PlanPointer plan = found->second.lock();
    if (plan != nullptr && (!plan->reads_table || plan->catalog_version_id == catalog_version_id))
      return plan;
    // Otherwise each transaction that waits for the page would parse its statements in vain.
    if (plan != nullptr && lacks_catalog_page(*plan, run))
      return tl::unexpected(ProgramStatus::kNeedsSession);
  }
  tl::expected<sql::PlanPointer, ProgramStatus> plan = plan_definition(statement, run);
  if (plan && statement.id != StatementId{} && !run.control.is_incomplete()) {
    if (recent_plans_.size() >= kMaxRecentPlanCount) recent_plans_.clear();
    recent_plans_[statement.id] = *plan;
  }
  return plan;
}

tl::expected<sql::PlanPointer, ProgramStatus> StatementRegistry::plan_definition(
    const ProgramStatement& statement, const RunContext& run) {
  const ByteSpan id = get_object_bytes(statement.id);
  const std::shared_ptr<const Registration> registration = registrations_.find_entry(id, {});
  const ByteSpan encoded =
      registration != nullptr ? ByteSpan(registration->definition) : statement.definition;
  if (encoded.empty()) return tl::unexpected(ProgramStatus::kUnknownStatement);
  if (registration == nullptr && statement.id != StatementId{})
    registrations_.store_entry(
        id, {}, std::make_shared<const Registration>(Registration{Bytes(encoded), encoded.size()}));
  const auto definition = decode_value<StatementDefinition>(encoded);
  if (!definition) return tl::unexpected(ProgramStatus::kMalformed);
  sql::PlanPointer plan = plans_.get_plan(definition->text, get_types(definition->parameter_types), run);
  if (!definition->signature.empty() && definition->signature != encode_plan_signature(*plan))
    return tl::unexpected(ProgramStatus::kNeedsSession);
  return plan;
}

}  // namespace redoguard
