#pragma once

// What the system catalog shows of stored functions.

#include "query/sql/catalog/system_functions.h"
#include "query/sql/catalog/system_relation.h"
#include "query/sql/routine/function_record.h"

namespace redoguard::sql {

// nullptr if no overload has `oid`.
[[nodiscard]] const NamedObject* find_function_object(SystemSchema& schema, int64_t oid);

[[nodiscard]] std::span<const SystemRelation> get_routine_relations();
[[nodiscard]] std::span<const SystemFunction> get_routine_functions();

}  // namespace redoguard::sql
