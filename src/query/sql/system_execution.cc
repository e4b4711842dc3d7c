#include "query/sql/system_execution.h"

#include <algorithm>
#include <set>

#include "query/sql/array.h"
#include "query/sql/execution.h"

namespace redoguard::sql {
namespace {

// `values` is not empty, and has no NULL.
Value reduce_values(SystemAggregateKind kind, TypeId type, const std::vector<Value>& values) {
  const auto is_less = [type](Value left, Value right) {
    add_current_cost(2 * WorkMeter::kOperandCost + left.get_size() + right.get_size());
    return compare_values(type, left, right) < 0;
  };
  if (kind == SystemAggregateKind::kMinimum) return *std::ranges::min_element(values, is_less);
  if (kind == SystemAggregateKind::kMaximum) return *std::ranges::max_element(values, is_less);
  int64_t sum = 0;
  for (const Value value : values) {
    if (__builtin_add_overflow(sum, value.get_integer(), &sum)) throw_out_of_range(TypeId::kBigint);
  }
  return Value::make_integer(sum);
}

}  // namespace

SystemExecution::SystemExecution(const SystemPlan& plan, const ExecutionContext& execution_context,
                                 Arena& statement_arena, TreeStore& store, std::span<const Value> parameters)
    : context(execution_context),
      arena(statement_arena),
      schema(store, std::bind_front(&SystemExecution::charge_memory, this)),
      plan_(plan),
      parameters_(parameters),
      registers_(plan.register_count) {
  context.external_evaluator = this;
}

void SystemExecution::charge_memory(size_t external_size) {
  memory_.add_external_size(external_size);
  check_work_memory(memory_.get_size(), "a system catalog query");
  memory_.charge_budget();
}

void* SystemExecution::allocate_memory(size_t size) {
  constexpr size_t kContainerSize = 4 * sizeof(SystemRow);
  context.add_cost(WorkMeter::kRowCost + size + kContainerSize);
  void* memory = memory_.allocate(size);
  charge_memory(kContainerSize);
  return memory;
}

SystemRow SystemExecution::allocate_row(size_t column_count) {
  auto* values = static_cast<Value*>(allocate_memory(column_count * sizeof(Value)));
  std::uninitialized_default_construct_n(values, column_count);
  return {values, column_count};
}

SessionFunctions& SystemExecution::get_session() const {
  if (context.session == nullptr) throw_unsupported("a system catalog query without a session");
  return *context.session;
}

Value SystemExecution::evaluate_external(const Expression& expression) {
  context.add_cost(WorkMeter::kRowCost);
  std::vector<Value> arguments;
  for (const Expression& argument : expression.arguments)
    context.add_cost(arguments.emplace_back(evaluate_expression(argument)).get_size());
  return plan_.operations[expression.integer](*this, arguments);
}

Value SystemExecution::evaluate_expression(const Expression& expression) const {
  return Evaluator{context, arena, parameters_, registers_}.evaluate_expression(expression);
}

bool SystemExecution::satisfies_conditions(const std::vector<Expression>& conditions) const {
  return std::ranges::all_of(
      conditions, [this](const Expression& condition) { return evaluate_expression(condition).is_true(); });
}

SystemRows SystemExecution::produce_rows(const SystemSource& source) {
  if (source.relation != nullptr) {
    SystemRowWriter writer(*source.relation, *this);
    if (source.relation->add_rows != nullptr) source.relation->add_rows(writer);
    return std::move(writer.rows);
  }
  if (source.queries.empty()) return working_tables_[*source.working_table_id];
  SystemRows rows;
  for (size_t index = 0; index < source.queries.size();) {
    SystemRows new_rows = run_query(source.queries[index++]);
    rows.insert(rows.end(), new_rows.begin(), new_rows.end());
    if (!source.working_table_id) continue;
    if (!new_rows.empty()) index = source.queries.size() - 1;
    working_tables_[*source.working_table_id] = std::move(new_rows);
  }
  return rows;
}

const SystemExecution::RowsByKey& SystemExecution::index_rows(const SystemSource& source) {
  const auto [cached, is_first_scan] = cached_rows_.try_emplace(&source);
  RowsByKey& rows = cached->second;
  if (!is_first_scan && !source.is_correlated) return rows;
  rows.clear();
  for (const SystemRow row : produce_rows(source)) {
    std::ranges::copy(row, registers_.data() + source.first_register);
    if (!satisfies_conditions(source.own_conditions)) continue;
    Bytes key;
    if (const std::optional<Expression>& lookup = source.lookup) {
      append_sort_key(lookup->operand_type, row[lookup->arguments[0].integer - source.first_register], {},
                      key);
      allocate_memory(key.size());
    }
    rows[key].push_back(row);
  }
  return rows;
}

void SystemExecution::scan_source(const SystemSource& source, Visitor visit_row) {
  if (!source.joined_sources.empty()) return join_sources(source.joined_sources, visit_row);
  const RowsByKey& rows = index_rows(source);
  Bytes key;
  if (source.lookup)
    append_sort_key(source.lookup->operand_type, evaluate_expression(source.lookup->arguments[1]), {}, key);
  const auto found = rows.find(key);
  if (found == rows.end()) return;
  for (const SystemRow row : found->second) {
    context.add_cost(WorkMeter::kRowCost);
    std::ranges::copy(row, registers_.data() + source.first_register);
    visit_row();
  }
}

void SystemExecution::join_sources(std::span<const SystemSource> sources, Visitor visit_row) {
  if (sources.empty()) return visit_row();
  const SystemSource& source = sources.front();
  const auto join_later_sources = [&] {
    if (satisfies_conditions(source.filters)) join_sources(sources.subspan(1), visit_row);
  };
  bool has_match = false;
  scan_source(source, [&] {
    if (!satisfies_conditions(source.join_conditions)) return;
    has_match = true;
    join_later_sources();
  });
  if (has_match || !source.is_outer) return;
  std::fill(registers_.data() + source.first_register, registers_.data() + source.end_register, Value());
  join_later_sources();
}

SystemRow SystemExecution::save_registers(const SystemQuery& query) {
  const SystemRow row = allocate_row(query.used_registers.size());
  for (size_t index = 0; index < row.size(); ++index) row[index] = registers_[query.used_registers[index]];
  return row;
}

void SystemExecution::load_registers(const SystemQuery& query, SystemRow row) {
  context.add_cost(WorkMeter::kRowCost);
  for (size_t index = 0; index < row.size(); ++index) registers_[query.used_registers[index]] = row[index];
}

Bytes SystemExecution::encode_keys(const std::vector<SystemSortKey>& keys) {
  Bytes encoding;
  for (const auto& [value, order] : keys) {
    append_sort_key(get_base_type(value.type.id), evaluate_expression(value), order, encoding);
    check_value_size(encoding.size());
  }
  allocate_memory(encoding.size());
  return encoding;
}

SystemExecution::RowsByKey SystemExecution::partition_rows(const SystemQuery& query, const SystemRows& rows,
                                                           const std::vector<SystemSortKey>& keys) {
  if (keys.empty()) return {{Bytes(), rows}};
  RowsByKey partitions;
  for (const SystemRow row : rows) {
    load_registers(query, row);
    partitions[encode_keys(keys)].push_back(row);
  }
  return partitions;
}

void SystemExecution::sort_rows(const SystemQuery& query, SystemRows& rows,
                                const std::vector<SystemSortKey>& keys) {
  for (const auto& [key, equal_rows] : partition_rows(query, std::exchange(rows, {}), keys))
    rows.insert(rows.end(), equal_rows.begin(), equal_rows.end());
}

void SystemExecution::remove_duplicates(const SystemQuery& query, SystemRows& rows,
                                        const std::vector<SystemSortKey>& keys) {
  std::set<Bytes> seen_keys;
  std::erase_if(rows, [&](SystemRow row) {
    load_registers(query, row);
    return !seen_keys.insert(encode_keys(keys)).second;
  });
}

Value SystemExecution::compute_aggregate(const SystemQuery& query, const SystemAggregate& aggregate,
                                         SystemRows rows) {
  using enum SystemAggregateKind;
  std::erase_if(rows, [&](SystemRow row) {
    load_registers(query, row);
    return !satisfies_conditions(aggregate.filters);
  });
  if (aggregate.is_distinct) {
    sort_rows(query, rows, {{aggregate.arguments[0]}});
    remove_duplicates(query, rows, {{aggregate.arguments[0]}});
  }
  sort_rows(query, rows, aggregate.sort_keys);
  std::vector<Value> values;
  Bytes text;
  for (const SystemRow row : rows) {
    load_registers(query, row);
    const Value value = evaluate_expression(aggregate.arguments[0]);
    if (value.is_null() && aggregate.kind != kArray) continue;
    if (aggregate.kind == kString) {
      if (!values.empty()) text.append(evaluate_expression(aggregate.arguments[1]).get_bytes());
      check_value_size(text.append(value.get_bytes()).size());
    }
    values.push_back(value);
  }
  if (aggregate.kind == kCount) return Value::make_integer(std::ssize(values));
  if (values.empty()) return {};
  if (aggregate.kind == kString) return arena.copy_bytes(text);
  const TypeId type = get_base_type(aggregate.arguments[0].type.id);
  return aggregate.kind == kArray ? make_array(type, values, arena)
                                  : reduce_values(aggregate.kind, type, values);
}

SystemRows SystemExecution::group_rows(const SystemQuery& query, const SystemRows& rows) {
  SystemRows groups;
  for (const auto& [key, members] : partition_rows(query, rows, query.group_keys)) {
    std::vector<Value> results;
    results.reserve(query.aggregates.size());
    for (const SystemAggregate& aggregate : query.aggregates)
      results.push_back(compute_aggregate(query, aggregate, members));
    if (!members.empty()) load_registers(query, members.front());
    for (size_t index = 0; index < results.size(); ++index)
      registers_[query.aggregates[index].result_register] = results[index];
    if (satisfies_conditions(query.group_filters)) groups.push_back(save_registers(query));
  }
  return groups;
}

SystemRows SystemExecution::number_rows(const SystemQuery& query, const SystemWindow& window,
                                        const SystemRows& rows) {
  SystemRows numbered_rows;
  for (auto& [key, members] : partition_rows(query, rows, window.partition_keys)) {
    sort_rows(query, members, window.sort_keys);
    for (int64_t number = 1; const SystemRow row : members) {
      load_registers(query, row);
      registers_[window.result_register] = Value::make_integer(number++);
      numbered_rows.push_back(save_registers(query));
    }
  }
  return numbered_rows;
}

// The functions advance together, and one that has ended yields NULL.
SystemRows SystemExecution::expand_set_functions(const SystemQuery& query, const SystemRows& rows) {
  SystemRows expanded_rows;
  std::vector<ByteSpan> arrays(query.set_functions.size());
  for (const SystemRow row : rows) {
    load_registers(query, row);
    for (size_t index = 0; index < arrays.size(); ++index)
      arrays[index] = evaluate_expression(query.set_functions[index].array).get_bytes();
    while (!std::ranges::all_of(arrays, &ByteSpan::empty)) {
      for (size_t index = 0; index < arrays.size(); ++index) {
        const auto& [array, result_register] = query.set_functions[index];
        const TypeId type = get_element_type(get_base_type(array.type.id));
        registers_[result_register] =
            arrays[index].empty() ? Value() : take_encoded_value(type, arrays[index]);
      }
      expanded_rows.push_back(save_registers(query));
    }
  }
  return expanded_rows;
}

SystemRows SystemExecution::run_query(const SystemQuery& query) {
  const auto [begin, end] =
      compute_row_range(evaluate_expression(query.offset), evaluate_expression(query.limit));
  SystemRows rows;
  // The sources are joined in the order of the text, in which large ones may precede an empty one.
  const bool has_empty_source = std::ranges::any_of(query.sources, [this](const SystemSource& source) {
    return source.relation != nullptr && !source.is_outer && index_rows(source).empty();
  });
  if (!has_empty_source) join_sources(query.sources, [&] { rows.push_back(save_registers(query)); });
  if (query.is_grouped) rows = group_rows(query, rows);
  for (const SystemWindow& window : query.windows) rows = number_rows(query, window, rows);
  if (!query.set_functions.empty()) rows = expand_set_functions(query, rows);
  sort_rows(query, rows, query.sort_keys);
  if (!query.distinct_keys.empty()) remove_duplicates(query, rows, query.distinct_keys);
  SystemRows results;
  for (uint64_t index = begin; index < std::min<uint64_t>(end, rows.size()); ++index) {
    load_registers(query, rows[index]);
    std::ranges::transform(query.targets, results.emplace_back(allocate_row(query.targets.size())).begin(),
                           [this](const Expression& target) { return evaluate_expression(target); });
  }
  return results;
}

uint64_t execute_system_query(Execution& execution, const SystemPlan& plan) {
  ExecutionBuffers& buffers = execution.buffers;
  SystemExecution system_execution(plan, execution.context, buffers.statement_arena, buffers.store,
                                   buffers.slots);
  const SystemRows rows = system_execution.run_query(plan.query);
  for (const SystemRow row : rows) execution.sink->write_row(row);
  return rows.size();
}

}  // namespace redoguard::sql
