#pragma once

// The statements on roles and privileges, and the rights that schema statements need. Functions throw
// SqlError.

#include "query/sql/access/access_list.h"
#include "query/sql/catalog/schema_statement.h"
#include "query/sql/parser/statement.h"

namespace redoguard::sql {

// In access_statements.cc. nullopt unless `node` is a statement on roles or privileges.
[[nodiscard]] std::optional<Statement> classify_access_statement(const Node& node);
// Returns false unless `node` is such a statement.
bool execute_access_statement(SchemaStatement& statement, const Node& node);
// `current_id` is for CURRENT_USER and the like. Throws 42704, also for PUBLIC unless `allows_public`.
[[nodiscard]] RoleId resolve_role(TreeStore& store, const PgQuery__RoleSpec& role, RoleId current_id,
                                  bool allows_public = false);
// It also accepts the names under which the system catalog shows kAdministratorRoleId.
[[nodiscard]] RoleId resolve_owner(SchemaStatement& statement, const PgQuery__RoleSpec& role,
                                   RoleId current_id);
// The object that GRANT, DROP, COMMENT or ALTER names; for an index or a trigger, its table. nullopt if it
// does not exist.
[[nodiscard]] std::optional<Securable> find_named_securable(SchemaStatement& statement,
                                                            PgQuery__ObjectType type, const Node& object);
[[nodiscard]] std::optional<Securable> find_relation_securable(SchemaStatement& statement,
                                                               const QualifiedName& name);

// In role_statements.cc.
void create_role(SchemaStatement& statement, const PgQuery__CreateRoleStmt& node);
void alter_role(SchemaStatement& statement, const PgQuery__AlterRoleStmt& node);
void alter_role_setting(SchemaStatement& statement, const PgQuery__AlterRoleSetStmt& node);
void rename_role(SchemaStatement& statement, const PgQuery__RenameStmt& node);
void drop_roles(SchemaStatement& statement, const PgQuery__DropRoleStmt& node);
void grant_roles(SchemaStatement& statement, const PgQuery__GrantRoleStmt& node);
// The variable and the value of `node`; no value for RESET.
[[nodiscard]] std::pair<std::string, std::optional<std::string>> read_role_setting(
    const PgQuery__VariableSetStmt& node);

// In grant_statements.cc.
void grant_privileges(SchemaStatement& statement, const PgQuery__GrantStmt& node);
void alter_default_privileges(SchemaStatement& statement, const PgQuery__AlterDefaultPrivilegesStmt& node);
// For OWNER TO. The sequences that a table owns follow it.
void change_owner(SchemaStatement& statement, const Securable& object, const PgQuery__RoleSpec& new_owner);
// Gives the sequences of `table` its owner.
void update_sequence_owners(SchemaStatement& statement, const QualifiedName& table);
void alter_owner(SchemaStatement& statement, const PgQuery__AlterOwnerStmt& node);
void reassign_owned_objects(SchemaStatement& statement, const PgQuery__ReassignOwnedStmt& node);
void drop_owned_objects(SchemaStatement& statement, const PgQuery__DropOwnedStmt& node);

// In statement_authorization.cc. These throw 42501.
[[noreturn]] void throw_permission_denied(const Securable& object);
// One of `privileges` suffices.
void require_privilege(TreeStore& store, const RoleRights& rights, const Securable& object,
                       PrivilegeSet privileges);
void require_schema_usage(TreeStore& store, const RoleRights& rights, const Securable& object);
void require_ownership(TreeStore& store, const RoleRights& rights, const Securable& object);
// For a role other than a superuser. It refuses each kind of statement for which it has no rule. The
// statements of this header check their rights themselves.
void authorize_schema_statement(TreeStore& store, const RoleRights& rights, std::string_view text);

}  // namespace redoguard::sql
