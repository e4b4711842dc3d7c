#include "query/sql/parser/schema_statement_kind.h"

#include <algorithm>

#include "query/sql/access/access_statements.h"

namespace redoguard::sql {
namespace {

Statement make_schema_statement(StatementKind kind, std::string command_tag, bool is_concurrent = false) {
  return {
      .kind = kind, .command_tag = std::move(command_tag), .is_write = true, .is_concurrent = is_concurrent};
}

std::string make_command_tag(std::string_view verb, PgQuery__ObjectType type) {
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN || type == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT)
    type = PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  return fmt::format("{} {}", verb, describe_enum_value(pg_query__object_type__descriptor, type, "OBJECT_"));
}

Statement classify_alter_table(const PgQuery__AlterTableStmt& node) {
  Statement statement =
      make_schema_statement(StatementKind::kAlterTable, make_command_tag("ALTER", node.objtype));
  const PgQuery__AlterTableCmd& first_command = *node.cmds[0]->alter_table_cmd;
  statement.is_concurrent = first_command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition &&
                            first_command.def->partition_cmd->concurrent != 0;
  for (const Node* command : NodeList(node.cmds, node.n_cmds)) {
    if (command->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint)
      statement.constraint_names.push_back({node.relation->schemaname, command->alter_table_cmd->name});
  }
  statement.drops_only_constraints = statement.constraint_names.size() == node.n_cmds;
  return statement;
}

}  // namespace

Statement classify_schema_statement(const Node& node) {
  if (std::optional<Statement> statement = classify_access_statement(node)) return std::move(*statement);
  constexpr auto kObjectCommands = std::to_array<std::pair<PgQuery__Node__NodeCase, const char*>>({
      {PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT, "CREATE EXTENSION"},
      {PG_QUERY__NODE__NODE_CREATE_SEQ_STMT, "CREATE SEQUENCE"},
      {PG_QUERY__NODE__NODE_ALTER_SEQ_STMT, "ALTER SEQUENCE"},
      {PG_QUERY__NODE__NODE_CREATE_ENUM_STMT, "CREATE TYPE"},
      {PG_QUERY__NODE__NODE_ALTER_ENUM_STMT, "ALTER TYPE"},
      {PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT, "CREATE DOMAIN"},
      {PG_QUERY__NODE__NODE_COMMENT_STMT, "COMMENT"},
      {PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT, "CREATE FUNCTION"},
      {PG_QUERY__NODE__NODE_CREATE_TRIG_STMT, "CREATE TRIGGER"},
      {PG_QUERY__NODE__NODE_VIEW_STMT, "CREATE VIEW"},
      {PG_QUERY__NODE__NODE_DO_STMT, "DO"},
  });
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return make_schema_statement(StatementKind::kCreateTable, "CREATE TABLE");
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      if (node.create_table_as_stmt->objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE)
        throw_unsupported("CREATE MATERIALIZED VIEW");
      return make_schema_statement(
          StatementKind::kCreateTable,
          node.create_table_as_stmt->into->skip_data != 0 ? "CREATE TABLE AS" : "SELECT");
    case PG_QUERY__NODE__NODE_SELECT_STMT:  // With INTO.
      return make_schema_statement(StatementKind::kCreateTable, "SELECT");
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return classify_alter_table(*node.alter_table_stmt);
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return make_schema_statement(StatementKind::kAlterTable,
                                   make_command_tag("ALTER", node.rename_stmt->rename_type));
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return make_schema_statement(StatementKind::kChangeObject,
                                   make_command_tag("ALTER", node.alter_owner_stmt->object_type));
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return make_schema_statement(StatementKind::kCreateIndex, "CREATE INDEX",
                                   node.index_stmt->concurrent != 0);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return make_schema_statement(
          node.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX ? StatementKind::kDropIndex
                                                                             : StatementKind::kDropTable,
          make_command_tag("DROP", node.drop_stmt->remove_type), node.drop_stmt->concurrent != 0);
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT: {
      const PgQuery__CreateSchemaStmt& creation = *node.create_schema_stmt;
      Statement statement = make_schema_statement(StatementKind::kChangeObject, "CREATE SCHEMA");
      statement.name = *creation.schemaname != '\0' ? creation.schemaname : creation.authrole->rolename;
      return statement;
    }
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return make_schema_statement(StatementKind::kTruncate, "TRUNCATE TABLE");
    default:
      for (const auto& [node_case, command_tag] : kObjectCommands) {
        if (node_case == node.node_case)
          return make_schema_statement(StatementKind::kChangeObject, command_tag);
      }
      throw_unsupported(describe_node(node));
  }
}

}  // namespace redoguard::sql
