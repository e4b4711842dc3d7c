#pragma once

#include <map>

#include "query/sql/system_plan.h"
#include "query/sql/system_schema.h"
#include "query/sql/work_memory.h"

namespace redoguard::sql {

// One execution of a SystemPlan, with nested loops over rows in memory. Methods throw SqlError.
class SystemExecution final : ExternalEvaluator {
 public:
  SystemExecution(const SystemPlan& plan, const ExecutionContext& execution_context, Arena& statement_arena,
                  TreeStore& store, std::span<const Value> parameters);

  // The rows are valid as long as this object and `arena`.
  [[nodiscard]] SystemRows run_query(const SystemQuery& query);
  [[nodiscard]] SystemRow allocate_row(size_t column_count);
  [[nodiscard]] SessionFunctions& get_session() const;

  ExecutionContext context;
  Arena& arena;
  SystemSchema schema;

 private:
  using Visitor = absl::FunctionRef<void()>;
  using RowsByKey = std::map<Bytes, SystemRows>;

  Value evaluate_external(const Expression& expression) override;
  [[nodiscard]] Value evaluate_expression(const Expression& expression) const;
  [[nodiscard]] bool satisfies_conditions(const std::vector<Expression>& conditions) const;

  SystemRows produce_rows(const SystemSource& source);
  // By the key of the lookup column. Without a lookup, all rows have the empty key.
  const RowsByKey& index_rows(const SystemSource& source);
  void scan_source(const SystemSource& source, Visitor visit_row);
  void join_sources(std::span<const SystemSource> sources, Visitor visit_row);

  // The remaining methods work on intermediate rows, which hold SystemQuery::used_registers.
  SystemRow save_registers(const SystemQuery& query);
  void load_registers(const SystemQuery& query, SystemRow row);
  RowsByKey partition_rows(const SystemQuery& query, const SystemRows& rows,
                           const std::vector<SystemSortKey>& keys);
  Bytes encode_keys(const std::vector<SystemSortKey>& keys);
  void sort_rows(const SystemQuery& query, SystemRows& rows, const std::vector<SystemSortKey>& keys);
  void remove_duplicates(const SystemQuery& query, SystemRows& rows, const std::vector<SystemSortKey>& keys);
  Value compute_aggregate(const SystemQuery& query, const SystemAggregate& aggregate, SystemRows rows);
  SystemRows group_rows(const SystemQuery& query, const SystemRows& rows);
  SystemRows number_rows(const SystemQuery& query, const SystemWindow& window, const SystemRows& rows);
  SystemRows expand_set_functions(const SystemQuery& query, const SystemRows& rows);
  // Enforces the limits on `memory_`, to which it adds `external_size` bytes that are allocated elsewhere.
  void charge_memory(size_t external_size);
  void* allocate_memory(size_t size);

  const SystemPlan& plan_;
  std::span<const Value> parameters_;
  std::vector<Value> registers_;
  WorkMemory memory_;
  std::map<const SystemSource*, RowsByKey> cached_rows_;
  std::map<size_t, SystemRows> working_tables_;
};

}  // namespace redoguard::sql
