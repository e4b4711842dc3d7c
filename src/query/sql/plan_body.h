#pragma once

// The parts of a Plan that only this directory reads.

#include <bitset>
#include <variant>

#include "query/sql/key_codec.h"
#include "query/sql/plan.h"
#include "query/sql/table.h"

namespace redoguard::sql {

struct KeyBound {
  int64_t comparison;  // Of the key column with `value`, in the order of the tree.
  Expression value;
};

// For an element of RowSource::key_values, in which an array stands for its elements.
[[nodiscard]] inline bool has_single_value(const std::vector<Expression>& values) {
  return values.size() == 1 && !is_array_type(values[0].type.id);
}

// Which rows of the table a statement reads. `key_values` replace their conditions in `filter`; `bounds` only
// narrow the scan.
struct RowSource {
  // Whether the key column at `position` is one of the index, which has the encoding of a sort key.
  [[nodiscard]] bool is_index_column(size_t position) const {
    return index != nullptr && position < index->columns.size();
  }

  const Index* index = nullptr;  // Of PlanBody::table. nullptr if the statement reads the table's own tree.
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
};

struct SortKey {
  size_t target_index;
  SortOrder order;
};

struct Grouping {
  std::vector<Expression> keys;
  // The indexes of the random keys, which cannot be evaluated again. Their values follow the table's columns.
  std::vector<size_t> retained_keys;
  // Their results are the columns after those of `retained_keys`.
  std::vector<Expression> aggregates;
  std::vector<size_t> retained_columns;  // Taken from the first row of each group.
  std::optional<Expression> having;
  bool needs_first_row_only = false;  // min or max of the column in whose order the rows arrive.
};

struct SystemPlan;

struct SelectPlan {
  RowSource source;
  std::optional<Grouping> grouping;
  std::vector<Expression> targets;  // The result columns, then values that only sorting needs.
  std::vector<SortKey> sort_keys;   // Empty if the scan already has the required order.
  Expression offset;
  Expression limit;
  std::shared_ptr<const SystemPlan> system_plan;  // For the system catalog; the other fields are then unused.
};

struct RowUpdate {
  std::vector<std::pair<size_t, Expression>> assignments;
  bool assigns_key = false;
  std::vector<size_t> in_place_columns;  // The assigned columns if all are integers outside the key.
  std::vector<size_t> check_indexes;     // Of the constraints that the new row may violate.
  std::vector<const Index*> indexes;     // Those whose entry the update can change.
};

enum class ConflictAction : uint8_t { kFail, kSkip, kUpdate };

// INSERT and COPY FROM.
struct InsertPlan {
  std::vector<size_t> target_columns;
  std::vector<std::vector<std::optional<Expression>>> rows;  // nullopt is DEFAULT.
  std::vector<Expression> defaults;                          // Per table column; NULL if no row needs it.
  ConflictAction conflict_action = ConflictAction::kFail;
  // The keys whose conflicts take that action.
  bool is_primary_key_arbiter = false;
  std::vector<const Index*> arbiter_indexes;
  // These read the existing row followed by the proposed row.
  RowUpdate conflict_update;
  std::optional<Expression> conflict_filter;
};

// UPDATE and DELETE.
struct ModifyPlan {
  RowSource source;
  std::optional<RowUpdate> update;
};

// A schema change reads the catalog when it runs.
struct SchemaPlan {
  std::string text;
  std::vector<std::string> relation_names;
  bool is_conditional = false;    // IF EXISTS or IF NOT EXISTS.
  bool renames_relation = false;  // RENAME TO, which accepts a table or an index.
};

enum class CopyHeader : uint8_t { kNone, kPresent, kMatch };

struct CopyOptions {
  bool is_csv = false;
  CopyHeader header = CopyHeader::kNone;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  // Per Plan::columns.
  std::vector<bool> force_quote;
  std::vector<bool> force_not_null;
  std::vector<bool> force_null;
};

// A slot that a precomputed block carries, because the statement reads it beyond its key and inserted rows.
struct TransferredSlot {
  size_t index;
  TypeId type;
  bool is_stored;  // Its value can become a column unchanged.
};

struct PlanBody {
  std::shared_ptr<const Table> table;  // nullptr if the statement has none.
  std::variant<SchemaPlan, SelectPlan, InsertPlan, ModifyPlan> operation;
  // Folded in order before the first row, into the slots that follow the parameters. One that is not
  // immutable is here only for the errors of its constants.
  std::vector<Expression> invariants;
  std::vector<TransferredSlot> transferred_slots;  // Ordered by index.
  std::vector<Expression> returning;
  CopyOptions copy;
};

}  // namespace redoguard::sql
