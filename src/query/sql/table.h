#pragma once

#include <string>
#include <vector>

#include "query/sql/expression.h"
#include "query/sql/key_codec.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql {

inline constexpr size_t kMaxColumnCount = 1600;
inline constexpr size_t kMaxKeyColumnCount = 32;
inline constexpr size_t kMaxIndexCount = 64;

struct Column {
  [[nodiscard]] Value get_initial_value() const;

  std::string name;
  Type type;
  bool is_not_null = false;
  bool is_in_value = true;  // False for a key column that the key determines.
  Expression default_value;
  std::string default_text;  // Empty without a default.
  // Only for a column that was added to an existing tree: the encoded value of the rows that end before it.
  Bytes initial_value;
};

struct CheckConstraint {
  std::string name;
  Expression condition;
  std::string text;
  bool is_valid = true;         // Every stored row satisfies it.
  bool is_pending = false;      // A pending change is verifying the rows.
  std::string not_null_column;  // Instead of a name and a text, if it stands for a pending NOT NULL.
};

struct IndexColumn {
  size_t column_index = 0;
  SortOrder order;
};

// With the default sort order, as in a primary key or a UNIQUE constraint.
[[nodiscard]] std::vector<IndexColumn> make_index_columns(std::span<const size_t> column_indexes);

// A secondary index. Its fields are part of the catalog format.
struct Index {
  std::string name;
  TreeId tree;
  std::vector<IndexColumn> columns;
  bool is_unique = false;
  bool is_constraint = false;  // It belongs to the UNIQUE constraint of the same name.
  bool is_pending = false;     // Writes maintain it, but it may lack entries of older rows.
};

struct Table {
  [[nodiscard]] std::optional<size_t> find_column(std::string_view column_name) const;
  // For the target of a write or a key; throws 42703.
  [[nodiscard]] size_t get_column_index(std::string_view column_name) const;
  // Throws 42703, or 42701 for a repeated name.
  [[nodiscard]] std::vector<size_t> get_column_indexes(std::span<const std::string> names) const;
  // Also for the index of a pending column.
  [[nodiscard]] const Column& get_column(size_t index) const {
    return index < columns.size() ? columns[index] : pending_columns[index - columns.size()];
  }

  std::string name;
  TreeId tree;
  // Random, or 0 for the first definition of the tree. With the tree it identifies the definition.
  uint64_t definition_stamp = 0;
  std::vector<Column> columns;
  size_t added_column_count = 0;    // The last columns, which have an initial value.
  std::vector<size_t> key_columns;  // Empty without a primary key.
  std::string key_name;
  std::vector<CheckConstraint> checks;  // Ordered by name, except for pending ones.
  std::vector<Index> indexes;           // In the order of creation.
  std::vector<Column> pending_columns;  // They will follow `columns`. Only pending indexes refer to them.
  bool can_have_large_values = false;
  bool is_replication_view = false;
  size_t memory_size = 0;
};

// The names of PostgreSQL's system columns, which no table may use.
[[nodiscard]] bool is_system_column(std::string_view name);

}  // namespace redoguard::sql
