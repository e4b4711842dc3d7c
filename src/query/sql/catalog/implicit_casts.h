#pragma once

// Keeps the meaning of a stored expression when the type of a column changes. Functions throw SqlError.

#include "query/sql/catalog/table_definition.h"

namespace redoguard::sql {

struct ColumnTypeChange {
  const Table& old_columns;
  const Table& new_columns;
  size_t column_index;
  std::optional<QualifiedName> old_user_type;
};

// PostgreSQL stores a literal with its resolved type, and a varchar operand with its cast to text. This adds
// those casts to the text where the new type would resolve otherwise. `is_default` is for the column's
// default.
void add_implicit_casts(StoredExpression& stored, const ColumnTypeChange& change, bool is_default);

}  // namespace redoguard::sql
