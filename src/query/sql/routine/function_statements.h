#pragma once

// The statements that define functions and views. They throw SqlError.

#include "query/sql/access/securable.h"
#include "query/sql/catalog/schema_statement.h"

namespace redoguard::sql {

struct FunctionRecord;

// The fields of these two are part of the catalog format.
struct ViewReference {
  QualifiedName written_name;
  ObjectName object;
  uint32_t column_count = 0;  // Of a relation at the creation of the view, which sees no later column.
};

struct ViewRecord {
  std::string query;
  std::vector<std::string> column_names;
  std::vector<ViewReference> references;  // So no search path applies to the query.
  // The query may mean something else in 0.7.0, which has not created it; see previous_meaning.h.
  Since<7, bool> uses_current_rules;
};

// In function_statements.cc.
void create_function(SchemaStatement& statement, const PgQuery__CreateFunctionStmt& node);
void drop_functions(SchemaStatement& statement, const PgQuery__DropStmt& node);
// nullopt if there is no such overload.
[[nodiscard]] std::optional<Securable> find_function_securable(SchemaStatement& statement,
                                                               const PgQuery__ObjectWithArgs& node);
// Throws 42883 if there is no such overload, or with `is_conditional` reports a notice and returns nullopt.
std::optional<Securable> resolve_function(SchemaStatement& statement, const PgQuery__ObjectWithArgs& node,
                                          bool is_conditional = false);
// Removes each of `functions` whose name keeps another overload. Returns the other names, for drop_objects.
[[nodiscard]] std::vector<ObjectName> remove_overloads(SchemaStatement& statement,
                                                       const std::set<Securable>& functions);
// `text` is the body of `record` or one of its defaults. The result has its meaning under the current rules
// of substring.
[[nodiscard]] std::string spell_out_positions(const FunctionRecord& record, const std::string& text);
[[nodiscard]] bool returns_row_of(const FunctionRecord& record, const ObjectName& table);
// Gives the new columns of `table` to the functions that return its rows.
void extend_row_functions(TreeStore& store, const TableDefinition& table);

// In view_statements.cc.
void create_view(SchemaStatement& statement, const PgQuery__ViewStmt& node);
// Gives the views among all `objects` the references to sequences and the dependencies on them, which release
// 0.7.0 did not record.
void add_unrecorded_sequences(std::span<CatalogObject> objects);
// The tables whose primary keys the GROUP BY clauses of `view` need.
[[nodiscard]] std::vector<QualifiedName> list_grouped_tables(TreeStore& store, const CatalogObject& view);
// For the removal of the primary key of `table`. Without `cascades` it throws 2BP01 if a view needs that key.
void drop_grouped_views(SchemaStatement& statement, const ObjectName& table, bool cascades);

}  // namespace redoguard::sql
