#include "query/sql/legacy_table_record.h"

#include <algorithm>

#include "common/base/serialization.h"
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

int64_t read_recorded_timestamp(const LegacyTableRecord& legacy, std::string_view text) {
  const auto found = std::ranges::find(legacy.timestamp_literals, text, &TimestampLiteral::text);
  if (found != legacy.timestamp_literals.end()) return found->value;
  return parse_datetime(TypeId::kTimestampTz, text, load_recorded_time_zone(legacy.time_zone_name), nullptr);
}

}  // namespace

TableRecord convert_legacy_table_record(ByteSpan value) {
  Bytes complete_value(value);
  if (value.starts_with(char{1})) complete_value += encode_value(std::vector<TimestampLiteral>());
  const Result<LegacyTableRecord> legacy = decode_value<LegacyTableRecord>(complete_value);
  if (!legacy) throw_error(sqlstate::kDataCorrupted, "malformed catalog row: {}", legacy.error().message);
  const ExecutionContext context;
  const DefinitionEditor::Environment environment{
      context, [&](std::string_view text) { return read_recorded_timestamp(*legacy, text); }};
  TableRecord record{.tree = legacy->tree};
  for (const std::string& statement : legacy->statements)
    DefinitionEditor(record.definition, statement, environment).apply_statement();
  record.definition.complete_pending_parts();
  return record;
}

}  // namespace redoguard::sql
