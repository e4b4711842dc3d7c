#pragma once

// The catalog rows of roles. Functions throw SqlError.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "query/sql/access/role_id.h"
#include "query/tree/tree_store.h"

namespace redoguard::sql {

struct ExecutionContext;

// The name of kAdministratorRoleId in the sessions of other roles.
inline constexpr std::string_view kAdministratorName = "redoguard";

// The fields of these three are part of the catalog format.
struct RoleMembership {
  RoleId group_id = 0;
  bool has_admin_option = false;
};

struct RoleSetting {
  std::string name;
  std::string value;
};

struct RoleRecord {
  RoleId id = 0;
  std::string name;
  bool is_superuser = false;
  bool inherits_privileges = true;
  bool can_create_roles = false;
  bool can_create_databases = false;
  bool can_log_in = false;
  bool can_replicate = false;
  bool bypasses_row_security = false;
  std::string verifier;                // See ScramVerifier. Empty without a password.
  std::optional<int64_t> valid_until;  // A timestamptz, after which the password is refused.
  std::vector<RoleMembership> memberships;
  std::vector<RoleSetting> settings;
};

[[nodiscard]] constexpr bool is_predefined_role(RoleId id) {
  return id == kReadAllDataRoleId || id == kWriteAllDataRoleId;
}

// These include the predefined roles.
[[nodiscard]] std::optional<RoleRecord> find_role(TreeStore& store, RoleId id);
[[nodiscard]] std::optional<RoleRecord> find_role_by_name(TreeStore& store, std::string_view name);
// Throws 42704.
[[nodiscard]] RoleRecord get_role_by_name(TreeStore& store, std::string_view name);
// Throws 42704 for a dropped role, whose sessions can still be open.
void require_existing_role(TreeStore& store, RoleId id);
// The users of the users file appear as one role, under the name of the session's user if it is one of them.
[[nodiscard]] std::string get_shown_role_name(TreeStore& store, RoleId id, const ExecutionContext& context);
// In the order of their names.
[[nodiscard]] std::vector<RoleRecord> list_roles(TreeStore& store);

// Creates, changes or renames the role with `role.id`.
void store_role(TreeStore& store, const RoleRecord& role);
void erase_role(TreeStore& store, const RoleRecord& role);

// What one role may use in one version of the catalog. A dropped role has only the privileges of PUBLIC.
struct RoleRights {
  RoleRights(TreeStore& store, RoleId role_id);

  [[nodiscard]] bool has_privileges_of(RoleId other_id) const {
    return is_superuser || inherited_ids.contains(other_id);
  }
  [[nodiscard]] bool is_member_of(RoleId other_id) const {
    return is_superuser || group_ids.contains(other_id);
  }

  RoleId id;
  bool is_superuser = false;
  bool can_create_roles = false;
  std::set<RoleId> inherited_ids{kPublicRoleId};  // Includes `id`.
  std::set<RoleId> group_ids;                     // Includes `id`, and ignores NOINHERIT.
  std::set<RoleId> administered_ids;              // By ADMIN OPTION.
};

}  // namespace redoguard::sql
