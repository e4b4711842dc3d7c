#pragma once

// The catalog tree maps a table name to a TableRecord. Functions throw SqlError.

#include "query/sql/table.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

inline constexpr std::string_view kReplicationViewName = "redoguard_replication";

// Holds SQL text rather than expressions, so the stored format does not depend on the planner.
struct TableRecord {
  static constexpr uint8_t kFormatVersion = 2;

  struct TimestampLiteral {
    std::string text;
    int64_t value = 0;
  };

  uint8_t format_version = kFormatVersion;
  TreeId tree;
  // For the literals that `timestamp_literals` lacks, which are those of a table created with version 1.
  std::string time_zone_name = "UTC";
  std::vector<std::string> statements;  // CREATE TABLE, and optionally ALTER TABLE ADD PRIMARY KEY.
  // The timestamptz literals of `statements` with their values at creation, which later zone rules must not
  // change.
  std::vector<TimestampLiteral> timestamp_literals;
};

// Validates the CREATE TABLE `statement` and reads its literals in `context`. The caller sets the tree.
[[nodiscard]] TableRecord make_table_record(const std::string& statement, const ExecutionContext& context);
[[nodiscard]] TableRecord decode_table_record(ByteSpan value);
[[nodiscard]] std::optional<TableRecord> find_table_record(TreeStore& store, std::string_view name);
void store_table_record(TreeStore& store, std::string_view name, const TableRecord& record);

// Validates and interprets the statements of `record`.
[[nodiscard]] Table build_table(const TableRecord& record);
// Throws 42P01.
[[nodiscard]] Table load_table(TreeStore& store, std::string_view name);
[[noreturn]] void throw_undefined_table(std::string_view name);

}  // namespace redoguard::sql
