#pragma once

// What the system catalog shows of triggers.

#include "query/sql/catalog/system_functions.h"
#include "query/sql/catalog/system_relation.h"

namespace redoguard::sql {

[[nodiscard]] std::span<const SystemRelation> get_trigger_relations();
[[nodiscard]] std::span<const SystemFunction> get_trigger_functions();

}  // namespace redoguard::sql
