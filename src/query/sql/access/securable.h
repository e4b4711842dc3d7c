#pragma once

// The objects that have an owner and privileges. The numeric values and the fields are part of the catalog
// format.

#include <cstdint>

#include "query/sql/types/qualified_name.h"

namespace redoguard::sql {

using PrivilegeSet = uint16_t;

// In the order of PostgreSQL's aclitem.
namespace privilege {
inline constexpr PrivilegeSet kInsert = 1U << 0U;
inline constexpr PrivilegeSet kSelect = 1U << 1U;
inline constexpr PrivilegeSet kUpdate = 1U << 2U;
inline constexpr PrivilegeSet kDelete = 1U << 3U;
inline constexpr PrivilegeSet kTruncate = 1U << 4U;
inline constexpr PrivilegeSet kReferences = 1U << 5U;
inline constexpr PrivilegeSet kTrigger = 1U << 6U;
inline constexpr PrivilegeSet kExecute = 1U << 7U;
inline constexpr PrivilegeSet kUsage = 1U << 8U;
inline constexpr PrivilegeSet kCreate = 1U << 9U;
inline constexpr PrivilegeSet kTemporary = 1U << 10U;
inline constexpr PrivilegeSet kConnect = 1U << 11U;
// Those that can be granted on a column.
inline constexpr PrivilegeSet kOnColumns = kInsert | kSelect | kUpdate | kReferences;
}  // namespace privilege

enum class SecurableKind : uint8_t { kTable, kView, kSequence, kFunction, kType, kSchema, kDatabase };

struct Securable {
  SecurableKind kind = SecurableKind::kDatabase;
  QualifiedName name;     // A schema and the database have an empty `name.schema`.
  std::string signature;  // Of a function: the types of its inputs.

  friend auto operator<=>(const Securable&, const Securable&) = default;
};

[[nodiscard]] inline Securable make_schema_securable(std::string schema) {
  return {SecurableKind::kSchema, {{}, std::move(schema)}};
}

}  // namespace redoguard::sql
