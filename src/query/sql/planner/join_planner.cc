// Chooses the order and the method of joins.

#include <algorithm>

#include "query/sql/functions/functions.h"
#include "query/sql/planner/query_planner.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxJoinItemCount = 128;
// Up to this many items, each is tried as the first. The other positions are always chosen greedily.
constexpr size_t kMaxSearchedItemCount = 8;

// The unit of a cost is one scanned row.
constexpr double kDescentCost = 4;
constexpr double kBuildCost = 3;
constexpr double kRowsPerKey = 10;
constexpr double kEqualitySelectivity = 0.05;
constexpr double kOtherSelectivity = 0.3;
constexpr double kEarlyStopFactor = 1e-4;

struct Conjunct {
  Expression condition;
  RegisterSet registers;
  bool is_volatile = false;
};

struct JoinItem {
  Source* source = nullptr;
  bool is_nullable = false;         // The right side of a left join.
  std::vector<Conjunct> on_clause;  // Of that join.
  RegisterSet dependencies;
  double row_count = 0;
};

struct JoinStep {
  size_t item_index = 0;
  std::vector<const Conjunct*> conditions;
  std::vector<const Conjunct*> filters;  // They also test the NULL row of a left join.
  bool uses_lookup = false;
  bool defers_build = false;
  bool is_repeated = false;  // One run of the join can read the source several times.
  double cost = 0;
  double row_count = 0;  // Of the join so far.
};

bool reads_range(const RegisterSet& registers, RegisterRange range) {
  return registers.lower_bound(range.begin) != registers.lower_bound(range.end);
}

bool is_inside_range(const RegisterSet& registers, RegisterRange range) {
  return registers.empty() || (range.contains(*registers.begin()) && range.contains(*registers.rbegin()));
}

// The index of the operand that reads `build_registers`, if `condition` can be a hash key.
std::optional<size_t> find_build_operand(const Expression& condition, RegisterRange build_registers) {
  if (condition.kind != ExpressionKind::kComparison || condition.integer != kEqual ||
      has_random_call(condition))
    return std::nullopt;
  const std::array registers{list_registers(condition.arguments[0]), list_registers(condition.arguments[1])};
  for (size_t index = 0; index < 2; ++index) {
    if (!registers.at(index).empty() && is_inside_range(registers.at(index), build_registers) &&
        !registers.at(1 - index).empty() && !reads_range(registers.at(1 - index), build_registers))
      return index;
  }
  return std::nullopt;
}

std::vector<Expression> copy_conditions(std::span<const Conjunct* const> conjuncts) {
  std::vector<Expression> conditions;
  for (const Conjunct* conjunct : conjuncts) {
    add_current_cost(measure_expression(conjunct->condition) / WorkMeter::kOperandCost);
    conditions.push_back(conjunct->condition);
  }
  return conditions;
}

// What one run of a source costs and yields.
struct ScanEstimate {
  double cost = 0;
  double row_count = 0;
  bool has_join_key = false;  // An index finds its rows by the values of other sources.
  bool is_ordered = false;
};

ScanEstimate estimate_table_scan(const Source& source, std::span<const Conjunct* const> conjuncts,
                                 const RequestedOrder& order) {
  const TablePath path = choose_table_path(source, copy_conditions(conjuncts), order);
  const RowSource& rows = path.source;
  ScanEstimate estimate{.row_count = kAssumedRowCount, .is_ordered = path.is_ordered};
  for (const std::vector<Expression>& values : rows.key_values)
    estimate.has_join_key |=
        std::ranges::any_of(values, [](const Expression& value) { return !list_registers(value).empty(); });
  if (rows.has_unique_keys) {
    estimate.row_count = std::ranges::all_of(rows.key_values, has_single_value) ? 1 : kRowsPerKey;
    estimate.has_join_key = true;
  } else if (estimate.has_join_key) {
    estimate.row_count = kRowsPerKey / static_cast<double>(rows.key_values.size()) + 1;
  } else if (!rows.key_values.empty()) {
    estimate.row_count =
        kRowsPerKey * kRowsPerKey * kRowsPerKey / static_cast<double>(rows.key_values.size());
  } else if (!rows.bounds.empty()) {
    estimate.row_count *= kEqualitySelectivity;
  }
  estimate.cost = kDescentCost + estimate.row_count * (rows.index != nullptr ? kDescentCost : 1);
  return estimate;
}

class JoinPlanner {
 public:
  JoinPlanner(Planner& planner, JoinRequest& request) : planner_(planner), request_(request) {
    for (Source& source : request.sources) add_source(source);
    add_conjuncts(std::move(request.conjuncts), conjuncts_);
    if (items_.size() > kMaxJoinItemCount)
      throw_error(sqlstate::kStatementTooComplex, "a query can join at most {} relations", kMaxJoinItemCount);
  }

  JoinPlan plan_items() {
    if (items_.empty()) {
      std::vector<Expression> conditions;
      conditions.reserve(conjuncts_.size());
      for (Conjunct& conjunct : conjuncts_) conditions.push_back(std::move(conjunct.condition));
      return {add_filter(planner_, planner_.make_node(ValuesNode{{{}}}), std::move(conditions))};
    }
    const std::vector<JoinStep> steps = choose_steps();
    // What the operators after each step read.
    std::vector<RegisterSet> required(steps.size(), request_.required);
    for (size_t index = steps.size(); index-- > 0;) {
      add_conjunct_registers(steps[index].filters, required[index]);
      if (index == 0) break;
      const RegisterSet& dependencies = items_[steps[index].item_index].dependencies;
      required[index - 1] = required[index];
      required[index - 1].insert(dependencies.begin(), dependencies.end());
      add_conjunct_registers(steps[index].conditions, required[index - 1]);
    }
    JoinPlan join = plan_step(steps[0], std::move(required[0]), request_.order);
    for (size_t index = 1; index < steps.size(); ++index)
      join.root = add_join(std::move(join.root), steps[index], std::move(required[index]));
    return join;
  }

 private:
  static void add_conjuncts(std::vector<Expression> conditions, std::vector<Conjunct>& conjuncts) {
    for (Expression& condition : conditions) {
      RegisterSet registers = list_registers(condition);
      const bool is_volatile = has_random_call(condition);
      conjuncts.push_back({std::move(condition), std::move(registers), is_volatile});
    }
  }

  static void add_conjunct_registers(std::span<const Conjunct* const> conjuncts, RegisterSet& registers) {
    for (const Conjunct* conjunct : conjuncts)
      registers.insert(conjunct->registers.begin(), conjunct->registers.end());
  }

  static bool is_flattened(const Source& source) {
    return source.kind == SourceKind::kJoin && source.join_kind != JoinKind::kFull;
  }

  // The left side of a left join is flattened too: the join commutes with every join that it does not read.
  void add_source(Source& source) {
    if (!is_flattened(source)) return add_item(source);
    std::vector<Expression> conditions;
    if (source.condition) {
      planner_.prepare_expression(*source.condition);
      append_conjuncts(std::move(*source.condition), conditions);
    }
    add_source(source.joined_sources[0]);
    if (source.join_kind == JoinKind::kInner) {
      add_source(source.joined_sources[1]);
      return add_conjuncts(std::move(conditions), conjuncts_);
    }
    add_item(source.joined_sources[1]);
    JoinItem& item = items_.back();
    item.is_nullable = true;
    add_conjuncts(std::move(conditions), item.on_clause);
    for (const Conjunct& conjunct : item.on_clause) {
      for (const size_t index : conjunct.registers) {
        if (!item.source->registers.contains(index)) item.dependencies.insert(index);
      }
    }
  }

  void add_item(Source& source) {
    items_.push_back(
        {.source = &source, .dependencies = source.outer_registers, .row_count = estimate_row_count(source)});
  }

  // Whether `registers` has one of an item whose flag in `is_selected` equals `flag`.
  [[nodiscard]] bool reads_items(const RegisterSet& registers, const std::vector<bool>& is_selected,
                                 bool flag) const {
    add_current_cost(items_.size());
    for (size_t index = 0; index < items_.size(); ++index) {
      if (is_selected[index] == flag && reads_range(registers, items_[index].source->registers)) return true;
    }
    return false;
  }

  [[nodiscard]] bool reads_any_item(const RegisterSet& registers) const {
    return reads_items(registers, std::vector<bool>(items_.size()), false);
  }

  // A volatile function of other items is called for the rows of all items that precede it in the text.
  [[nodiscard]] bool awaits_earlier_item(size_t index, const std::vector<bool>& is_joined) const {
    const Source& source = *items_[index].source;
    return source.is_volatile && reads_any_item(source.outer_registers) &&
           std::cmp_less(std::find(is_joined.begin(), is_joined.end(), false) - is_joined.begin(), index);
  }

  [[nodiscard]] std::vector<JoinStep> choose_steps() const {
    std::vector<JoinStep> best_steps;
    double best_cost = 0;
    const bool tries_each_item = items_.size() <= kMaxSearchedItemCount;
    for (size_t first_index = 0; first_index < (tries_each_item ? items_.size() : 1); ++first_index) {
      std::vector<JoinStep> steps;
      std::vector<bool> is_joined(items_.size());
      double cost = 0;
      while (std::optional<JoinStep> step = choose_next_step(
                 steps, is_joined, tries_each_item ? std::optional(first_index) : std::nullopt)) {
        cost += step->cost;
        is_joined[step->item_index] = true;
        steps.push_back(std::move(*step));
      }
      if (steps.size() < items_.size() || (!best_steps.empty() && cost >= best_cost)) continue;
      best_steps = std::move(steps);
      best_cost = cost;
    }
    if (best_steps.empty()) throw_unsupported("this combination of LATERAL and outer joins");
    return best_steps;
  }

  [[nodiscard]] std::optional<JoinStep> choose_next_step(std::span<const JoinStep> steps,
                                                         std::vector<bool> is_joined,
                                                         std::optional<size_t> first_index) const {
    std::optional<JoinStep> best;
    for (size_t index = 0; index < items_.size(); ++index) {
      const JoinItem& item = items_[index];
      if (is_joined[index] || reads_items(item.dependencies, is_joined, false) ||
          awaits_earlier_item(index, is_joined) ||
          (steps.empty() && (item.is_nullable || first_index.value_or(index) != index)))
        continue;
      JoinStep step{index};
      is_joined[index] = true;
      assign_conjuncts(is_joined, steps.empty(), step);
      estimate_step(steps.empty() ? nullptr : &steps.back(),
                    reads_items(item.source->outer_registers, is_joined, true), step);
      is_joined[index] = false;
      if (!best || step.cost + step.row_count < best->cost + best->row_count) best = std::move(step);
    }
    return best;
  }

  // Each conjunct belongs to the first step that has all its registers. A volatile one that reads no item is
  // tested for each joined row.
  void assign_conjuncts(const std::vector<bool>& is_joined, bool is_first, JoinStep& step) const {
    const JoinItem& item = items_[step.item_index];
    for (const Conjunct& conjunct : item.on_clause) step.conditions.push_back(&conjunct);
    for (const Conjunct& conjunct : conjuncts_) {
      const bool is_due = conjunct.is_volatile && !reads_any_item(conjunct.registers)
                              ? std::count(is_joined.begin(), is_joined.end(), false) == 0
                              : (is_first || reads_range(conjunct.registers, item.source->registers)) &&
                                    !reads_items(conjunct.registers, is_joined, false);
      if (is_due) (item.is_nullable ? step.filters : step.conditions).push_back(&conjunct);
    }
  }

  void estimate_step(const JoinStep* previous, bool is_lateral, JoinStep& step) const {
    const JoinItem& item = items_[step.item_index];
    const Source& source = *item.source;
    const double run_count = previous == nullptr ? 1 : previous->row_count;
    const bool is_table = source.kind == SourceKind::kTable;
    ScanEstimate scan{item.row_count, item.row_count};
    if (is_table)
      scan = estimate_table_scan(source, step.conditions,
                                 previous == nullptr ? request_.order : RequestedOrder());
    double row_count = scan.row_count;
    bool has_hash_key = false;
    bool has_own_condition = false;
    for (const Conjunct* conjunct : step.conditions) {
      const Expression& condition = conjunct->condition;
      has_hash_key |= find_build_operand(condition, source.registers).has_value();
      const bool is_own = is_inside_range(conjunct->registers, source.registers);
      has_own_condition |= is_own;
      const bool is_equality = condition.kind == ExpressionKind::kComparison && condition.integer == kEqual;
      if (is_own) row_count *= is_equality ? kEqualitySelectivity : kOtherSelectivity;
    }
    row_count = std::max(row_count, std::min(scan.row_count, 2.0));
    // A source that runs once may still be in a correlated subquery. Another subquery uses the keys better
    // itself. A join reads a volatile source once per run.
    step.uses_lookup =
        !is_lateral && !scan.has_join_key && (!is_flattened(source) || source.is_volatile) &&
        (run_count > 1 ? has_hash_key || has_own_condition || !is_table
                       : has_hash_key && source.outer_registers.empty() && !scan.is_ordered &&
                             !source.is_volatile && (previous == nullptr || source.queries.empty()));
    step.defers_build = run_count <= 1;
    step.is_repeated = run_count > 1 && !step.uses_lookup;
    step.cost = step.uses_lookup ? scan.cost + row_count * kBuildCost + run_count : run_count * scan.cost;
    if (has_hash_key && !scan.has_join_key)
      row_count = std::min(row_count, std::max(2.0, row_count / kAssumedRowCount * kRowsPerKey));
    step.row_count = std::min(run_count * std::max(row_count, item.is_nullable ? 1.0 : 0.0),
                              kAssumedRowCount * kAssumedRowCount);
    if (scan.is_ordered && request_.order.stops_early && step.row_count > 2) {
      step.cost *= kEarlyStopFactor;
      step.row_count = std::max(2.0, step.row_count * kEarlyStopFactor);
    }
  }

  JoinPlan plan_step(const JoinStep& step, RegisterSet required, const RequestedOrder& order) {
    Source& source = *items_[step.item_index].source;
    std::vector<Expression> conditions = copy_conditions(step.conditions);
    // A condition that no row of the join can change is tested before a function of the source runs.
    std::vector<Expression> guards;
    if (has_volatile_rows(source)) {
      guards = take_conjuncts(conditions, [this](const Expression& condition) {
        return !has_random_call(condition) && !reads_any_item(list_registers(condition));
      });
    }
    const RepetitionScope scope(planner_, planner_.is_repeated || step.is_repeated);
    JoinPlan plan = step.uses_lookup ? JoinPlan{plan_lookup(step, std::move(conditions), std::move(required))}
                                     : plan_item(source, std::move(conditions), std::move(required), order);
    if (guards.empty()) return plan;
    PlanNode node = planner_.make_node(
        JoinNode{}, add_filter(planner_, planner_.make_node(ValuesNode{{{}}}), std::move(guards)));
    node.inputs.push_back(std::move(plan.root));
    return {std::move(node), plan.is_ordered};
  }

  JoinPlan plan_item(Source& source, std::vector<Expression> conditions, RegisterSet required,
                     const RequestedOrder& order = {}) {
    if (is_flattened(source))
      return plan_join(planner_, {{&source, 1}, std::move(conditions), std::move(required)});
    return plan_source(planner_, source, std::move(conditions), std::move(required), order);
  }

  PlanNode plan_lookup(const JoinStep& step, std::vector<Expression> conditions, RegisterSet required) {
    Source& source = *items_[step.item_index].source;
    HashLookupNode lookup{take_hash_keys(conditions, source.registers), {}, step.defers_build};
    std::vector<Expression> own_conditions = take_conjuncts(conditions, [&](const Expression& condition) {
      const RegisterSet registers = list_registers(condition);
      // The hash table outlives a run of the join, and has rows that the run does not ask for.
      const bool needs_joined_row = has_random_call(condition) && (registers.empty() || planner_.is_repeated);
      return is_inside_range(registers, source.registers) && !needs_joined_row;
    });
    for (const Expression& condition : conditions) add_registers(condition, required);
    lookup.registers = select_registers(required, source.registers);
    for (const SortKey& key : lookup.keys.build_keys) add_registers(key.value, required);
    PlanNode node = planner_.make_node(
        std::move(lookup), plan_item(source, std::move(own_conditions), std::move(required)).root);
    last_lookup_id_ = node.id;
    return add_filter(planner_, std::move(node), std::move(conditions));
  }

  PlanNode add_join(PlanNode outer, const JoinStep& step, RegisterSet required) {
    const JoinItem& item = items_[step.item_index];
    PlanNode inner = plan_step(step, std::move(required), {}).root;
    JoinNode join;
    if (item.is_nullable) join.nullable_registers = item.source->registers;
    if (step.uses_lookup && !item.source->outer_registers.empty())
      join.correlated_lookup_id = last_lookup_id_;
    PlanNode node = planner_.make_node(join, std::move(outer));
    node.inputs.push_back(std::move(inner));
    return add_filter(planner_, std::move(node), copy_conditions(step.filters));
  }

  Planner& planner_;
  JoinRequest& request_;
  std::vector<JoinItem> items_;
  std::vector<Conjunct> conjuncts_;
  size_t last_lookup_id_ = 0;
};

// Whether the register with `index` is a column of a primary key or of an index.
bool is_indexed_register(std::span<const Source> sources, size_t index) {
  return std::ranges::any_of(sources, [index](const Source& source) {
    if (source.table == nullptr || !source.columns.contains(index))
      return is_indexed_register(source.joined_sources, index);
    return std::ranges::count(source.key_registers, index) > 0 ||
           std::ranges::any_of(source.table->indexes, [&](const Index& table_index) {
             return std::ranges::count(table_index.columns, index - source.columns.begin,
                                       &IndexColumn::column_index) > 0;
           });
  });
}

// Turns the conjunct `columns IN (uncorrelated subquery)` into a join with the distinct rows of that
// subquery, so that an index can find the columns. Returns false for any other conjunct.
bool convert_semijoin(Planner& planner, const Expression& conjunct, Query& query,
                      std::vector<Expression>& conjuncts) {
  if (!is_subquery(conjunct)) return false;
  Subquery& subquery = planner.binder.subqueries[conjunct.integer];
  const SubqueryTest& test = subquery.test;
  const auto is_indexed_column = [&](const Expression& operand) {
    return operand.kind == ExpressionKind::kColumn && is_indexed_register(query.sources, operand.integer);
  };
  if (test.kind != SubqueryKind::kAny || test.comparison != kEqual || test.is_correlated ||
      subquery.is_planned || subquery.query.is_volatile ||
      std::ranges::none_of(conjunct.arguments, is_indexed_column))
    return false;

  Source source{.kind = SourceKind::kQueries, .keeps_duplicates = false};
  source.registers = source.columns = planner.binder.allocate_registers(test.values.size());
  for (size_t index = 0; index < test.values.size(); ++index) {
    const Type type = test.values[index].type;
    conjuncts.push_back(
        make_operation(ExpressionKind::kComparison, {TypeId::kBoolean},
                       make_list(conjunct.arguments[index],
                                 make_reference(ExpressionKind::kColumn, type, source.columns.begin + index)),
                       type.id, kEqual));
  }
  source.rows.push_back(test.values);
  source.queries.push_back(std::move(subquery.query));
  query.sources.push_back(std::move(source));
  return true;
}

}  // namespace

HashKeys take_hash_keys(std::vector<Expression>& conjuncts, RegisterRange build_registers) {
  HashKeys keys;
  std::erase_if(conjuncts, [&](Expression& conjunct) {
    const std::optional<size_t> build_index = find_build_operand(conjunct, build_registers);
    if (!build_index) return false;
    for (Expression& operand : conjunct.arguments) operand.type = {conjunct.operand_type};
    keys.build_keys.push_back({std::move(conjunct.arguments[*build_index])});
    keys.probe_keys.push_back({std::move(conjunct.arguments[1 - *build_index])});
    return true;
  });
  return keys;
}

JoinPlan plan_join(Planner& planner, JoinRequest request) {
  return JoinPlanner(planner, request).plan_items();
}

JoinPlan plan_from_clause(Planner& planner, Query& query, RegisterSet required, const RequestedOrder& order) {
  std::vector<Expression> conjuncts;
  if (query.filter && has_subquery(*query.filter)) {
    std::vector<Expression> converted_conjuncts;
    append_conjuncts(std::move(*query.filter), conjuncts);
    for (Expression& conjunct : std::exchange(conjuncts, {})) {
      if (!convert_semijoin(planner, conjunct, query, converted_conjuncts))
        converted_conjuncts.push_back(std::move(conjunct));
    }
    query.filter = join_conjuncts(std::move(converted_conjuncts));
  }
  if (query.filter) {
    planner.hoist_invariants(*query.filter);
    planner.plan_subqueries(*query.filter);
    append_conjuncts(std::move(*query.filter), conjuncts);
  }
  return plan_join(planner, {query.sources, std::move(conjuncts), std::move(required), order});
}

}  // namespace redoguard::sql
