#pragma once

// Until the upgrade is finalized, a site may run release 0.7.0, which must be able to use every definition.
// While cluster version 6 is active, require_previous_syntax throws 0A000 for SQL that only later releases
// accept.

#include "query/sql/functions/expression.h"
#include "query/sql/routine/function_record.h"

namespace redoguard::sql {

struct ViewRecord;

void require_previous_syntax(const Node& root);
void require_previous_syntax(const StoredFunction& function);

// Spells out the names that 0.7.0 gave to the columns of jsonb_array_elements and its variants in FROM.
[[nodiscard]] std::string add_previous_column_names(std::string query);

// A view without ViewRecord::uses_current_rules does not show which release has created it. So an expression
// that the releases bind differently raises 0A000 when it is evaluated. `view` may be nullptr.
[[nodiscard]] bool needs_current_rules_mark(const std::string& view_query);
// Whether `value` in `view` may be a column of jsonb_array_elements that had another name in 0.7.0.
[[nodiscard]] bool may_have_renamed_column(const ViewRecord* view);
// Whether `call` in `view` is a substring whose string literals may have been positions in 0.7.0.
[[nodiscard]] bool may_have_string_positions(const ViewRecord* view, const PgQuery__FuncCall& call);
[[nodiscard]] Expression make_changed_meaning_error(Type type, std::string_view view_name,
                                                    std::string_view construct);

}  // namespace redoguard::sql
