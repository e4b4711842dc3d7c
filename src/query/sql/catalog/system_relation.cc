#include "query/sql/catalog/system_relation.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "common/base/check.h"
#include "query/sql/catalog/pg_objects.h"
#include "query/sql/catalog/pg_routines.h"
#include "query/sql/catalog/pg_triggers.h"
#include "query/sql/types/array.h"
#include "query/sql/types/value_codec.h"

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

std::span<const SystemRelation> get_pg_catalog_relations() {
  static const std::vector<SystemRelation> relations = [] {
    std::vector<SystemRelation> all_relations;
    for (const std::span<const SystemRelation> part :
         {get_table_relations(), get_object_relations(), get_routine_relations(), get_trigger_relations(),
          get_empty_relations()})
      all_relations.insert(all_relations.end(), part.begin(), part.end());
    return all_relations;
  }();
  return relations;
}

int64_t get_catalog_relation_oid(const SystemRelation& relation) {
  // Programs such as pg_dump have these built in.
  constexpr auto kFixedOids = std::to_array<std::pair<std::string_view, int64_t>>({{"pg_am", 2601},
                                                                                   {"pg_attrdef", 2604},
                                                                                   {"pg_attribute", 1249},
                                                                                   {"pg_class", 1259},
                                                                                   {"pg_collation", 3456},
                                                                                   {"pg_constraint", 2606},
                                                                                   {"pg_database", 1262},
                                                                                   {"pg_default_acl", 826},
                                                                                   {"pg_extension", 3079},
                                                                                   {"pg_language", 2612},
                                                                                   {"pg_namespace", 2615},
                                                                                   {"pg_proc", 1255},
                                                                                   {"pg_trigger", 2620},
                                                                                   {"pg_type", 1247}});
  for (const auto& [name, oid] : kFixedOids) {
    if (name == relation.name) return oid;
  }
  constexpr int64_t kFirstOtherOid = 10'000;
  const std::span<const SystemRelation> relations = get_pg_catalog_relations();
  return kFirstOtherOid +
         (std::ranges::find(relations, relation.name, &SystemRelation::name) - relations.begin());
}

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
    column.is_in_key = column.name.starts_with('*') || (columns.empty() && column.name == "oid");
    if (column.name.starts_with('*')) column.name.remove_prefix(1);
    const std::string_view type_name = take_bytes(rest, std::min(rest.find('='), rest.size())).substr(1);
    column.type = resolve_column_type(type_name);
    if (column.type.id == TypeId::kBoolean || column.type.id == TypeId::kOid) column.default_text = "0";
    if (!rest.empty()) column.default_text = rest.substr(1);
    columns.push_back(column);
  }
  if (std::ranges::any_of(columns, &SystemColumn::is_in_key))
    columns.push_back({kTableOidColumn, {TypeId::kOid}});
  return columns;
}

std::string format_text_array(std::span<const std::string> texts) {
  Arena arena;
  std::vector<Value> elements(texts.size());
  std::ranges::transform(texts, elements.begin(), Value::make_bytes);
  return format_value(get_array_type(TypeId::kText), make_array(TypeId::kText, elements, arena), {});
}

SystemRowWriter::SystemRowWriter(const SystemRelation& relation, SystemExecution& system_execution,
                                 std::vector<bool> is_column_used,
                                 absl::FunctionRef<void(std::span<const Value>)> consume_row)
    : execution(system_execution),
      columns_(list_columns(relation)),
      is_column_used_(std::move(is_column_used)),
      consume_row_(consume_row) {
  for (const SystemColumn& column : columns_)
    defaults_.push_back(convert_cell(column.type.id, column.default_text, execution.arena));
  if (columns_.back().name == kTableOidColumn)
    defaults_.back() = Value::make_integer(get_catalog_relation_oid(relation));
}

void SystemRowWriter::add_row(Cells cells) {
  finish_row();
  row_ = defaults_;
  set_cells(cells);
}

void SystemRowWriter::set_cells(Cells cells) {
  for (const auto& cell : cells) {
    const size_t index = get_column_index(cell.first);
    row_[index] = convert_cell(columns_[index].type.id, cell.second, row_arena_);
  }
}

void SystemRowWriter::finish_row() {
  if (!row_.empty()) consume_row_(row_);
  row_.clear();
  row_arena_.release_memory();
}

size_t SystemRowWriter::get_column_index(std::string_view name) const {
  const auto column = std::ranges::find(columns_, name, &SystemColumn::name);
  REDOGUARD_CHECK(column != columns_.end(), "column={}", name);
  return column - columns_.begin();
}

Value SystemRowWriter::convert_cell(TypeId type, const SystemCell& cell, Arena& arena) {
  if (const auto* integer = std::get_if<int64_t>(&cell.content)) return Value::make_integer(*integer);
  const auto* text = std::get_if<std::string>(&cell.content);
  if (text == nullptr) return {};
  return parse_text_value(get_base_type(type), arena.copy_bytes(*text).get_bytes(), {}, arena);
}

}  // namespace redoguard::sql
