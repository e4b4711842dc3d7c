#pragma once

#include <bitset>

#include "query/sql/functions/row_lock_observer.h"
#include "query/sql/table/table.h"

namespace redoguard::sql {

struct KeyBound {
  int64_t comparison;  // Of the key column with `value`, in the order of the tree.
  Expression value;
};

// For an element of RowSource::key_values, in which an array stands for its elements.
[[nodiscard]] inline bool has_single_value(const std::vector<Expression>& values) {
  return values.size() == 1 && !is_array_type(values[0].type.id);
}

// An operator below a SKIP LOCKED clause whose expressions can have an effect. See LockDecisions::visit_row.
struct EffectSite {
  uint64_t id = 0;                      // Distinguishes it from those of all other operators and statements.
  std::vector<size_t> input_registers;  // Those that its expressions with a possible write read.
};

// Which rows of a table a scan reads. `key_values` replace their conditions in `filter`; `bounds` only
// narrow the scan.
struct RowSource {
  // Whether the key column at `position` is one of the index, which has the encoding of a sort key.
  [[nodiscard]] bool is_index_column(size_t position) const {
    return index != nullptr && position < index->columns.size();
  }

  const Table* table = nullptr;
  size_t table_index = 0;                // In PlanBody::tables.
  size_t first_register = 0;             // Of the columns.
  const Index* index = nullptr;          // nullptr if the statement reads the table's own tree.
  std::vector<IndexColumn> key_columns;  // Those of `index`, and then those of the primary key.
  std::optional<Expression> filter;
  std::vector<std::vector<Expression>> key_values;  // For each leading key column, its possible values.
  // The columns of `index` that must be NULL. Elsewhere a NULL in `key_values` matches no row.
  std::bitset<2 * kMaxKeyColumnCount> is_null_key;
  std::vector<KeyBound> bounds;  // On the next key column.
  bool excludes_nulls = false;   // In the next key column, which is one of the index.
  bool has_unique_keys = false;  // Each combination of `key_values` is the whole key of at most one row.
  bool is_single_key = false;    // `key_values` is one whole primary key.
  bool is_reverse = false;
  // A range scan decodes only the keys or only the first columns of the values, if nothing else is read.
  bool reads_key = true;
  size_t value_column_count = SIZE_MAX;
  // Of a SKIP LOCKED clause. A repetition does not evaluate the rows that the clause would skip.
  std::optional<LockStrength> skip_locked_strength;
  bool omits_unavailable_rows = false;    // Nor does a range scan of the deciding run load them.
  std::optional<EffectSite> effect_site;  // Of `filter`.
  // For a partitioned table: the key conditions and the direction in Table::partition_index.
  std::shared_ptr<RowSource> partition_conditions;
};

}  // namespace redoguard::sql
