#pragma once

#include <functional>
#include <map>

#include "query/sql/expression_text.h"
#include "query/sql/table_definition.h"

namespace redoguard::sql {

// Accepts fillfactor, which has no effect.
void check_storage_parameters(NodeList options);

// Applies one CREATE TABLE, ALTER TABLE, ALTER INDEX or CREATE INDEX to a definition, with PostgreSQL's
// default names and errors. It reads no row: whatever the rows must satisfy becomes a pending part of the
// definition, and new indexes have no tree. It runs in a computation. Methods throw SqlError.
class DefinitionEditor {
 public:
  struct Environment {
    const ExecutionContext& context;
    std::function<int64_t(std::string_view text)> read_timestamp;
    // Whether a table, or an index of another table, has this name. Empty for a definition of format version
    // 1 or 2, whose primary key could have any name.
    std::function<bool(std::string_view name)> is_other_relation;
  };

  // It borrows all its arguments. `definition` is empty for CREATE TABLE.
  DefinitionEditor(TableDefinition& definition, std::string_view statement, const Environment& environment)
      : definition_(definition), statement_(statement), locator_(statement), environment_(environment) {}

  void apply_statement();

  std::vector<SqlError> notices;  // For the client.

 private:
  struct DeclaredConstraint {
    const PgQuery__Constraint* node;
    std::optional<size_t> column_index;
    size_t end_offset = SIZE_MAX;  // Where the next constraint of that column starts.
  };
  struct DeclaredKey {
    std::string name;
    std::vector<size_t> columns;
    bool is_primary = false;
  };

  // In definition_editor.cc.
  void create_table(const PgQuery__CreateStmt& node);
  void alter_table(const PgQuery__AlterTableStmt& node);
  void apply_command(const PgQuery__AlterTableCmd& command, size_t command_index);
  void apply_rename(const PgQuery__RenameStmt& node);
  void declare_column(const PgQuery__ColumnDef& node, std::vector<DeclaredConstraint>& constraints);
  void add_column(const PgQuery__ColumnDef& node, bool is_conditional);
  void change_type(ColumnDefinition& column, const PgQuery__ColumnDef& node);
  void drop_not_null(size_t column_index);
  void set_default(size_t column_index, std::string_view text);
  void rename_column(const std::string& old_name, const std::string& new_name);
  void check_new_column_name(std::string_view name) const;
  [[nodiscard]] const Table& get_columns();
  [[nodiscard]] Expression store_expression(std::string_view text, const Column* default_column,
                                            StoredExpression& stored);

  // In definition_editor_constraints.cc.
  void add_constraints(std::span<const DeclaredConstraint> constraints);
  [[nodiscard]] std::vector<DeclaredKey> list_distinct_keys(std::span<const DeclaredConstraint> constraints);
  void add_key(const DeclaredKey& key);
  void add_check(const PgQuery__Constraint& node);
  void add_constraint_for_index(const PgQuery__Constraint& node);
  void create_index(const PgQuery__IndexStmt& node);
  void add_index(Index index);
  void drop_constraint(const std::string& name, bool is_conditional);
  void validate_constraint(const std::string& name);
  void rename_constraint(const std::string& old_name, const std::string& new_name);
  void rename_index(const std::string& old_name, const std::string& new_name);
  [[nodiscard]] std::string choose_index_name(const std::string& given_name, std::string_view column_names,
                                              std::string_view suffix, bool is_constraint) const;
  [[nodiscard]] bool has_relation(std::string_view name) const;
  [[nodiscard]] bool has_constraint(std::string_view name) const;
  void check_new_relation_name(std::string_view name) const;
  void check_new_constraint_name(std::string_view name) const;
  void require_constraint(std::string_view name) const;

  TableDefinition& definition_;
  std::string_view statement_;
  ExpressionLocator locator_;
  const Environment& environment_;
  // By column name: the first number that the default name of a check can still have.
  std::map<std::string, size_t> next_check_numbers_;
  std::optional<Table> columns_;  // From build_columns; reset by a change of a name or type.
};

}  // namespace redoguard::sql
