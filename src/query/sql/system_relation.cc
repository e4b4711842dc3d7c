#include "query/sql/system_relation.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/base/check.h"
#include "query/sql/system_execution.h"
#include "query/sql/value_codec.h"

namespace redoguard::sql {
namespace {

Type resolve_column_type(std::string_view name) {
  if (name == "yes_or_no") return {TypeId::kVarchar, 3 + kModifierOffset};
  const bool is_array = name.starts_with('_');
  const std::optional<TypeId> type = find_type_by_internal_name(name.substr(is_array ? 1 : 0));
  REDOGUARD_CHECK(type.has_value(), "name={}", name);
  return {is_array ? get_array_type(*type) : *type};
}

}  // namespace

const SystemRelation* find_system_relation(std::string_view schema, std::string_view name) {
  std::span<const SystemRelation> relations;
  if (schema.empty() || schema == kCatalogNamespace.name) relations = get_pg_catalog_relations();
  if (schema == kInformationNamespace.name) relations = get_information_schema_relations();
  const auto found = std::ranges::find(relations, name, &SystemRelation::name);
  return found == relations.end() ? nullptr : &*found;
}

std::vector<SystemColumn> list_columns(const SystemRelation& relation) {
  std::vector<SystemColumn> columns;
  for (const absl::string_view word :
       absl::StrSplit(absl::string_view(relation.columns.data(), relation.columns.size()), ' ')) {
    std::string_view rest(word.data(), word.size());
    SystemColumn column{take_bytes(rest, rest.find(':'))};
    const std::string_view type_name = take_bytes(rest, std::min(rest.find('='), rest.size())).substr(1);
    column.type = resolve_column_type(type_name);
    if (column.type.id == TypeId::kBoolean || column.type.id == TypeId::kOid) column.default_text = "0";
    if (!rest.empty()) column.default_text = rest.substr(1);
    columns.push_back(column);
  }
  return columns;
}

SystemRowWriter::SystemRowWriter(const SystemRelation& relation, SystemExecution& system_execution)
    : execution(system_execution), columns_(list_columns(relation)) {
  for (const SystemColumn& column : columns_)
    defaults_.push_back(convert_cell(column.type.id, column.default_text));
}

void SystemRowWriter::add_row(Cells cells) {
  std::ranges::copy(defaults_, rows.emplace_back(execution.allocate_row(defaults_.size())).begin());
  set_cells(cells);
}

void SystemRowWriter::set_cells(Cells cells) {
  for (const auto& cell : cells) {
    const auto column = std::ranges::find(columns_, cell.first, &SystemColumn::name);
    REDOGUARD_CHECK(column != columns_.end(), "column={}", cell.first);
    rows.back()[column - columns_.begin()] = convert_cell(column->type.id, cell.second);
  }
}

Value SystemRowWriter::convert_cell(TypeId type, const SystemCell& cell) const {
  if (const auto* integer = std::get_if<int64_t>(&cell.content)) return Value::make_integer(*integer);
  const auto* text = std::get_if<std::string>(&cell.content);
  if (text == nullptr) return {};
  return parse_text_value(get_base_type(type), execution.arena.copy_bytes(*text).get_bytes(), {},
                          execution.arena);
}

}  // namespace redoguard::sql
