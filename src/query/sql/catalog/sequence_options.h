#pragma once

// Applies the options of CREATE SEQUENCE, ALTER SEQUENCE and identity columns. Functions throw SqlError.

#include "query/sql/functions/catalog_object.h"
#include "query/sql/parser/parse_tree.h"

namespace redoguard::sql {

// Identifies one statement. It is equal in all executions of that statement, unlike a TreeId.
struct SequenceSeed {
  WallTime transaction_time{};
  uint8_t origin = 0;
  uint32_t row_sequence = 0;
  HistoryBranch branch;
};

// These ignore OWNED BY and SEQUENCE NAME. `type` applies unless `options` has AS.
[[nodiscard]] CatalogObject make_sequence(const QualifiedName& name, TypeId type, NodeList options,
                                          const SequenceSeed& seed);
void alter_sequence(CatalogObject& object, std::optional<TypeId> type, NodeList options,
                    const SequenceSeed& seed);

// Discards the reserved values of all instances. Without `value` it returns to the start.
void restart_sequence(CatalogObject& object, std::optional<int64_t> value, bool is_used,
                      const SequenceSeed& seed);

// The default of a serial or identity column.
[[nodiscard]] StoredExpression make_nextval_expression(const CatalogObject& sequence);

// nullptr if `options` lack it.
[[nodiscard]] const PgQuery__DefElem* find_option(NodeList options, std::string_view name);

}  // namespace redoguard::sql
