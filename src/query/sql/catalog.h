#pragma once

// The rows of the catalog tree; README.md has their format. Functions throw SqlError.

#include "query/sql/table_definition.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

inline constexpr std::string_view kReplicationViewName = "redoguard_replication";

// A definition that takes effect once all rows satisfy its pending parts. See pending_change.h.
struct PendingChange {
  uint64_t id = 0;
  TableDefinition definition;
};

struct TableRecord {
  static constexpr uint8_t kFormatVersion = 3;

  uint8_t format_version = kFormatVersion;
  TreeId tree;
  uint64_t definition_stamp = 0;  // See Table.
  TableDefinition definition;
  std::optional<PendingChange> pending_change;
};

// The rows that a pending change has not verified yet.
struct ChangeProgress {
  std::string table_name;
  Bytes next_key;
  Bytes last_key;  // The greatest key when the change started. Writers have verified the rows after it.
  bool is_marked = false;  // By ChangeAction::kMark. Every step of the session clears it.
};

// Also reads the earlier format versions.
[[nodiscard]] TableRecord decode_table_record(ByteSpan value);
[[nodiscard]] std::optional<TableRecord> find_table_record(TreeStore& store, std::string_view name);
// Calls `visit_record` with each encoded TableRecord, in the order of the names.
void visit_table_records(TreeStore& store, absl::FunctionRef<void(ByteSpan value)> visit_record);
// The name of the table that has this index, pending index or primary key.
[[nodiscard]] std::optional<std::string> find_indexed_table(TreeStore& store, std::string_view index_name);

// Every change of the schema passes through here. `old_record` is nullptr for a new table, and `new_record`
// is empty for a dropped one. It updates the index names and both stamps, and removes the trees and the
// progress that only `old_record` has.
void replace_table_record(TreeStore& store, const TableRecord* old_record,
                          std::optional<TableRecord> new_record);

[[nodiscard]] std::optional<ChangeProgress> find_change_progress(TreeStore& store, uint64_t change_id);
void store_change_progress(TreeStore& store, uint64_t change_id, const ChangeProgress& progress);
[[nodiscard]] std::vector<uint64_t> list_pending_change_ids(TreeStore& store);

// The table as statements see it: its definition, and the pending parts that writes must maintain.
[[nodiscard]] Table build_table(const TableRecord& record);
// Throws 42P01 or 42809.
[[nodiscard]] Table load_table(TreeStore& store, std::string_view name);
// In the order of their names, and without pending parts.
void visit_tables(TreeStore& store, absl::FunctionRef<void(Table)> visit_table);
// Throws 42P01.
[[noreturn]] void throw_undefined_table(std::string_view name);
// Throws 42809 if an index has `name`.
void check_not_index(TreeStore& store, std::string_view name);

}  // namespace redoguard::sql
