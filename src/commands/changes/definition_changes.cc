#include "commands/changes/definition_changes.h"

#include <spdlog/spdlog.h>

#include <set>

#include "commands/changes/json_descriptions.h"
#include "query/sql/catalog/catalog.h"

namespace redoguard {
namespace {

struct ChangedTable {
  size_t change_index = 0;
  sql::TableDefinition old_definition;
  sql::TableDefinition new_definition;
};

nlohmann::ordered_json describe_with_common_indexes(sql::TableDefinition definition,
                                                    const sql::TableDefinition& other) {
  std::erase_if(definition.indexes, [&](const sql::IndexDefinition& index) {
    return std::ranges::count(other.indexes, index.tree, &sql::IndexDefinition::tree) == 0;
  });
  // TRUNCATE removes the initial values.
  definition.reset_row_format();
  return describe_definition(definition);
}

}  // namespace

std::map<size_t, DefinitionChange> list_definition_changes(const std::vector<RowChange>& changes) try {
  std::map<uint64_t, ChangedTable> tables;  // By the stamp of the newest tree.
  std::set<uint64_t> created_stamps;
  for (size_t index = 0; index < changes.size(); ++index) {
    const RowChange& change = changes[index];
    if (change.operation == RowOperation::kCreateTree) created_stamps.insert(change.tree_stamp);
    if (change.tree_stamp != kCatalogTree.stamp) continue;
    std::optional<ChangedTable> table;
    uint64_t stamp = 0;
    for (const std::optional<Bytes>* value : {&change.old_value, &change.value}) {
      if (!*value) continue;
      sql::TableRecord record = sql::decode_table_record(**value);
      stamp = record.tree.stamp;
      if (auto entry = tables.extract(stamp)) table = std::move(entry.mapped());
      if (!table && !created_stamps.contains(stamp)) table = {index, record.definition};
      if (table) table->new_definition = std::move(record.definition);
    }
    if (table) tables[stamp] = std::move(*table);
  }
  std::map<size_t, DefinitionChange> definition_changes;
  for (const auto& [stamp, table] : tables) {
    const auto& [index, old_definition, new_definition] = table;
    if (describe_with_common_indexes(old_definition, new_definition) ==
        describe_with_common_indexes(new_definition, old_definition))
      continue;
    definition_changes[index] = {old_definition, new_definition};
  }
  return definition_changes;
} catch (const sql::SqlError& error) {
  spdlog::warn("skipping a schema change: {}", error.what());
  return {};
}

}  // namespace redoguard
