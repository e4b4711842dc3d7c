#include "commands/changes/json_lines_writer.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include "commands/changes/json_descriptions.h"

namespace redoguard {
namespace {

using Json = nlohmann::ordered_json;

const char* get_operation_name(RowOperation operation) {
  switch (operation) {
    case RowOperation::kInsert:
      return "insert";
    case RowOperation::kUpdate:
      return "update";
    case RowOperation::kDelete:
      return "delete";
    case RowOperation::kCreateTree:
      return "create";
    case RowOperation::kDropTree:
      return "drop";
  }
  return "unknown";
}

Json describe_statements(const std::vector<std::string>& statements) {
  Json objects = Json::array();
  for (const std::string& text : statements) {
    objects.push_back({{"sql", text.substr(sql::get_search_path_prefix(text).size())},
                       {"search_path", sql::get_search_path(text).schemas}});
  }
  return objects;
}

}  // namespace

void JsonLinesWriter::begin_transaction(const TransactionHeader& header) {
  const absl::Time time = absl::FromUnixMicros(header.time.time_since_epoch().count());
  output_ << fmt::format(R"({{"scn":{},"epoch":{},"thread":{},"time":"{}","void":{},)", header.scn,
                         header.epoch, header.stream + 1,
                         absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", time, absl::UTCTimeZone()),
                         header.state != RecordState::kCommitted);
  if (header.state == RecordState::kUnprotected) output_ << R"("unprotected":true,)";
  if (header.are_changes_recycled) output_ << R"("changes_recycled":true,)";
  if (!header.user_name.empty()) output_ << R"("user":)" << format_json(Json(header.user_name)) << ',';
  if (!header.statements.empty())
    output_ << R"("statements":)" << format_json(describe_statements(header.statements)) << ',';
  if (!header.objects.empty()) output_ << R"("objects":)" << format_json(header.objects) << ',';
  output_ << R"("changes":[)";
  separator_ = "";
}

void JsonLinesWriter::add_change(const DecodedChange& change) {
  const auto& [encoded, table_name, index_name, row, old_row, tree_change] = change;
  Json object = {{"operation", get_operation_name(encoded.operation)}};
  // Before the name, so that a search for the text of a DROP TABLE matches nothing else.
  if (tree_change != nullptr && !tree_change->cause.empty()) object["cause"] = tree_change->cause;
  object["table"] = describe_optional_text(table_name);
  if (!table_name) object["tree"] = fmt::format("{:016x}", encoded.tree_stamp);
  if (index_name) {
    object["operation"] = fmt::format("{}_index", get_operation_name(encoded.operation));
    object["index"] = *index_name;
  }
  if (tree_change != nullptr && !tree_change->definition.is_null())
    object["definition"] = tree_change->definition;
  if (row) {
    object["key"] = describe_columns(old_row ? old_row->key : row->key);
    if (row->key.empty()) object["row_id"] = absl::BytesToHexString(encoded.key);
    if (row->key.empty() && old_row) object["old_values"] = describe_columns(old_row->values);
    if (encoded.value) object["values"] = describe_columns(row->values);
    if (!row->omitted_columns.empty()) object["omitted_columns"] = row->omitted_columns;
  } else if (encoded.operation < RowOperation::kCreateTree) {
    object["key_hex"] = absl::BytesToHexString(encoded.key);
    if (encoded.value) object["value_hex"] = absl::BytesToHexString(*encoded.value);
  }
  write_element(object);
}

void JsonLinesWriter::add_definition_change(const DefinitionChange& change) {
  write_element({{"operation", "alter"},
                 {"table", change.new_definition["name"]},
                 {"old_definition", change.old_definition},
                 {"definition", change.new_definition}});
}

void JsonLinesWriter::write_element(const Json& object) {
  output_ << std::exchange(separator_, ",") << format_json(object);
}

}  // namespace redoguard
