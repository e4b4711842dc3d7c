#include "commands/changes/definition_changes.h"

#include <set>

#include "commands/changes/json_descriptions.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/types/record_codec.h"

namespace redoguard {
namespace {

// Without the parts that follow from other catalog rows or from the storage of the table.
Bytes encode_own_parts(sql::TableDefinition definition) {
  definition.reset_row_format();
  definition.referencing_tables.clear();
  if (definition.partition) definition.partition->referenced_columns.clear();
  if (definition.partition_key) definition.partition_key->has_default_partition = false;
  definition.visit_used_objects([](sql::CatalogObject& copy) { copy = {copy.name}; });
  return sql::encode_record(definition);
}

std::optional<sql::TableRecord> decode_optional_record(const std::optional<Bytes>& value) {
  return value ? std::optional(sql::decode_table_record(*value)) : std::nullopt;
}

// Follows each table of a transaction through renames and new trees.
class TableTracker {
 public:
  explicit TableTracker(const std::vector<RowChange>& changes) : changes_(changes) {}

  TableChanges derive_changes() {
    for (size_t index = 0; index < changes_.size(); ++index) {
      const RowChange& change = changes_[index];
      if (change.tree_stamp == kCatalogTree.stamp) {
        add_catalog_change(index);
      } else if (change.operation == RowOperation::kCreateTree) {
        creation_indexes_[change.tree_stamp] = index;
      } else if (change.operation == RowOperation::kDropTree) {
        drop_indexes_[change.tree_stamp] = index;
      } else if (creation_indexes_.contains(change.tree_stamp)) {
        filled_stamps_.insert(change.tree_stamp);
      }
    }
    for (const auto& [stamp, table] : tables_) add_table(table);
    return std::move(result_);
  }

 private:
  struct ChangedTable {
    size_t change_index = 0;
    std::optional<sql::TableDefinition> old_definition;  // Empty for a new table.
    std::optional<sql::TableRecord> record;              // Empty for a dropped one.
  };

  // A long value is omitted if the transaction changes the row again, which then logs it as the old value.
  [[nodiscard]] const std::optional<Bytes>& find_new_value(size_t index) const {
    const RowChange& change = changes_[index];
    if (change.value || change.operation == RowOperation::kDelete) return change.value;
    const auto next = std::find_if(changes_.begin() + index + 1, changes_.end(), [&](const RowChange& other) {
      return other.tree_stamp == kCatalogTree.stamp && other.key == change.key;
    });
    return next == changes_.end() ? change.value : next->old_value;
  }

  // A rename deletes one row and inserts another with the same tree.
  void add_catalog_change(size_t index) {
    const std::optional<sql::TableRecord> old_record = decode_optional_record(changes_[index].old_value);
    std::optional<sql::TableRecord> record = decode_optional_record(find_new_value(index));
    if (!old_record && !record) return;
    ChangedTable table{index};
    if (auto entry = tables_.extract((old_record ? old_record : record)->tree.stamp)) {
      table = std::move(entry.mapped());
    } else if (old_record) {
      table.old_definition = old_record->definition;
    }
    if (old_record && record && old_record->tree != record->tree) add_replacement(*old_record, *record);
    const uint64_t stamp = (record ? record : old_record)->tree.stamp;
    table.record = std::move(record);
    tables_[stamp] = std::move(table);
  }

  // A rewrite copies the rows before it changes the catalog.
  void add_replacement(const sql::TableRecord& old_record, const sql::TableRecord& record) {
    const bool is_rewrite = filled_stamps_.contains(record.tree.stamp) ||
                            encode_own_parts(old_record.definition) != encode_own_parts(record.definition);
    const std::string_view cause = is_rewrite ? "rewrite" : "truncate";
    if (TreeChange* drop = find_tree_change(drop_indexes_, old_record.tree)) drop->cause = cause;
    if (TreeChange* creation = find_tree_change(creation_indexes_, record.tree)) creation->cause = cause;
  }

  void add_table(const ChangedTable& table) {
    if (!table.record) return;
    const sql::TableDefinition& definition = table.record->definition;
    if (TreeChange* creation = find_tree_change(creation_indexes_, table.record->tree))
      creation->definition = describe_definition(definition);
    if (table.record->pending_change) add_created_indexes(table.record->pending_change->definition);
    add_created_indexes(definition);
    if (table.old_definition && encode_without_indexes(*table.old_definition, drop_indexes_) !=
                                    encode_without_indexes(definition, creation_indexes_)) {
      result_.definitions[table.change_index] = {describe_definition(*table.old_definition),
                                                 describe_definition(definition)};
    }
  }

  void add_created_indexes(const sql::TableDefinition& definition) {
    for (const sql::IndexDefinition& index : definition.indexes) {
      if (TreeChange* creation = find_tree_change(creation_indexes_, index.tree))
        creation->definition = describe_index(definition, index);
    }
  }

  static Bytes encode_without_indexes(sql::TableDefinition definition,
                                      const std::map<uint64_t, size_t>& change_indexes) {
    std::erase_if(definition.indexes, [&](const sql::IndexDefinition& index) {
      return change_indexes.contains(index.tree.stamp);
    });
    return encode_own_parts(std::move(definition));
  }

  TreeChange* find_tree_change(const std::map<uint64_t, size_t>& change_indexes, const TreeId& tree) {
    const auto entry = change_indexes.find(tree.stamp);
    return entry == change_indexes.end() ? nullptr : &result_.trees[entry->second];
  }

  const std::vector<RowChange>& changes_;
  // The keys of these four are the stamps of trees; that of a table is its newest.
  std::map<uint64_t, ChangedTable> tables_;
  std::map<uint64_t, size_t> creation_indexes_;
  std::map<uint64_t, size_t> drop_indexes_;
  std::set<uint64_t> filled_stamps_;
  TableChanges result_;
};

}  // namespace

Result<TableChanges> derive_table_changes(const std::vector<RowChange>& changes) try {
  return TableTracker(changes).derive_changes();
} catch (const sql::SqlError& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

}  // namespace redoguard
