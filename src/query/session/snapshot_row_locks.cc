#include "query/session/snapshot_row_locks.h"

#include "query/session/snapshot_execution.h"
#include "query/sql/catalog/catalog.h"
#include "query/tree/tree_cursor.h"

namespace redoguard {
namespace {

// The writer runs a program of this size without slices.
constexpr size_t kMaxBatchRowCount = 512;

// The encoded LockRowsArguments::Row of one statement, by table.
class RowList final : public sql::RowLockObserver {
 public:
  explicit RowList(SessionMemory& memory) : memory_(memory) {}

  void record_row_lock(const sql::Table& table, ByteSpan key, sql::LockStrength strength) override {
    add_row(table, {key, strength});
  }
  void record_unique_key(const sql::Table& table, const TreeId& tree, ByteSpan key,
                         sql::UniqueKeyAccess access) override {
    add_row(table, {key, sql::get_lock_strength(access), tree.stamp});
  }

  // A table has only its name and tree, since the plan of a routine may not outlive the run.
  std::vector<std::pair<sql::Table, Bytes>> tables;

 private:
  void add_row(const sql::Table& table, const LockRowsArguments::Row& row) {
    auto rows = std::ranges::find_if(
        tables, [&table](const auto& listed) { return listed.first.tree == table.tree; });
    if (rows == tables.end())
      rows = tables.emplace(rows, sql::Table{.name = table.name, .tree = table.tree}, Bytes());
    Encoder(rows->second).write_value(row);
    size_t size = 0;
    for (const auto& [listed_table, encoded_rows] : tables) size += encoded_rows.capacity();
    memory_.set_size(size);
  }

  SessionMemory::Reservation memory_;
};

// The table in which other transactions see `rows`; nullopt if this transaction has created those rows. If it
// has rewritten the table, their previous keys are unknown, so `rows` becomes all rows of the committed
// table.
std::optional<sql::TableRecord> find_committed_table(const Transaction& transaction,
                                                     const sql::Table& locked_table,
                                                     const RunContext& unchanged_run, RowList& rows,
                                                     Bytes& encoded_rows) {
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
  encoded_rows.clear();
  for (TreeCursor cursor(store, table->tree, {}); cursor.advance_row();)
    rows.record_row_lock(locked_table, cursor.get_key(), sql::LockStrength::kUpdate);
  return table;
}

}  // namespace

SnapshotLockOutcome lock_snapshot_rows(SessionContext& context, Transaction& transaction,
                                       ProgramSubmitter& submitter, const LoggedStatement& statement) {
  RowList rows(context.memory);
  SnapshotExecution(context, transaction, statement).report_row_locks(rows);
  if (rows.tables.empty()) return SnapshotLockOutcome::kLocked;
  const std::unique_ptr<SnapshotPageAccess> pages = transaction.snapshot.make_unchanged_pages();
  SnapshotLockOutcome outcome = SnapshotLockOutcome::kLocked;
  for (auto& [locked_table, encoded_rows] : rows.tables) {
    const std::optional<sql::TableRecord> table =
        find_committed_table(transaction, locked_table, pages->get_context(), rows, encoded_rows);
    for (Decoder decoder(encoded_rows); table && decoder.get_remaining_size() > 0;) {
      LockRowsArguments batch{table->definition.name, table->tree, statement.savepoint_number};
      while (decoder.get_remaining_size() > 0 && batch.rows.size() < kMaxBatchRowCount)
        decoder.read_value(batch.rows.emplace_back());
      const std::optional<Bytes> current_digest = submitter.lock_rows(batch, transaction.state.start_time);
      if (!current_digest) return SnapshotLockOutcome::kLockLost;
      if (*current_digest != digest_rows(batch, pages->get_context()))
        outcome = SnapshotLockOutcome::kOutdated;
    }
  }
  return outcome;
}

}  // namespace redoguard
