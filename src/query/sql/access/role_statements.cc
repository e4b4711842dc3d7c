// CREATE, ALTER and DROP ROLE, and the membership of roles.

#include <absl/strings/ascii.h>

#include <algorithm>

#include "query/sql/access/access_statements.h"
#include "query/sql/access/scram.h"
#include "query/sql/types/datetime.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kInvalidGrantOperation = "0LP01";

using RoleOptions = std::map<std::string_view, const Node*>;  // nullptr for PASSWORD NULL.

constexpr auto kRoleFlags = std::to_array<std::pair<std::string_view, bool RoleRecord::*>>({
    {"superuser", &RoleRecord::is_superuser},
    {"inherit", &RoleRecord::inherits_privileges},
    {"createrole", &RoleRecord::can_create_roles},
    {"createdb", &RoleRecord::can_create_databases},
    {"canlogin", &RoleRecord::can_log_in},
    {"isreplication", &RoleRecord::can_replicate},
    {"bypassrls", &RoleRecord::bypasses_row_security},
});

RoleOptions read_role_options(NodeList nodes) {
  RoleOptions options;
  for (const Node* node : nodes) {
    if (!options.emplace(node->def_elem->defname, node->def_elem->arg).second)
      throw_error(sqlstate::kSyntaxError, "conflicting or redundant options");
  }
  return options;
}

NodeList get_role_list(const RoleOptions& options, std::string_view name) {
  const auto found = options.find(name);
  return found == options.end() ? NodeList()
                                : NodeList(found->second->list->items, found->second->list->n_items);
}

RandomBlock generate_statement_block(const SchemaStatement& statement) {
  if (statement.context.random == nullptr) throw_unsupported("a change of a role in this statement");
  return statement.context.random->generate_block();
}

std::string make_verifier(const SchemaStatement& statement, const Node* password_node) {
  const std::string_view password = password_node != nullptr ? get_string(*password_node) : "";
  if (password_node != nullptr && password.empty())
    statement.context.report_notice(sqlstate::kSuccessfulCompletion,
                                    "empty string is not a valid password, clearing password");
  if (password.empty() || ScramVerifier::parse_verifier(password)) return std::string(password);
  constexpr size_t kMd5HashSize = 35;
  if (password.size() == kMd5HashSize && password.starts_with("md5") &&
      std::ranges::all_of(password.substr(3), absl::ascii_isxdigit))
    throw_unsupported("an MD5 password");
  // A client normalizes other passwords with SASLprep, so it must compute the verifier.
  if (!std::ranges::all_of(password, absl::ascii_isascii))
    throw_unsupported(R"(a password outside ASCII, except as a SCRAM verifier such as \password sends)");
  const RandomBlock salt = generate_statement_block(statement);
  return ScramVerifier::derive_verifier(password, get_object_bytes(salt)).format_verifier();
}

void apply_role_options(const SchemaStatement& statement, const RoleOptions& options, RoleRecord& role) {
  for (const auto& [name, value] : options) {
    if (const auto* flag = std::ranges::find(kRoleFlags, name, &decltype(kRoleFlags)::value_type::first);
        flag != kRoleFlags.end()) {
      role.*flag->second = get_option_text(*value) == "true";
    } else if (name == "password") {
      role.verifier = make_verifier(statement, value);
    } else if (name == "validUntil") {
      role.valid_until = parse_datetime(TypeId::kTimestampTz, get_string(*value), statement.context.time_zone,
                                        statement.context.get_zone_resolver());
    } else if (name == "connectionlimit") {
      if (get_option_text(*value) != "-1") throw_unsupported("CONNECTION LIMIT");
    } else if (name != "addroleto" && name != "rolemembers" && name != "adminmembers") {
      throw_unsupported(fmt::format("the role option {}", name));
    }
  }
}

bool has_superuser_attribute(const RoleRecord& role) { return role.is_superuser || role.can_replicate; }

void require_role_management(const RoleRights& rights, const RoleRecord& role, std::string_view action) {
  if (rights.is_superuser || (rights.can_create_roles && !has_superuser_attribute(role))) return;
  throw_error(sqlstate::kInsufficientPrivilege, R"(permission denied to {} role "{}")", action, role.name);
}

void check_new_role_name(TreeStore& store, std::string_view name) {
  if (name.starts_with("pg_")) throw_error(sqlstate::kReservedName, R"(role name "{}" is reserved)", name);
  if (find_role_by_name(store, name))
    throw_error(sqlstate::kDuplicateObject, R"(role "{}" already exists)", name);
}

// A role whose row a statement may change.
RoleRecord get_stored_role(TreeStore& store, RoleId id) {
  std::optional<RoleRecord> role = find_role(store, id);
  if (!role) throw_error(sqlstate::kUndefinedObject, "the current user is not a role of the database");
  if (is_predefined_role(id))
    throw_error(sqlstate::kReservedName, R"(role name "{}" is reserved)", role->name);
  return std::move(*role);
}

enum class MembershipChange : uint8_t { kGrant, kGrantWithAdminOption, kRevoke, kRevokeAdminOption };

void change_membership(const SchemaStatement& statement, const RoleRights& rights, const RoleRecord& group,
                       RoleId member_id, MembershipChange change) {
  if (!rights.is_superuser &&
      (group.is_superuser || (!rights.can_create_roles && !rights.administered_ids.contains(group.id))))
    throw_error(sqlstate::kInsufficientPrivilege, R"(must have admin option on role "{}")", group.name);
  RoleRecord member = get_stored_role(statement.store, member_id);
  const auto membership = std::ranges::find(member.memberships, group.id, &RoleMembership::group_id);
  const bool is_member = membership != member.memberships.end();
  const bool adds_option = change == MembershipChange::kGrantWithAdminOption;
  if (change >= MembershipChange::kRevoke && !is_member) {
    return statement.context.report_notice(
        "01000", fmt::format(R"(role "{}" is not a member of role "{}")", member.name, group.name));
  }
  if (change == MembershipChange::kRevoke) {
    member.memberships.erase(membership);
  } else if (change == MembershipChange::kRevokeAdminOption) {
    membership->has_admin_option = false;
  } else if (RoleRights(statement.store, group.id).group_ids.contains(member.id)) {
    throw_error(kInvalidGrantOperation, R"(role "{}" is a member of role "{}")", group.name, member.name);
  } else if (!is_member) {
    member.memberships.push_back({group.id, adds_option});
  } else if (adds_option && !membership->has_admin_option) {
    membership->has_admin_option = true;
  } else {
    return statement.context.report_notice(
        sqlstate::kSuccessfulCompletion,
        fmt::format(R"(role "{}" is already a member of role "{}")", member.name, group.name));
  }
  store_role(statement.store, member);
}

void change_members(const SchemaStatement& statement, const RoleRights& rights, const RoleRecord& group,
                    NodeList members, MembershipChange change) {
  for (const Node* member : members)
    change_membership(statement, rights, group, resolve_role(statement.store, *member->role_spec, rights.id),
                      change);
}

void check_role_is_unused(TreeStore& store, const RoleRecord& role) {
  const auto check_list = [&](const AccessList& list, std::string_view owner_text,
                              std::string_view grantee_text) {
    const bool is_owner = list.owner_id == role.id;
    if (!is_owner && std::ranges::count(list.grants, role.id, &Grant::grantee_id) == 0) return;
    throw SqlError(sqlstate::kDependentObjectsStillExist,
                   fmt::format(R"(role "{}" cannot be dropped because some objects depend on it)", role.name),
                   fmt::format("{} {} {}", is_owner ? owner_text : grantee_text,
                               get_securable_kind_name(list.object.kind), list.object.name.name));
  };
  for (const AccessList& list : list_access_lists(store)) check_list(list, "owner of", "privileges for");
  for (const DefaultPrivileges& defaults : list_default_privileges(store))
    check_list(defaults.list, "owner of default privileges on each new", "default privileges on each new");
}

}  // namespace

void create_role(SchemaStatement& statement, const PgQuery__CreateRoleStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  const RoleOptions options = read_role_options({node.options, node.n_options});
  RoleRecord role{.name = node.role, .can_log_in = node.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER};
  require_role_management(rights, role, "create");
  apply_role_options(statement, options, role);
  require_role_management(rights, role, "create");
  if (role.bypasses_row_security && !rights.is_superuser)
    throw_error(sqlstate::kInsufficientPrivilege, "must be superuser to create bypassrls users");
  check_new_role_name(store, role.name);
  role.id = generate_statement_block(statement)[0] +
            static_cast<uint64_t>(statement.context.transaction_time.time_since_epoch().count());
  while (role.id < kFirstCreatedRoleId || find_role(store, role.id)) role.id += kFirstCreatedRoleId + 1;
  store_role(store, role);
  for (const Node* group : get_role_list(options, "addroleto")) {
    const std::optional<RoleRecord> record =
        find_role(store, resolve_role(store, *group->role_spec, rights.id));
    if (!record) throw_error(sqlstate::kUndefinedObject, "the current user is not a role of the database");
    change_membership(statement, rights, *record, role.id, MembershipChange::kGrant);
  }
  change_members(statement, rights, role, get_role_list(options, "adminmembers"),
                 MembershipChange::kGrantWithAdminOption);
  change_members(statement, rights, role, get_role_list(options, "rolemembers"), MembershipChange::kGrant);
}

void alter_role(SchemaStatement& statement, const PgQuery__AlterRoleStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  const RoleOptions options = read_role_options({node.options, node.n_options});
  RoleRecord role = get_stored_role(store, resolve_role(store, *node.role, rights.id));
  const bool changes_own_password =
      role.id == rights.id && options.size() == 1 && options.contains("password");
  if (!changes_own_password) require_role_management(rights, role, "alter");
  if (!rights.is_superuser &&
      (options.contains("superuser") || options.contains("isreplication") || options.contains("bypassrls")))
    throw_error(sqlstate::kInsufficientPrivilege,
                "must be superuser to change SUPERUSER, REPLICATION or BYPASSRLS");
  apply_role_options(statement, options, role);
  store_role(store, role);
  change_members(statement, rights, role, get_role_list(options, "rolemembers"),
                 node.action < 0 ? MembershipChange::kRevoke : MembershipChange::kGrant);
}

std::pair<std::string, std::optional<std::string>> read_role_setting(const PgQuery__VariableSetStmt& node) {
  std::string name = absl::AsciiStrToLower(node.name);
  if (node.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT ||
      node.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI)
    throw_unsupported("this form of SET for a role");
  if (node.n_args == 0) return {std::move(name), std::nullopt};
  std::vector<std::string> values;
  for (const Node* argument : NodeList(node.args, node.n_args)) {
    const std::string text = get_option_text(*argument);
    values.push_back(name == "search_path" ? format_identifier(text) : text);
  }
  return {std::move(name), fmt::to_string(fmt::join(values, ", "))};
}

void alter_role_setting(SchemaStatement& statement, const PgQuery__AlterRoleSetStmt& node) {
  if (node.role == nullptr) throw_unsupported("ALTER ROLE ALL");
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  RoleRecord role = get_stored_role(store, resolve_role(store, *node.role, rights.id));
  if (role.id != rights.id) require_role_management(rights, role, "alter");
  const auto [name, value] = read_role_setting(*node.setstmt);
  const auto setting = std::ranges::find(role.settings, name, &RoleSetting::name);
  if (name.empty()) {
    role.settings.clear();
  } else if (setting == role.settings.end()) {
    if (value) role.settings.push_back({name, *value});
  } else if (value) {
    setting->value = *value;
  } else {
    role.settings.erase(setting);
  }
  store_role(store, role);
}

void rename_role(SchemaStatement& statement, const PgQuery__RenameStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  RoleRecord role = get_stored_role(store, get_role_by_name(store, node.subname).id);
  if (role.id == rights.id) throw_error(sqlstate::kFeatureNotSupported, "current user cannot be renamed");
  check_new_role_name(store, node.newname);
  require_role_management(rights, role, "rename");
  role.name = node.newname;
  store_role(store, role);
}

void drop_roles(SchemaStatement& statement, const PgQuery__DropRoleStmt& node) {
  TreeStore& store = statement.store;
  const RoleRights rights(store, read_creator_id(store));
  if (!rights.is_superuser && !rights.can_create_roles)
    throw_error(sqlstate::kInsufficientPrivilege, "permission denied to drop role");
  for (const Node* item : NodeList(node.roles, node.n_roles)) {
    if (item->role_spec->roletype != PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING)
      throw_error(sqlstate::kInvalidParameterValue, "cannot use special role specifier in DROP ROLE");
    const std::optional<RoleRecord> role = find_role_by_name(store, item->role_spec->rolename);
    if (!role) {
      statement.fail_or_skip(node.missing_ok != 0, sqlstate::kUndefinedObject,
                             fmt::format(R"(role "{}" does not exist)", item->role_spec->rolename));
      continue;
    }
    if (role->id == rights.id) throw_error(sqlstate::kObjectInUse, "current user cannot be dropped");
    require_role_management(rights, *role, "drop");
    if (is_predefined_role(role->id)) {
      throw_error(sqlstate::kDependentObjectsStillExist,
                  "cannot drop role {} because it is required by the database system", role->name);
    }
    check_role_is_unused(store, *role);
    for (RoleRecord& member : list_roles(store)) {
      if (std::erase_if(member.memberships, [&](const RoleMembership& membership) {
            return membership.group_id == role->id;
          }) > 0)
        store_role(store, member);
    }
    erase_role(store, *role);
  }
}

void grant_roles(SchemaStatement& statement, const PgQuery__GrantRoleStmt& node) {
  const RoleRights rights(statement.store, read_creator_id(statement.store));
  using enum MembershipChange;
  const MembershipChange change = node.is_grant != 0 ? (node.admin_opt != 0 ? kGrantWithAdminOption : kGrant)
                                                     : (node.admin_opt != 0 ? kRevokeAdminOption : kRevoke);
  for (const Node* item : NodeList(node.granted_roles, node.n_granted_roles)) {
    if (item->access_priv->n_cols > 0)
      throw_error(kInvalidGrantOperation, "column names cannot be included in GRANT/REVOKE ROLE");
    change_members(statement, rights, get_role_by_name(statement.store, item->access_priv->priv_name),
                   {node.grantee_roles, node.n_grantee_roles}, change);
  }
}

}  // namespace redoguard::sql
