#include "query/sql/access/access_catalog.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "query/sql/access/access_list.h"
#include "query/sql/catalog/object_store.h"
#include "query/sql/functions/session_description.h"
#include "query/sql/parser/parse_tree.h"
#include "query/sql/types/array.h"
#include "query/sql/types/text.h"
#include "query/sql/types/value_codec.h"

namespace redoguard::sql {
namespace {

std::string get_administrator_name(SystemExecution& execution) {
  return get_shown_role_name(execution.schema.get_store(), kAdministratorRoleId, execution.context);
}

RoleRecord get_shown_role(SystemExecution& execution, RoleId id) {
  if (id == kAdministratorRoleId) return {.name = get_administrator_name(execution), .can_log_in = true};
  return find_role(execution.schema.get_store(), id).value_or(RoleRecord{.id = id});
}

int64_t get_shown_role_oid(SystemExecution& execution, const RoleRecord& role) {
  return role.id == kAdministratorRoleId ? kOwnerOid : execution.schema.get_role_oid(role.name);
}

std::vector<RoleRecord> list_shown_roles(SystemExecution& execution) {
  std::vector<RoleRecord> roles = list_roles(execution.schema.get_store());
  roles.insert(roles.begin(), get_shown_role(execution, kAdministratorRoleId));
  return roles;
}

// nullopt without elements, unless `keeps_empty_array`.
std::optional<std::string> format_text_array(const std::vector<std::string>& texts, bool keeps_empty_array) {
  if (texts.empty() && !keeps_empty_array) return std::nullopt;
  Arena arena;
  std::vector<Value> elements(texts.size());
  std::ranges::transform(texts, elements.begin(),
                         [](const std::string& text) { return Value::make_bytes(text); });
  return format_value(get_array_type(TypeId::kText), make_array(TypeId::kText, elements, arena), {});
}

std::string format_grant_role(const std::string& name) {
  const auto is_plain = [](char character) { return absl::ascii_isalnum(character) || character == '_'; };
  return std::ranges::all_of(name, is_plain) ? name : quote_identifier(name, true);
}

std::optional<std::string> format_grants(SystemExecution& execution, const AccessList& list,
                                         std::string_view column) {
  const std::string grantor = format_grant_role(get_shown_role(execution, list.owner_id).name);
  std::vector<std::string> items;
  for (const Grant& grant : list.grants) {
    if (grant.column != column) continue;
    items.push_back(fmt::format("{}={}/{}",
                                format_grant_role(get_shown_role(execution, grant.grantee_id).name),
                                format_privilege_letters(grant.privileges), grantor));
  }
  return format_text_array(items, column.empty());
}

std::optional<std::string> format_role_settings(const RoleRecord& role) {
  std::vector<std::string> texts;
  texts.reserve(role.settings.size());
  for (const RoleSetting& setting : role.settings) texts.push_back(setting.name + '=' + setting.value);
  return format_text_array(texts, false);
}

RoleId get_named_role_id(SystemExecution& execution, std::string_view name) {
  if (name == "public") return kPublicRoleId;
  if (name == get_administrator_name(execution)) return kAdministratorRoleId;
  return get_role_by_name(execution.schema.get_store(), name).id;
}

// Removes the role from `arguments`, if they are more than `other_count`.
RoleRights take_queried_role(SystemExecution& execution, std::span<const Value>& arguments,
                             size_t other_count) {
  const RoleId id = arguments.size() > other_count ? get_named_role_id(execution, arguments[0].get_bytes())
                                                   : execution.context.role_id;
  arguments = arguments.last(other_count);
  return {execution.schema.get_store(), id};
}

std::vector<std::string> split_privilege_keywords(const Value& text) {
  std::vector<std::string> keywords =
      absl::StrSplit(absl::AsciiStrToLower(std::string(text.get_bytes())), ',');
  for (std::string& keyword : keywords) absl::StripAsciiWhitespace(&keyword);
  return keywords;
}

[[noreturn]] void throw_unrecognized_privilege(std::string_view keyword) {
  throw_error(sqlstate::kInvalidParameterValue, R"(unrecognized privilege type: "{}")", keyword);
}

Value test_privileges(SystemExecution& execution, const RoleRights& rights, const Securable& object,
                      const Value& keywords, std::string_view column = {}) {
  constexpr std::string_view kGrantOption = " with grant option";
  const AccessList list = read_access_list(execution.schema.get_store(), object);
  bool is_granted = false;
  for (std::string keyword : split_privilege_keywords(keywords)) {
    const bool needs_option = keyword.ends_with(kGrantOption);
    if (needs_option) keyword.resize(keyword.size() - kGrantOption.size());
    const PrivilegeSet queried_privilege = find_privilege(keyword);
    if ((queried_privilege & get_all_privileges(object.kind)) == 0) throw_unrecognized_privilege(keyword);
    is_granted |= needs_option ? rights.has_privileges_of(list.owner_id)
                               : (list.get_privileges(rights, column) & queried_privilege) != 0;
  }
  return Value::make_boolean(is_granted);
}

CatalogResolver make_session_resolver(SystemExecution& execution) {
  return {execution.get_search_path(), make_row_reader(execution.schema.get_store())};
}

Securable get_queried_relation(SystemExecution& execution, const Value& text) {
  const QualifiedName name = parse_qualified_name(text.get_bytes());
  const std::optional<ObjectName> relation = make_session_resolver(execution).find_relation(name);
  const std::optional<Securable> object = relation ? find_securable(*relation) : std::nullopt;
  if (!object) throw_missing_table(name, relation);
  return *object;
}

}  // namespace

AccessCells describe_access(SystemExecution& execution, const Securable& object, std::string_view column) {
  const AccessList list = read_access_list(execution.schema.get_store(), object);
  const RoleRecord owner = get_shown_role(execution, list.owner_id);
  std::vector<Grant> grants = list.grants;
  std::erase_if(grants, [column](const Grant& grant) { return grant.column != column; });
  const bool is_initial = grants == make_initial_access_list(object, list.owner_id).grants &&
                          object != make_schema_securable(std::string(kPublicSchema));
  return {get_shown_role_oid(execution, owner), owner.name,
          is_initial ? std::nullopt : format_grants(execution, list, column)};
}

bool has_privilege(SystemExecution& execution, const Securable& object, PrivilegeSet privileges) {
  if (execution.context.role_id == kAdministratorRoleId) return true;
  TreeStore& store = execution.schema.get_store();
  const RoleRights rights(store, execution.context.role_id);
  return (read_access_list(store, object).get_privileges(rights) & privileges) != 0;
}

ActingRole make_acting_role(SystemExecution& execution) {
  const RoleId id = execution.context.role_id;
  return {id, [&execution, id] { return RoleRights(execution.schema.get_store(), id).is_superuser; }};
}

AccessCells describe_system_schema_access(SystemExecution& execution) {
  const AccessList list =
      make_initial_access_list(make_schema_securable(std::string(kPublicSchema)), kAdministratorRoleId);
  return {kOwnerOid, get_administrator_name(execution), format_grants(execution, list, {})};
}

void add_role_rows(SystemRowWriter& writer) {
  for (const RoleRecord& role : list_shown_roles(writer.execution)) {
    writer.add_row({{"oid", get_shown_role_oid(writer.execution, role)},
                    {"rolname", role.name},
                    {"rolsuper", role.is_superuser},
                    {"rolinherit", role.inherits_privileges},
                    {"rolcreaterole", role.can_create_roles},
                    {"rolcreatedb", role.can_create_databases},
                    {"rolcanlogin", role.can_log_in},
                    {"rolreplication", role.can_replicate},
                    {"rolvaliduntil", role.valid_until},
                    {"rolbypassrls", role.bypasses_row_security},
                    {"rolconfig", format_role_settings(role)}});
  }
}

void add_user_rows(SystemRowWriter& writer) {
  for (const RoleRecord& role : list_shown_roles(writer.execution)) {
    if (!role.can_log_in) continue;
    writer.add_row({{"usename", role.name},
                    {"usesysid", get_shown_role_oid(writer.execution, role)},
                    {"usecreatedb", role.can_create_databases},
                    {"usesuper", role.is_superuser},
                    {"userepl", role.can_replicate},
                    {"usebypassrls", role.bypasses_row_security},
                    {"valuntil", role.valid_until},
                    {"useconfig", format_role_settings(role)}});
  }
}

void add_membership_rows(SystemRowWriter& writer) {
  for (const RoleRecord& member : list_roles(writer.execution.schema.get_store())) {
    for (const RoleMembership& membership : member.memberships) {
      writer.add_row({{"roleid", get_shown_role_oid(writer.execution,
                                                    get_shown_role(writer.execution, membership.group_id))},
                      {"member", get_shown_role_oid(writer.execution, member)},
                      {"grantor", kOwnerOid},
                      {"admin_option", membership.has_admin_option}});
    }
  }
}

void add_default_privilege_rows(SystemRowWriter& writer) {
  constexpr std::string_view kKindLetters = "rrSfTn";
  for (const auto& [list] : list_default_privileges(writer.execution.schema.get_store())) {
    const RoleRecord owner = get_shown_role(writer.execution, list.owner_id);
    const std::string& schema = list.object.name.schema;
    const std::string_view kind = kKindLetters.substr(static_cast<size_t>(list.object.kind), 1);
    writer.add_row(
        {{"oid", derive_oid(fmt::format("default privileges {} {} {}", list.owner_id, kind, schema))},
         {"defaclrole", get_shown_role_oid(writer.execution, owner)},
         {"defaclnamespace", schema.empty() ? 0 : writer.execution.schema.get_namespace_oid(schema)},
         {"defaclobjtype", kind},
         {"defaclacl", format_grants(writer.execution, list, {})}});
  }
}

Value get_role_name(SystemExecution& execution, std::span<const Value> arguments) {
  const int64_t oid = arguments[0].get_integer();
  if (oid == kOwnerOid) return execution.arena.copy_bytes(get_administrator_name(execution));
  const std::vector<RoleRecord> roles = list_roles(execution.schema.get_store());
  const auto role = std::ranges::find(
      roles, oid, [&execution](const RoleRecord& other) { return get_shown_role_oid(execution, other); });
  return execution.arena.copy_bytes(role != roles.end() ? role->name : fmt::format("unknown (OID={})", oid));
}

Value has_relation_privilege(SystemExecution& execution, std::span<const Value> arguments) {
  const RoleRights rights = take_queried_role(execution, arguments, 2);
  return test_privileges(execution, rights, get_queried_relation(execution, arguments[0]), arguments[1]);
}

Value has_column_privilege(SystemExecution& execution, std::span<const Value> arguments) {
  const RoleRights rights = take_queried_role(execution, arguments, 3);
  const Securable relation = get_queried_relation(execution, arguments[0]);
  const std::string column(arguments[1].get_bytes());
  if (relation.kind == SecurableKind::kTable)
    std::ignore = build_columns(make_session_resolver(execution).get_table(relation.name).definition)
                      .get_column_index(column);
  return test_privileges(execution, rights, relation, arguments[2], column);
}

Value has_schema_privilege(SystemExecution& execution, std::span<const Value> arguments) {
  const RoleRights rights = take_queried_role(execution, arguments, 2);
  const std::string schema(arguments[0].get_bytes());
  const bool is_system = schema == "pg_catalog" || schema == "information_schema";
  if (is_system)
    return Value::make_boolean(std::ranges::count(split_privilege_keywords(arguments[1]), "usage") > 0);
  if (!make_session_resolver(execution).has_schema(schema))
    throw_error(sqlstate::kInvalidSchemaName, R"(schema "{}" does not exist)", schema);
  return test_privileges(execution, rights, make_schema_securable(schema), arguments[1]);
}

Value has_database_privilege(SystemExecution& execution, std::span<const Value> arguments) {
  const RoleRights rights = take_queried_role(execution, arguments, 2);
  return test_privileges(execution, rights, Securable(), arguments[1]);
}

Value has_role_membership(SystemExecution& execution, std::span<const Value> arguments) {
  const RoleRights rights = take_queried_role(execution, arguments, 2);
  const RoleId group_id = get_named_role_id(execution, arguments[0].get_bytes());
  bool has_membership = false;
  for (const std::string& keyword : split_privilege_keywords(arguments[1])) {
    if (keyword != "member" && keyword != "usage") throw_unrecognized_privilege(keyword);
    has_membership |=
        keyword == "member" ? rights.is_member_of(group_id) : rights.has_privileges_of(group_id);
  }
  return Value::make_boolean(has_membership);
}

}  // namespace redoguard::sql
