#include "query/sql/legacy_table_record.h"

#include <absl/container/flat_hash_map.h>

#include "common/base/serialization.h"
#include "query/sql/computation.h"
#include "query/sql/datetime.h"
#include "query/sql/definition_editor.h"

namespace redoguard::sql {
namespace {

struct LegacyTableRecord {
  uint8_t format_version = 0;
  TreeId tree;
  std::string time_zone_name;           // For the literals that `timestamp_literals` lacks.
  std::vector<std::string> statements;  // CREATE TABLE, and optionally ALTER TABLE ADD PRIMARY KEY.
  std::vector<TimestampLiteral> timestamp_literals;  // Version 1 ends before this field.
};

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
  for (const std::string& statement : legacy->statements)
    DefinitionEditor(record.definition, statement, environment).apply_statement();
  record.definition.complete_pending_parts();
  return record;
}

}  // namespace

TableRecord convert_legacy_table_record(ByteSpan value) {
  return run_computation([](ByteSpan row) { return compute_table_record(row); }, value);
}

}  // namespace redoguard::sql
