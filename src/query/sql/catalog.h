#pragma once

// The catalog tree maps a table name to a TableRecord. Functions throw SqlError.

#include "query/sql/table.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

inline constexpr std::string_view kReplicationViewName = "redoguard_replication";

// Holds SQL text rather than expressions, so the stored format does not depend on the planner.
struct TableRecord {
  static constexpr uint8_t kFormatVersion = 1;

  uint8_t format_version = kFormatVersion;
  TreeId tree;
  std::string time_zone_name;           // In which the literals of `statements` are read.
  std::vector<std::string> statements;  // CREATE TABLE, and optionally ALTER TABLE ADD PRIMARY KEY.
};

[[nodiscard]] TableRecord decode_table_record(ByteSpan value);
[[nodiscard]] std::optional<TableRecord> find_table_record(TreeStore& store, std::string_view name);
void store_table_record(TreeStore& store, std::string_view name, const TableRecord& record);

// Validates and interprets the statements of `record`.
[[nodiscard]] Table build_table(const TableRecord& record);
// Throws 42P01.
[[nodiscard]] Table load_table(TreeStore& store, std::string_view name);
[[noreturn]] void throw_undefined_table(std::string_view name);

}  // namespace redoguard::sql
