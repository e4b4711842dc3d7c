#include "commands/tools/definition_changes.h"

#include <spdlog/spdlog.h>

#include <set>

#include "commands/tools/json_descriptions.h"
#include "query/sql/catalog.h"

namespace redoguard {
namespace {

struct DefinitionChange {
  size_t change_index = 0;
  sql::TableDefinition old_definition;
  sql::TableDefinition new_definition;
};

nlohmann::ordered_json describe_with_common_indexes(sql::TableDefinition definition,
                                                    const sql::TableDefinition& other) {
  std::erase_if(definition.indexes, [&](const sql::Index& index) {
    return std::ranges::count(other.indexes, index.tree, &sql::Index::tree) == 0;
  });
  // TRUNCATE removes the initial values.
  definition.reset_row_format();
  return describe_definition(definition);
}

}  // namespace

std::map<size_t, std::string> describe_definition_changes(const std::vector<RowChange>& changes) try {
  std::map<uint64_t, DefinitionChange> tables;  // By the stamp of the newest tree.
  std::set<uint64_t> created_stamps;
  for (size_t index = 0; index < changes.size(); ++index) {
    const RowChange& change = changes[index];
    if (change.operation == RowOperation::kCreateTree) created_stamps.insert(change.tree_stamp);
    if (change.tree_stamp != kCatalogTree.stamp) continue;
    std::optional<DefinitionChange> table;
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
  std::map<size_t, std::string> descriptions;
  for (const auto& [stamp, table] : tables) {
    const auto& [index, old_definition, new_definition] = table;
    if (describe_with_common_indexes(old_definition, new_definition) ==
        describe_with_common_indexes(new_definition, old_definition))
      continue;
    descriptions[index] = format_json({{"operation", "alter"},
                                       {"table", new_definition.name},
                                       {"old_definition", describe_definition(old_definition)},
                                       {"definition", describe_definition(new_definition)}});
  }
  return descriptions;
} catch (const sql::SqlError& error) {
  spdlog::warn("skipping a schema change: {}", error.what());
  return {};
}

}  // namespace redoguard
