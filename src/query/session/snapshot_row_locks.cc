#include "query/session/snapshot_row_locks.h"

#include <absl/container/flat_hash_map.h>

#include "query/session/snapshot_execution.h"
#include "query/sql/catalog/catalog.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

// The writer runs a program of this size without slices.
constexpr size_t kMaxBatchRowCount = 512;

// The strongest lock of other transactions on the rows that are known to have one.
using UnavailableRowMap = absl::flat_hash_map<LockKey, sql::LockStrength>;

// The encoded LockRowsArguments::Row of one statement.
class RowList final : public sql::RowLockObserver {
 public:
  // The order in which rows are locked. The last ones may be needed only because of an unavailable row, so
  // the statement must not wait for them earlier.
  enum class Phase : uint8_t { kBeforeTriedRows, kTriedRows, kAfterTriedRows };

  struct Group {
    sql::Table table;  // Only its name and tree, since the plan of a routine may not outlive the run.
    Phase phase{};
    Bytes encoded_rows;
  };

  // Without `locks_written_rows`, it lists only the rows of locking clauses, and with `locks_returned_rows`
  // those of a routine's RETURNING.
  RowList(SessionMemory& memory, const UnavailableRowMap& unavailable_rows, bool locks_written_rows,
          bool locks_returned_rows)
      : memory_(memory),
        unavailable_rows_(unavailable_rows),
        locks_written_rows_(locks_written_rows),
        locks_returned_rows_(locks_returned_rows) {}

  void record_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    if (locks_written_rows_) add_row(table, phase_, {key, strength});
  }
  void record_returned_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    if (locks_written_rows_ || locks_returned_rows_) add_row(table, phase_, {key, strength});
  }
  void record_requested_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    add_row(table, phase_, {key, strength});
  }
  bool is_row_unavailable(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    const auto held = unavailable_rows_.find(get_row_key(table.tree.stamp, key));
    return held != unavailable_rows_.end() && sql::are_conflicting(held->second, strength);
  }
  bool try_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    if (is_row_unavailable(table, key, strength)) return false;
    add_row(table, Phase::kTriedRows, {key, strength});
    phase_ = Phase::kAfterTriedRows;
    return true;
  }
  void record_unique_key(const sql::Table& table, const TreeId& tree, ByteSpan key,
                         sql::UniqueKeyAccess access) override {
    if (locks_written_rows_) add_row(table, phase_, {key, sql::get_lock_strength(access), tree.stamp});
  }
  void add_row(Group& group, const LockRowsArguments::Row& row) {
    Encoder(group.encoded_rows).write_value(row);
    size_t size = 0;
    for (const Group& listed : groups) size += listed.encoded_rows.capacity();
    memory_.set_size(size);
  }

  std::vector<Group> groups;  // Ordered by phase.

 private:
  void add_row(const sql::Table& table, Phase phase, const LockRowsArguments::Row& row) {
    auto group = std::ranges::find_if(groups, [&](const Group& listed) {
      return listed.table.tree == table.tree && listed.phase == phase;
    });
    if (group == groups.end()) {
      group = groups.insert(std::ranges::upper_bound(groups, phase, {}, &Group::phase),
                            {{.name = table.name, .tree = table.tree}, phase});
    }
    add_row(*group, row);
  }

  SessionMemory::Reservation memory_;
  const UnavailableRowMap& unavailable_rows_;
  bool locks_written_rows_;
  bool locks_returned_rows_;
  Phase phase_ = Phase::kBeforeTriedRows;
};

// The table in which other transactions see `group`; nullopt if this transaction has created those rows. If
// it has rewritten the table, their previous keys are unknown, so `group` becomes all rows of the committed
// table.
std::optional<sql::TableRecord> find_committed_table(const Transaction& transaction,
                                                     const RunContext& unchanged_run, RowList& rows,
                                                     RowList::Group& group) {
  const sql::Table& locked_table = group.table;
  if (locked_table.tree == kCatalogTree) {
    sql::TableRecord advisory_locks{.tree = kCatalogTree};
    advisory_locks.definition.name = locked_table.name;
    return advisory_locks;
  }
  TreeStore store(unchanged_run);
  std::optional<sql::TableRecord> table = sql::find_table_record(store, locked_table.name);
  if (table && table->tree == locked_table.tree) return table;
  if (std::ranges::none_of(transaction.program.get_statements(), [](const LoggedStatement& logged) {
        return logged.statement->kind == sql::StatementKind::kAlterTable;
      })) {
    return std::nullopt;
  }
  sql::visit_table_records(store, [&](ByteSpan value) {
    if (sql::TableRecord renamed = sql::decode_table_record(value); renamed.tree == locked_table.tree)
      table = std::move(renamed);
  });
  if (!table || table->tree == locked_table.tree) return table;
  group.encoded_rows.clear();
  group.phase = RowList::Phase::kAfterTriedRows;
  for (TreeCursor cursor(store, table->tree, {}); cursor.advance_row();)
    rows.add_row(group, {cursor.get_key(), sql::LockStrength::kUpdate});
  return table;
}

// Returns nullopt, and adds to `unavailable_rows`, if a row that must not be waited for is unavailable.
std::optional<SnapshotLockOutcome> lock_listed_rows(Transaction& transaction, ProgramSubmitter& submitter,
                                                    uint64_t savepoint_number, RowList& rows,
                                                    UnavailableRowMap& unavailable_rows) {
  if (rows.groups.empty()) return SnapshotLockOutcome::kLocked;
  const std::unique_ptr<SnapshotPageAccess> pages = transaction.snapshot.make_unchanged_pages();
  SnapshotLockOutcome outcome = SnapshotLockOutcome::kLocked;
  for (RowList::Group& group : rows.groups) {
    const std::optional<sql::TableRecord> table =
        find_committed_table(transaction, pages->get_context(), rows, group);
    for (Decoder decoder(group.encoded_rows); table && decoder.get_remaining_size() > 0;) {
      LockRowsArguments batch{table->definition.name, table->tree, savepoint_number};
      batch.waits = group.phase != RowList::Phase::kTriedRows;
      while (decoder.get_remaining_size() > 0 && batch.rows.size() < kMaxBatchRowCount)
        decoder.read_value(batch.rows.emplace_back());
      const std::optional<LockRowsResult> result = submitter.lock_rows(batch, transaction.state.start_time);
      if (!result) return SnapshotLockOutcome::kLockLost;
      for (const auto& [key, strength] : result->unavailable_rows)
        unavailable_rows[key] = std::max(unavailable_rows[key], strength);
      if (!result->unavailable_rows.empty()) return std::nullopt;
      if (result->digest != digest_rows(batch, pages->get_context()))
        outcome = SnapshotLockOutcome::kOutdated;
    }
    if (outcome == SnapshotLockOutcome::kLocked && group.table.tree == kCatalogTree)
      outcome = SnapshotLockOutcome::kLockedAfterSnapshot;
    // On a newer snapshot the statement may choose other rows, and then need none of the remaining locks.
    if (outcome == SnapshotLockOutcome::kOutdated && group.phase == RowList::Phase::kTriedRows) break;
  }
  return outcome;
}

}  // namespace

SnapshotLockOutcome lock_snapshot_rows(SessionContext& context, Transaction& transaction,
                                       ProgramSubmitter& submitter, LoggedStatement& statement,
                                       bool locks_returned_rows) {
  statement.lock_decisions.clear();
  for (UnavailableRowMap unavailable_rows;;) {
    RowList rows(context.memory, unavailable_rows, statement.statement->locks_rows, locks_returned_rows);
    Bytes decisions = SnapshotExecution(context, transaction, statement).report_row_locks(rows);
    if (const auto outcome =
            lock_listed_rows(transaction, submitter, statement.savepoint_number, rows, unavailable_rows)) {
      statement.lock_decisions = std::move(decisions);
      return *outcome;
    }
  }
}

}  // namespace redoguard
