#pragma once

// The relations of pg_catalog and information_schema. To add one, write a function that adds its rows, and
// list it in pg_catalog.cc or information_schema.cc.

#include <concepts>
#include <variant>

#include "query/sql/catalog/system_execution.h"

namespace redoguard::sql {

class SystemRowWriter;

struct SystemRelation {
  std::string_view name;
  // Each is "name:type" or "name:type=default", with a type name of pg_type or yes_or_no, and spaces separate
  // them. Without a default, a bool is false, an oid is 0, and any other column is NULL. The primary key is a
  // leading "oid", or the columns written as "*name:type".
  std::string_view columns;
  void (*add_rows)(SystemRowWriter& writer) = nullptr;  // nullptr for a relation that is always empty.
  // `add_rows` may call SystemSchema. The COMMIT of a transaction that writes then runs the query again.
  bool reads_schema = false;
};

// Those of pg_catalog.cc.
[[nodiscard]] std::span<const SystemRelation> get_table_relations();
[[nodiscard]] std::span<const SystemRelation> get_pg_catalog_relations();
[[nodiscard]] std::span<const SystemRelation> get_information_schema_relations();
// `relation` belongs to pg_catalog.
[[nodiscard]] int64_t get_catalog_relation_oid(const SystemRelation& relation);
// An empty `schema` means pg_catalog. nullptr if there is none.
[[nodiscard]] const SystemRelation* find_system_relation(std::string_view schema, std::string_view name);

struct SystemColumn {
  std::string_view name;
  Type type;
  std::optional<std::string_view> default_text;
  bool is_in_key = false;
};
// A relation with a key ends with kTableOidColumn, which a star omits.
inline constexpr std::string_view kTableOidColumn = "tableoid";
[[nodiscard]] std::vector<SystemColumn> list_columns(const SystemRelation& relation);
// The text form of a text[].
[[nodiscard]] std::string format_text_array(std::span<const std::string> texts);

// NULL, the integer of a Value, or the text form of a value of any type.
struct SystemCell {
  // NOLINTBEGIN(google-explicit-constructor): rows are written as lists of pairs.
  SystemCell(std::integral auto integer) : content(static_cast<int64_t>(integer)) {}
  SystemCell(const std::convertible_to<std::string_view> auto& text) : content(std::string(text)) {}
  template <typename T>
  SystemCell(const std::optional<T>& value) {
    if (value) content = SystemCell(*value).content;
  }
  // NOLINTEND(google-explicit-constructor)

  std::variant<std::monostate, int64_t, std::string> content;
};

class SystemRowWriter {
 public:
  using Cells = std::initializer_list<std::pair<std::string_view, SystemCell>>;

  // `consume_row` gets each row once it is complete. Its values are valid during that call.
  SystemRowWriter(const SystemRelation& relation, SystemExecution& system_execution,
                  std::vector<bool> is_column_used,
                  absl::FunctionRef<void(std::span<const Value>)> consume_row);

  // Whether the query reads the column `name`. If not, an expensive cell may keep its default.
  [[nodiscard]] bool is_column_used(std::string_view name) const {
    return is_column_used_[get_column_index(name)];
  }
  // The other columns get their defaults.
  void add_row(Cells cells);
  // Changes the last row.
  void set_cells(Cells cells);
  // Completes the last row, if there is one.
  void finish_row();

  SystemExecution& execution;

 private:
  [[nodiscard]] size_t get_column_index(std::string_view name) const;
  [[nodiscard]] static Value convert_cell(TypeId type, const SystemCell& cell, Arena& arena);

  std::vector<SystemColumn> columns_;
  std::vector<bool> is_column_used_;
  std::vector<Value> defaults_;
  absl::FunctionRef<void(std::span<const Value>)> consume_row_;
  std::vector<Value> row_;
  Arena row_arena_;
};

}  // namespace redoguard::sql
