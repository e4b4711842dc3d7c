#include "query/sql/catalog/legacy_table_record.h"

#include <absl/container/flat_hash_map.h>

#include "common/base/serialization.h"
#include "query/sql/catalog/definition_editor.h"
#include "query/sql/types/computation.h"
#include "query/sql/types/datetime.h"

namespace redoguard::sql {
namespace {

struct LegacyTableRecord {
  uint8_t format_version = 0;
  TreeId tree;
  std::string time_zone_name;           // For the literals that `timestamp_literals` lacks.
  std::vector<std::string> statements;  // CREATE TABLE, and optionally ALTER TABLE ADD PRIMARY KEY.
  std::vector<TimestampLiteral> timestamp_literals;  // Version 1 ends before this field.
};

// The frozen layout of version 3, in the encoding of serialization.h.
struct Version3Expression {
  struct Literal {
    std::string text;
    int64_t value = 0;
  };

  std::string text;
  std::vector<Literal> timestamp_literals;
};

struct Version3Definition {
  struct Column {
    std::string name;
    uint32_t type_oid = 0;
    int32_t type_modifier = -1;
    bool is_not_null = false;
    bool is_not_null_pending = false;
    Version3Expression default_value;
    Bytes initial_value;
  };
  struct Check {
    std::string name;
    Version3Expression condition;
    bool is_valid = false;
    bool is_pending = false;
  };
  struct IndexColumn {
    size_t column_index = 0;
    bool is_descending = false;
    bool has_nulls_first = false;
  };
  struct Index {
    std::string name;
    TreeId tree;
    std::vector<IndexColumn> columns;
    bool is_unique = false;
    bool is_constraint = false;
    bool is_pending = false;
  };

  std::string name;
  std::vector<Column> columns;
  std::vector<size_t> key_columns;
  std::string key_name;
  std::vector<Check> checks;
  std::vector<Index> indexes;
};

struct Version3Change {
  uint64_t id = 0;
  Version3Definition definition;
};

struct Version3Record {
  uint8_t format_version = 0;
  TreeId tree;
  uint64_t definition_stamp = 0;
  Version3Definition definition;
  std::optional<Version3Change> pending_change;
};

StoredExpression convert_expression(const Version3Expression& old) {
  StoredExpression expression{old.text};
  for (const auto& [text, value] : old.timestamp_literals)
    expression.timestamp_literals.push_back({text, value});
  return expression;
}

TableDefinition convert_definition(const Version3Definition& old) {
  TableDefinition definition{.name = old.name, .key_columns = old.key_columns, .key_name = old.key_name};
  for (const Version3Definition::Column& column : old.columns) {
    definition.columns.push_back({column.name, column.type_oid, column.type_modifier, column.is_not_null,
                                  column.is_not_null_pending, convert_expression(column.default_value),
                                  column.initial_value});
  }
  for (const Version3Definition::Check& check : old.checks)
    definition.checks.push_back(
        {check.name, convert_expression(check.condition), check.is_valid, check.is_pending});
  for (const Version3Definition::Index& index : old.indexes) {
    definition.indexes.push_back(
        {index.name, index.tree, {}, index.is_unique, index.is_constraint, index.is_pending});
    for (const auto& [column_index, is_descending, has_nulls_first] : index.columns)
      definition.indexes.back().columns.push_back({column_index, {is_descending, has_nulls_first}});
  }
  return definition;
}

TableRecord convert_version3_record(ByteSpan value) {
  const Result<Version3Record> old = decode_value<Version3Record>(value);
  if (!old) throw_error(sqlstate::kDataCorrupted, "malformed catalog row: {}", old.error().message);
  TableRecord record{old->tree, old->definition_stamp, convert_definition(old->definition)};
  if (old->pending_change)
    record.pending_change = {old->pending_change->id, convert_definition(old->pending_change->definition)};
  return record;
}

TimeZone load_recorded_time_zone(const std::string& name) {
  if (const std::optional<NamedTimeZone> found = find_time_zone(name)) return found->zone;
  // Version 1 has Abseil's name for a fixed offset.
  if (absl::TimeZone rules; absl::LoadTimeZone(name, &rules)) return TimeZone(rules);
  throw_error(sqlstate::kInvalidParameterValue, "time zone \"{}\" is not installed", name);
}

TableRecord compute_table_record(ByteSpan value) {
  add_current_cost(value.size());
  Bytes complete_value(value);
  if (value.starts_with(char{1})) complete_value += encode_value(std::vector<TimestampLiteral>());
  const Result<LegacyTableRecord> legacy = decode_value<LegacyTableRecord>(complete_value);
  if (!legacy) throw_error(sqlstate::kDataCorrupted, "malformed catalog row: {}", legacy.error().message);
  absl::flat_hash_map<std::string_view, int64_t> timestamps;
  for (const TimestampLiteral& literal : legacy->timestamp_literals)
    timestamps.emplace(literal.text, literal.value);
  const ExecutionContext context;
  const DefinitionEditor::Environment environment{
      context, [&](std::string_view text) {
        if (const auto found = timestamps.find(text); found != timestamps.end()) return found->second;
        return parse_datetime(TypeId::kTimestampTz, text, load_recorded_time_zone(legacy->time_zone_name),
                              nullptr);
      }};
  TableRecord record{.tree = legacy->tree};
  for (const std::string& statement : legacy->statements) {
    TableChange change{std::move(record.definition)};
    DefinitionEditor(change, statement, environment).apply_statement();
    record.definition = std::move(change.definition);
  }
  record.definition.complete_pending_parts();
  return record;
}

}  // namespace

TableRecord convert_legacy_table_record(ByteSpan value) {
  if (value.starts_with(char{3})) return convert_version3_record(value);
  return run_computation([](ByteSpan row) { return compute_table_record(row); }, value);
}

}  // namespace redoguard::sql
