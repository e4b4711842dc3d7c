#include "query/sql/system_schema.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "common/base/checksum.h"
#include "query/sql/catalog.h"
#include "query/sql/expression_text.h"
#include "query/sql/interval.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

// Some drivers read an OID as a signed 32-bit number.
constexpr int64_t kFirstUserOid = 16'384;
constexpr int64_t kUserOidCount = 2'000'000'000;
// About the memory of an index or a constraint with its name and OID, or of an empty std::deque.
constexpr size_t kObjectSize = kKibibyte;

std::optional<std::string> format_constant(const Column& column, const PgQuery__AConst& literal,
                                           TimeZone time_zone) {
  const Expression* constant = &column.default_value;
  if (constant->kind == ExpressionKind::kNull) return std::nullopt;
  const bool is_integer = constant->kind == ExpressionKind::kIntegerConstant;
  const TypeId type = literal.val_case == PG_QUERY__A__CONST__VAL_IVAL ? TypeId::kInteger : constant->type.id;
  if (type == TypeId::kBoolean) return constant->integer != 0 ? "true" : "false";
  std::string text = format_value(
      type, is_integer ? Value::make_integer(constant->integer) : Value::make_bytes(constant->bytes),
      time_zone);
  const bool has_literal_type =
      type == TypeId::kInteger || (type == TypeId::kNumeric && text.find('.') != std::string::npos);
  if (has_literal_type && !text.starts_with('-')) return text;
  return fmt::format("'{}'::{}", absl::StrReplaceAll(text, {{"'", "''"}}),
                     format_type(type == TypeId::kInterval ? column.type : Type{type}));
}

// A bound expression can be thousands of times as large as its text.
void discard_expressions(Table& table) {
  const auto replace_expression = [&table](Expression& expression, Expression replacement) {
    table.memory_size += measure_expression(replacement) - measure_expression(expression);
    std::swap(expression, replacement);
  };
  for (CheckConstraint& check : table.checks) replace_expression(check.condition, {});
  for (Column& column : table.columns) {
    const Expression* operand = &column.default_value;
    while (!operand->arguments.empty())
      operand = &operand->arguments.front();  // Skips the casts of a constant.
    replace_expression(column.default_value, *operand);
  }
}

}  // namespace

const std::deque<SystemTable>& SystemSchema::get_tables() {
  if (!std::exchange(is_loaded_, true)) {
    visit_tables(store_, [this](Table table) { add_table(std::move(table)); });
  }
  return tables_;
}

SystemObject SystemSchema::find_object(int64_t oid) {
  std::ignore = get_tables();
  const auto found = objects_.find(oid);
  return found == objects_.end() ? SystemObject() : found->second;
}

void SystemSchema::add_table(Table definition) {
  SystemTable& table = tables_.emplace_back(SystemTable{std::move(definition)});
  table.oid = assign_oid(table.name, {&table});
  if (!table.key_columns.empty()) {
    Index key{.name = table.key_name,
              .columns = make_index_columns(table.key_columns),
              .is_unique = true,
              .is_constraint = true};
    table.all_indexes.push_back({std::move(key), 0, true});
  }
  for (const Index& index : table.indexes) table.all_indexes.push_back({index});
  for (SystemIndex& index : table.all_indexes) {
    index.oid = assign_oid(index.name, {&table, &index});
    if (!index.is_constraint) continue;
    table.constraints.push_back({.name = index.name, .index = &index});
    for (const IndexColumn& column : index.columns)
      table.constraints.back().column_indexes.push_back(column.column_index);
  }
  for (const CheckConstraint& check : table.checks) {
    table.constraints.push_back({.name = check.name, .check = &check});
    std::vector<bool> is_used(table.columns.size());
    mark_used_columns(check.condition, is_used);
    for (size_t index = 0; index < is_used.size(); ++index) {
      if (is_used[index]) table.constraints.back().column_indexes.push_back(index);
    }
  }
  for (SystemConstraint& constraint : table.constraints)
    constraint.oid = assign_oid(table.name + '\0' + constraint.name, {&table, nullptr, &constraint});
  discard_expressions(table);
  size_t size = table.memory_size + (2 + table.all_indexes.size()) * kObjectSize;
  for (const SystemConstraint& constraint : table.constraints)
    size += kObjectSize + constraint.column_indexes.capacity() * sizeof(size_t);
  charge_memory_(size);
}

int64_t SystemSchema::assign_oid(std::string_view name, SystemObject object) {
  int64_t oid = kFirstUserOid + compute_crc32c(name) % kUserOidCount;
  while (!objects_.emplace(oid, object).second) ++oid;
  return oid;
}

std::vector<TypeId> list_system_types() {
  std::vector<TypeId> types;
  for (auto index = static_cast<int>(TypeId::kBoolean); index <= static_cast<int>(TypeId::kOidVector);
       ++index) {
    types.push_back(static_cast<TypeId>(index));
    types.push_back(get_array_type(types.back()));
  }
  return types;
}

std::string format_type(Type type) {
  if (is_array_type(type.id)) return format_type({get_element_type(type.id), type.modifier}) + "[]";
  std::string name(get_type_name(type.id));
  if (type.modifier < 0) return type.id == TypeId::kChar ? "bpchar" : name;
  const int32_t size = type.modifier - kModifierOffset;
  if (type.id == TypeId::kNumeric) return fmt::format("{}({},{})", name, size >> 16, size & 0xFFFF);
  if (type.id == TypeId::kInterval) return name + format_interval_modifier(type.modifier);
  if (type.id == TypeId::kTimestamp || type.id == TypeId::kTimestampTz)
    return name.insert(name.find(' '), fmt::format("({})", type.modifier));
  return is_string_type(type.id) ? fmt::format("{}({})", name, size) : name;
}

std::optional<std::string> format_default(const Column& column, TimeZone time_zone) {
  if (column.default_text.empty()) return std::nullopt;
  const ParsedExpression expression(column.default_text);
  const Node& node = expression.get_root();
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST)
    return format_constant(column, *node.a_const, time_zone);
  if (node.node_case == PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION)
    return absl::AsciiStrToUpper(column.default_text);
  return column.default_text;
}

std::string format_index(const Table& table, const Index& index, bool is_pretty) {
  std::vector<std::string> columns;
  for (const auto& [column_index, order] : index.columns) {
    std::string& text = columns.emplace_back(format_identifier(table.columns[column_index].name));
    if (order.is_descending) text += " DESC";
    if (order.has_nulls_first != order.is_descending)
      text += order.has_nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  return fmt::format("CREATE {}INDEX {} ON {}{} USING btree ({})", index.is_unique ? "UNIQUE " : "",
                     format_identifier(index.name), is_pretty ? "" : "public.", format_identifier(table.name),
                     fmt::join(columns, ", "));
}

std::string format_constraint(const Table& table, const SystemConstraint& constraint, bool is_pretty) {
  if (const CheckConstraint* check = constraint.check) {
    return fmt::format("CHECK ({}){}", is_pretty ? check->text : "(" + check->text + ")",
                       check->is_valid ? "" : " NOT VALID");
  }
  std::vector<std::string> names;
  names.reserve(constraint.column_indexes.size());
  for (const size_t index : constraint.column_indexes)
    names.push_back(format_identifier(table.columns[index].name));
  return fmt::format("{} ({})", constraint.index->is_primary ? "PRIMARY KEY" : "UNIQUE",
                     fmt::join(names, ", "));
}

}  // namespace redoguard::sql
