#include "query/program/lock_rows_program.h"

#include "query/program/result_digest.h"
#include "query/program/row_lock_table.h"
#include "query/sql/catalog/catalog.h"

namespace redoguard {
namespace {

// nullptr for an index that is not committed.
const TreeId* find_key_tree(const sql::TableRecord& table, const LockRowsArguments::Row& row) {
  if (!row.unique_tree_stamp || row.unique_tree_stamp == table.tree.stamp) return &table.tree;
  for (const sql::IndexDefinition& index : table.definition.indexes) {
    if (row.unique_tree_stamp == index.tree.stamp) return &index.tree;
  }
  return nullptr;
}

}  // namespace

Bytes digest_rows(const LockRowsArguments& arguments, const RunContext& run) {
  TreeStore store(run);
  if (arguments.tree == kCatalogTree) {
    // Advisory locks have no rows, but need the leaves of their keys.
    for (const LockRowsArguments::Row& row : arguments.rows)
      std::ignore = store.find_value(kCatalogTree, row.key);
    return {};
  }
  const std::optional<sql::TableRecord> record = sql::find_table_record(store, arguments.table_name);
  if (!record || record->tree != arguments.tree) return {};
  ResultDigest digest;
  digest.add_row(get_object_bytes(record->definition_stamp));
  for (const LockRowsArguments::Row& row : arguments.rows) {
    if (const TreeId* tree = find_key_tree(*record, row))
      digest.add_metered_row(encode_value(store.find_value(*tree, row.key)));
  }
  return digest.compute_digest(arguments.rows.size());
}

std::vector<Lock> list_locks(const LockRowsArguments& arguments, size_t held_lock_count) {
  const bool is_escalated = held_lock_count >= RowLockTable::kMaxRowLockCount;
  std::vector<Lock> locks{{get_table_key(arguments.table_name),
                           is_escalated ? LockKind::kTable : LockKind::kIntention,
                           sql::LockStrength::kKeyShare, arguments.savepoint_number}};
  for (const auto& [key, strength, unique_tree_stamp] : arguments.rows) {
    locks.front().strength = std::max(locks.front().strength, strength);
    const LockKey lock_key = unique_tree_stamp ? get_unique_lock_key(*unique_tree_stamp, key)
                                               : get_row_key(arguments.tree.stamp, key);
    if (!is_escalated) locks.push_back({lock_key, LockKind::kRow, strength, arguments.savepoint_number});
  }
  return locks;
}

}  // namespace redoguard
