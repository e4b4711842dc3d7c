// The part of RoutineFrame that applies the constraints of domains to variables, which have the base types.

#include <algorithm>

#include "query/sql/catalog/catalog.h"
#include "query/sql/routine/routine_frame.h"
#include "query/sql/types/text.h"

namespace redoguard::sql {
namespace {

std::string format_domain_cast(const QualifiedName& domain) {
  return fmt::format("SELECT $1::{}.{}", quote_identifier(domain.schema, true),
                     quote_identifier(domain.name, true));
}

}  // namespace

void RoutineFrame::add_domain_check(size_t variable_index, size_t field_index, std::string statement,
                                    QualifiedName domain) {
  // No statement of the routine has such an index.
  const size_t sql_index = (variable_index + 1) << 32 | field_index;
  domain_checks_.push_back(
      {variable_index, field_index, {std::move(statement), {}, sql_index}, std::move(domain)});
}

void RoutineFrame::add_domain(size_t variable_index, size_t field_index, const QualifiedName& type_name) {
  if (get_element_type(variables[variable_index].fields[field_index].type.id) == TypeId::kEnum) return;
  add_domain_check(variable_index, field_index, format_domain_cast(type_name), type_name);
}

void RoutineFrame::add_column_domains(size_t variable_index, const Plan& plan) {
  const Table& table = *plan.body->tables[0].table;
  if (std::ranges::all_of(table.checks, &std::string::empty, &CheckConstraint::domain)) return;
  TreeStore store(*run);
  const std::optional<TableRecord> record = find_table_record(store, table.name);
  for (size_t index = 0; record && index < plan.columns.size(); ++index) {
    const std::vector<ColumnDefinition>& columns = record->definition.columns;
    const auto column = std::ranges::find(columns, plan.columns[index].name, &ColumnDefinition::name);
    if (column != columns.end() && column->user_type)
      add_domain(variable_index, index, column->user_type->name.name);
  }
}

void RoutineFrame::declare_domains(const RoutineStep& declaration, const Plan& plan) {
  const size_t variable_index = declaration.targets[0].variable_index;
  std::erase_if(domain_checks_,
                [&](const DomainCheck& check) { return check.variable_index == variable_index; });
  if (!plan.body->tables.empty()) {
    add_column_domains(variable_index, plan);
  } else if (!declaration.sql->references.empty()) {
    // The type of another variable, or of a field.
    const VariableReference& source = declaration.sql->references.back();
    const RoutineField* field = find_field(source);
    const DomainCheck* check = field != nullptr ? find_domain_check(source.variable_index, *field) : nullptr;
    if (check != nullptr) add_domain_check(variable_index, 0, check->sql.text, check->domain);
  } else if (!declaration.text.empty() && plan.columns.size() == 1 &&
             get_element_type(plan.columns[0].type.id) != TypeId::kEnum &&
             variables[variable_index].fields[0].name.empty()) {
    add_domain_check(variable_index, 0, "SELECT $1::" + declaration.text,
                     plan.body->result_domains[0].value_or(QualifiedName()));
  }
  const std::vector<RoutineField>& fields = variables[variable_index].fields;
  if (!declaration.has_default && fields.size() == 1 && fields[0].name.empty()) {
    RoutineField initial_value;
    check_domain(variable_index, fields[0], initial_value);
  }
}

const RoutineFrame::DomainCheck* RoutineFrame::find_domain_check(size_t variable_index,
                                                                 const RoutineField& field) const {
  const size_t field_index = &field - variables[variable_index].fields.data();
  const auto found = std::ranges::find_if(domain_checks_, [&](const DomainCheck& check) {
    return check.variable_index == variable_index && check.field_index == field_index;
  });
  return found == domain_checks_.end() ? nullptr : &*found;
}

void RoutineFrame::check_value(const QualifiedName& domain, const RoutineField& field) {
  if (domain.schema.empty() || get_element_type(field.type.id) == TypeId::kEnum) return;
  RoutineSql cast{format_domain_cast(domain)};
  // Each assignment to a record can give its fields other domains, so the text identifies the plan.
  cast.index = std::hash<std::string>()(cast.text);
  run_sql({get_plan(cast, {&field.type, 1}, 1, {}), {field.value}},
          [](std::span<const Value> /*values*/) { return true; });
}

void RoutineFrame::check_returned_value(size_t index) {
  check_value(*function_.record.results[index].user_type, get_variable(Routine::kResult).fields[index]);
}

DomainName RoutineFrame::find_variable_domain(const VariableReference& reference) {
  const RoutineField* field = find_field(reference);
  if (field == nullptr) return QualifiedName();
  if (const DomainCheck* check = find_domain_check(reference.variable_index, *field)) return check->domain;
  return field->domain != nullptr ? *field->domain : std::nullopt;
}

void RoutineFrame::check_domain(size_t variable_index, const RoutineField& field, RoutineField& value) {
  const DomainCheck* check = find_domain_check(variable_index, field);
  if (check == nullptr) return;
  const PreparedSql cast{get_plan(check->sql, {&field.type, 1}, 1, {}), {value.value}};
  Row result;
  run_sql(cast, [&](std::span<const Value> values) {
    // Only a cast to regclass or a similar type changes the value, to the canonical name.
    if (cast.plan->uses_session_functions) result = make_row(*cast.plan, values);
    return true;
  });
  if (!result.empty()) value = std::move(result[0]);
}

}  // namespace redoguard::sql
