#pragma once

#include <memory>
#include <string>
#include <vector>

#include "query/sql/functions/expression.h"
#include "query/sql/table/trigger.h"
#include "query/sql/types/enum_type.h"
#include "query/sql/types/key_codec.h"
#include "query/sql/types/qualified_name.h"
#include "query/tree/tree_id.h"

namespace redoguard::sql {

inline constexpr size_t kMaxColumnCount = 1600;
inline constexpr size_t kMaxKeyColumnCount = 32;
inline constexpr size_t kMaxIndexCount = 64;

// The domain of a value, whose Type is only the base type.
using DomainName = std::optional<QualifiedName>;

// The numeric values of the enumerations in this file are part of the catalog format.
enum class Identity : uint8_t { kNone, kByDefault, kAlways };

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
  Identity identity = Identity::kNone;
  std::optional<Expression> generation;  // Computes it from the other columns of its row.
  DomainName domain;
};

struct CheckConstraint {
  std::string name;
  Expression condition;
  std::string text;
  bool is_valid = true;         // Every stored row satisfies it.
  bool is_pending = false;      // A pending change is verifying the rows.
  std::string not_null_column;  // Instead of a name and a text, if it stands for a pending NOT NULL.
  std::string domain;           // If it belongs to the domain of a column.
};

// The fields are part of the catalog format.
struct IndexColumn {
  static constexpr size_t kExpression = SIZE_MAX;

  size_t column_index = 0;  // Or kExpression for the next of Index::expressions.
  SortOrder order;
};

// With the default sort order, as in a primary key or a UNIQUE constraint.
[[nodiscard]] std::vector<IndexColumn> make_index_columns(std::span<const size_t> column_indexes);

// A secondary index.
struct Index {
  // Whether it has an entry for every row, and only columns in its key.
  [[nodiscard]] bool is_plain() const { return expressions.empty() && !condition; }

  std::string name;
  TreeId tree;
  std::vector<IndexColumn> columns;
  bool is_unique = false;
  bool is_constraint = false;  // It belongs to the UNIQUE constraint of the same name.
  bool is_pending = false;     // Writes maintain it, but it may lack entries of older rows.
  std::vector<Expression> expressions;
  std::vector<std::string> expression_texts;
  std::optional<Expression> condition;  // Of a partial index.
  std::string condition_text;
  std::vector<size_t> included_columns;  // INCLUDE. They are not stored, because every read visits the row.
  std::vector<size_t> used_columns;      // Those that determine the entry of a row.
  std::string parent_index;              // In a partition: the index of the parent that it implements.
};

enum class ReferentialAction : uint8_t { kNoAction, kRestrict, kCascade, kSetNull, kSetDefault };

// The fields are part of the catalog format.
struct ForeignKey {
  std::string name;
  std::vector<size_t> columns;
  std::string parent_table;            // Its Table::name.
  std::vector<size_t> parent_columns;  // One for each of `columns`. They are a unique key in any order.
  ReferentialAction update_action = ReferentialAction::kNoAction;
  ReferentialAction delete_action = ReferentialAction::kNoAction;
  bool is_match_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_valid = false;    // Every stored row satisfies it.
  bool is_pending = false;  // It becomes valid once the rows are verified.
  // In a partition: the foreign key of its parent that it implements. The referenced table then knows only
  // that one.
  std::string parent_constraint;
};

// Of a partitioned table. Its own trees stay empty. The fields are part of the catalog format.
struct PartitionKey {
  uint64_t id = 0;  // Random. It identifies the list of the partitions in the catalog.
  std::vector<size_t> columns;
  bool has_default_partition = false;
  bool is_primary_key_invalid = false;  // Some partition lacks it.
};

// The fields are part of the catalog format.
struct PartitionBound {
  Bytes key;     // See partition_bounds.h.
  Bytes values;  // From append_encoded_value, for the columns before MINVALUE or MAXVALUE.
  bool ends_with_maximum = false;
};

// What a partition knows of its parent. The fields are part of the catalog format.
struct PartitionLink {
  [[nodiscard]] bool contains_key(ByteSpan key) const { return lower.key <= key && key < upper.key; }

  std::string parent_table;  // Its Table::name.
  uint64_t parent_id = 0;    // These two are from its PartitionKey.
  std::vector<size_t> columns;
  bool is_default = false;  // The bounds are then empty.
  PartitionBound lower;
  PartitionBound upper;
  bool has_inherited_primary_key = false;
  std::vector<size_t> referenced_columns;  // Those of the parent.
};

class PartitionCache;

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
  [[nodiscard]] std::string get_local_name() const { return std::string(remove_schema(name, schema)); }
  [[nodiscard]] bool has_references() const { return !foreign_keys.empty() || !referencing_tables.empty(); }

  std::string name;  // Its key in the catalog; see QualifiedName::get_key.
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
  std::string schema{kPublicSchema};
  std::vector<EnumType> enum_types;  // Of its columns.
  std::vector<size_t> generated_columns;
  bool has_row_expressions = false;  // In a check, an index, a generated column or a trigger.
  std::vector<ForeignKey> foreign_keys;
  std::vector<std::string>
      referencing_tables;                  // The names of those with a foreign key to it, also a pending one.
  std::vector<size_t> referenced_columns;  // Those of all its unique keys, if a table references it.
  std::optional<PartitionLink> partition;
  // These three are for a partitioned table. The index has no tree, and describes the keys of the bounds.
  std::optional<PartitionKey> partition_key;
  Index partition_index;
  std::shared_ptr<PartitionCache> partition_cache;
  std::vector<Trigger> triggers;  // Ordered by name.
};

// The names of PostgreSQL's system columns, which no table may use.
[[nodiscard]] bool is_system_column(std::string_view name);

}  // namespace redoguard::sql
