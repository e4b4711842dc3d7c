#pragma once

// The relations of pg_catalog and information_schema. To add one, write a function that adds its rows, and
// list it in pg_catalog.cc or information_schema.cc.

#include <concepts>
#include <variant>

#include "query/sql/plan.h"

namespace redoguard::sql {

class SystemExecution;
class SystemRowWriter;

using SystemRow = std::span<Value>;
using SystemRows = std::vector<SystemRow>;

struct SystemRelation {
  std::string_view name;
  // Each is "name:type" or "name:type=default", with a type name of pg_type or yes_or_no, and spaces separate
  // them. Without a default, a bool is false, an oid is 0, and any other column is NULL.
  std::string_view columns;
  void (*add_rows)(SystemRowWriter& writer) = nullptr;  // nullptr for a relation that is always empty.
  // `add_rows` may call SystemSchema. The COMMIT of a transaction that writes then runs the query again.
  bool reads_schema = false;
};

[[nodiscard]] std::span<const SystemRelation> get_pg_catalog_relations();
[[nodiscard]] std::span<const SystemRelation> get_information_schema_relations();
// An empty `schema` means pg_catalog. nullptr if there is none.
[[nodiscard]] const SystemRelation* find_system_relation(std::string_view schema, std::string_view name);

struct SystemColumn {
  std::string_view name;
  Type type;
  std::optional<std::string_view> default_text;
};
[[nodiscard]] std::vector<SystemColumn> list_columns(const SystemRelation& relation);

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

  SystemRowWriter(const SystemRelation& relation, SystemExecution& system_execution);

  // The other columns get their defaults.
  void add_row(Cells cells);
  // Changes the last row.
  void set_cells(Cells cells);

  SystemExecution& execution;
  SystemRows rows;

 private:
  [[nodiscard]] Value convert_cell(TypeId type, const SystemCell& cell) const;

  std::vector<SystemColumn> columns_;
  std::vector<Value> defaults_;
};

}  // namespace redoguard::sql
