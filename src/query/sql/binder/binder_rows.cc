// The part of Binder that handles the operations on a whole row, such as NEW in a trigger.

#include "query/sql/binder/binder.h"
#include "query/sql/functions/json_conversion.h"
#include "query/sql/functions/operators.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

struct JsonField {
  std::string name;
  TypeId type = TypeId::kUnknown;
};

// `bytes` is the list of JsonField. The arguments are WholeRow::is_present and the fields.
Value call_row_to_json(const Call& call) {
  if (!call.arguments[0].is_true()) return {};
  Bytes json = "{";
  for (size_t index = 1;
       const JsonField& field : decode_record<std::vector<JsonField>>(call.expression.bytes)) {
    json.append(index > 1 ? "," : "").append(encode_json_string(field.name)).append(":");
    json.append(convert_to_json(field.type, call.arguments[index++], call.context.time_zone));
    check_value_size(json.size());
  }
  return call.arena.copy_bytes(json + '}');
}

// For `name` and `name.*`.
std::optional<std::string_view> find_row_name(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF ||
      node.column_ref->n_fields != (is_star(node) ? 2 : 1))
    return std::nullopt;
  return get_string(*node.column_ref->fields[0]);
}

}  // namespace

// Only the condition of a trigger has two tables.
std::optional<WholeRow> Binder::find_whole_row(std::string_view name) {
  const auto visible = std::ranges::find(tables_, name, &VisibleTable::name);
  if (tables_.size() != 2 || visible == tables_.end()) return std::nullopt;
  WholeRow row{make_constant(kBooleanType, Value::make_boolean(true))};
  for (size_t index = visible->first_index; const Column& column : visible->table->columns)
    row.fields.push_back({column.name, make_reference(ExpressionKind::kColumn, column.type, index++)});
  return row;
}

std::optional<WholeRow> Binder::bind_whole_row(const Node& node) {
  const std::optional<std::string_view> name = find_row_name(node);
  std::optional<WholeRow> row = name ? find_whole_row(*name) : std::nullopt;
  if (row) add_bound_size(row->fields.size() * sizeof(Expression));
  return row;
}

std::optional<Expression> Binder::bind_distinct_rows(const Node& left, const Node& right) {
  std::optional<WholeRow> left_row = bind_whole_row(left);
  std::optional<WholeRow> right_row = left_row ? bind_whole_row(right) : std::nullopt;
  if (!right_row) return std::nullopt;
  if (left_row->fields.size() != right_row->fields.size())
    throw_error(sqlstate::kDatatypeMismatch, "cannot compare records with different numbers of columns");
  std::vector<Expression> differences;
  const auto add_difference = [&](Expression& first, Expression& second) {
    differences.push_back(make_operator("<>", std::move(first), std::move(second)));
    differences.back().kind = ExpressionKind::kIsDistinct;
  };
  add_difference(left_row->is_present, right_row->is_present);
  for (size_t index = 0; index < left_row->fields.size(); ++index)
    add_difference(left_row->fields[index].expression, right_row->fields[index].expression);
  return make_operation(ExpressionKind::kOr, kBooleanType, std::move(differences));
}

Expression Binder::bind_null_test(const PgQuery__NullTest& node) {
  const auto make_test = [&node](Expression value) {
    Expression test = make_null_test(std::move(value));
    if (node.nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL) return test;
    return make_negation(std::move(test));
  };
  std::optional<WholeRow> row = bind_whole_row(*node.arg);
  if (!row) return make_test(bind_node(*node.arg));
  std::vector<Expression> tests;
  for (NamedExpression& field : row->fields) tests.push_back(make_test(std::move(field.expression)));
  return make_operation(ExpressionKind::kAnd, kBooleanType, std::move(tests));
}

std::optional<Expression> Binder::bind_row_conversion(std::string_view name, NodeList arguments) {
  if (arguments.size() != 1 || (name != "to_jsonb" && name != "to_json" && name != "row_to_json"))
    return std::nullopt;
  std::optional<WholeRow> row = bind_whole_row(*arguments[0]);
  if (!row) return std::nullopt;
  std::vector<JsonField> fields;
  std::vector<Expression> values = make_list(std::move(row->is_present));
  for (NamedExpression& field : row->fields) {
    fields.push_back({field.name, field.expression.type.id});
    values.push_back(std::move(field.expression));
  }
  Expression json = mark_stable_if(true, make_call(call_row_to_json, {TypeId::kJson}, std::move(values)));
  json.kind = ExpressionKind::kNullableCall;
  json.bytes = encode_record(fields);
  if (name != "to_jsonb") return json;
  return make_function(name, make_list(std::move(json)));
}

}  // namespace redoguard::sql
