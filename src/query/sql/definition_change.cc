#include "query/sql/definition_change.h"

#include "common/base/serialization.h"
#include "query/sql/computation.h"
#include "query/sql/datetime.h"
#include "query/sql/definition_editor.h"

namespace redoguard::sql {
namespace {

// A computation may follow these references only inside run_on_caller.
struct CallerState {
  TimeZoneResolver* zone_resolver;
  RelationLookup is_other_relation;
};

class CallerZoneResolver final : public TimeZoneResolver {
 public:
  explicit CallerZoneResolver(TimeZoneResolver* caller_resolver) : caller_resolver_(caller_resolver) {}

  std::optional<TimeZone> resolve_time_zone(std::string_view name) override {
    if (caller_resolver_ == nullptr) return TimeZoneResolver::resolve_time_zone(name);
    std::optional<TimeZone>& zone = zones_[std::string(name)];
    if (!zone) run_on_caller([&] { zone = caller_resolver_->resolve_time_zone(name); });
    return zone;
  }

 private:
  TimeZoneResolver* caller_resolver_;
  std::map<std::string, std::optional<TimeZone>> zones_;
};

struct ChangedDefinition {
  TableDefinition definition;
  std::vector<SqlError> notices;
};

ChangedDefinition compute_definition(const TableDefinition& current, std::string_view statement,
                                     WallTime transaction_time, TimeZone time_zone,
                                     const CallerState& caller) {
  add_current_cost(WorkMeter::kOperandCost * statement.size());
  CallerZoneResolver zone_resolver(caller.zone_resolver);
  const ExecutionContext context{.transaction_time = transaction_time,
                                 .time_zone = time_zone,
                                 .zone_resolver = &zone_resolver,
                                 .work_meter = WorkMeter::find_current()};
  const DefinitionEditor::Environment environment{
      context,
      [&](std::string_view text) {
        return parse_datetime(TypeId::kTimestampTz, text, time_zone, &zone_resolver);
      },
      [&](std::string_view name) {
        bool exists = false;
        run_on_caller([&] { exists = caller.is_other_relation(name); });
        return exists;
      }};
  TableDefinition definition = current;
  DefinitionEditor editor(definition, statement, environment);
  editor.apply_statement();
  // A larger definition from an earlier release can still be reduced.
  if (encode_value(definition).size() > encode_value(current).size()) check_table_memory(definition);
  return {std::move(definition), std::move(editor.notices)};
}

}  // namespace

TableDefinition change_definition(const TableDefinition& current, std::string_view statement,
                                  const ExecutionContext& context, RelationLookup is_other_relation) {
  ChangedDefinition changed =
      run_computation([](const auto&... arguments) { return compute_definition(arguments...); }, current,
                      statement, context.transaction_time, context.time_zone,
                      CallerState{context.get_zone_resolver(), is_other_relation});
  for (const SqlError& notice : changed.notices) {
    context.add_cost(WorkMeter::kUnitCost);
    context.report_notice(notice.code, notice.what());
  }
  return std::move(changed.definition);
}

}  // namespace redoguard::sql
