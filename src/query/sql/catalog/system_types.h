#pragma once

// What PostgreSQL's catalog records about each type, and its rules for mixing the catalog's string types.

#include <span>
#include <string>

#include "query/sql/types/types.h"

namespace redoguard::sql {

inline constexpr int64_t kDefaultCollationOid = 100;
inline constexpr int64_t kCCollationOid = 950;

// The fields are columns of pg_type. A function that the type lacks is "-".
struct SystemTypeProperties {
  bool is_passed_by_value = false;
  bool is_preferred = false;
  std::string_view category;
  std::string_view alignment;
  std::string_view storage;
  int64_t collation_oid = 0;
  int64_t element_oid = 0;
  std::string function_prefix;  // Followed by "in", "out", "recv" or "send".
  std::string modifier_input_function = "-";
  std::string modifier_output_function = "-";
  std::string_view subscript_function = "-";
};
[[nodiscard]] SystemTypeProperties get_type_properties(TypeId type);

// The default class of a type for B-tree indexes.
struct OperatorClass {
  TypeId type;
  int64_t oid;
  int64_t family_oid;
};
[[nodiscard]] std::span<const OperatorClass> get_operator_classes();
[[nodiscard]] int64_t get_operator_class_oid(TypeId column_type);

// name, "char" or an array of them, if that is the common type of `types` in CASE, UNION and the like.
[[nodiscard]] std::optional<TypeId> select_truncating_type(std::span<const TypeId> types);
// Throws 0A000 if `types` has "char" and another type. They have no common type.
void check_internal_char_operands(std::span<const TypeId> types);

}  // namespace redoguard::sql
