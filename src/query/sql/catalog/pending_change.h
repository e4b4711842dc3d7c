#pragma once

// A change of the schema that must read all rows, in transactions that are small enough not to delay others.
//
// 1. The statement stores the new definition beside the current one. Every later write maintains its pending
//    indexes and enforces its pending constraints, and no read uses them.
// 2. Each kAdvance verifies and indexes the next rows. If only indexes are pending, kLoad steps fill them.
// 3. The last one makes the new definition the current one.
//
// Functions throw SqlError and TreeError.

#include "query/sql/catalog/catalog.h"

namespace redoguard::sql {

// Checks the first rows of `progress` against the pending constraints of `table`, inserts their entries into
// its pending indexes, and advances `progress`. Returns whether no row remains. With `step_time`, a row also
// passes a CHECK that holds at that time: a write since the start of the change had a later now().
[[nodiscard]] bool verify_next_rows(TreeStore& store, const Table& table, const ExecutionContext& context,
                                    ChangeProgress& progress, std::optional<WallTime> step_time = {});

[[nodiscard]] SqlError make_index_build_error(const Table& table, const Index& index, const Value* row,
                                              TimeZone time_zone);
[[nodiscard]] SqlError make_null_rows_error(const Table& table, const std::string& column_name);

// The numeric values are part of the transaction program format.
enum class ChangeAction : uint8_t {
  kAdvance,
  kAbort,
  // The collector removes a change whose session has run no step between these two actions.
  kMark,
  kAbortIfMarked,
  kClearMark,  // A step that shows that the session exists while its kAdvance waits.
  kLoad,       // Inserts entries from scan_pending_entries.
  kComplete,   // Like kAdvance, once kLoad has committed the entries of all remaining rows.
};

enum class ChangeState : uint8_t {
  kPending,
  kCompleted,  // By this step.
  kAbsent,     // Aborted, or completed by an earlier step.
};

struct ChangeStatus {
  ChangeState state = ChangeState::kPending;
  // Where the next step starts.
  uint64_t tree_stamp = 0;
  Bytes next_key;
};

// The table with the definition that the change will give it.
[[nodiscard]] Table build_pending_table(TreeStore& store, uint64_t change_id, const ChangeProgress& progress);

// For kLoad; see load_scanned_entries.
struct ScannedEntries {
  size_t index_position = 0;
  ByteSpan entries;
};

// A step may be repeated, because the progress is stored in the same transaction.
[[nodiscard]] ChangeStatus run_change_step(const RunContext& run, uint64_t change_id, ChangeAction action,
                                           const ExecutionContext& context, WallTime step_time,
                                           const ScannedEntries& scanned);
// The statement that has started the change of `record` then starts again.
void abort_pending_change(TreeStore& store, const TableRecord& record);

}  // namespace redoguard::sql
