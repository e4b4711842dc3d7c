// GRANT and REVOKE on objects, default privileges, and changes of ownership.

#include <algorithm>

#include "query/sql/access/access_statements.h"
#include "query/sql/routine/function_record.h"
#include "query/sql/routine/function_statements.h"
#include "query/sql/types/record_codec.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kInvalidPrivilegeForObject = "0LP01";

SecurableKind get_granted_kind(PgQuery__ObjectType type) {
  switch (type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      return SecurableKind::kTable;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return SecurableKind::kSequence;
    case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
    case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE:
      return SecurableKind::kFunction;
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      return SecurableKind::kSchema;
    case PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE:
      return SecurableKind::kDatabase;
    default:
      throw_unsupported(fmt::format("GRANT or REVOKE on a {}",
                                    describe_enum_value(pg_query__object_type__descriptor, type, "OBJECT_")));
  }
}

std::string get_existing_schema(SchemaStatement& statement, const Node& node) {
  std::string schema(get_string(node));
  if (!statement.catalog.has_schema(schema))
    throw_error(sqlstate::kInvalidSchemaName, R"(schema "{}" does not exist)", schema);
  return schema;
}

void append_schema_objects(TreeStore& store, const std::string& schema, SecurableKind kind,
                           std::vector<Securable>& objects) {
  const auto append_object = [&](const Securable& object) {
    const SecurableKind listed_kind =
        object.kind == SecurableKind::kView ? SecurableKind::kTable : object.kind;
    if (listed_kind == kind && object.name.schema == schema) objects.push_back(object);
  };
  for (const TableRecord& table : list_tables(store))
    append_object({SecurableKind::kTable, table.definition.get_object_name().name});
  for (const CatalogObject& object : list_objects(store))
    std::ranges::for_each(list_securables(object), append_object);
}

bool is_builtin_function(const PgQuery__ObjectWithArgs& function) {
  if (function.n_objname == 2 && get_string(*function.objname[0]) == kPublicSchema) return false;
  PgQuery__FuncCall call = PG_QUERY__FUNC_CALL__INIT;
  call.funcname = function.objname;
  call.n_funcname = function.n_objname;
  call.n_args = function.n_objargs;
  return !may_be_stored_function(call);
}

Securable get_granted_object(SchemaStatement& statement, const PgQuery__GrantStmt& node, const Node& item) {
  const SecurableKind kind = get_granted_kind(node.objtype);
  if (kind == SecurableKind::kSchema) return make_schema_securable(get_existing_schema(statement, item));
  if (kind > SecurableKind::kSequence) {
    const std::optional<Securable> object = find_named_securable(statement, node.objtype, item);
    if (!object && item.node_case == PG_QUERY__NODE__NODE_OBJECT_WITH_ARGS &&
        is_builtin_function(*item.object_with_args))
      throw_unsupported("a privilege on a built-in function");
    if (!object) throw_error(sqlstate::kUndefinedFunction, "the function does not exist");
    return *object;
  }
  const ObjectName relation = *statement.find_relation(*item.range_var, false);
  if (relation.kind == ObjectKind::kIndex)
    throw_error(sqlstate::kWrongObjectType, R"("{}" is an index)", relation.name.name);
  if (kind == SecurableKind::kSequence && relation.kind != ObjectKind::kSequence)
    throw_error(sqlstate::kWrongObjectType, R"("{}" is not a sequence)", relation.name.name);
  return *find_securable(relation);
}

// The grants of `node` for an object of `kind`, without a grantee.
std::vector<Grant> read_grants(const PgQuery__GrantStmt& node, SecurableKind kind) {
  if (node.grant_option != 0) throw_unsupported("GRANT OPTION");
  if (node.grantor != nullptr) throw_unsupported("GRANTED BY");
  if (node.n_privileges == 0) return {{.privileges = get_all_privileges(kind)}};
  std::vector<Grant> grants;
  for (const Node* item : NodeList(node.privileges, node.n_privileges)) {
    const PgQuery__AccessPriv& clause = *item->access_priv;
    const std::string_view keyword = clause.priv_name;
    const PrivilegeSet privileges = keyword.empty() ? privilege::kOnColumns : find_privilege(keyword);
    if (privileges == 0) throw_error(sqlstate::kSyntaxError, R"(unrecognized privilege type "{}")", keyword);
    if (clause.n_cols > 0 && kind > SecurableKind::kView)
      throw_error(kInvalidPrivilegeForObject, "column privileges are only valid for tables and views");
    if ((privileges & (clause.n_cols > 0 ? privilege::kOnColumns : get_all_privileges(kind))) == 0) {
      throw_error(kInvalidPrivilegeForObject, "invalid privilege type {} for {}", keyword,
                  clause.n_cols > 0 ? "column" : get_securable_kind_name(kind));
    }
    if (clause.n_cols == 0) grants.push_back({.privileges = privileges});
    for (std::string& column : get_strings({clause.cols, clause.n_cols}))
      grants.push_back({.column = std::move(column), .privileges = privileges});
  }
  return grants;
}

void check_granted_column(SchemaStatement& statement, const Securable& relation, const std::string& column) {
  const bool has_column =
      relation.kind == SecurableKind::kTable
          ? std::ranges::count(statement.catalog.get_table(relation.name).definition.columns, column,
                               &ColumnDefinition::name) > 0
          : std::ranges::count(
                decode_record<ViewRecord>(statement.find_object(ObjectKind::kView, relation.name)->definition)
                    .column_names,
                column) > 0;
  if (!has_column) {
    throw_error(sqlstate::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)", column,
                relation.name.name);
  }
}

std::vector<RoleId> resolve_grantees(TreeStore& store, const PgQuery__GrantStmt& node, RoleId current_id) {
  std::vector<RoleId> ids;
  for (const Node* grantee : NodeList(node.grantees, node.n_grantees))
    ids.push_back(resolve_role(store, *grantee->role_spec, current_id, true));
  return ids;
}

void apply_grants(bool is_grant, std::vector<Grant> grants, std::span<const RoleId> grantee_ids,
                  AccessList& list) {
  for (Grant& grant : grants) {
    for (const RoleId grantee_id : grantee_ids) {
      add_current_cost(WorkMeter::kRowCost);
      grant.grantee_id = grantee_id;
      if (is_grant) {
        list.grant_privileges(grant);
      } else {
        list.revoke_privileges(grant);
      }
    }
  }
}

void require_membership(const RoleRights& rights, RoleId role_id) {
  if (!rights.is_member_of(role_id))
    throw_error(sqlstate::kInsufficientPrivilege, "must be a member of the role that the statement names");
}

void update_function_definer(SchemaStatement& statement, const Securable& function, RoleId owner_id) {
  std::optional<CatalogObject> object = statement.catalog.find_object(ObjectKind::kFunction, function.name);
  if (!object) return;  // A page is missing.
  std::vector<FunctionRecord> overloads = decode_overloads(*object);
  for (FunctionRecord& record : overloads) {
    if (record.definer_id && make_function_securable(function.name, record) == function)
      record.definer_id = owner_id;
  }
  object->definition = encode_record(overloads);
  store_object(statement.store, *object);
}

void store_owner(SchemaStatement& statement, const Securable& object, RoleId owner_id) {
  const AccessList old_list = read_access_list(statement.store, object);
  if (old_list.owner_id == owner_id) return;
  AccessList list{object, owner_id};
  for (Grant grant : old_list.grants) {
    if (grant.grantee_id == old_list.owner_id) grant.grantee_id = owner_id;
    list.grant_privileges(grant);
  }
  store_access_list(statement.store, list);
  if (object.kind == SecurableKind::kFunction) update_function_definer(statement, object, owner_id);
  if (object.kind == SecurableKind::kTable) update_sequence_owners(statement, object.name);
}

std::set<RoleId> resolve_controlled_roles(TreeStore& store, const RoleRights& rights, NodeList roles) {
  std::set<RoleId> ids;
  for (const Node* role : roles) {
    const RoleId id = resolve_role(store, *role->role_spec, rights.id);
    if (id == kAdministratorRoleId) throw_unsupported("the objects of a user of the users file");
    if (!rights.has_privileges_of(id))
      throw_error(sqlstate::kInsufficientPrivilege, "permission denied for the objects of the role");
    ids.insert(id);
  }
  return ids;
}

// `object` is no function.
void add_dropped_object(SchemaStatement& statement, const Securable& object, std::vector<ObjectName>& names) {
  if (object.kind == SecurableKind::kSchema) {
    names.push_back({ObjectKind::kSchema, {std::string(kPublicSchema), object.name.name}});
    return;
  }
  const ObjectKind kind = object.kind == SecurableKind::kType ? ObjectKind::kEnum : ObjectKind::kView;
  if (const std::optional<CatalogObject> found = statement.catalog.find_object(kind, object.name))
    names.push_back(found->name);
}

}  // namespace

void grant_privileges(SchemaStatement& statement, const PgQuery__GrantStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  std::vector<Securable> objects;
  for (const Node* item : NodeList(node.objects, node.n_objects)) {
    if (node.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA) {
      append_schema_objects(store, get_existing_schema(statement, *item), get_granted_kind(node.objtype),
                            objects);
    } else {
      objects.push_back(get_granted_object(statement, node, *item));
    }
  }
  const std::vector<RoleId> grantee_ids = resolve_grantees(store, node, rights.id);
  for (const Securable& object : objects) {
    std::vector<Grant> grants = read_grants(node, object.kind);
    require_schema_usage(store, rights, object);
    AccessList list = read_access_list(store, object);
    if (!rights.has_privileges_of(list.owner_id)) {
      if (list.get_privileges(rights, grants.front().column) == 0) throw_permission_denied(object);
      statement.context.report_notice(
          node.is_grant != 0 ? "01007" : "01006",
          fmt::format(R"(no privileges {} for "{}")",
                      node.is_grant != 0 ? "were granted" : "could be revoked", object.name.name));
      continue;
    }
    for (const Grant& grant : grants) {
      if (!grant.column.empty()) check_granted_column(statement, object, grant.column);
    }
    apply_grants(node.is_grant != 0, std::move(grants), grantee_ids, list);
    store_access_list(store, list);
  }
}

void alter_default_privileges(SchemaStatement& statement, const PgQuery__AlterDefaultPrivilegesStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  std::vector<RoleId> owner_ids;
  std::vector<std::string> schemas;
  for (const Node* option : NodeList(node.options, node.n_options)) {
    const PgQuery__List& items = *option->def_elem->arg->list;
    for (const Node* item : NodeList(items.items, items.n_items)) {
      if (item->node_case == PG_QUERY__NODE__NODE_ROLE_SPEC) {
        require_membership(rights,
                           owner_ids.emplace_back(resolve_owner(statement, *item->role_spec, rights.id)));
      } else {
        schemas.push_back(get_existing_schema(statement, *item));
      }
    }
  }
  const SecurableKind kind = get_granted_kind(node.action->objtype);
  if (kind == SecurableKind::kSchema && !schemas.empty())
    throw_error(kInvalidPrivilegeForObject, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
  const std::vector<RoleId> grantee_ids = resolve_grantees(store, *node.action, rights.id);
  const std::vector<Grant> grants = read_grants(*node.action, kind);
  if (!std::ranges::all_of(grants, &std::string::empty, &Grant::column))
    throw_error(kInvalidPrivilegeForObject, "default privileges cannot be set for columns");
  require_existing_role(store, rights.id);
  if (owner_ids.empty()) owner_ids.push_back(rights.id);
  if (schemas.empty()) schemas.emplace_back();
  for (const RoleId owner_id : owner_ids) {
    for (const std::string& schema : schemas) {
      DefaultPrivileges defaults = read_default_privileges(store, owner_id, kind, schema);
      apply_grants(node.action->is_grant != 0, grants, grantee_ids, defaults.list);
      store_default_privileges(store, defaults);
    }
  }
}

void change_owner(SchemaStatement& statement, const Securable& object, const PgQuery__RoleSpec& new_owner) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  const RoleId owner_id = resolve_owner(statement, new_owner, rights.id);
  require_ownership(store, rights, object);
  require_membership(rights, owner_id);
  if (!rights.is_superuser && !object.name.schema.empty()) {
    require_privilege(store, RoleRights(store, owner_id), make_schema_securable(object.name.schema),
                      privilege::kCreate);
  }
  store_owner(statement, object, owner_id);
}

void update_sequence_owners(SchemaStatement& statement, const QualifiedName& table) {
  const RoleId owner_id = read_access_list(statement.store, {SecurableKind::kTable, table}).owner_id;
  const TableRecord record = statement.catalog.get_table(table);
  const TableDefinition& definition =
      record.pending_change ? record.pending_change->definition : record.definition;
  for (const std::string& name : definition.list_owned_sequences())
    store_owner(statement, {SecurableKind::kSequence, {table.schema, name}}, owner_id);
}

void alter_owner(SchemaStatement& statement, const PgQuery__AlterOwnerStmt& node) {
  if (node.object == nullptr) throw_unsupported("OWNER TO for this kind of object");
  const std::optional<Securable> object = find_named_securable(statement, node.object_type, *node.object);
  if (object) return change_owner(statement, *object, *node.newowner);
  if (node.object->node_case == PG_QUERY__NODE__NODE_OBJECT_WITH_ARGS)
    throw_error(sqlstate::kUndefinedFunction, "the function does not exist");
  const ObjectName name = read_object_name(node.object_type, *node.object, "ALTER");
  std::ignore = statement.find_object(name.kind, name.name);  // It reports the missing object.
}

void reassign_owned_objects(SchemaStatement& statement, const PgQuery__ReassignOwnedStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  const std::set<RoleId> old_ids = resolve_controlled_roles(store, rights, {node.roles, node.n_roles});
  for (const AccessList& list : list_access_lists(store)) {
    if (old_ids.contains(read_access_list(store, list.object).owner_id))
      change_owner(statement, list.object, *node.newrole);
  }
}

void drop_owned_objects(SchemaStatement& statement, const PgQuery__DropOwnedStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  const std::set<RoleId> ids = resolve_controlled_roles(store, rights, {node.roles, node.n_roles});
  const auto remove_grants = [&ids](AccessList& list) {
    return std::erase_if(list.grants, [&ids](const Grant& grant) { return ids.contains(grant.grantee_id); }) >
           0;
  };
  for (DefaultPrivileges& defaults : list_default_privileges(store)) {
    if (ids.contains(defaults.list.owner_id)) {
      erase_default_privileges(store, defaults);
    } else if (remove_grants(defaults.list)) {
      store_default_privileges(store, defaults);
    }
  }
  std::vector<ObjectName> names;
  std::set<Securable> functions;
  for (AccessList& list : list_access_lists(store)) {
    if (ids.contains(list.owner_id) && list.object.kind == SecurableKind::kFunction) {
      functions.insert(list.object);
    } else if (ids.contains(list.owner_id) && list.object.kind != SecurableKind::kDatabase) {
      add_dropped_object(statement, list.object, names);
    } else if (rights.has_privileges_of(list.owner_id) && remove_grants(list)) {
      store_access_list(store, list);
    }
  }
  std::ranges::move(remove_overloads(statement, functions), std::back_inserter(names));
  drop_objects(statement, std::move(names), node.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
}

}  // namespace redoguard::sql
