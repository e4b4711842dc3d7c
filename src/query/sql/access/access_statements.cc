#include "query/sql/access/access_statements.h"

#include "query/sql/routine/function_statements.h"

namespace redoguard::sql {
namespace {

// nullptr unless `node` is a statement on roles or privileges.
const char* find_access_command_tag(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return "CREATE ROLE";
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      return "ALTER ROLE";
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return node.rename_stmt->rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_ROLE ? "ALTER ROLE" : nullptr;
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return "DROP ROLE";
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return node.grant_role_stmt->is_grant != 0 ? "GRANT ROLE" : "REVOKE ROLE";
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return node.grant_stmt->is_grant != 0 ? "GRANT" : "REVOKE";
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      return "ALTER DEFAULT PRIVILEGES";
    case PG_QUERY__NODE__NODE_REASSIGN_OWNED_STMT:
      return "REASSIGN OWNED";
    case PG_QUERY__NODE__NODE_DROP_OWNED_STMT:
      return "DROP OWNED";
    default:
      return nullptr;
  }
}

QualifiedName get_listed_name(const Node& object, size_t omitted_count) {
  if (object.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) return get_relation_name(*object.range_var);
  if (object.node_case == PG_QUERY__NODE__NODE_TYPE_NAME)
    return get_qualified_name({object.type_name->names, object.type_name->n_names});
  if (object.node_case != PG_QUERY__NODE__NODE_LIST || object.list->n_items <= omitted_count)
    throw_error(sqlstate::kSyntaxError, "the name must be qualified with its table");
  return get_qualified_name({object.list->items, object.list->n_items - omitted_count});
}

}  // namespace

std::optional<Statement> classify_access_statement(const Node& node) {
  const char* command_tag = find_access_command_tag(node);
  if (command_tag == nullptr) return std::nullopt;
  Statement statement{.kind = StatementKind::kChangeObject, .command_tag = command_tag, .is_write = true};
  if (node.node_case == PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT) {
    auto [name, value] = read_role_setting(*node.alter_role_set_stmt->setstmt);
    statement.name = std::move(name);
    if (value) statement.values.push_back(std::move(*value));
  }
  return statement;
}

bool execute_access_statement(SchemaStatement& statement, const Node& node) {
  if (find_access_command_tag(node) == nullptr) return false;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      create_role(statement, *node.create_role_stmt);
      break;
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      alter_role(statement, *node.alter_role_stmt);
      break;
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      alter_role_setting(statement, *node.alter_role_set_stmt);
      break;
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      rename_role(statement, *node.rename_stmt);
      break;
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      drop_roles(statement, *node.drop_role_stmt);
      break;
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      grant_roles(statement, *node.grant_role_stmt);
      break;
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      grant_privileges(statement, *node.grant_stmt);
      break;
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      alter_default_privileges(statement, *node.alter_default_privileges_stmt);
      break;
    case PG_QUERY__NODE__NODE_REASSIGN_OWNED_STMT:
      reassign_owned_objects(statement, *node.reassign_owned_stmt);
      break;
    default:
      drop_owned_objects(statement, *node.drop_owned_stmt);
  }
  return true;
}

RoleId resolve_role(TreeStore& store, const PgQuery__RoleSpec& role, RoleId current_id, bool allows_public) {
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING)
    return get_role_by_name(store, role.rolename).id;
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER)
    throw_unsupported("SESSION_USER as the name of a role");
  if (role.roletype != PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) {
    require_existing_role(store, current_id);
    return current_id;
  }
  if (!allows_public) throw_error(sqlstate::kUndefinedObject, R"(role "public" does not exist)");
  return kPublicRoleId;
}

RoleId resolve_owner(SchemaStatement& statement, const PgQuery__RoleSpec& role, RoleId current_id) {
  TreeStore& store = statement.store;
  const std::string_view name = role.rolename;
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING && !find_role_by_name(store, name) &&
      (name == kAdministratorName ||
       name == get_shown_role_name(store, kAdministratorRoleId, statement.context)))
    return kAdministratorRoleId;
  return resolve_role(store, role, current_id);
}

std::optional<Securable> find_relation_securable(SchemaStatement& statement, const QualifiedName& name) {
  const std::optional<ObjectName> relation = statement.catalog.find_relation(name);
  if (!relation) return std::nullopt;
  return find_securable(relation->kind == ObjectKind::kIndex
                            ? statement.catalog.get_table(*relation).definition.get_object_name()
                            : *relation);
}

std::optional<Securable> find_named_securable(SchemaStatement& statement, PgQuery__ObjectType type,
                                              const Node& object) {
  switch (type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
      return find_relation_securable(statement, get_listed_name(object, 0));
    case PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN:
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT:
    case PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER:
      return find_relation_securable(statement, get_listed_name(object, 1));
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN: {
      const auto found = statement.catalog.find_object(ObjectKind::kEnum, get_listed_name(object, 0));
      return found ? find_securable(found->name) : std::nullopt;
    }
    case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
    case PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE:
      return find_function_securable(statement, *object.object_with_args);
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      if (!statement.catalog.has_schema(object.string->sval)) return std::nullopt;
      return make_schema_securable(object.string->sval);
    // Every name is that of the only database. An extension has no owner of its own.
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
    case PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION:
      return Securable();
    default:
      throw_unsupported(fmt::format("the owner or the privileges of a {}",
                                    describe_enum_value(pg_query__object_type__descriptor, type, "OBJECT_")));
  }
}

}  // namespace redoguard::sql
