#pragma once

// Runs the statements that change the catalog. They read it when they run, so their plans hold only their
// text. Functions throw SqlError and TreeError.

#include "query/sql/catalog/definition_editor.h"

namespace redoguard::sql {

// Returns the identifier of the pending change that it leaves, or 0; see ExecutionContext::pending_change_id.
// For TRUNCATE see execute_truncation.
uint64_t execute_schema_statement(TreeStore& store, std::string_view text, ExecutionContext& context);
// Applies a call of setval.
void assign_sequence(TreeStore& store, const SequenceAssignment& assignment, ExecutionContext& context);

// The state of one such statement.
struct SchemaStatement {
  SchemaStatement(TreeStore& tree_store, std::string_view statement_text,
                  ExecutionContext& execution_context);

  // Throws `code`, or with `is_conditional` reports `message` as a notice.
  void fail_or_skip(bool is_conditional, std::string_view code, const std::string& message) const;
  // nullopt if the statement skips a missing object. A relation is a CatalogObject without a definition.
  [[nodiscard]] std::optional<CatalogObject> find_object(ObjectKind kind, const QualifiedName& name,
                                                         bool is_conditional = false);
  // Any kind of relation; nullopt as for find_object.
  [[nodiscard]] std::optional<ObjectName> find_relation(const PgQuery__RangeVar& relation,
                                                        bool is_conditional);

  TreeStore& store;
  std::string_view text;
  ExecutionContext& context;
  CatalogResolver catalog;
  const SequenceSeed seed;
};

// In table_statements.cc.
void create_table(SchemaStatement& statement, const PgQuery__CreateStmt& node);
// For ALTER TABLE, CREATE INDEX and CREATE TRIGGER. The result is that of execute_schema_statement.
uint64_t alter_table(SchemaStatement& statement, const ObjectName& relation);
// Verifies or rewrites the rows, and stores the new definition, with the same result.
uint64_t apply_table_change(SchemaStatement& statement, const TableRecord& old_record, TableChange change);
// For a change that no row can violate. Throws 55P03 if the table has a pending change.
void edit_table(TreeStore& store, const TableRecord& old_record,
                absl::FunctionRef<void(TableDefinition&)> edit_definition);
// Their catalog keys: first the named tables with their partitions, then those that CASCADE adds.
[[nodiscard]] std::vector<std::string> list_truncated_tables(SchemaStatement& statement,
                                                             const PgQuery__TruncateStmt& node);
void truncate_tables(SchemaStatement& statement, std::span<const std::string> names, bool restarts_sequences);

// In object_statements.cc.
void create_schema(SchemaStatement& statement, const PgQuery__CreateSchemaStmt& node);
void create_extension(SchemaStatement& statement, const PgQuery__CreateExtensionStmt& node);
void create_sequence(SchemaStatement& statement, const PgQuery__CreateSeqStmt& node);
void change_sequence(SchemaStatement& statement, const PgQuery__AlterSeqStmt& node);
void create_enum(SchemaStatement& statement, const PgQuery__CreateEnumStmt& node);
void add_enum_label(SchemaStatement& statement, const PgQuery__AlterEnumStmt& node);
void create_domain(SchemaStatement& statement, const PgQuery__CreateDomainStmt& node);
void rename_object(SchemaStatement& statement, CatalogObject object, const std::string& new_name);
void set_comment(SchemaStatement& statement, const PgQuery__CommentStmt& node);
// Throws 0A000, with `change` as the construct, if a CatalogObject depends on `name`.
void check_no_dependent_objects(TreeStore& store, const ObjectName& name, std::string_view change);

// In object_removal.cc. It also drops what belongs to `names`, and with `cascades` what depends on them.
// Otherwise that throws 2BP01.
void drop_objects(SchemaStatement& statement, std::vector<ObjectName> names, bool cascades);

// The kind and the name of the object in DROP, COMMENT or ALTER. Throws 0A000 for an unsupported `type`.
[[nodiscard]] ObjectName read_object_name(PgQuery__ObjectType type, const Node& object,
                                          std::string_view command);

}  // namespace redoguard::sql
