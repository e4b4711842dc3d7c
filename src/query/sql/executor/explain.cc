// The text of EXPLAIN. It has PostgreSQL's layout, but no costs and no times: nothing here reads a clock.

#include "query/sql/executor/operators.h"
#include "query/sql/executor/partition_scan.h"

namespace redoguard::sql {
namespace {

std::string describe_scan(const RowSource& source, std::string_view relation_name) {
  const bool has_conditions = !source.key_values.empty() || !source.bounds.empty();
  if (source.index == nullptr && !has_conditions && !source.is_reverse)
    return fmt::format("Seq Scan on {}", relation_name);
  return fmt::format("Index Scan{} using {} on {}", source.is_reverse ? " Backward" : "",
                     source.index != nullptr ? source.index->name : source.table->key_name, relation_name);
}

// Empty without a condition on the key.
std::string describe_key_conditions(const RowSource& source) {
  std::vector<std::string> conditions;
  conditions.reserve(source.key_values.size());
  const auto get_name = [&source](size_t position) {
    return source.table->get_column(source.key_columns[position].column_index).name;
  };
  for (size_t position = 0; position < source.key_values.size(); ++position) {
    conditions.push_back(get_name(position) + (source.is_null_key[position] ? " IS NULL"
                                               : has_single_value(source.key_values[position])
                                                   ? " = ?"
                                                   : " = ANY (?)"));
  }
  for (const KeyBound& bound : source.bounds) {
    const size_t position = source.key_values.size();
    const bool is_greater =
        ((bound.comparison & kGreater) != 0) != source.key_columns[position].order.is_descending;
    conditions.push_back(fmt::format("{} {}{} ?", get_name(position), is_greater ? '>' : '<',
                                     (bound.comparison & kEqual) != 0 ? "=" : ""));
  }
  return conditions.empty() ? "" : fmt::format("Index Cond: ({})", fmt::join(conditions, " AND "));
}

const PlanNode& skip_filters(const PlanNode& node) {
  return std::holds_alternative<FilterNode>(node.operation) ? skip_filters(node.inputs[0]) : node;
}

struct OperatorNamer {
  std::string operator()(const ValuesNode& values) const {
    return values.rows[0].empty() ? "Result" : "Values Scan";
  }
  std::string operator()(const TableScanNode& scan) const {
    return describe_scan(scan.source, node.relation_name);
  }
  std::string operator()(const ReplicationScanNode& /*scan*/) const {
    return "Catalog Scan on " + node.relation_name;
  }
  std::string operator()(const SystemScanNode& /*scan*/) const {
    return "Catalog Scan on " + node.relation_name;
  }
  std::string operator()(const FunctionScanNode& /*scan*/) const {
    return "Function Scan on " + node.relation_name;
  }
  std::string operator()(const WithScanNode& /*scan*/) const { return "CTE Scan on " + node.relation_name; }
  std::string operator()(const WorkingTableNode& /*scan*/) const {
    return "WorkTable Scan on " + node.relation_name;
  }
  std::string operator()(const FilterNode& /*filter*/) const { return "Filter"; }
  std::string operator()(const ProjectNode& /*projection*/) const { return ""; }
  std::string operator()(const ProjectSetNode& /*projection*/) const { return "ProjectSet"; }
  std::string operator()(const JoinNode& join) const {
    const auto* lookup = std::get_if<HashLookupNode>(&skip_filters(node.inputs[1]).operation);
    if (lookup != nullptr && !lookup->keys.build_keys.empty())
      return join.nullable_registers ? "Hash Left Join" : "Hash Join";
    return join.nullable_registers ? "Nested Loop Left Join" : "Nested Loop";
  }
  std::string operator()(const HashLookupNode& lookup) const {
    return lookup.keys.build_keys.empty() ? "Materialize" : "Hash";
  }
  std::string operator()(const FullJoinNode& /*join*/) const { return "Hash Full Join"; }
  std::string operator()(const AggregateNode& aggregation) const {
    return aggregation.grouping.keys.empty() ? "Aggregate" : "HashAggregate";
  }
  std::string operator()(const SortNode& /*sort*/) const { return "Sort"; }
  std::string operator()(const WindowNode& /*window*/) const { return "WindowAgg"; }
  std::string operator()(const DistinctNode& /*distinct*/) const { return "Unique"; }
  std::string operator()(const LockNode& /*locking*/) const { return "LockRows"; }
  std::string operator()(const LimitNode& /*limit*/) const { return "Limit"; }
  std::string operator()(const AppendNode& /*append*/) const { return "Append"; }
  std::string operator()(const SetOperationNode& operation) const {
    return fmt::format("HashSetOp {}{}", operation.is_intersection ? "Intersect" : "Except",
                       operation.keeps_duplicates ? " All" : "");
  }
  std::string operator()(const RecursiveUnionNode& /*recursion*/) const { return "Recursive Union"; }
  std::string operator()(const MaterializeNode& /*materialization*/) const { return "Materialize"; }

  const PlanNode& node;
};

class PlanPrinter {
 public:
  PlanPrinter(Execution& execution, RowSink& sink) : execution_(execution), sink_(sink) {}

  uint64_t print_plan() {
    const PlanBody& body = execution_.body;
    std::visit([this](const auto& operation) { this->print_operation(operation, 0); }, body.operation);
    for (const WithWrite& write : body.writes) {
      print_detail(0, "CTE " + write.name);
      std::visit([this](const auto& operation) { this->print_operation(operation, 1); }, write.operation);
    }
    for (const SharedQuery& query : body.shared_queries) {
      print_detail(0, "CTE " + query.name);
      print_node(query.plan.root, 1);
    }
    for (size_t index = 0; index < body.subqueries.size(); ++index) {
      const std::optional<SubqueryPlan>& subquery = body.subqueries[index];
      if (!subquery) continue;
      print_detail(0, fmt::format("{} {}", subquery->test.is_correlated ? "SubPlan" : "InitPlan", index + 1));
      print_node(subquery->root, 1);
    }
    return line_count_;
  }

 private:
  static constexpr size_t kIndentSize = 6;

  void print_line(const std::string& line) {
    execution_.add_cost(WorkMeter::kRowCost + line.size());
    const Value value = Value::make_bytes(line);
    sink_.write_row({&value, 1});
    ++line_count_;
  }

  void print_heading(size_t depth, const std::string& text) {
    print_line(depth == 0 ? text : std::string(depth * kIndentSize - 4, ' ') + "->  " + text);
  }

  void print_detail(size_t depth, const std::string& text) {
    if (!text.empty()) print_line(std::string(depth * kIndentSize + 2, ' ') + text);
  }

  void print_operation(const SchemaPlan& /*change*/, size_t /*depth*/) {}
  void print_operation(const QueryPlan& query, size_t depth) { print_node(query.root, depth); }

  void print_operation(const InsertPlan& insert, size_t depth) {
    print_heading(depth, "Insert on " + insert.target.table->name);
    if (insert.input) print_node(*insert.input, depth + 1);
  }

  void print_operation(const ModifyPlan& modify, size_t depth) {
    const char* heading = !modify.merge_actions.empty() ? "Merge on "
                          : modify.update               ? "Update on "
                                                        : "Delete on ";
    print_heading(depth, heading + modify.target.table->name);
    if (modify.input) return print_node(*modify.input, depth + 1);
    print_heading(depth + 1, describe_scan(modify.source, modify.target.table->name));
    print_detail(depth + 1, describe_key_conditions(modify.source));
  }

  void print_node(const PlanNode& node, size_t depth) {
    execution_.check_stack_depth();
    std::string name = std::visit(OperatorNamer{node}, node.operation);
    if (name.empty()) return print_node(node.inputs[0], depth);
    if (execution_.body.explain_mode == ExplainMode::kAnalyze) {
      const auto [run_count, row_count] = execution_.query->statistics[node.id];
      name += run_count == 0 ? " (never executed)"
                             : fmt::format(" (actual rows={} loops={})",
                                           (row_count + run_count / 2) / run_count, run_count);
    }
    print_heading(depth, name);
    if (const auto* scan = std::get_if<TableScanNode>(&node.operation))
      print_detail(depth, describe_key_conditions(scan->source));
    print_detail(depth, describe_scanned_partitions(execution_, node));
    for (const PlanNode& input : node.inputs) print_node(input, depth + 1);
  }

  Execution& execution_;
  RowSink& sink_;
  uint64_t line_count_ = 0;
};

}  // namespace

uint64_t explain_plan(Execution& execution, RowSink& sink) {
  return PlanPrinter(execution, sink).print_plan();
}

}  // namespace redoguard::sql
