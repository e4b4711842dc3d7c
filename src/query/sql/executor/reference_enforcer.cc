#include "query/sql/executor/reference_enforcer.h"

#include <algorithm>

#include "query/sql/catalog/catalog.h"
#include "query/sql/executor/trigger_executor.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

std::string quote_table_name(const Table& table) {
  return quote_identifier(table.schema) + '.' + quote_identifier(table.get_local_name());
}

// Such as "a = $1" for each referencing column. `make_suffix` gets the position of the column in the key.
std::vector<std::string> list_column_terms(const Reference& reference,
                                           absl::FunctionRef<std::string(size_t)> make_suffix) {
  std::vector<std::string> terms;
  terms.reserve(reference.key.columns.size());
  for (const size_t index : reference.key.columns)
    terms.push_back(quote_identifier(reference.child.columns[index].name) + ' ' + make_suffix(terms.size()));
  return terms;
}

// `values` are those of Table::referenced_columns.
std::vector<Value> select_key_values(const Reference& reference, std::span<const Value> values) {
  const std::vector<size_t>& columns = reference.parent.referenced_columns;
  std::vector<Value> selected;
  selected.reserve(reference.key.parent_columns.size());
  for (const size_t index : reference.key.parent_columns)
    selected.push_back(values[std::ranges::find(columns, index) - columns.begin()]);
  return selected;
}

}  // namespace

ReferenceEnforcer::ReferenceEnforcer(ExecutionBuffers& buffers, const RunContext& run,
                                     ExecutionContext& context, StatementRunner run_statement)
    : buffers_(buffers), run_(run), context_(context), run_statement_(run_statement) {
  if (buffers.reference_plans == nullptr) buffers.reference_plans = std::make_unique<PlanCache>();
  buffers.used_reference_plans.clear();
}

const Table* ReferenceEnforcer::find_optional_table(const std::string& name) {
  for (const auto& table : tables_) {
    if (table->name == name) return table.get();
  }
  std::shared_ptr<const Table> table = buffers_.reference_plans->find_table(name, run_);
  return table == nullptr ? nullptr : tables_.emplace_back(std::move(table)).get();
}

const Table* ReferenceEnforcer::find_table(const std::string& name) {
  const Table* table = find_optional_table(name);
  if (table != nullptr || run_.control.is_incomplete()) return table;
  throw_error(sqlstate::kDataCorrupted, "the table \"{}\" of a foreign key does not exist", name);
}

const Table* ReferenceEnforcer::find_child_table(const DeferredCheck& check) {
  const Table* table = find_optional_table(check.child_table);
  if (table != nullptr && table->tree == check.child_tree) return table;
  if (!table_names_) {
    table_names_.emplace();
    buffers_.store.attach_run(run_);
    for (TableRecord& record : list_tables(buffers_.store))
      table_names_->emplace(record.tree.stamp, std::move(record.definition.name));
  }
  const auto name = table_names_->find(check.child_tree.stamp);
  return name == table_names_->end() ? nullptr : find_table(name->second);
}

std::optional<Reference> ReferenceEnforcer::find_reference(const DeferredCheck& check) {
  const Table* child = find_child_table(check);
  if (child == nullptr) return std::nullopt;
  std::optional<Reference> reference;
  for (const ForeignKey& key : child->foreign_keys) {
    if (key.columns != check.columns || key.parent_columns != check.parent_columns) continue;
    const Table* parent = find_table(key.parent_table);
    // Of several foreign keys with the same meaning, the name selects one.
    if (parent != nullptr && parent->tree == check.parent_tree && (!reference || key.name == check.key_name))
      reference.emplace(Reference{*child, key, *parent});
  }
  return reference;
}

ReferenceEnforcer::KeyValues ReferenceEnforcer::decode_key(const Reference& reference,
                                                           const DeferredCheck& check) {
  const Table& table = check.is_parent_change ? reference.parent : reference.child;
  const std::vector<size_t>& columns = check.is_parent_change ? check.parent_columns : check.columns;
  return {table, columns, decode_columns(table, columns, check.values)};
}

void ReferenceEnforcer::process_events(const Plan& statement_plan, uint64_t end_count) {
  search_path_prefix_ = statement_plan.body->search_path_prefix;
  for (; processed_count_ < end_count; ++processed_count_) {
    if (next_event_index_ == events_.size()) {
      events_ = buffers_.references.take_events();
      next_event_index_ = 0;
    }
    const ReferenceEvent& event = events_[next_event_index_++];
    if (context_.session != nullptr) context_.session->check_for_interrupt();
    if (event.key == nullptr) {
      process_parent_change(event);
    } else if (const Table* parent = find_table(event.key->parent_table)) {
      const std::vector<size_t>& columns = event.key->columns;
      check_key({*event.table, *event.key, *parent},
                {*event.table, columns, decode_columns(*event.table, columns, event.new_values)}, false,
                true);
    }
  }
}

void ReferenceEnforcer::run_deferred_check(const DeferredCheck& check, bool can_defer) {
  if (const std::optional<Reference> reference = find_reference(check))
    return check_key(*reference, decode_key(*reference, check), check.is_parent_change, can_defer);
  if (check.last_violation != nullptr) throw SqlError(*check.last_violation);
}

void ReferenceEnforcer::record_violation(DeferredCheck& check) {
  const std::optional<Reference> reference = find_reference(check);
  if (!reference) return;
  const KeyValues key = decode_key(*reference, check);
  const std::optional<SqlError> violation = lacks_parent_row(*reference, key)
                                                ? find_violation(*reference, key, check.is_parent_change)
                                                : std::nullopt;
  check.last_violation = violation ? std::make_shared<const SqlError>(*violation) : nullptr;
}

void ReferenceEnforcer::process_parent_change(const ReferenceEvent& event) {
  // Foreign keys reference the parent of a partition, which has the same referenced columns.
  const Table* table =
      event.table->partition ? find_table(event.table->partition->parent_table) : event.table;
  if (table == nullptr) return;
  const Table& parent = *table;
  const std::vector<Value> old_values = decode_columns(parent, parent.referenced_columns, event.old_values);
  for (const std::string& name : parent.referencing_tables) {
    const Table* child = find_table(name);
    if (child == nullptr) continue;
    for (const ForeignKey& key : child->foreign_keys) {
      if (key.parent_table != parent.name || !key.parent_constraint.empty()) continue;
      const Reference reference{*child, key, parent};
      const KeyValues old_key{parent, key.parent_columns, select_key_values(reference, old_values)};
      if (std::ranges::any_of(old_key.values, &Value::is_null)) continue;
      if (event.new_values.empty()) {
        apply_action(reference, old_key, nullptr);
        continue;
      }
      const KeyValues new_key{
          parent, key.parent_columns,
          select_key_values(reference, decode_columns(parent, parent.referenced_columns, event.new_values))};
      if (new_key.encode_values() != old_key.encode_values()) apply_action(reference, old_key, &new_key);
    }
  }
}

void ReferenceEnforcer::apply_action(const Reference& reference, const KeyValues& old_key,
                                     const KeyValues* new_key) {
  const ReferentialAction action =
      new_key == nullptr ? reference.key.delete_action : reference.key.update_action;
  if (action == ReferentialAction::kNoAction) return check_key(reference, old_key, true, true);
  // It stands for the action of a key that may never become valid, so the outcome is not decided yet.
  if (action == ReferentialAction::kRestrict && reference.key.is_pending) {
    if (find_violation(reference, old_key, true)) throw_pending_change(reference.child.name);
    return;
  }
  if (action == ReferentialAction::kRestrict) return require_no_child(reference, old_key, true);
  const std::string table_name = quote_table_name(reference.child);
  const bool cascades = action == ReferentialAction::kCascade;
  if (cascades && new_key == nullptr) {
    run_on_children(reference, "DELETE FROM " + table_name, old_key);
    return;
  }
  const std::vector<std::string> assignments =
      list_column_terms(reference, [&](size_t position) -> std::string {
        if (cascades) return fmt::format("= ${}", old_key.values.size() + position + 1);
        return action == ReferentialAction::kSetNull ? "= NULL" : "= DEFAULT";
      });
  if (buffers_.triggers != nullptr) cancel_update_statement_triggers(*buffers_.triggers, reference.child);
  run_on_children(reference, fmt::format("UPDATE {} SET {}", table_name, fmt::join(assignments, ", ")),
                  old_key, cascades ? new_key : nullptr);
  // The default may be the removed key.
  if (action == ReferentialAction::kSetDefault) check_key(reference, old_key, true, false);
}

bool ReferenceEnforcer::lacks_parent_row(const Reference& reference, const KeyValues& key) {
  run_.control.count_work(1);
  buffers_.store.attach_run(run_);
  // A missing page of the parent must not start a scan of the child.
  return !has_parent_row(buffers_.store, reference.parent, reference.key, key.values) &&
         !run_.control.is_incomplete();
}

void ReferenceEnforcer::check_key(const Reference& reference, const KeyValues& key, bool is_parent_change,
                                  bool can_defer) {
  if (!lacks_parent_row(reference, key)) return;
  if (!modes_) modes_ = ConstraintModes::decode_modes(context_.constraint_modes);
  if (!can_defer || !modes_->is_key_deferred(reference.child, reference.key))
    return require_no_child(reference, key, is_parent_change);
  if (context_.deferred_checks == nullptr) return;
  context_.deferred_checks->push_back({reference.child.name, reference.key.name, reference.child.tree,
                                       reference.parent.tree, reference.key.columns,
                                       reference.key.parent_columns, key.encode_values(), is_parent_change});
  check_work_memory(context_.deferred_checks->size() * sizeof(DeferredCheck),
                    "the deferred foreign key checks");
}

std::optional<SqlError> ReferenceEnforcer::find_violation(const Reference& reference, const KeyValues& key,
                                                          bool is_parent_change) {
  if (run_on_children(reference, "SELECT 1 FROM " + quote_table_name(reference.child), key, nullptr,
                      "LIMIT 1") == 0 ||
      run_.control.is_incomplete())
    return std::nullopt;
  return is_parent_change ? make_remaining_child_error(reference, key.values, context_.time_zone)
                          : make_missing_parent_error(reference, key.values, context_.time_zone);
}

void ReferenceEnforcer::require_no_child(const Reference& reference, const KeyValues& key,
                                         bool is_parent_change) {
  if (std::optional<SqlError> violation = find_violation(reference, key, is_parent_change))
    throw SqlError(std::move(*violation));
}

uint64_t ReferenceEnforcer::run_on_children(const Reference& reference, std::string_view command,
                                            const KeyValues& key, const KeyValues* new_key,
                                            std::string_view suffix) {
  std::vector<TypeId> types;
  std::vector<Value> values;
  const auto add_parameter = [&](const KeyValues& part, size_t position) {
    types.push_back(part.table.columns[part.column_indexes[position]].type.id);
    values.push_back(part.values[position]);
  };
  // Only a violated MATCH FULL key has a NULL in `key`, and then there is no `new_key`.
  const std::vector<std::string> conditions =
      list_column_terms(reference, [&](size_t position) -> std::string {
        if (key.values[position].is_null()) return "IS NULL";
        add_parameter(key, position);
        return fmt::format("= ${}", values.size());
      });
  for (size_t position = 0; new_key != nullptr && position < new_key->values.size(); ++position)
    add_parameter(*new_key, position);
  // A parameter of an enum type is passed as its label.
  std::vector<TypeId> declared_types = types;
  std::ranges::replace(declared_types, TypeId::kEnum, TypeId::kUnspecified);
  const PlanPointer plan = buffers_.reference_plans->get_plan(
      fmt::format("{}{} WHERE {} {}", search_path_prefix_, command, fmt::join(conditions, " AND "), suffix),
      declared_types, run_);
  buffers_.used_reference_plans.insert(plan);
  Bytes parameters;
  for (size_t index = 0; index < values.size(); ++index) {
    const bool is_label = types[index] == TypeId::kEnum && !values[index].is_null();
    const std::string label = is_label ? format_value(TypeId::kEnum, values[index], {}) : "";
    append_stored_value(plan->parameter_types[index], is_label ? Value::make_bytes(label) : values[index],
                        parameters);
  }
  return run_statement_(*plan, parameters);
}

Bytes ReferenceEnforcer::KeyValues::encode_values() const {
  Bytes bytes;
  for (size_t position = 0; position < values.size(); ++position)
    append_encoded_value(table.columns[column_indexes[position]].type.id, values[position], bytes);
  return bytes;
}

}  // namespace redoguard::sql
