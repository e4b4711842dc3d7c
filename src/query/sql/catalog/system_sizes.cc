#include "query/sql/catalog/system_sizes.h"

#include "query/sql/functions/session_description.h"
#include "query/tree/page_allocator.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kUnknownDatabaseCode = "3D000";

struct SizeParts {
  bool has_rows = false;
  bool has_large_values = false;
  bool has_indexes = false;
};

int64_t measure_tree_pages(SystemExecution& execution, const TreeId& tree) {
  execution.context.add_cost(WorkMeter::kUnitCost);
  return tree == TreeId{} ? 0
                          : static_cast<int64_t>(
                                count_tree_pages(execution.schema.get_store().get_run(), tree) * kPageSize);
}

int64_t measure_table_parts(SystemExecution& execution, const Table& table, SizeParts parts) {
  if (table.partition_key) return 0;
  int64_t size = parts.has_rows ? measure_tree_pages(execution, table.tree) : 0;
  if (parts.has_large_values && table.can_have_large_values)
    size += execution.schema.get_large_value_size(table.tree);
  for (const Index& index : table.indexes)
    size += parts.has_indexes ? measure_tree_pages(execution, index.tree) : 0;
  return size;
}

Value measure_relation(SystemExecution& execution, Value oid, SizeParts parts) {
  const auto [table, index, constraint] = execution.schema.find_object(oid.get_integer());
  if (table == nullptr || constraint != nullptr)
    return execution.schema.find_named_object(oid.get_integer()) != nullptr ? Value::make_integer(0)
                                                                            : Value();
  if (index == nullptr) return Value::make_integer(measure_table_parts(execution, *table, parts));
  return Value::make_integer(
      parts.has_rows && !table->partition_key ? measure_tree_pages(execution, index->tree) : 0);
}

}  // namespace

Value get_relation_size(SystemExecution& execution, std::span<const Value> arguments) {
  const ByteSpan fork = arguments.size() > 1 ? arguments[1].get_bytes() : "main";
  if (fork != "main" && fork != "fsm" && fork != "vm" && fork != "init")
    throw_error(sqlstate::kInvalidParameterValue, "invalid fork name");
  return measure_relation(execution, arguments[0], {.has_rows = fork == "main"});
}

Value get_table_size(SystemExecution& execution, std::span<const Value> arguments) {
  return measure_relation(execution, arguments[0], {.has_rows = true, .has_large_values = true});
}

Value get_indexes_size(SystemExecution& execution, std::span<const Value> arguments) {
  return measure_relation(execution, arguments[0], {.has_indexes = true});
}

Value get_total_relation_size(SystemExecution& execution, std::span<const Value> arguments) {
  return measure_relation(execution, arguments[0], {true, true, true});
}

Value get_database_size(SystemExecution& execution, std::span<const Value> arguments) {
  if (const ByteSpan name = arguments[0].get_bytes(); name != execution.get_session().get_database_name())
    throw_error(kUnknownDatabaseCode, "database \"{}\" does not exist", name);
  int64_t size = 0;
  for (const SystemTable& table : execution.schema.get_tables())
    size += measure_table_parts(execution, table, {true, true, true});
  return Value::make_integer(size);
}

}  // namespace redoguard::sql
