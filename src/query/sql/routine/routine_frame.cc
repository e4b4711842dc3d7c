#include "query/sql/routine/routine_frame.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "query/sql/catalog/previous_meaning.h"
#include "query/sql/executor/deferred_check.h"
#include "query/sql/executor/hidden_changes.h"
#include "query/sql/executor/lock_decisions.h"
#include "query/sql/executor/query_state.h"
#include "query/sql/executor/row_write_observer.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/types/array.h"

namespace redoguard::sql {
namespace {

// A smaller value does not make the frame count its memory again.
constexpr size_t kMinChargedSize = 4 * kKibibyte;

class VisitingSink final : public RowSink {
 public:
  explicit VisitingSink(RoutineFrame::RowVisitor visit_row) : visit_row_(visit_row) {}

  void write_row(std::span<const Value> values) override { needs_rows = needs_rows && visit_row_(values); }

 private:
  RoutineFrame::RowVisitor visit_row_;
};

bool has_value_field(std::string_view body) {
  const std::vector<Token> tokens = scan_tokens(body);
  return std::ranges::adjacent_find(tokens, [](const Token& first, const Token& second) {
           return first.is_symbol('.') && second.is_identifier() && second.decode_identifier() == "value";
         }) != tokens.end();
}

const Plan& get_root_plan(const Execution& execution) {
  return execution.caller == nullptr ? execution.plan : get_root_plan(*execution.caller);
}

bool is_inside_trigger(const Execution& execution) {
  return execution.is_firing_trigger || (execution.caller != nullptr && is_inside_trigger(*execution.caller));
}

// Stands for any domain; see merge_domains.
std::shared_ptr<const DomainName> get_unknown_domain() {
  static const DomainName& domain = *new DomainName(QualifiedName());
  return {std::shared_ptr<const void>(), &domain};
}

uint64_t hash_domains(std::span<const DomainName* const> domains) {
  uint64_t hash = 0;
  for (const DomainName* domain : domains) {
    hash *= 31;
    if (domain != nullptr)
      hash += (*domain)->name.empty() ? 1 : std::hash<std::string>()((*domain)->get_key());
  }
  return hash;
}

void copy_into_field(Value value, RoutineField& field) {
  if (value.get_size() == 0) {
    field.storage = nullptr;
    field.value = value;
    return;
  }
  add_current_cost(WorkMeter::kOperandCost + value.get_size());
  field.storage = std::make_shared<const Bytes>(value.get_bytes());
  field.value = Value::make_bytes(*field.storage);
}

template <typename... Operations>
bool writes_table(const std::variant<Operations...>& operation, const Table& table) {
  const auto shares_rows = [&table](const WriteTarget& target) {
    return target.table->tree == table.tree || are_parent_and_partition(*target.table, table);
  };
  if (const auto* insert = std::get_if<InsertPlan>(&operation)) return shares_rows(insert->target);
  const auto* modify = std::get_if<ModifyPlan>(&operation);
  return modify != nullptr && shares_rows(modify->target);
}

bool writes_table_in_with(const PlanBody& body, const Table& table) {
  return std::ranges::any_of(body.writes,
                             [&](const WithWrite& write) { return writes_table(write.operation, table); });
}

bool reads_table(const PlanBody& body, const Table& table) {
  return std::ranges::any_of(body.tables, [&table](const PlanTable& used) {
    return used.is_read && (used.table->tree == table.tree || are_parent_and_partition(*used.table, table));
  });
}

bool has_external_value(const Expression& expression) {
  return expression.kind == ExpressionKind::kExternal ||
         std::ranges::any_of(expression.arguments, has_external_value);
}

bool is_single_key_input(const PlanNode& node) {
  if (const auto* scan = std::get_if<TableScanNode>(&node.operation)) return scan->source.is_single_key;
  return node.inputs.size() == 1 && is_single_key_input(node.inputs[0]);
}

struct NestedAccess {
  bool is_write;
  bool is_volatile;        // Of the function that makes it.
  bool has_volatile_call;  // A statement between it and the enclosing write calls a volatile function.
};

// A function always sees the current rows. In PostgreSQL, a volatile one sees the rows that the enclosing
// write has changed so far, and any other sees none of them. Returns whether both give the same result for an
// access to the target of `body.operation`.
bool has_standard_visibility(const PlanBody& body, NestedAccess access) {
  const auto* insert = std::get_if<InsertPlan>(&body.operation);
  const auto* modify = std::get_if<ModifyPlan>(&body.operation);
  const WriteTarget& target = insert != nullptr ? insert->target : modify->target;
  const bool may_call_after_write = std::ranges::any_of(target.returning, has_external_value);
  if (insert != nullptr) {
    if (!insert->input && insert->rows.size() == 1 && !may_call_after_write) return true;
    return access.is_volatile &&
           !(insert->input && std::holds_alternative<MaterializeNode>(insert->input->operation));
  }
  // All new values are computed before the first row changes, so they would overwrite a nested write.
  return !access.is_write && !may_call_after_write && modify->input &&
         (!access.has_volatile_call || is_single_key_input(*modify->input));
}

template <typename... Operations>
bool may_change_referenced_key(const std::variant<Operations...>& operation) {
  if (const auto* insert = std::get_if<InsertPlan>(&operation))
    return !insert->target.table->referenced_columns.empty() && insert->conflict_update.affects_references;
  const auto* modify = std::get_if<ModifyPlan>(&operation);
  return modify != nullptr && !modify->target.table->referenced_columns.empty() &&
         (!modify->update || modify->update->affects_references);
}

bool is_cascade_target(const Table& table) {
  return std::ranges::any_of(table.foreign_keys, [](const ForeignKey& key) {
    return std::max(key.update_action, key.delete_action) >= ReferentialAction::kCascade;
  });
}

template <typename... Operations>
bool modifies_cascade_target(const std::variant<Operations...>& operation) {
  const auto* modify = std::get_if<ModifyPlan>(&operation);
  return modify != nullptr && is_cascade_target(*modify->target.table);
}

bool reads_cascade_target(const PlanBody& body) {
  return std::ranges::any_of(
      body.tables, [](const PlanTable& used) { return used.is_read && is_cascade_target(*used.table); });
}

// An enclosing UPDATE would overwrite what a referential action of `body` writes. The actions are transitive,
// so this does not compare tables.
void check_referential_actions(const Execution& caller, const PlanBody& body) {
  if (!may_change_referenced_key(body.operation) &&
      std::ranges::none_of(body.writes,
                           [](const WithWrite& write) { return may_change_referenced_key(write.operation); }))
    return;
  for (const Execution* execution = &caller; execution != nullptr; execution = execution->caller) {
    if (execution->has_finished_writes) continue;
    if (modifies_cascade_target(execution->body.operation) ||
        (execution->is_firing_trigger && reads_cascade_target(execution->body)) ||
        std::ranges::any_of(execution->body.writes,
                            [](const WithWrite& write) { return modifies_cascade_target(write.operation); }))
      throw_unsupported(
          "a function whose referential action can reach a table while this statement changes it");
  }
}

// `caller` is running a statement of a function.
bool is_inside_volatile_function(const Execution& caller) {
  for (const Execution* execution = &caller; execution != nullptr; execution = execution->caller) {
    if (!execution->is_calling_stable_function) return true;
  }
  return false;
}

// `plan` is a statement of a function that `caller` has called.
void check_visibility(const Execution& caller, const Plan& plan, bool is_volatile) {
  check_referential_actions(caller, *plan.body);
  for (const PlanTable& used : plan.body->tables) {
    const Table& table = *used.table;
    NestedAccess access{writes_table(plan.body->operation, table) || writes_table_in_with(*plan.body, table),
                        is_volatile, false};
    for (const Execution* execution = &caller; execution != nullptr; execution = execution->caller) {
      if (execution->has_finished_writes) continue;
      const PlanBody& body = execution->body;
      // In PostgreSQL, a statement does not see what its BEFORE triggers write.
      const bool changes_input = access.is_write && execution->is_firing_trigger && reads_table(body, table);
      for (const StoredFunction& function : body.functions)
        access.has_volatile_call |= function.record.is_volatile;
      if (changes_input)
        throw_unsupported(
            fmt::format("a BEFORE trigger that changes the table \"{}\" while this statement reads it",
                        table.get_local_name()));
      if (writes_table_in_with(body, table) ||
          (writes_table(body.operation, table) && !has_standard_visibility(body, access))) {
        throw_unsupported(fmt::format("a function that uses the table \"{}\" while this statement changes it",
                                      table.get_local_name()));
      }
    }
  }
}

}  // namespace

RoutineFrame::RoutineFrame(Execution& caller, const StoredFunction& function,
                           std::span<const Value> arguments)
    : variables(function.routine.variables.size()),
      run(&caller.buffers.store.get_run()),
      context(caller.context),
      caller_(caller),
      function_(function),
      routine_(function.routine),
      root_plan_(get_root_plan(caller)),
      cache_(*root_plan_.body->routine_cache) {
  context.pending_change_id = 0;
  context.first_step_time.reset();
  context.literal_time_zone.reset();
  record_catalog_read(kFunctionListName);
  caller.add_cost(variables.size() * WorkMeter::kRowCost);
  charge_memory(0);
  for (size_t index = 0; const FunctionParameter& parameter : function.record.parameters) {
    RoutineValue& variable = variables[index++];
    variable.has_fixed_types = true;
    RoutineField& field = variable.fields.emplace_back();
    field.type = parameter.get_type();
    if (parameter.is_input) field.value = std::exchange(arguments, arguments.subspan(1)).front();
    if (parameter.user_type) add_domain(index - 1, 0, *parameter.user_type);
  }
  set_variable(routine_.get_variable_index(Routine::kFound), TypeId::kBoolean, Value::make_boolean(false));
  set_variable(routine_.get_variable_index(Routine::kRowCount), TypeId::kBigint, Value::make_integer(0));
  RoutineValue& result = get_variable(Routine::kResult);
  result.has_fixed_types = true;
  result.fields.reserve(function.record.results.size());
  for (const FunctionParameter& column : function.record.results) {
    result.fields.push_back({column.name, column.get_type()});
    // See check_returned_value for a single value, and for the row of a table.
    if (column.user_type && function.record.returns_set && !column.is_table_column())
      add_domain(routine_.get_variable_index(Routine::kResult), result.fields.size() - 1, *column.user_type);
  }
}

void RoutineFrame::record_catalog_read(std::string_view list_name) const {
  if (context.lock_observer != nullptr && root_plan_.kind == StatementKind::kSelect)
    context.lock_observer->record_volatile_read({.name = std::string(list_name)});
}

void RoutineFrame::run_atomically(absl::FunctionRef<void()> function) {
  AtomicBlock block{atomic_block_};
  std::vector<DeferredCheck>* const checks = context.deferred_checks;
  size_t kept_check_count = checks != nullptr ? checks->size() : 0;
  const absl::Cleanup end_block = [&] {
    atomic_block_ = block.outer_block;
    if (block.subtransaction != nullptr) run = &block.subtransaction->get_base();
    if (checks != nullptr && checks->size() > kept_check_count) checks->resize(kept_check_count);
  };
  const HiddenChangesSavepoint savepoint(caller_);
  absl::Cleanup roll_back_changes = [&] { savepoint.roll_back_changes(); };
  atomic_block_ = &block;
  function();
  if (block.subtransaction != nullptr) block.subtransaction->commit_changes();
  kept_check_count = SIZE_MAX;
  std::move(roll_back_changes).Cancel();
}

void RoutineFrame::start_subtransactions(AtomicBlock* block) {
  if (block == nullptr || block->subtransaction != nullptr) return;
  start_subtransactions(block->outer_block);
  block->subtransaction = std::make_unique<Subtransaction>(*run);
  run = &block->subtransaction->get_context();
}

RoutineField* RoutineFrame::find_field(const VariableReference& reference) {
  std::vector<RoutineField>& fields = variables[reference.variable_index].fields;
  if (reference.field.empty() && !fields.empty() && fields[0].name.empty()) return fields.data();
  const auto field = std::ranges::find(fields, reference.field, &RoutineField::name);
  return field == fields.end() ? nullptr : &*field;
}

RoutineField& RoutineFrame::get_field(const VariableReference& reference) {
  RoutineField* field = find_field(reference);
  if (field == nullptr)
    throw_error(sqlstate::kUndefinedColumn, "record has no field \"{}\"", reference.field);
  return *field;
}

PlanPointer RoutineFrame::make_plan(const std::string& text, RoutineBindings bindings, bool is_result) {
  if (is_result) bindings.function_results = function_.record.results;
  bindings.prefers_columns = function_.record.language == "sql";
  if (const std::string& body = function_.record.body;
      !function_.record.uses_current_rules.value && may_have_previous_meaning(body))
    bindings.unmarked_function = {function_.name, has_value_field(body)};
  cache_.merge_enum_types(caller_.body.enum_types);
  if (trigger_table_ != nullptr) cache_.merge_enum_types(trigger_table_->enum_types);
  bindings.enum_types = cache_.list_enum_types();
  std::vector<TypeId> types;
  types.reserve(bindings.parameters.size());
  for (const RoutineBindings::Parameter& parameter : bindings.parameters) types.push_back(parameter.type.id);
  PlanPointer plan;
  try {
    plan = PlanCache().get_plan(function_.search_path_prefix + text, types, *run,
                                std::make_shared<const RoutineBindings>(std::move(bindings)));
  } catch (const SqlError& error) {
    // A handler may turn the absence of the table into a result.
    if (error.code == sqlstate::kUndefinedTable) record_catalog_read(kTableListName);
    throw;
  }
  if (plan->parameter_types.size() > types.size())
    throw_error(sqlstate::kUndefinedParameter, "there is no parameter ${}", types.size() + 1);
  cache_.merge_enum_types(plan->body->enum_types);
  return plan;
}

PreparedSql RoutineFrame::prepare_sql(const RoutineSql& sql, std::span<const Type> result_types,
                                      bool is_result) {
  PreparedSql prepared;
  prepared.parameters.reserve(sql.references.size());
  TypeList types;
  DomainList domains;
  bool has_whole_record = false;
  for (const VariableReference& reference : sql.references) {
    const RoutineField* field = find_field(reference);
    has_whole_record |= field == nullptr;
    types.push_back(field != nullptr ? field->type : Type{TypeId::kUnknown});
    prepared.parameters.push_back(field != nullptr ? field->value : Value());
    domains.push_back(field != nullptr ? field->domain.get() : nullptr);
  }
  std::vector<RoutineBindings::Record> records;
  if (has_whole_record) records = append_whole_records(sql, prepared, types, domains);
  types.insert(types.end(), result_types.begin(), result_types.end());
  prepared.plan = get_plan(sql, types, prepared.parameters.size(), std::move(records), is_result, domains);
  return prepared;
}

std::vector<RoutineBindings::Record> RoutineFrame::append_whole_records(const RoutineSql& sql,
                                                                        PreparedSql& prepared,
                                                                        TypeList& types,
                                                                        DomainList& domains) {
  std::vector<RoutineBindings::Record> records;
  for (const VariableReference& reference : sql.references) {
    const RoutineValue& variable = variables[reference.variable_index];
    if ((!reference.field.empty() && reference.field != "*") || variable.fields.empty() ||
        variable.fields[0].name.empty())
      continue;
    RoutineBindings::Record& record = records.emplace_back();
    record.name =
        reference.written_name.substr(0, reference.written_name.size() - (reference.field.empty() ? 0 : 2));
    record.first_index = types.size();
    types.push_back(kBooleanType);
    prepared.parameters.push_back(Value::make_boolean(variable.has_row));
    domains.push_back(nullptr);
    for (const RoutineField& field : variable.fields) {
      record.field_names.push_back(field.name);
      types.push_back(field.type);
      prepared.parameters.push_back(field.value);
      domains.push_back(field.domain.get());
    }
  }
  return records;
}

PlanPointer RoutineFrame::get_plan(const RoutineSql& sql, std::span<const Type> types, size_t parameter_count,
                                   std::vector<RoutineBindings::Record> records, bool is_result,
                                   const DomainList& domains) {
  const RoutineCache::Key key{function_.id + hash_domains(domains), sql.index};
  if (PlanPointer plan = cache_.find_plan(key, types, records); plan != nullptr && is_plan_valid(*plan, *run))
    return plan;
  const std::span result_types = types.subspan(parameter_count);
  RoutineBindings bindings{.records = records, .result_types = {result_types.begin(), result_types.end()}};
  for (size_t index = 0; index < parameter_count; ++index) {
    const bool is_named = index < sql.references.size();
    RoutineBindings::Parameter& parameter = bindings.parameters.emplace_back();
    parameter.type = types[index];
    if (is_named) {
      parameter.name = sql.references[index].written_name;
      parameter.domain = find_variable_domain(sql.references[index]);
    } else if (index < domains.size()) {
      parameter.domain = domains[index] != nullptr ? *domains[index] : std::nullopt;
    }
  }
  PlanPointer plan = make_plan(sql.text, std::move(bindings), is_result);
  if (!run->control.is_incomplete())
    cache_.store_plan(key, {plan, {types.begin(), types.end()}, std::move(records)});
  return plan;
}

PreparedSql RoutineFrame::prepare_dynamic_sql(const Row& values, std::span<const Type> result_types,
                                              bool is_result) {
  if (values[0].value.is_null())
    throw_error(sqlstate::kNullValueNotAllowed, "query string argument of EXECUTE is null");
  if (split_statements(scan_tokens(values[0].value.get_bytes())).size() != 1)
    throw_unsupported("EXECUTE of anything but one statement");
  PreparedSql prepared;
  RoutineBindings bindings{.result_types = {result_types.begin(), result_types.end()}};
  for (const RoutineField& field : std::span(values).subspan(1)) {
    bindings.parameters.push_back({"", field.type});
    prepared.parameters.push_back(field.value);
  }
  prepared.plan = make_plan(std::string(values[0].value.get_bytes()), std::move(bindings), is_result);
  return prepared;
}

void RoutineFrame::check_permission(const Plan& plan) const {
  if (plan.kind == StatementKind::kCopyFrom || plan.kind == StatementKind::kCopyTo)
    throw_unsupported("COPY in a function");
  if (plan.assigns_sequences) throw_unsupported("setval in a function");
  check_visibility(caller_, plan, function_.record.is_volatile);
  // A session decides from the text of a statement whether it takes locks before its commit.
  if (plan.body->tries_locks && is_inside_trigger(caller_))
    throw_unsupported("SKIP LOCKED, NOWAIT or an advisory lock in a trigger");
  // In PostgreSQL it would see the rows from before the statement that has fired it.
  if (function_.record.is_trigger && !function_.record.is_volatile &&
      (!plan.body->tables.empty() || plan.calls_stored_function))
    throw_unsupported("a non-volatile trigger function that reads a table or calls a function");
  if (plan.kind == StatementKind::kSelect) return;
  if (!function_.record.is_volatile) throw_unsupported("a statement that writes in a non-volatile function");
  if (root_plan_.kind == StatementKind::kSelect || root_plan_.kind == StatementKind::kCopyTo)
    throw_unsupported("a function that writes in this statement");
  // The function of a view can be replaced by one that writes, which the plans of its readers do not show.
  for (const Execution* execution = &caller_; execution != nullptr; execution = execution->caller) {
    if (!execution->is_firing_trigger && !execution->body.tables.empty() &&
        execution->plan.call_effect < CallEffect::kWrites)
      throw_unsupported("a function that writes through a view");
  }
  if (plan.kind < StatementKind::kCreateTable || plan.body->is_anonymous_block) return;
  // A running scan would lose its tree.
  for (const Execution* execution = &caller_; execution != nullptr; execution = execution->caller) {
    if (!execution->body.tables.empty() || execution->is_firing_trigger || execution->body.created_table ||
        root_plan_.kind < StatementKind::kCreateTable)
      throw_unsupported("a schema change by a function in this statement");
  }
}

uint64_t RoutineFrame::run_sql(const PreparedSql& prepared, RowVisitor visit_row) {
  check_permission(*prepared.plan);
  caller_.add_cost(2 * WorkMeter::kUnitCost);
  // A view can hide that a function writes.
  if (atomic_block_ != nullptr && root_plan_.kind != StatementKind::kSelect &&
      (prepared.plan->kind != StatementKind::kSelect || prepared.plan->calls_stored_function))
    start_subtransactions(atomic_block_);
  if (has_own_write(*prepared.plan)) {
    for (const Execution* execution = &caller_; execution != nullptr; execution = execution->caller)
      ++execution->query->nested_write_count;
  }
  caller_.is_calling_stable_function = !function_.record.is_volatile;
  if (context.lock_observer != nullptr && is_inside_volatile_function(caller_)) {
    for (const PlanTable& used : prepared.plan->body->tables)
      context.lock_observer->record_volatile_read(*used.table);
    const std::string& path_prefix = function_.search_path_prefix;
    if (!prepared.plan->body->tables.empty() && !path_prefix.empty() &&
        get_search_path(path_prefix).schemas.size() > 1)
      record_catalog_read(kTableListName);
  }
  VisitingSink sink(visit_row);
  const uint64_t row_count = caller_.query->get_nested_executor().execute_nested_plan(
      caller_, function_.record.definer_id.value_or(caller_.role_id), *prepared.plan, prepared.parameters,
      *run, context, sink);
  // The row count does not cover the items of WITH.
  if (context.lock_decisions != nullptr && has_own_write(*prepared.plan) &&
      (row_count > 0 || !prepared.plan->body->writes.empty()))
    context.lock_decisions->verify_write();
  return row_count;
}

RoutineFrame::Row RoutineFrame::make_row(const Plan& plan, std::span<const Value> values, bool has_names) {
  Row row(plan.columns.size());
  const std::vector<DomainName>& domains = plan.body->result_domains;
  size_t size = 0;
  add_current_cost(row.size() * WorkMeter::kOperandCost);
  for (size_t index = 0; index < row.size(); ++index) {
    if (has_names) row[index].name = plan.columns[index].name;
    if (has_names && index < domains.size() && domains[index])
      row[index].domain = {plan.body, &domains[index]};
    row[index].type = plan.columns[index].type;
    if (index >= values.size()) continue;
    check_work_memory(size += values[index].get_size(), "a row of a function");
    copy_into_field(values[index], row[index]);
  }
  return row;
}

RoutineFrame::Row RoutineFrame::evaluate_sql(const RoutineSql& sql, std::span<const Type> result_types) {
  return fetch_only_row(prepare_sql(sql, result_types));
}

RoutineFrame::Row RoutineFrame::fetch_only_row(const PreparedSql& prepared) {
  std::optional<Row> row;
  const uint64_t row_count = run_sql(prepared, [&](std::span<const Value> values) {
    if (row) throw_error(sqlstate::kCardinalityViolation, "query returned more than one row");
    row = make_row(*prepared.plan, values, false);
    return true;
  });
  // PostgreSQL runs such an expression as a query.
  if (!prepared.plan->body->tables.empty())
    get_variable(Routine::kRowCount).fields[0].value = Value::make_integer(static_cast<int64_t>(row_count));
  return row ? std::move(*row) : make_row(*prepared.plan, {}, false);
}

RoutineFrame::Row RoutineFrame::convert_row(const RoutineSql& assignment, Row row,
                                            std::span<const Type> types) {
  const size_t count = std::min(row.size(), types.size());
  if (std::ranges::equal(std::span(row).first(count), types.first(count),
                         [](const RoutineField& field, Type type) {
                           return field.type == type || (field.type.id == type.id && type.modifier < 0);
                         }))
    return row;
  RoutineSql conversion{"SELECT ", {}, routine_.sql_count + assignment.index};
  PreparedSql prepared;
  TypeList all_types;
  for (const RoutineField& field : std::span(row).first(count)) {
    all_types.push_back(field.type);
    prepared.parameters.push_back(field.value);
    conversion.text += fmt::format("{}${}", all_types.size() > 1 ? ", " : "", all_types.size());
  }
  all_types.insert(all_types.end(), types.begin(), types.begin() + static_cast<ptrdiff_t>(count));
  prepared.plan = get_plan(conversion, all_types, count, {});
  return fetch_only_row(prepared);
}

bool RoutineFrame::takes_field_names(std::span<const VariableReference> targets) const {
  return std::ranges::any_of(targets, [this](const VariableReference& target) {
    return target.field.empty() && !variables[target.variable_index].has_fixed_types;
  });
}

RoutineFrame::TypeList RoutineFrame::list_target_types(std::span<const VariableReference> targets) {
  TypeList types;
  for (const VariableReference& target : targets) {
    const RoutineValue& variable = variables[target.variable_index];
    if (!target.field.empty()) {
      types.push_back(get_field(target).type);
    } else if (variable.has_fixed_types) {
      for (const RoutineField& field : variable.fields) types.push_back(field.type);
    }
  }
  return types;
}

void RoutineFrame::assign_row(std::span<const VariableReference> targets, Row row) {
  size_t position = 0;
  bool has_large_value = false;
  for (const RoutineField& field : row) has_large_value |= field.value.get_size() >= kMinChargedSize;
  for (const VariableReference& target : targets) {
    RoutineValue& variable = variables[target.variable_index];
    const RoutineVariable& declaration = routine_.variables[target.variable_index];
    if (!target.field.empty() || variable.has_fixed_types) {
      const std::span<RoutineField> fields =
          target.field.empty() ? std::span(variable.fields) : std::span(&get_field(target), 1);
      if (row.size() < position + fields.size()) row.resize(position + fields.size());
      const std::span values = std::span(row).subspan(position, fields.size());
      position += fields.size();
      if (declaration.is_not_null || !domain_checks_.empty()) check_assignment(target, fields, values);
      if (!variable.has_fixed_types && fields[0].domain != nullptr)
        check_value(**fields[0].domain, {.type = fields[0].type, .value = values[0].value});
      for (size_t index = 0; index < fields.size(); ++index) {
        fields[index].value = values[index].value;
        fields[index].storage = std::move(values[index].storage);
      }
    } else {
      variable.fields = std::exchange(row, {});
      if (!declaration.is_record && !variable.fields.empty()) variable.fields[0].name.clear();
    }
    variable.has_row = true;
  }
  if (has_large_value) charge_variables();
}

void RoutineFrame::check_assignment(const VariableReference& target, std::span<const RoutineField> fields,
                                    std::span<RoutineField> values) {
  const RoutineVariable& declaration = routine_.variables[target.variable_index];
  const bool is_null = std::ranges::all_of(values, &Value::is_null, &RoutineField::value);
  // A record without a row has no fields to check.
  if (!is_null || fields.size() == 1) {
    for (size_t index = 0; index < fields.size(); ++index)
      check_domain(target.variable_index, fields[index], values[index]);
  }
  if (declaration.is_not_null && is_null && target.field.empty())
    throw_error(sqlstate::kNullValueNotAllowed,
                "null value cannot be assigned to variable \"{}\" declared NOT NULL", declaration.name);
}

void RoutineFrame::set_trigger_variables(const TriggerCall& call) {
  const Table& table = call.table;
  const Trigger& trigger = call.trigger;
  trigger_table_ = &table;
  const auto make_record = [&](const Value* row) {
    RoutineValue record{.has_fixed_types = true, .has_row = row != nullptr};
    record.fields.reserve(table.columns.size());
    caller_.add_cost(table.columns.size() * WorkMeter::kOperandCost);
    // The statements of the function have other loaders, and may free the referenced bytes.
    for (const Column& column : table.columns)
      record.fields.push_back({column.name, column.type, row != nullptr ? load_value_bytes(*row++) : Value(),
                               nullptr, column.domain ? get_unknown_domain() : nullptr});
    return record;
  };
  get_variable(Routine::kResult) = make_record(nullptr);
  // In the order of kTriggerVariableNames. TG_RELID gets no value, so its use is refused.
  size_t index = routine_.get_variable_index(Routine::kFixedVariableCount);
  variables[index++] = make_record(call.old_row);
  variables[index++] = make_record(call.new_row);
  const std::string_view table_name = remove_schema(table.name, table.schema);
  for (const std::string_view text : std::initializer_list<std::string_view>{
           trigger.name, trigger.is_before ? "BEFORE" : "AFTER", trigger.is_row_level ? "ROW" : "STATEMENT",
           get_event_name(call.event), table_name, table_name, table.schema})
    set_variable(index++, TypeId::kText, Value::make_bytes(text));
  set_variable(index++, TypeId::kInteger, Value::make_integer(std::ssize(trigger.arguments)));
  std::vector<Value> arguments;
  std::ranges::transform(trigger.arguments, std::back_inserter(arguments), Value::make_bytes);
  set_variable(index, get_array_type(TypeId::kText),
               arguments.empty() ? Value() : make_array(TypeId::kText, arguments, *caller_.row_arena));
}

void RoutineFrame::set_variable(size_t index, TypeId type, Value value) {
  variables[index].fields.resize(1);
  variables[index].fields[0].type = {type};
  variables[index].has_fixed_types = true;
  copy_into_field(value, variables[index].fields[0]);
}

void RoutineFrame::add_held_size(size_t size) {
  held_size_ += size;
  absl::Cleanup remove_size = [&] { held_size_ -= size; };
  if (size >= kMinChargedSize) charge_variables();
  std::move(remove_size).Cancel();
}

void RoutineFrame::charge_variables() {
  size_t size = 0;
  for (const RoutineValue& variable : variables) {
    caller_.add_cost(variable.fields.size());
    for (const RoutineField& field : variable.fields) size += field.value.get_size();
  }
  charge_memory(size);
}

void RoutineFrame::charge_memory(size_t variable_size) {
  const size_t size = variable_size + held_size_ + caller_.buffers.get_arena_size();
  caller_.call_memory_size = size + (caller_.caller != nullptr ? caller_.caller->call_memory_size : 0);
  check_work_memory(caller_.call_memory_size, "a function call with its variables and its callers");
  if (!charge_.set_size(size))
    throw_error(sqlstate::kOutOfMemory,
                "the running statements of this instance need more than {} MiB of memory",
                charge_.get_limit() / kMebibyte);
}

}  // namespace redoguard::sql
