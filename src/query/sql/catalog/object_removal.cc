// DROP, with its dependencies. They are found by reading the whole catalog, so no row records them twice.

#include <algorithm>
#include <set>

#include "query/sql/catalog/definition_change.h"
#include "query/sql/catalog/partition_store.h"
#include "query/sql/catalog/schema_statement.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/routine/function_statements.h"

namespace redoguard::sql {
namespace {

bool have_equal_encodings(const TableDefinition& left, const TableDefinition& right) {
  return encode_table_record({.definition = left}) == encode_table_record({.definition = right});
}

class ObjectRemoval {
 public:
  ObjectRemoval(SchemaStatement& statement, bool cascades)
      : statement_(statement), store_(statement.store), cascades_(cascades) {}

  void drop_objects(std::span<const ObjectName> names) {
    for (const ObjectName& name : names) add_name(name);
    std::vector<CatalogObject> objects = list_objects(store_);
    // Only a schema, a type, a function or a sequence can have dependents that its own row does not name.
    const bool reads_all_tables = std::ranges::any_of(names, [this](const ObjectName& name) {
      if (name.kind != ObjectKind::kTable) return name.kind != ObjectKind::kIndex;
      const TableDefinition definition = statement_.catalog.get_table(name).definition;
      return definition.partition_key || !definition.list_owned_sequences().empty();
    });
    std::vector<TableRecord> tables = reads_all_tables ? list_tables(store_) : list_related_tables(names);
    // A partition follows its parent, whose removal or change includes it.
    std::ranges::stable_partition(tables,
                                  [](const TableRecord& table) { return !table.definition.partition; });
    for (const TableRecord& table : tables) add_table_if_dependent(table.definition);
    add_unrecorded_dependencies(objects);
    while (std::ranges::count_if(
               objects, [this](const CatalogObject& object) { return add_if_dependent(object); }) > 0)
      continue;
    lock_tables_of_dropped_views(objects);
    for (const CatalogObject& object : objects) {
      if (object.name.kind == ObjectKind::kFunction && std::ranges::count(names, object.name) == 0)
        check_dependent_overloads(object);
    }
    for (const TableRecord& table : tables) {
      if (!is_dropped(table.definition.get_object_name())) {
        if (has_dependent_parts(table)) remove_dependent_parts(table.definition.name);
      } else if (table.definition.partition && !table.definition.partition->referenced_columns.empty()) {
        remove_references_to_parent(table.definition);
      }
    }
    for (const ObjectName& name : names) {
      if (name.kind == ObjectKind::kIndex) drop_index(name);
    }
    for (const TableRecord& table : tables) {
      // This aborts a pending change. Dropping an earlier table may have changed the row.
      if (!is_dropped(table.definition.get_object_name())) continue;
      if (const std::optional<TableRecord> record = find_table_record(store_, table.definition.name))
        replace_table_record(store_, &*record, std::nullopt);
    }
    for (const CatalogObject& object : objects) {
      if (is_dropped(object.name)) erase_object(store_, object);
    }
    if (const ObjectName name = make_schema(kPublicSchema); is_dropped(name)) erase_object(store_, {name});
  }

 private:
  static ObjectName make_schema(std::string_view schema) {
    return {ObjectKind::kSchema, {std::string(kPublicSchema), std::string(schema)}};
  }
  bool add_name(const ObjectName& name) { return names_.emplace(name.kind, name.name.get_key()).second; }
  [[nodiscard]] bool is_dropped(const ObjectName& name) const {
    add_current_cost(WorkMeter::kRowCost);
    return names_.contains({name.kind, name.name.get_key()});
  }

  void require_cascade(std::string_view dependent_kind, std::string_view dependent_name,
                       const ObjectName& name) const {
    if (cascades_) return;
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   fmt::format("cannot drop {} {} because other objects depend on it",
                               get_kind_name(name.kind), name.name.name),
                   fmt::format("{} {} depends on it", dependent_kind, dependent_name));
  }

  std::vector<TableRecord> list_related_tables(std::span<const ObjectName> names) {
    std::set<std::string> keys;
    for (const ObjectName& name : names) {
      if (name.kind != ObjectKind::kTable) continue;
      const TableDefinition definition = statement_.catalog.get_table(name).definition;
      keys.insert(definition.name);
      keys.insert(definition.referencing_tables.begin(), definition.referencing_tables.end());
    }
    std::vector<TableRecord> tables;
    for (const std::string& key : keys) {
      if (std::optional<TableRecord> record = find_table_record(store_, key))
        tables.push_back(std::move(*record));
    }
    return tables;
  }

  void add_table_if_dependent(const TableDefinition& table) {
    const ObjectName name = table.get_object_name();
    if (table.partition && is_dropped({ObjectKind::kTable, {"", table.partition->parent_table}}))
      add_name(name);
    if (const ObjectName schema = make_schema(table.schema); is_dropped(schema) && add_name(name))
      require_cascade("table", table.name, schema);
    if (!is_dropped(name)) return;
    for (const std::string& sequence : table.list_owned_sequences())
      add_name({ObjectKind::kSequence, {table.schema, sequence}});
  }

  void add_unrecorded_dependencies(std::vector<CatalogObject>& objects) const {
    if (std::ranges::none_of(names_, [](const auto& name) { return name.first == ObjectKind::kSequence; }))
      return;
    add_unrecorded_sequences(objects);
  }

  // Returns whether it has added `object`.
  bool add_if_dependent(const CatalogObject& object) {
    const ObjectKind kind = object.name.kind;
    std::vector<ObjectName> dependencies = object.dependencies;
    if (kind != ObjectKind::kSchema && kind < ObjectKind::kRole)
      dependencies.push_back(make_schema(object.name.name.schema));
    const auto dropped =
        std::ranges::find_if(dependencies, [this](const ObjectName& name) { return is_dropped(name); });
    if (dropped == dependencies.end() || !add_name(object.name)) return false;
    require_cascade(get_kind_name(kind), object.name.name.name, *dropped);
    return true;
  }

  // A transaction that has locked rows through such a view could not commit after its removal. A schema
  // statement locks each table whose row it reads by key.
  void lock_tables_of_dropped_views(const std::vector<CatalogObject>& objects) {
    std::vector<ObjectName> names;
    for (const CatalogObject& object : objects) {
      if (is_dropped(object.name)) names.push_back(object.name);
    }
    for (std::set<QualifiedName> visited_views; !names.empty();) {
      const ObjectName name = std::move(names.back());
      names.pop_back();
      if (name.kind == ObjectKind::kTable) std::ignore = find_table_record(store_, name.name.get_key());
      if (name.kind != ObjectKind::kView || !visited_views.insert(name.name).second) continue;
      if (const std::optional<CatalogObject> view = statement_.catalog.find_object(name.kind, name.name))
        names.insert(names.end(), view->dependencies.begin(), view->dependencies.end());
    }
  }

  // All overloads of `function` are one object, so CASCADE can drop only all of them.
  void check_dependent_overloads(const CatalogObject& function) const {
    if (!is_dropped(function.name) || is_dropped(make_schema(function.name.name.schema))) return;
    for (const FunctionRecord& overload : decode_overloads(function)) {
      if (std::ranges::none_of(overload.dependencies,
                               [this](const ObjectName& name) { return is_dropped(name); }))
        throw_unsupported(
            fmt::format("CASCADE to only some overloads of function {}", function.name.name.name));
    }
  }

  [[nodiscard]] bool has_dependent_parts(const TableRecord& record) const {
    return std::ranges::any_of(list_definitions(record), [&](const TableDefinition* stored) {
      TableDefinition definition = *stored;
      return !erase_dependent_parts(record, definition).empty() || !have_equal_encodings(definition, *stored);
    });
  }

  // Reads the row again, because an earlier removal may have changed it. That locks the table.
  void remove_dependent_parts(const std::string& table_name) {
    const std::optional<TableRecord> record = find_table_record(store_, table_name);
    if (!record) return;
    for (const TableDefinition* stored : list_definitions(*record)) {
      TableDefinition definition = *stored;
      const std::vector<std::string> dropped_columns = erase_dependent_parts(*record, definition);
      if (!dropped_columns.empty()) {
        apply_table_change(statement_, *record, drop_columns(definition, dropped_columns));
      } else if (!have_equal_encodings(definition, *stored)) {
        edit_table(store_, *record, [&](TableDefinition& edited) { edited = definition; });
      }
    }
  }

  // `definition` is a copy of one that `record` has. Returns the columns that must be dropped too.
  std::vector<std::string> erase_dependent_parts(const TableRecord& record,
                                                 TableDefinition& definition) const {
    const auto depends = [&](const CatalogObject& object) {
      if (!is_dropped(object.name)) return false;
      check_no_pending_change(record);
      require_cascade("table", definition.name, object.name);
      return true;
    };
    const auto has_dependency = [&](const StoredExpression& stored) {
      return std::ranges::any_of(stored.used_objects, depends, &UsedObject::object);
    };
    std::vector<std::string> dropped_columns;
    for (ColumnDefinition& column : definition.columns) {
      if ((column.user_type && depends(*column.user_type)) || has_dependency(column.generation))
        dropped_columns.push_back(column.name);
      if (has_dependency(column.default_value)) {
        if (column.identity != Identity::kNone) {
          throw_error(sqlstate::kDependentObjectsStillExist, "cannot drop the sequence of identity column {}",
                      column.name);
        }
        column.default_value = {};
      }
      std::erase_if(column.owned_sequences, [&](const std::string& name) {
        return is_dropped({ObjectKind::kSequence, {definition.schema, name}});
      });
    }
    std::erase_if(definition.checks,
                  [&](const CheckDefinition& check) { return has_dependency(check.condition); });
    std::erase_if(definition.indexes, [&](const IndexDefinition& index) {
      return has_dependency(index.condition) || std::ranges::any_of(index.expressions, has_dependency);
    });
    std::erase_if(definition.triggers, [&](const TriggerDefinition& trigger) {
      return depends({{ObjectKind::kFunction, trigger.function}}) || has_dependency(trigger.condition);
    });
    std::erase_if(definition.foreign_keys, [&](const ForeignKey& key) {
      return depends({{ObjectKind::kTable, {"", key.parent_table}}});
    });
    return dropped_columns;
  }

  // As in PostgreSQL, a foreign key to a partitioned table depends on each partition.
  void remove_references_to_parent(const TableDefinition& partition) {
    const std::string& parent_name = partition.partition->parent_table;
    const std::optional<TableRecord> parent = find_table_record(store_, parent_name);
    if (!parent || is_dropped(parent->definition.get_object_name())) return;
    for (const std::string& name : parent->definition.referencing_tables) {
      const std::optional<TableRecord> child = find_table_record(store_, name);
      if (!child || is_dropped(child->definition.get_object_name())) continue;
      check_no_pending_change(*child);
      require_cascade("a foreign key of table", name, partition.get_object_name());
      edit_table(store_, *child, [&](TableDefinition& definition) {
        std::erase_if(definition.foreign_keys,
                      [&](const ForeignKey& key) { return key.parent_table == parent_name; });
      });
    }
  }

  void drop_index(const ObjectName& name) {
    // The statement may name an index twice.
    if (!statement_.catalog.find_relation(name.name)) return;
    const TableRecord record = statement_.catalog.get_table(name);
    TableChange change = drop_columns(record.definition, {});
    change.cascades = cascades_;
    const size_t count = std::erase_if(change.definition.indexes, [&](const IndexDefinition& index) {
      if (index.name == name.name.name && !index.parent_index.empty()) {
        throw_error(sqlstate::kDependentObjectsStillExist,
                    "cannot drop index {} because index {} requires it", index.name, index.parent_index);
      }
      return index.name == name.name.name && !index.is_constraint;
    });
    if (count == 0 && !record.pending_change) {
      throw_error(sqlstate::kDependentObjectsStillExist,
                  "cannot drop index {0} because constraint {0} on table {1} requires it", name.name.name,
                  record.definition.name);
    }
    apply_table_change(statement_, record, std::move(change));
  }

  SchemaStatement& statement_;
  TreeStore& store_;
  bool cascades_;
  std::set<std::pair<ObjectKind, std::string>> names_;
};

}  // namespace

void drop_objects(SchemaStatement& statement, std::vector<ObjectName> names, bool cascades) {
  if (!names.empty()) ObjectRemoval(statement, cascades).drop_objects(names);
}

}  // namespace redoguard::sql
