#include "query/program/statement_registry.h"

namespace redoguard {

tl::expected<sql::PlanPointer, ProgramStatus> StatementRegistry::get_plan(const ProgramStatement& statement,
                                                                          uint64_t catalog_stamp,
                                                                          const RunContext& run) {
  const ByteSpan id = get_object_bytes(statement.id);
  std::shared_ptr<const Registration> registration = registrations_.find_entry(id, {});
  if (registration != nullptr) {
    sql::PlanPointer plan = registration->plan.lock();
    if (plan != nullptr && (!plan->reads_table || plan->catalog_stamp == catalog_stamp)) return plan;
  } else if (statement.definition.empty()) {
    return tl::unexpected(ProgramStatus::kUnknownStatement);
  } else if (statement.id != StatementId{}) {
    registration = std::make_shared<const Registration>(
        Registration{Bytes(statement.definition), statement.definition.size()});
    registrations_.store_entry(id, {}, registration);
  }
  const auto definition = decode_value<StatementDefinition>(registration ? ByteSpan(registration->definition)
                                                                         : statement.definition);
  if (!definition) return tl::unexpected(ProgramStatus::kMalformed);
  sql::PlanPointer plan = plans_.get_plan(definition->text, get_types(definition->parameter_types), run);
  if (!definition->signature.empty() && definition->signature != encode_plan_signature(*plan))
    return tl::unexpected(ProgramStatus::kNeedsSession);
  if (registration != nullptr && !run.control.is_incomplete()) registration->plan = plan;
  return plan;
}

}  // namespace redoguard
