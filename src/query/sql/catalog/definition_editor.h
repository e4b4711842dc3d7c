#pragma once

#include <map>

#include "query/sql/binder/stored_expression.h"
#include "query/sql/catalog/object_store.h"
#include "query/sql/catalog/sequence_options.h"
#include "query/sql/parser/expression_text.h"

namespace redoguard::sql {

// Accepts the parameters that only tune PostgreSQL's storage, which have no effect.
void check_storage_parameters(NodeList options);
// The names of the unique keys on which a foreign key to `columns` can depend. It depends on the oldest key
// of exactly those columns, but the catalog does not record whether a primary key is older than an index.
[[nodiscard]] std::vector<std::string> list_referenced_keys(const TableDefinition& definition,
                                                            std::span<const size_t> columns);
// Throws unless the columns of `key` have the key encodings of their parent columns.
void check_foreign_key_types(const TableDefinition& child, const ForeignKey& key,
                             const TableDefinition& parent);
// Whether two indexes on `columns` have the same entries and the same uniqueness. Call it in a computation.
[[nodiscard]] bool are_equivalent_indexes(const Table& columns, const IndexDefinition& first,
                                          const IndexDefinition& second);
// The first unused one of "table_columns_suffix", "table_columns_suffix1" and so on. The longer of the first
// two parts is shortened until the name fits an identifier. The search starts at `number`, and advances it.
[[nodiscard]] std::string choose_default_name(std::string_view table_name, std::string_view column_names,
                                              std::string_view suffix, size_t& number,
                                              absl::FunctionRef<bool(std::string_view)> is_used);

// A new definition of a table, and what else it needs.
struct TableChange {
  struct ColumnSource {
    std::optional<size_t> old_index;  // Empty for a new column.
    Expression value;                 // Reads the old row.
    bool has_conversion = false;      // From USING.
  };

  // The index that a column of the old definition now has, or nullopt if it is dropped.
  [[nodiscard]] std::optional<size_t> find_new_index(size_t old_index) const;
  // Whether the primary key or the index of `old_definition` with `name` remains.
  [[nodiscard]] bool keeps_key(const TableDefinition& old_definition, const std::string& name) const;
  // Whether it may drop what depends on the key or the sequence with `name`.
  [[nodiscard]] bool cascades_from(const std::string& name) const;
  // Whether each column of `old_definition` remains, with its name and its type.
  [[nodiscard]] bool keeps_columns(const TableDefinition& old_definition) const;

  TableDefinition definition;
  std::vector<ColumnSource> sources;     // One for each column.
  bool needs_rewrite = false;            // The rows must be copied to a new tree.
  bool cascades = false;                 // One of its commands has CASCADE.
  std::vector<CatalogObject> sequences;  // New or changed.
  std::vector<SqlError> notices;         // For the client.
  bool is_recursive = true;              // False with ONLY.
  // It is a change of a partition that follows its parent, so it may alter the inherited parts.
  bool follows_parent = false;
  bool adds_relation = false;  // An index, a primary key or a sequence.
  bool changes_owner = false;
  bool drops_primary_key = false;  // Also if it adds an equal one.
  std::vector<std::string> added_foreign_keys;
  std::vector<std::string> restricted_names;  // Of the keys and sequences that it drops without CASCADE.
};

// Applies one CREATE TABLE, ALTER TABLE, ALTER INDEX, CREATE INDEX or CREATE TRIGGER to a definition, with
// PostgreSQL's default names and errors. It reads no row: whatever the rows must satisfy becomes a pending
// part of the definition, and new indexes have no tree. It runs in a computation. Methods throw SqlError.
class DefinitionEditor {
 public:
  struct Environment {
    const ExecutionContext& context;
    std::function<int64_t(std::string_view text)> read_timestamp;
    // nullptr for a definition of format version 1 or 2, whose primary key could have any name.
    CatalogResolver* catalog = nullptr;
    SequenceSeed seed;
  };

  // It borrows all its arguments. `change` has only the current definition, or for CREATE TABLE the schema.
  DefinitionEditor(TableChange& change, std::string_view statement, const Environment& environment);

  void apply_statement();
  // With the indexes and constraints that use it.
  void drop_column(size_t column_index);
  // Makes the table a partition of `parent`, and adds the indexes and constraints that it lacks.
  void attach_to_parent(const TableDefinition& parent, const PgQuery__PartitionBoundSpec& bounds);
  // Repeats for a partition what `change` has done to `old_parent`.
  void follow_parent_change(const TableDefinition& old_parent, const TableChange& change);

 private:
  struct DeclaredConstraint {
    const PgQuery__Constraint* node;
    std::optional<size_t> column_index;
    size_t end_offset = SIZE_MAX;  // Where the next constraint of that column starts.
    bool is_deferrable = node->deferrable != 0;
    bool is_initially_deferred = node->initdeferred != 0;
  };
  struct DeclaredKey {
    std::string name;
    std::vector<size_t> columns;
    bool is_primary = false;
    std::vector<size_t> included_columns;
  };

  // In definition_editor.cc.
  void create_table(const PgQuery__CreateStmt& node);
  void alter_table(const PgQuery__AlterTableStmt& node);
  void apply_command(const PgQuery__AlterTableCmd& command, size_t command_index);
  void apply_rename(const PgQuery__RenameStmt& node);
  void add_notice(std::string_view code, const std::string& message) {
    change_.notices.emplace_back(code, message);
  }
  [[nodiscard]] const Table& get_columns();
  [[nodiscard]] ExpressionEnvironment get_expression_environment() const {
    return {environment_.read_timestamp, environment_.catalog};
  }
  Expression store_text(std::string_view text, ExpressionUse use, StoredExpression& stored) {
    return store_expression(get_columns(), text, use, get_expression_environment(), stored);
  }

  // In definition_editor_columns.cc.
  void declare_column(const PgQuery__ColumnDef& node, std::vector<DeclaredConstraint>& constraints);
  void set_type(ColumnDefinition& column, const PgQuery__TypeName& name);
  void add_column(const PgQuery__ColumnDef& node, bool is_conditional);
  void change_type(size_t column_index, const PgQuery__ColumnDef& node, size_t command_index);
  // These two follow a change of the column's type.
  void rebind_expressions(size_t column_index, const ColumnDefinition& old_column);
  void revalidate_constraints(size_t column_index);
  void drop_not_null(size_t column_index);
  void set_default(size_t column_index, std::string_view text);
  void set_generation(size_t column_index, std::string_view text);
  void add_sequence(size_t column_index, NodeList options);
  void add_identity(size_t column_index, const PgQuery__Constraint& node);
  void alter_identity(size_t column_index, NodeList options);
  void drop_identity(size_t column_index, bool is_conditional);
  void rename_column(const std::string& old_name, const std::string& new_name);
  void check_new_column_name(std::string_view name) const;
  [[nodiscard]] bool uses_column(const StoredExpression& stored, size_t column_index);

  // In definition_editor_constraints.cc.
  void add_constraints(std::span<const DeclaredConstraint> constraints);
  [[nodiscard]] std::vector<DeclaredKey> list_distinct_keys(std::span<const DeclaredConstraint> constraints);
  void add_key(const DeclaredKey& key);
  void add_check(const PgQuery__Constraint& node);
  void add_foreign_key(const DeclaredConstraint& constraint);
  void add_constraint_for_index(const PgQuery__Constraint& node);
  void create_index(const PgQuery__IndexStmt& node);
  void add_index(IndexDefinition index, std::vector<std::string> column_names);
  void drop_constraint(const std::string& name, bool is_conditional);
  void drop_primary_key();
  void validate_constraint(const std::string& name);
  void alter_constraint(const PgQuery__Constraint& node);
  void rename_constraint(const std::string& old_name, const std::string& new_name);
  void rename_index(const std::string& old_name, const std::string& new_name);
  [[nodiscard]] std::vector<std::string> list_column_names(std::span<const size_t> column_indexes) const;
  [[nodiscard]] std::string choose_relation_name(const std::string& given_name, std::string_view column_names,
                                                 std::string_view suffix, bool is_constraint) const;
  [[nodiscard]] bool has_relation(std::string_view name) const;
  [[nodiscard]] bool has_constraint(std::string_view name) const;
  void check_new_relation_name(std::string_view name) const;
  void check_new_constraint_name(std::string_view name) const;
  void require_constraint(std::string_view name) const;

  // In definition_editor_triggers.cc.
  void create_trigger(const PgQuery__CreateTrigStmt& node);
  void check_trigger_condition(const TriggerDefinition& trigger, const Expression& condition) const;
  // An empty `name` stands for all triggers.
  void enable_triggers(std::string_view name, bool is_enabled);
  [[nodiscard]] bool is_trigger_column(const TriggerDefinition& trigger, size_t column_index);
  void drop_column_triggers(size_t column_index);

  // In definition_editor_partitions.cc.
  void set_partition_key(const PgQuery__PartitionSpec& node);
  void check_partitioned_table() const;
  void check_not_partition_column(size_t column_index, std::string_view verb) const;
  void create_partition(const PgQuery__CreateStmt& node);
  void add_column_options(const PgQuery__ColumnDef& node, std::vector<DeclaredConstraint>& constraints);
  [[nodiscard]] PartitionBound evaluate_bound(NodeList nodes, std::string_view clause);
  void follow_column_changes(const TableDefinition& old_parent, const TableChange& change);
  void follow_type_change(size_t column_index, const ColumnDefinition& parent_column, bool converts_values);
  void follow_index_changes(const TableDefinition& old_parent, const TableChange& change);
  // These adopt an equivalent part of the partition if there is one. With `is_verified`, its rows are known
  // to satisfy a new one.
  void inherit_primary_key(const TableDefinition& parent);
  void inherit_index(const IndexDefinition& parent_index);
  void inherit_check(const CheckDefinition& parent_check, bool is_verified);
  void inherit_foreign_key(const ForeignKey& parent_key, bool is_verified);

  TableChange& change_;
  TableDefinition& definition_;
  std::string_view statement_;
  ExpressionLocator locator_;
  const Environment& environment_;
  const Table old_columns_;
  bool is_cascading_command_ = change_.cascades;
  // By column name: the first number that the default name of a check can still have.
  std::map<std::string, size_t> next_check_numbers_;
  std::optional<Table> columns_;  // From build_columns; reset by a change of a name or type.
};

}  // namespace redoguard::sql
