#include "query/sql/catalog/constraint_modes.h"

#include <algorithm>

#include "common/base/serialization.h"
#include "query/sql/catalog/catalog.h"
#include "query/sql/catalog/object_store.h"

namespace redoguard::sql {
namespace {

struct ConstraintMatches {
  bool has_deferrable = false;
  bool has_non_deferrable = false;
};

ConstraintMatches find_constraints(TreeStore& store, const QualifiedName& name) {
  ConstraintMatches matches;
  const auto add_constraint = [&](std::string_view constraint_name, bool is_deferrable) {
    (is_deferrable ? matches.has_deferrable : matches.has_non_deferrable) |= constraint_name == name.name;
  };
  visit_tables(store, [&](const TableRecord& record) {
    const TableDefinition& table = record.definition;
    if (table.schema != name.schema) return;
    if (!table.key_columns.empty()) add_constraint(table.key_name, false);
    for (const CheckDefinition& check : table.checks) add_constraint(check.name, false);
    for (const IndexDefinition& index : table.indexes) {
      if (index.is_constraint) add_constraint(index.name, false);
    }
    for (const ForeignKey& key : table.foreign_keys) add_constraint(key.name, key.is_deferrable);
  });
  return matches;
}

bool names_key(const QualifiedName& name, const Table& child, const ForeignKey& key) {
  if (name.name == key.name && name.schema == child.schema) return true;
  if (!child.partition || name.name != key.parent_constraint) return false;
  const std::string& parent = child.partition->parent_table;
  return name.schema == kPublicSchema ? parent.find('.') == std::string::npos
                                      : parent.starts_with(name.schema + '.');
}

}  // namespace

ConstraintModes ConstraintModes::decode_modes(ByteSpan encoded_modes) {
  return encoded_modes.empty() ? ConstraintModes()
                               : decode_value<ConstraintModes>(encoded_modes).value_or(ConstraintModes());
}

void ConstraintModes::set_named_mode(TreeStore& store, const SearchPath& path, const QualifiedName& name,
                                     bool is_deferred) {
  if (!name.schema.empty() && !CatalogResolver(path, make_row_reader(store)).has_schema(name.schema))
    throw_error(sqlstate::kInvalidSchemaName, R"(schema "{}" does not exist)", name.schema);
  for (const QualifiedName& candidate : path.list_candidates(name)) {
    const ConstraintMatches matches = find_constraints(store, candidate);
    if (!matches.has_deferrable && !matches.has_non_deferrable) continue;
    if (is_deferred && matches.has_non_deferrable)
      throw_error(sqlstate::kWrongObjectType, R"(constraint "{}" is not deferrable)", name.name);
    remove_named_mode(path, candidate);
    named_modes.push_back({candidate, is_deferred});
    return;
  }
  throw_error(sqlstate::kUndefinedObject, R"(constraint "{}" does not exist)", name.name);
}

void ConstraintModes::remove_named_mode(const SearchPath& path, const QualifiedName& name) {
  for (const QualifiedName& candidate : path.list_candidates(name))
    std::erase_if(named_modes, [&](const NamedMode& mode) { return mode.name == candidate; });
}

bool ConstraintModes::is_key_deferred(const Table& child, const ForeignKey& key) const {
  if (!key.is_deferrable) return false;
  const auto mode = std::find_if(named_modes.rbegin(), named_modes.rend(),
                                 [&](const NamedMode& named) { return names_key(named.name, child, key); });
  return mode != named_modes.rend() ? mode->is_deferred
                                    : are_all_deferred.value_or(key.is_initially_deferred);
}

}  // namespace redoguard::sql
