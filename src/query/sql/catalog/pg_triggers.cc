#include "query/sql/catalog/pg_triggers.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include "query/sql/catalog/pg_routines.h"

namespace redoguard::sql {
namespace {

void add_trigger_rows(SystemRowWriter& writer) {
  for (const SystemTable& table : writer.execution.schema.get_tables()) {
    for (const Trigger& trigger : table.triggers) {
      std::vector<size_t> column_numbers = trigger.columns;
      for (size_t& number : column_numbers) ++number;
      std::string arguments;
      for (const std::string& argument : trigger.arguments) arguments.append(argument).push_back('\0');
      writer.add_row(
          {{"oid", table.get_trigger_oid(trigger)},
           {"tgrelid", table.oid},
           {"tgname", trigger.name},
           {"tgfoid", writer.execution.schema.get_function_oid(trigger.function, {})},
           {"tgtype", trigger.events + (trigger.is_before ? 2 : 0) + (trigger.is_row_level ? 1 : 0)},
           {"tgenabled", trigger.is_enabled ? "O" : "D"},
           {"tgnargs", trigger.arguments.size()},
           {"tgattr", fmt::format("{{{}}}", fmt::join(column_numbers, ","))},
           {"tgargs", "\\x" + absl::BytesToHexString(arguments)}});
      if (!trigger.condition.text.empty()) writer.set_cells({{"tgqual", trigger.condition.text}});
    }
  }
}

std::string format_trigger_events(const Table& table, const Trigger& trigger) {
  std::vector<std::string> events;
  for (const TriggerEvent event : {kInsertEvent, kDeleteEvent, kUpdateEvent, kTruncateEvent}) {
    if ((trigger.events & event) == 0) continue;
    std::string& text = events.emplace_back(get_event_name(event));
    for (size_t position = 0; event == kUpdateEvent && position < trigger.columns.size(); ++position)
      text +=
          (position == 0 ? " OF " : ", ") + format_identifier(table.columns[trigger.columns[position]].name);
  }
  return fmt::to_string(fmt::join(events, " OR "));
}

std::string format_trigger(const Table& table, const Trigger& trigger, bool is_pretty,
                           const SearchPath& path) {
  std::vector<std::string> arguments;
  arguments.reserve(trigger.arguments.size());
  for (const std::string& argument : trigger.arguments)
    arguments.push_back(fmt::format("'{}'", absl::StrReplaceAll(argument, {{"'", "''"}})));
  const std::string table_name =
      is_pretty ? format_visible_name({table.schema, table.get_local_name()}, path)
                : format_identifier(table.schema) + '.' + format_identifier(table.get_local_name());
  return fmt::format("CREATE TRIGGER {} {} {} ON {} FOR EACH {} {}EXECUTE FUNCTION {}({})",
                     format_identifier(trigger.name), trigger.is_before ? "BEFORE" : "AFTER",
                     format_trigger_events(table, trigger), table_name,
                     trigger.is_row_level ? "ROW" : "STATEMENT",
                     trigger.condition.text.empty() ? "" : fmt::format("WHEN ({}) ", trigger.condition.text),
                     format_visible_name(trigger.function, path), fmt::join(arguments, ", "));
}

Value get_trigger_definition(SystemExecution& execution, std::span<const Value> arguments) {
  for (const SystemTable& table : execution.schema.get_tables()) {
    add_current_cost(1 + table.triggers.size() * WorkMeter::kRowCost);
    for (const Trigger& trigger : table.triggers) {
      if (table.get_trigger_oid(trigger) != arguments[0].get_integer()) continue;
      const bool is_pretty = arguments.size() > 1 && arguments[1].is_true();
      return execution.arena.copy_bytes(
          format_trigger(table, trigger, is_pretty, execution.get_search_path()));
    }
  }
  return {};
}

constexpr auto kTriggerRelations = std::to_array<SystemRelation>({
    {"pg_trigger",
     "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char tgisinternal:bool "
     "tgconstrrelid:oid tgconstrindid:oid tgconstraint:oid tgdeferrable:bool tginitdeferred:bool "
     "tgnargs:int2 tgattr:int2vector tgargs:bytea tgqual:text tgoldtable:name tgnewtable:name",
     add_trigger_rows, true},
});

constexpr auto kTriggerFunctions = std::to_array<SystemFunction>({
    {"pg_get_triggerdef", get_trigger_definition, TypeId::kText, {TypeId::kOid, TypeId::kBoolean}, 1, true},
});

}  // namespace

std::span<const SystemRelation> get_trigger_relations() { return kTriggerRelations; }
std::span<const SystemFunction> get_trigger_functions() { return kTriggerFunctions; }

}  // namespace redoguard::sql
