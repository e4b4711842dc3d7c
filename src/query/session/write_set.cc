#include "query/session/write_set.h"

#include <absl/hash/hash.h>

#include "query/sql/executor/row_write_observer.h"
#include "query/sql/table/table.h"

namespace redoguard {
namespace {

constexpr size_t kSchemaChangeHash = 0;

size_t hash_table_name(std::string_view name) { return std::hash<std::string_view>()(name); }

size_t hash_row_key(const TreeId& tree, ByteSpan key) {
  return absl::Hash<std::pair<uint64_t, size_t>>()({tree.stamp, std::hash<ByteSpan>()(key)});
}

}  // namespace

void WriteSet::add_row(const sql::Table& table, ByteSpan key, uint64_t savepoint_number) {
  add_hash(hash_table_name(table.name), savepoint_number);
  if (table.partition) add_hash(hash_table_name(table.partition->parent_table), savepoint_number);
  if (tracks_rows_) add_hash(hash_row_key(table.tree, key), savepoint_number);
}

void WriteSet::add_schema_change(sql::StatementKind kind, std::string_view command_tag,
                                 uint64_t savepoint_number) {
  if (command_tag.ends_with(" FUNCTION")) add_hash(hash_table_name(sql::kFunctionListName), savepoint_number);
  if (kind == sql::StatementKind::kCreateIndex || kind == sql::StatementKind::kDropIndex) return;
  add_hash(
      kind == sql::StatementKind::kCreateTable ? hash_table_name(sql::kTableListName) : kSchemaChangeHash,
      savepoint_number);
}

void WriteSet::roll_back_to_savepoint(uint64_t savepoint_number) {
  for (; !entries_.empty() && entries_.back().savepoint_number >= savepoint_number; entries_.pop_back())
    hashes_.erase(entries_.back().hash);
}

bool WriteSet::has_table(std::string_view name) const {
  return (name != sql::kFunctionListName && hashes_.contains(kSchemaChangeHash)) ||
         hashes_.contains(hash_table_name(name));
}

bool WriteSet::has_row(const TreeId& tree, ByteSpan key) const {
  return hashes_.contains(hash_row_key(tree, key));
}

void WriteSet::add_hash(size_t hash, uint64_t savepoint_number) {
  if (hashes_.insert(hash).second) entries_.push_back({hash, savepoint_number});
}

}  // namespace redoguard
