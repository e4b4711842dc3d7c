#pragma once

// The functions, operators and casts that only a query on the system catalog has. They throw SqlError.

#include "query/sql/catalog/system_execution.h"

namespace redoguard::sql {

struct SystemFunction {
  // An operator has its symbol. The text forms of a type such as regclass are "regclassin" and "regclassout".
  std::string_view name;
  // Not called with a NULL argument; the result is then NULL.
  Value (*function)(SystemExecution& execution, std::span<const Value> arguments);
  TypeId result;
  std::array<TypeId, 4> parameters{};  // Unused entries are kUnspecified.
  size_t optional_parameter_count = 0;
  bool reads_schema = false;  // As in SystemRelation.
};

// nullptr if there is none.
[[nodiscard]] const SystemFunction* find_system_function(std::string_view name, size_t argument_count);

}  // namespace redoguard::sql
