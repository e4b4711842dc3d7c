#pragma once

// Roles, owners and privileges as the system catalog shows them. Functions throw SqlError.

#include "query/sql/access/securable.h"
#include "query/sql/catalog/system_relation.h"

namespace redoguard::sql {

struct AccessCells {
  int64_t owner_oid = 0;
  std::string owner_name;
  std::optional<std::string> privileges;  // An array of aclitem; nullopt for the initial privileges.
};

// With `column`, only the privileges that are granted on that column.
[[nodiscard]] AccessCells describe_access(SystemExecution& execution, const Securable& object,
                                          std::string_view column = {});
// For pg_catalog and information_schema.
[[nodiscard]] AccessCells describe_system_schema_access(SystemExecution& execution);
// The result borrows `execution`.
[[nodiscard]] ActingRole make_acting_role(SystemExecution& execution);
// Whether the role of the statement has one of `privileges`.
[[nodiscard]] bool has_privilege(SystemExecution& execution, const Securable& object,
                                 PrivilegeSet privileges);

// The rows of pg_roles, pg_user, pg_auth_members and pg_default_acl.
void add_role_rows(SystemRowWriter& writer);
void add_user_rows(SystemRowWriter& writer);
void add_membership_rows(SystemRowWriter& writer);
void add_default_privilege_rows(SystemRowWriter& writer);

// pg_get_userbyid.
[[nodiscard]] Value get_role_name(SystemExecution& execution, std::span<const Value> arguments);
// In these, the first argument, which names a role, is optional.
[[nodiscard]] Value has_relation_privilege(SystemExecution& execution, std::span<const Value> arguments);
[[nodiscard]] Value has_column_privilege(SystemExecution& execution, std::span<const Value> arguments);
[[nodiscard]] Value has_schema_privilege(SystemExecution& execution, std::span<const Value> arguments);
[[nodiscard]] Value has_database_privilege(SystemExecution& execution, std::span<const Value> arguments);
[[nodiscard]] Value has_role_membership(SystemExecution& execution, std::span<const Value> arguments);

}  // namespace redoguard::sql
