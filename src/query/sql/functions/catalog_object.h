#pragma once

// The stored objects other than tables, as expressions refer to them. All fields are part of the catalog
// format; see record_codec.h.

#include <optional>

#include "common/base/serialization.h"
#include "common/base/time.h"
#include "common/protocol/history_branch.h"
#include "query/sql/types/enum_type.h"
#include "query/sql/types/qualified_name.h"

namespace redoguard::sql {

enum class ObjectKind : uint8_t {
  kSchema,
  kTable,  // Only as a name: a table has a TableRecord.
  kIndex,  // Likewise.
  kSequence,
  kView,
  kEnum,
  kDomain,
  kFunction,  // All overloads of one name.
  kTrigger,   // Unused: a trigger is part of its TableRecord.
  kRole,
  kExtension,
};

struct ObjectName {
  ObjectKind kind = ObjectKind::kSchema;
  QualifiedName name;  // With its schema; kPublicSchema for the kinds that belong to none.

  friend bool operator==(const ObjectName&, const ObjectName&) = default;
};

struct CatalogObject {
  ObjectName name;
  // From encode_record: an EnumType, a DomainDefinition, a SequenceDefinition and so on.
  Bytes definition;
  std::vector<ObjectName> dependencies;  // Dropping one of them needs CASCADE, and drops this object.
  std::optional<std::string> comment;
};

// Finds the objects that an expression names. Methods throw SqlError.
class ObjectResolver {
 public:
  virtual ~ObjectResolver() = default;
  // The result may have another kind that shares its names with `kind`.
  [[nodiscard]] virtual std::optional<CatalogObject> find_object(ObjectKind kind,
                                                                 const QualifiedName& name) = 0;
  // The existing schemas of the search path.
  [[nodiscard]] virtual std::vector<std::string> list_current_schemas() = 0;
  // The sequence that a column owns.
  [[nodiscard]] virtual std::optional<QualifiedName> find_owned_sequence(const QualifiedName& table,
                                                                         std::string_view column) = 0;
  // For each column of `table`, its domain, if any.
  [[nodiscard]] virtual std::vector<std::optional<QualifiedName>> list_column_domains(
      const QualifiedName& table) = 0;
};

struct TimestampLiteral {
  std::string text;
  int64_t value = 0;
};

struct UsedObject {
  QualifiedName written_name;
  CatalogObject object;  // A copy, which each change of the object updates.
};

// Holds SQL text rather than an Expression, so the stored format does not depend on the planner. It is bound
// without the catalog.
struct StoredExpression {
  std::string text;  // Empty for no expression.
  // The values that its timestamptz literals had at creation, which later zone rules must not change.
  std::vector<TimestampLiteral> timestamp_literals;
  std::vector<UsedObject> used_objects;
  // It has a pattern whose results have changed, and 0.7.0 has never evaluated it; see pattern_comparison.h.
  Since<7, bool> uses_current_pattern_rules;
};

struct CheckDefinition {
  std::string name;
  StoredExpression condition;
  bool is_valid = false;
  bool is_pending = false;  // It becomes valid once the rows are verified.
};

struct DomainDefinition {
  uint32_t oid = 0;
  uint32_t base_type_oid = 0;  // Of a built-in type.
  int32_t base_type_modifier = -1;
  bool is_not_null = false;
  StoredExpression default_value;
  std::vector<CheckDefinition> checks;  // On the column "value".
};

struct SequenceDefinition {
  // Identifies the stored state and the reserved values. A restart assigns a new one.
  uint64_t id = 0;
  std::string name;  // Without the schema.
  uint32_t type_oid = 0;
  int64_t start = 1;
  int64_t increment = 1;
  int64_t minimum = 1;
  int64_t maximum = INT64_MAX;
  int64_t cache_size = 1;
  bool is_cyclic = false;
  // The state that applies until the first reservation with `id`.
  int64_t initial_value = 1;
  bool is_initial_value_used = false;
  // As they were when `id` was assigned. They determine the shares of the branches; see sequence_share.h.
  HistoryBranch root_branch;
  int64_t initial_limit = INT64_MAX;
  int64_t initial_increment = 1;
  uint64_t previous_id = 0;  // Its state remains for the transactions that began before the restart.
};

// Such as "sequence".
[[nodiscard]] constexpr std::string_view get_kind_name(ObjectKind kind) {
  constexpr std::string_view kNames[] = {"schema", "table",    "index",   "sequence", "view",     "type",
                                         "type",   "function", "trigger", "role",     "extension"};
  return kNames[static_cast<size_t>(kind)];
}

}  // namespace redoguard::sql
