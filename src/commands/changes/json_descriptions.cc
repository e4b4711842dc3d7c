#include "commands/changes/json_descriptions.h"

#include "query/sql/catalog/system_schema.h"
#include "query/sql/table/partition_bounds.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

Json list_column_names(const sql::TableDefinition& table, const std::vector<size_t>& column_indexes) {
  Json names = Json::array();
  for (const size_t index : column_indexes) names.push_back(table.columns.at(index).name);
  return names;
}

Json describe_column(const sql::ColumnDefinition& column) {
  constexpr auto kIdentityNames = std::to_array<std::string_view>({"", "by default", "always"});
  const std::string& default_text = column.default_value.text;
  Json object{
      {"name", column.name},
      {"type", describe_type(column.get_type(),
                             column.user_type ? std::optional(column.user_type->name.name) : std::nullopt)},
      {"not_null", column.is_not_null},
      {"default", default_text.empty() ? Json() : Json(default_text)}};
  object.update(omit_defaults({{"generated", column.generation.text},
                               {"identity", kIdentityNames.at(static_cast<size_t>(column.identity))},
                               {"owned_sequences", column.owned_sequences},
                               {"comment", describe_optional_text(column.comment)}}));
  if (ByteSpan encoding = column.initial_value; !encoding.empty()) {
    const sql::TypeId type = column.get_type().id;
    const sql::Value value = sql::take_encoded_value(type, encoding);
    if (!value.is_null()) object["initial_value"] = sql::format_value(type, value, {});
  }
  return object;
}

Json describe_foreign_key(const sql::TableDefinition& table, const sql::ForeignKey& key) {
  constexpr auto kActionNames =
      std::to_array<std::string_view>({"", "restrict", "cascade", "set null", "set default"});
  Json object{{"name", key.name},
              {"columns", list_column_names(table, key.columns)},
              {"references", key.parent_table},
              {"valid", key.is_valid}};
  // The row of a table does not have the column names of its parent.
  for (const size_t index : key.parent_columns) object["referenced_positions"].push_back(index + 1);
  object.update(omit_defaults({{"on_update", kActionNames.at(static_cast<size_t>(key.update_action))},
                               {"on_delete", kActionNames.at(static_cast<size_t>(key.delete_action))},
                               {"match_full", key.is_match_full},
                               {"deferrable", key.is_deferrable},
                               {"initially_deferred", key.is_initially_deferred},
                               {"parent_constraint", key.parent_constraint}}));
  return object;
}

Json describe_trigger(const sql::TableDefinition& table, const sql::TriggerDefinition& trigger) {
  Json object{{"name", trigger.name},
              {"enabled", trigger.is_enabled},
              {"timing", trigger.is_before ? "before" : "after"},
              {"level", trigger.is_row_level ? "row" : "statement"},
              {"function", trigger.function.get_key()}};
  for (const sql::TriggerEvent event :
       {sql::kInsertEvent, sql::kUpdateEvent, sql::kDeleteEvent, sql::kTruncateEvent}) {
    if ((trigger.events & event) != 0) object["events"].push_back(sql::get_event_name(event));
  }
  object.update(omit_defaults({{"arguments", trigger.arguments},
                               {"columns", list_column_names(table, trigger.columns)},
                               {"condition", trigger.condition.text}}));
  return object;
}

}  // namespace

Json describe_columns(const std::vector<sql::DecodedColumn>& columns) {
  Json object = Json::object();
  for (const auto& [name, text] : columns) object[name] = describe_optional_text(text);
  return object;
}

std::string describe_type(sql::Type type, const std::optional<sql::QualifiedName>& user_type) {
  return user_type ? user_type->get_key() + (sql::is_array_type(type.id) ? "[]" : "")
                   : sql::format_type(type);
}

Json describe_check(const sql::CheckDefinition& check) {
  return {{"name", check.name}, {"condition", check.condition.text}, {"valid", check.is_valid}};
}

Json describe_index(const sql::TableDefinition& table, const sql::IndexDefinition& index) {
  Json names = Json::array();
  Json orders = Json::array();
  size_t expression_index = 0;
  for (const sql::IndexColumn& column : index.columns) {
    names.push_back(column.column_index == sql::IndexColumn::kExpression
                        ? index.expressions.at(expression_index++).text
                        : table.columns.at(column.column_index).name);
    orders.push_back(fmt::format("{} nulls {}", column.order.is_descending ? "desc" : "asc",
                                 column.order.has_nulls_first ? "first" : "last"));
  }
  if (std::ranges::count(index.columns, sql::SortOrder{}, &sql::IndexColumn::order) ==
      std::ssize(index.columns))
    orders.clear();
  Json object{{"name", index.name}, {"columns", names}, {"unique", index.is_unique}};
  object.update(omit_defaults({{"orders", orders},
                               {"included_columns", list_column_names(table, index.included_columns)},
                               {"condition", index.condition.text},
                               {"constraint", index.is_constraint},
                               {"parent_index", index.parent_index},
                               {"invalid", index.is_invalid},
                               {"pending", index.is_pending},
                               {"comment", describe_optional_text(index.comment)}}));
  return object;
}

Json describe_definition(const sql::TableDefinition& definition) {
  Json object{{"name", definition.name}, {"columns", Json::array()}};
  for (const sql::ColumnDefinition& column : definition.columns)
    object["columns"].push_back(describe_column(column));
  if (!definition.key_columns.empty())
    object["primary_key"] = {{"name", definition.key_name},
                             {"columns", list_column_names(definition, definition.key_columns)}};
  for (const sql::CheckDefinition& check : definition.checks)
    object["checks"].push_back(describe_check(check));
  for (const sql::IndexDefinition& index : definition.indexes)
    object["indexes"].push_back(describe_index(definition, index));
  for (const sql::ForeignKey& key : definition.foreign_keys)
    object["foreign_keys"].push_back(describe_foreign_key(definition, key));
  for (const sql::TriggerDefinition& trigger : definition.triggers)
    object["triggers"].push_back(describe_trigger(definition, trigger));
  if (definition.partition_key)
    object["partition_key"] = list_column_names(definition, definition.partition_key->columns);
  if (definition.partition) {
    sql::Table table = sql::build_columns(definition);
    table.partition = definition.partition;
    object["partition_of"] = definition.partition->parent_table;
    object["partition_bounds"] = sql::format_partition_bounds(table, {});
  }
  if (definition.comment) object["comment"] = *definition.comment;
  return object;
}

Json omit_defaults(const Json& object) {
  Json result = Json::object();
  for (const auto& [name, value] : object.items()) {
    if (!value.empty() && value != false && value != "") result[name] = value;
  }
  return result;
}

Json describe_optional_text(const std::optional<std::string>& text) { return text ? Json(*text) : Json(); }

std::string format_json(const Json& object) {
  return object.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace redoguard
