#include "commands/changes/json_descriptions.h"

#include "query/sql/catalog/system_schema.h"
#include "query/sql/types/value_codec.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

}  // namespace

Json describe_columns(const std::vector<sql::DecodedColumn>& columns) {
  Json object = Json::object();
  for (const auto& [name, text] : columns) object[name] = text ? Json(*text) : Json();
  return object;
}

Json describe_definition(const sql::TableDefinition& definition) {
  Json object{{"name", definition.name}};
  for (const sql::ColumnDefinition& column : definition.columns) {
    const std::string& default_text = column.default_value.text;
    const bool is_array = sql::is_array_type(column.get_type().id);
    object["columns"].push_back(
        {{"name", column.name},
         {"type", column.user_type ? column.user_type->name.name.get_key() + (is_array ? "[]" : "")
                                   : sql::format_type(column.get_type())},
         {"not_null", column.is_not_null},
         {"default", default_text.empty() ? Json() : Json(default_text)}});
    if (!column.generation.text.empty()) object["columns"].back()["generated"] = column.generation.text;
    if (ByteSpan encoding = column.initial_value; !encoding.empty()) {
      const sql::TypeId type = column.get_type().id;
      const sql::Value value = sql::take_encoded_value(type, encoding);
      if (!value.is_null()) object["columns"].back()["initial_value"] = sql::format_value(type, value, {});
    }
  }
  if (!definition.key_columns.empty()) object["primary_key"]["name"] = definition.key_name;
  for (const size_t index : definition.key_columns)
    object["primary_key"]["columns"].push_back(definition.columns.at(index).name);
  for (const sql::CheckDefinition& check : definition.checks)
    object["checks"].push_back(
        {{"name", check.name}, {"condition", check.condition.text}, {"valid", check.is_valid}});
  for (const sql::IndexDefinition& index : definition.indexes) {
    Json names = Json::array();
    size_t expression_index = 0;
    for (const sql::IndexColumn& column : index.columns) {
      names.push_back(column.column_index == sql::IndexColumn::kExpression
                          ? index.expressions.at(expression_index++).text
                          : definition.columns.at(column.column_index).name);
    }
    object["indexes"].push_back({{"name", index.name}, {"columns", names}, {"unique", index.is_unique}});
    if (!index.condition.text.empty()) object["indexes"].back()["condition"] = index.condition.text;
  }
  for (const sql::ForeignKey& key : definition.foreign_keys) {
    Json names = Json::array();
    for (const size_t index : key.columns) names.push_back(definition.columns.at(index).name);
    object["foreign_keys"].push_back(
        {{"name", key.name}, {"columns", names}, {"references", key.parent_table}});
  }
  return object;
}

std::string format_json(const Json& object) {
  return object.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace redoguard
