#pragma once

#include <cstdint>

namespace redoguard::sql {

// Random, so a session of a dropped role does not become a later role of the same name. The numeric values
// are part of the catalog format.
using RoleId = uint64_t;

// Every user of the users file. It passes all checks, and owns the objects that have no access list.
inline constexpr RoleId kAdministratorRoleId = 0;
inline constexpr RoleId kPublicRoleId = 1;
inline constexpr RoleId kReadAllDataRoleId = 2;
inline constexpr RoleId kWriteAllDataRoleId = 3;
inline constexpr RoleId kFirstCreatedRoleId = 1024;

}  // namespace redoguard::sql
