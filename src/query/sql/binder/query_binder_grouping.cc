// The part of QueryBinder that handles GROUP BY.

#include <algorithm>

#include "query/sql/binder/query_binder.h"
#include "query/sql/functions/functions.h"

namespace redoguard::sql {
namespace {

constexpr size_t kMaxGroupingSetCount = 4096;
// The name of the kExternal expression that stands for GROUPING() until the keys are known.
constexpr std::string_view kGroupingMarker = "GROUPING";

void check_grouping_set_count(size_t count) {
  if (count > kMaxGroupingSetCount)
    throw_error(sqlstate::kStatementTooComplex, "too many grouping sets present (maximum {})",
                kMaxGroupingSetCount);
}

// The union of each element of `left` with each element of `right`.
std::vector<std::set<size_t>> combine_sets(const std::vector<std::set<size_t>>& left,
                                           const std::vector<std::set<size_t>>& right) {
  check_grouping_set_count(left.size() * right.size());
  std::vector<std::set<size_t>> sets;
  for (const std::set<size_t>& left_set : left) {
    for (const std::set<size_t>& right_set : right) {
      add_current_cost((left_set.size() + right_set.size()) * WorkMeter::kRowCost);
      sets.emplace_back(left_set).insert(right_set.begin(), right_set.end());
    }
  }
  return sets;
}

bool reads_aggregate(const Expression& expression, const Grouping& grouping) {
  const RegisterSet registers = list_registers(expression);
  return std::ranges::any_of(grouping.aggregates, [&](const Aggregate& aggregate) {
    return registers.contains(aggregate.result_register);
  });
}

bool is_matching_key(const GroupKey& key, const Expression& expression) {
  // A key of type char ignores trailing spaces, which the same expression as text does not.
  const bool needs_same_type =
      key.value.kind == ExpressionKind::kColumn || key.value.type.id == TypeId::kChar;
  return are_equivalent(key.value, expression) &&
         (!needs_same_type || get_base_type(key.value.type.id) == get_base_type(expression.type.id));
}

Expression make_set_index_test(size_t set_register, size_t set_index) {
  return make_operation(
      ExpressionKind::kComparison, {TypeId::kBoolean},
      make_list(make_reference(ExpressionKind::kColumn, {TypeId::kInteger}, set_register),
                make_constant({TypeId::kInteger}, Value::make_integer(static_cast<int64_t>(set_index)))),
      TypeId::kInteger, kEqual);
}

// A CASE that gives each grouping set the bit mask of the `arguments` that it lacks.
Expression compute_grouping_mask(const Grouping& grouping, std::span<const Expression> arguments) {
  std::vector<Expression> branches;
  for (size_t set_index = 0; set_index < grouping.sets.size(); ++set_index) {
    int64_t mask = 0;
    for (const Expression& argument : arguments) {
      const auto key = std::ranges::find_if(
          grouping.keys, [&](const GroupKey& candidate) { return is_matching_key(candidate, argument); });
      if (key == grouping.keys.end()) {
        throw_error(sqlstate::kGroupingError,
                    "arguments to GROUPING must be grouping expressions of the associated query level");
      }
      mask = mask << 1 | (grouping.sets[set_index][key - grouping.keys.begin()] ? 0 : 1);
    }
    branches.push_back(make_set_index_test(*grouping.set_register, set_index));
    branches.push_back(make_constant({TypeId::kInteger}, Value::make_integer(mask)));
  }
  branches.emplace_back();
  return make_operation(ExpressionKind::kCase, {TypeId::kInteger}, std::move(branches));
}

// A primary key determines the other columns of its relation.
void add_dependent_registers(std::span<const Source> sources, const RegisterSet& key_registers,
                             RegisterSet& registers) {
  for (const Source& source : sources) {
    add_dependent_registers(source.joined_sources, key_registers, registers);
    const auto is_key = [&](size_t index) { return key_registers.contains(index); };
    if (source.key_registers.empty() || !std::ranges::all_of(source.key_registers, is_key)) continue;
    for (size_t index = source.columns.begin; index < source.columns.end; ++index) registers.insert(index);
  }
}

// The table that has the column in `register_index`, or nullptr.
const Table* find_column_table(std::span<const Source> sources, size_t register_index) {
  for (const Source& source : sources) {
    if (source.table != nullptr && source.columns.contains(register_index)) return source.table;
    if (const Table* table = find_column_table(source.joined_sources, register_index)) return table;
  }
  return nullptr;
}

}  // namespace

QueryBinder::GroupingSets QueryBinder::bind_grouping_item(const Node& node) {
  Query& query = scope_->query_;
  if (node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
    GroupingSets sets(1);
    for (const Node* item : NodeList(node.row_expr->args, node.row_expr->n_args))
      sets = combine_sets(sets, bind_grouping_item(*item));
    return sets;
  }
  if (node.node_case != PG_QUERY__NODE__NODE_GROUPING_SET) {
    const size_t target_index = resolve_target(node, "GROUP BY");
    std::vector<GroupKey>& keys = query.grouping->keys;
    const size_t index = std::ranges::find(keys, target_index, &GroupKey::target_index) - keys.begin();
    if (index == keys.size()) keys.push_back({copy_expression(query.targets[target_index]), target_index});
    return {{index}};
  }
  const PgQuery__GroupingSetKind kind = node.grouping_set->kind;
  GroupingSets sets(kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS ? 0 : 1);
  for (const Node* item : NodeList(node.grouping_set->content, node.grouping_set->n_content)) {
    GroupingSets item_sets = bind_grouping_item(*item);
    if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE) {
      item_sets.emplace_back();
      sets = combine_sets(sets, item_sets);
      continue;
    }
    if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_ROLLUP)
      item_sets = combine_sets({sets.back()}, item_sets);
    sets.insert(sets.end(), item_sets.begin(), item_sets.end());
    check_grouping_set_count(sets.size());
  }
  return sets;
}

void QueryBinder::bind_group_clause(NodeList items) {
  std::optional<Grouping>& grouping = scope_->query_.grouping;
  if (items.empty()) return;
  if (!grouping) grouping.emplace();
  GroupingSets sets(1);
  for (const Node* item : items) sets = combine_sets(sets, bind_grouping_item(*item));
  for (const std::set<size_t>& set : sets) {
    std::vector<bool>& has_key = grouping->sets.emplace_back(grouping->keys.size());
    for (const size_t index : set) has_key[index] = true;
  }
}

Expression QueryBinder::bind_grouping_function(const PgQuery__GroupingFunc& node) {
  constexpr size_t kMaxArgumentCount = 31;
  if (!scope_->allowed_.has_aggregates)
    throw_error(sqlstate::kGroupingError, "grouping operations are not allowed in {}", clause_);
  if (node.n_args > kMaxArgumentCount)
    throw_error(sqlstate::kProgramLimitExceeded, "GROUPING can have at most {} arguments", kMaxArgumentCount);
  std::optional<Grouping>& grouping = scope_->query_.grouping;
  if (!grouping) grouping.emplace();
  if (!grouping->set_register) grouping->set_register = allocate_registers(1).begin;
  std::vector<Expression> arguments =
      make_list(reference_register({TypeId::kInteger}, *grouping->set_register));
  for (const Node* argument : NodeList(node.args, node.n_args))
    arguments.push_back(bind_in_clause(*argument, "GROUPING", {}));
  Expression marker = make_operation(ExpressionKind::kExternal, {TypeId::kInteger}, std::move(arguments));
  marker.bytes = kGroupingMarker;
  return marker;
}

void QueryBinder::finish_grouping() {
  Query& query = scope_->query_;
  Grouping& grouping = *query.grouping;
  if (grouping.sets.empty()) grouping.sets.emplace_back();
  RegisterSet grouped_registers;
  RegisterSet common_registers;  // The keys of all sets.
  for (size_t index = 0; index < grouping.keys.size(); ++index) {
    GroupKey& key = grouping.keys[index];
    const RegisterSet registers = list_registers(key.value);
    if (reads_aggregate(key.value, grouping) ||
        (grouping.set_register && registers.contains(*grouping.set_register)))
      throw_error(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
    for (const Window& window : query.windows) {
      for (const WindowFunction& function : window.functions) {
        if (registers.contains(function.aggregate.result_register))
          throw_error(sqlstate::kWindowingError, "window functions are not allowed in GROUP BY");
      }
    }
    for (const SetFunction& function : query.set_functions) {
      if (registers.contains(function.result_register))
        throw_unsupported("a set-returning function in GROUP BY");
    }
    const bool is_repeated =
        std::ranges::any_of(std::span(grouping.keys).first(index),
                            [&](const GroupKey& other) { return is_matching_key(other, key.value); });
    const bool is_plain = !is_repeated && key.value.kind == ExpressionKind::kColumn &&
                          std::cmp_greater_equal(key.value.integer, scope_->start_.register_count) &&
                          origins_[key.value.integer].type == key.value.type.id;
    key.result_register = is_plain ? key.value.integer : allocate_registers(1).begin;
    grouped_registers.insert(key.result_register);
    // Equal targets are different keys, and a set without a constant key has NULL for it.
    if (is_repeated || has_random_call(key.value) || (key.value.is_immutable && grouping.sets.size() > 1))
      query.targets[key.target_index] =
          make_reference(ExpressionKind::kColumn, key.value.type, key.result_register);
    if (std::ranges::all_of(grouping.sets,
                            [index](const std::vector<bool>& has_key) { return has_key[index]; }))
      common_registers.insert(key.result_register);
  }
  add_dependent_registers(query.sources, common_registers, grouped_registers);

  // As in PostgreSQL, a conjunct of HAVING without an aggregate also filters the rows before their
  // aggregation.
  std::vector<Expression> conjuncts;
  if (query.group_filter && grouping.sets.size() == 1 && !grouping.set_register)
    append_conjuncts(copy_expression(*query.group_filter), conjuncts);
  for (Expression& conjunct : conjuncts) {
    if (!reads_aggregate(conjunct, grouping) && !has_random_call(conjunct) && !has_subquery(conjunct))
      add_conjunct(std::move(conjunct), query.filter);
  }
  visit_group_expressions(query,
                          [&](Expression& expression) { replace_group_keys(expression, grouped_registers); });
}

// Also checks that the rest of `expression` has one value per group.
void QueryBinder::replace_group_keys(Expression& expression, const RegisterSet& grouped_registers) {
  const Query& query = scope_->query_;
  const Grouping& grouping = *query.grouping;
  if (expression.kind == ExpressionKind::kExternal && expression.bytes == kGroupingMarker) {
    const Type type = expression.type;
    expression = compute_grouping_mask(grouping, std::span(expression.arguments).subspan(1));
    expression.type = type;
    return add_bound_size(measure_expression(expression));
  }
  if (expression.is_immutable) return;
  for (const GroupKey& key : grouping.keys) {
    if (!is_matching_key(key, expression)) continue;
    expression = make_reference(ExpressionKind::kColumn, expression.type, key.result_register);
    return;
  }
  if (expression.kind == ExpressionKind::kColumn && !grouped_registers.contains(expression.integer) &&
      std::ranges::any_of(query.sources, [&](const Source& source) {
        return source.registers.contains(expression.integer);
      })) {
    throw_error(sqlstate::kGroupingError,
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                origins_[expression.integer].name);
  }
  if (expression.kind == ExpressionKind::kColumn) {
    if (const Table* table = find_column_table(query.sources, expression.integer))
      access.add_grouping_dependency(*table);
  }
  for (Expression& argument : expression.arguments) replace_group_keys(argument, grouped_registers);
  inherit_variance(expression);
}

}  // namespace redoguard::sql
