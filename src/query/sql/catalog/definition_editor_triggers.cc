// The part of DefinitionEditor that handles triggers.

#include <algorithm>

#include "query/sql/catalog/definition_editor.h"
#include "query/sql/routine/function_record.h"

namespace redoguard::sql {
namespace {

// The values of CreateTrigStmt::timing.
constexpr int32_t kBeforeTiming = 2;
constexpr int32_t kInsteadTiming = 64;

QualifiedName resolve_trigger_function(CatalogResolver& catalog, const QualifiedName& name) {
  const std::optional<CatalogObject> object = catalog.find_object(ObjectKind::kFunction, name);
  for (const FunctionRecord& record : object ? decode_overloads(*object) : std::vector<FunctionRecord>()) {
    if (record.is_trigger) return object->name.name;
    if (record.list_inputs().empty())
      throw_error(sqlstate::kInvalidObjectDefinition, "function {} must return type trigger", name.name);
  }
  if (name.name == "suppress_redundant_updates_trigger" || name.name.starts_with("tsvector_update_trigger"))
    throw_unsupported(fmt::format("the function {}", name.name));
  throw_error(sqlstate::kUndefinedFunction, "function {}() does not exist", name.name);
}

}  // namespace

void DefinitionEditor::create_trigger(const PgQuery__CreateTrigStmt& node) {
  if (definition_.partition_key || definition_.partition)
    throw_unsupported("a trigger on a partitioned table or a partition");
  if (node.timing == kInsteadTiming)
    throw_error(sqlstate::kWrongObjectType, "tables cannot have INSTEAD OF triggers");
  TriggerDefinition trigger{.name = node.trigname,
                            .arguments = get_strings({node.args, node.n_args}),
                            .events = static_cast<uint8_t>(node.events),
                            .is_before = node.timing == kBeforeTiming,
                            .is_row_level = node.row != 0};
  if (trigger.is_row_level && (trigger.events & kTruncateEvent) != 0)
    throw_unsupported("a TRUNCATE trigger FOR EACH ROW");
  if (node.when_clause != nullptr) {
    const Expression condition = store_text(locator_.get_enclosed_text("when", node.relation->location + 1),
                                            {ExpressionUse::kTriggerCondition}, trigger.condition);
    check_trigger_condition(trigger, condition);
  }
  trigger.function =
      resolve_trigger_function(*environment_.catalog, get_qualified_name({node.funcname, node.n_funcname}));
  trigger.columns = get_columns().get_column_indexes(get_strings({node.columns, node.n_columns}));
  std::vector<TriggerDefinition>& triggers = definition_.triggers;
  const auto position = std::ranges::lower_bound(triggers, trigger.name, {}, &TriggerDefinition::name);
  if (position == triggers.end() || position->name != trigger.name) {
    triggers.insert(position, std::move(trigger));
  } else if (node.replace != 0) {
    *position = std::move(trigger);
  } else {
    throw_error(sqlstate::kDuplicateObject, R"(trigger "{}" for relation "{}" already exists)", trigger.name,
                definition_.get_local_name());
  }
}

void DefinitionEditor::check_trigger_condition(const TriggerDefinition& trigger,
                                               const Expression& condition) const {
  const size_t column_count = definition_.columns.size();
  std::vector<bool> is_used(2 * column_count);
  mark_used_columns(condition, is_used);
  for (size_t index = 0; index < is_used.size(); ++index) {
    if (!is_used[index]) continue;
    const bool is_new = index >= column_count;
    if (!trigger.is_row_level || (trigger.events & (is_new ? kDeleteEvent : kInsertEvent)) != 0) {
      throw_error(sqlstate::kInvalidObjectDefinition,
                  "the WHEN condition of this trigger cannot reference {} values", is_new ? "NEW" : "OLD");
    }
    if (is_new && trigger.is_before && !definition_.columns[index - column_count].generation.text.empty()) {
      throw_error(sqlstate::kInvalidObjectDefinition,
                  "the WHEN condition of a BEFORE trigger cannot reference NEW generated columns");
    }
  }
}

void DefinitionEditor::enable_triggers(std::string_view name, bool is_enabled) {
  bool is_found = name.empty();
  for (TriggerDefinition& trigger : definition_.triggers) {
    if (!name.empty() && trigger.name != name) continue;
    trigger.is_enabled = is_enabled;
    is_found = true;
  }
  if (is_found) return;
  throw_error(sqlstate::kUndefinedObject, R"(trigger "{}" for table "{}" does not exist)", name,
              definition_.get_local_name());
}

bool DefinitionEditor::is_trigger_column(const TriggerDefinition& trigger, size_t column_index) {
  return std::ranges::count(trigger.columns, column_index) > 0 ||
         uses_column(trigger.condition, column_index);
}

void DefinitionEditor::drop_column_triggers(size_t column_index) {
  std::erase_if(definition_.triggers, [&](const TriggerDefinition& trigger) {
    if (!is_trigger_column(trigger, column_index)) return false;
    if (is_cascading_command_) return true;
    throw_error(sqlstate::kDependentObjectsStillExist,
                "cannot drop column {} because trigger {} depends on it",
                definition_.columns[column_index].name, trigger.name);
  });
}

}  // namespace redoguard::sql
