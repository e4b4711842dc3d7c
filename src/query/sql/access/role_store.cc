#include "query/sql/access/role_store.h"

#include <algorithm>

#include "query/sql/catalog/catalog.h"
#include "query/sql/functions/execution_context.h"
#include "query/sql/types/record_codec.h"
#include "query/tree/tree_cursor.h"

namespace redoguard::sql {
namespace {

constexpr ByteSpan kRoleRowPrefix("\0R", 2);
constexpr ByteSpan kRoleNamePrefix("\0N", 2);

Bytes make_role_key(RoleId id) { return Bytes(kRoleRowPrefix).append(get_object_bytes(id)); }
Bytes make_role_name_key(std::string_view name) { return Bytes(kRoleNamePrefix).append(name); }

constexpr auto kUnsupportedRoles = std::to_array<std::string_view>(
    {"pg_checkpoint", "pg_database_owner", "pg_execute_server_program", "pg_monitor", "pg_read_all_settings",
     "pg_read_all_stats", "pg_read_server_files", "pg_signal_backend", "pg_stat_scan_tables",
     "pg_write_server_files"});

std::vector<RoleRecord> list_predefined_roles() {
  return {{.id = kReadAllDataRoleId, .name = "pg_read_all_data"},
          {.id = kWriteAllDataRoleId, .name = "pg_write_all_data"}};
}

// Adds `first_id` and the roles that it is a member of, at any depth.
void add_reachable_roles(TreeStore& store, RoleId first_id, bool requires_inheritance, std::set<RoleId>& ids,
                         std::set<RoleId>& administered_ids) {
  for (std::vector<RoleId> pending_ids{first_id}; !pending_ids.empty();) {
    const std::optional<RoleRecord> role = find_role(store, pending_ids.back());
    pending_ids.pop_back();
    add_current_cost(WorkMeter::kRowCost);
    if (!role || !ids.insert(role->id).second || (requires_inheritance && !role->inherits_privileges))
      continue;
    for (const RoleMembership& membership : role->memberships) {
      pending_ids.push_back(membership.group_id);
      if (membership.has_admin_option) administered_ids.insert(membership.group_id);
    }
  }
}

}  // namespace

std::optional<RoleRecord> find_role(TreeStore& store, RoleId id) {
  if (is_predefined_role(id)) return list_predefined_roles().at(id - kReadAllDataRoleId);
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, make_role_key(id));
  if (!value) return std::nullopt;
  return decode_record<RoleRecord>(*value);
}

std::optional<RoleRecord> find_role_by_name(TreeStore& store, std::string_view name) {
  for (RoleRecord& role : list_predefined_roles()) {
    if (role.name == name) return std::move(role);
  }
  const std::optional<ByteSpan> value = store.find_value(kCatalogTree, make_role_name_key(name));
  if (!value) return std::nullopt;
  return find_role(store, decode_record<RoleId>(*value));
}

RoleRecord get_role_by_name(TreeStore& store, std::string_view name) {
  std::optional<RoleRecord> role = find_role_by_name(store, name);
  if (!role && std::ranges::count(kUnsupportedRoles, name) > 0)
    throw_unsupported(fmt::format("the predefined role {}", name));
  if (!role) throw_error(sqlstate::kUndefinedObject, R"(role "{}" does not exist)", name);
  return std::move(*role);
}

void require_existing_role(TreeStore& store, RoleId id) {
  if (id != kAdministratorRoleId && !find_role(store, id))
    throw_error(sqlstate::kUndefinedObject, "the role of this session has been dropped");
}

std::string get_shown_role_name(TreeStore& store, RoleId id, const ExecutionContext& context) {
  if (id != kAdministratorRoleId) return find_role(store, id).value_or(RoleRecord()).name;
  std::string name = context.session != nullptr ? context.session->get_setting("session_authorization") : "";
  return name.empty() || find_role_by_name(store, name) ? std::string(kAdministratorName) : name;
}

std::vector<RoleRecord> list_roles(TreeStore& store) {
  std::vector<RoleRecord> roles = list_predefined_roles();
  const Bytes prefix(kRoleRowPrefix);
  for (TreeCursor cursor(store, kCatalogTree, {prefix, get_prefix_end(prefix)}); cursor.advance_row();) {
    add_current_cost(WorkMeter::kRowCost);
    if (const std::optional<ByteSpan> value = cursor.read_value())
      roles.push_back(decode_record<RoleRecord>(*value));
  }
  std::ranges::sort(roles, {}, &RoleRecord::name);
  return roles;
}

void store_role(TreeStore& store, const RoleRecord& role) {
  const std::optional<RoleRecord> old_role = find_role(store, role.id);
  if (old_role && old_role->name != role.name)
    store.erase_derived_row(kCatalogTree, make_role_name_key(old_role->name));
  put_derived_row(store, make_role_name_key(role.name), encode_record(role.id));
  put_derived_row(store, make_role_key(role.id), encode_record(role));
  store.bump_catalog_version_id();
}

void erase_role(TreeStore& store, const RoleRecord& role) {
  store.erase_derived_row(kCatalogTree, make_role_name_key(role.name));
  store.erase_derived_row(kCatalogTree, make_role_key(role.id));
  store.bump_catalog_version_id();
}

RoleRights::RoleRights(TreeStore& store, RoleId role_id)
    : id(role_id), is_superuser(role_id == kAdministratorRoleId) {
  const std::optional<RoleRecord> role = is_superuser ? std::nullopt : find_role(store, id);
  if (!role) return;
  is_superuser = role->is_superuser;
  can_create_roles = role->can_create_roles;
  add_reachable_roles(store, id, true, inherited_ids, administered_ids);
  add_reachable_roles(store, id, false, group_ids, administered_ids);
}

}  // namespace redoguard::sql
