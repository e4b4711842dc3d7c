#pragma once

#include <string>
#include <vector>

#include "query/sql/expression.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql {

inline constexpr size_t kMaxColumnCount = 1600;
inline constexpr size_t kMaxKeyColumnCount = 32;

struct Column {
  std::string name;
  Type type;
  bool is_not_null = false;
  bool is_in_value = true;  // False for a key column that the key determines.
  Expression default_value;
};

struct CheckConstraint {
  std::string name;
  Expression condition;
};

struct Table {
  [[nodiscard]] std::optional<size_t> find_column(std::string_view column_name) const;
  // For the target of a write or a key; throws 42703.
  [[nodiscard]] size_t get_column_index(std::string_view column_name) const;
  // Throws 42703, or 42701 for a repeated name.
  [[nodiscard]] std::vector<size_t> get_column_indexes(std::span<const std::string> names) const;

  std::string name;
  TreeId tree;
  uint64_t catalog_stamp = 0;  // Of the catalog that it was read from.
  std::vector<Column> columns;
  std::vector<size_t> key_columns;  // Empty without a primary key.
  std::string key_name;
  std::vector<CheckConstraint> checks;  // Ordered by name.
  bool can_have_large_values = false;
  bool is_replication_view = false;
  size_t memory_size = 0;
};

// The names of PostgreSQL's system columns, which no table may use.
[[nodiscard]] bool is_system_column(std::string_view name);

}  // namespace redoguard::sql
