#pragma once

// The rows of the catalog tree; README.md has their format. Functions throw SqlError.

#include "query/sql/catalog/table_definition.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

inline constexpr std::string_view kReplicationViewName = "redoguard_replication";

// A definition that takes effect once all rows satisfy its pending parts. See pending_change.h.
struct PendingChange {
  uint64_t id = 0;
  TableDefinition definition;
};

// Its row is the format version, and then encode_record of it.
struct TableRecord {
  static constexpr uint8_t kFormatVersion = 4;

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

// The ErrorSource::routine of throw_pending_change, by which a session knows that it can wait and try again.
inline constexpr std::string_view kPendingChangeRoutine = "throw_pending_change";

// Either may be the one that remains, so a change of another object must suit both.
[[nodiscard]] std::vector<const TableDefinition*> list_definitions(const TableRecord& record);
// These throw 55P03, for a statement whose effect depends on the outcome of a pending change.
[[noreturn]] void throw_pending_change(std::string_view table_name);
void check_no_pending_change(const TableRecord& record);

[[nodiscard]] Bytes encode_table_record(const TableRecord& record);
// Also reads the earlier format versions.
[[nodiscard]] TableRecord decode_table_record(ByteSpan value);
[[nodiscard]] std::optional<TableRecord> find_table_record(TreeStore& store, std::string_view name);
// Calls `visit_record` with each encoded TableRecord, in the order of the names.
void visit_table_records(TreeStore& store, absl::FunctionRef<void(ByteSpan value)> visit_record);
[[nodiscard]] std::vector<TableRecord> list_tables(TreeStore& store);
// The key of the row that holds the name of the table with this index, pending index or primary key.
[[nodiscard]] Bytes make_index_name_key(std::string_view index_key);
// Stores a catalog row other than a table's.
void put_derived_row(TreeStore& store, ByteSpan key, ByteSpan value);

// Every change of the schema passes through here. `old_record` is nullptr for a new table, and `new_record`
// is empty for a dropped one. It updates the index names, both stamps and the tables at the other end of
// its foreign keys, and removes the trees and the progress that only `old_record` has.
void replace_table_record(TreeStore& store, const TableRecord* old_record,
                          std::optional<TableRecord> new_record);

[[nodiscard]] std::optional<ChangeProgress> find_change_progress(TreeStore& store, uint64_t change_id);
void store_change_progress(TreeStore& store, uint64_t change_id, const ChangeProgress& progress);
[[nodiscard]] std::vector<uint64_t> list_pending_change_ids(TreeStore& store);

// The table as statements see it: its definition, and the pending parts that writes must maintain.
[[nodiscard]] Table build_table(const TableRecord& record);
[[nodiscard]] Table make_replication_view();
// In the order of their names, and without pending parts.
void visit_tables(TreeStore& store, absl::FunctionRef<void(const TableRecord&)> visit_table);
// Throws 42P01, or 42809 if `name` stands for another kind of `relation`.
[[noreturn]] void throw_missing_table(const QualifiedName& name,
                                      const std::optional<ObjectName>& relation = {});

}  // namespace redoguard::sql
