#pragma once

// The stored description of a table. All fields are part of the catalog format; see record_codec.h. It holds
// copies of the objects that it uses, so one catalog row suffices to build the table.

#include <absl/functional/function_ref.h>

#include "query/sql/functions/catalog_object.h"
#include "query/sql/table/table.h"

namespace redoguard::sql {

struct ColumnDefinition {
  [[nodiscard]] Type get_type() const { return {get_column_type_by_oid(type_oid), type_modifier}; }

  std::string name;
  uint32_t type_oid = 0;  // Of a built-in type, also for a domain.
  int32_t type_modifier = -1;
  bool is_not_null = false;
  bool is_not_null_pending = false;        // It becomes NOT NULL once the rows are verified.
  StoredExpression default_value;          // For an identity column, its call of nextval.
  Bytes initial_value;                     // See Column.
  std::optional<CatalogObject> user_type;  // Its enum or domain.
  Identity identity = Identity::kNone;
  std::vector<std::string> owned_sequences;  // In the table's schema. They are dropped with the column.
  StoredExpression generation;               // GENERATED ALWAYS AS (...) STORED.
  std::optional<std::string> comment;
};

// See Index.
struct IndexDefinition {
  std::string name;
  TreeId tree;
  std::vector<IndexColumn> columns;
  bool is_unique = false;
  bool is_constraint = false;
  bool is_pending = false;
  std::vector<StoredExpression> expressions;
  StoredExpression condition;
  std::vector<size_t> included_columns;
  std::optional<std::string> comment;
  std::string parent_index;
  bool is_invalid = false;  // In a partitioned table: some partition lacks it.
};

struct TableDefinition {
  [[nodiscard]] std::string get_local_name() const { return std::string(remove_schema(name, schema)); }
  [[nodiscard]] ObjectName get_object_name() const {
    return {ObjectKind::kTable, {schema, get_local_name()}};
  }
  // Whether the rows must be verified, and indexed, before this definition can take effect.
  [[nodiscard]] bool has_pending_parts() const;
  void complete_pending_parts();
  // For a new tree, all of whose rows will store every column. The indexes lose their trees.
  void reset_row_format();
  // Their catalog keys, including that of the primary key.
  [[nodiscard]] std::vector<std::string> list_index_names() const;
  [[nodiscard]] std::vector<std::string> list_owned_sequences() const;
  [[nodiscard]] std::vector<size_t> list_referenced_columns() const;  // See Table.
  // The expressions that can name its columns, except for the conditions of triggers.
  void visit_row_expressions(absl::FunctionRef<void(StoredExpression&)> visit_expression);
  void visit_used_objects(absl::FunctionRef<void(CatalogObject&)> visit_object);

  std::string name;  // See Table.
  std::vector<ColumnDefinition> columns;
  std::vector<size_t> key_columns;
  std::string key_name;
  std::vector<CheckDefinition> checks;
  std::vector<IndexDefinition> indexes;
  std::string schema{kPublicSchema};
  std::vector<ForeignKey> foreign_keys;
  std::vector<std::string> referencing_tables;  // See Table.
  std::optional<std::string> comment;
  std::optional<PartitionKey> partition_key;
  std::optional<PartitionLink> partition;
  std::vector<TriggerDefinition> triggers;  // Ordered by name.
};

// A table with only the name and the columns of `definition`, which is enough to bind its expressions.
[[nodiscard]] Table build_columns(const TableDefinition& definition);
// Runs as a computation. Throws SqlError.
[[nodiscard]] Table build_table(const TableDefinition& definition, const TreeId& tree);
// Throws 54000 if the table would exceed the memory limit of planning.
void check_table_memory(const TableDefinition& definition);

}  // namespace redoguard::sql
