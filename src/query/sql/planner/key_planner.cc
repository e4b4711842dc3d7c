#include "query/sql/planner/key_planner.h"

#include <algorithm>

#include "query/sql/functions/implication.h"

namespace redoguard::sql {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxCombinationCount = 250'000;
// The size of an array is unknown until it is evaluated. With this estimate a lookup uses at most one array.
constexpr size_t kEstimatedArraySize = 1000;

// One way to read a table.
struct AccessPath {
  // There are no statistics, so this assumes that each further condition on the key selects fewer rows,
  // and that IS NULL selects more than an equality or a range.
  [[nodiscard]] auto get_rank(const RequestedOrder& order) const {
    const bool has_conditions = !source.key_values.empty() || !source.bounds.empty();
    return std::tuple(source.has_unique_keys ? kMaxCombinationCount + 1 - combination_count : 0,
                      source.has_unique_keys ? 0 : source.key_values.size() - source.is_null_key.count(),
                      !source.bounds.empty(), source.has_unique_keys ? 0 : source.is_null_key.count(),
                      is_ordered && (order.stops_early || has_conditions) && !source.has_unique_keys,
                      std::min<size_t>(source.bounds.size(), 2));
  }

  RowSource source;  // Without a filter.
  std::vector<Expression*> replaced_conjuncts;
  size_t combination_count = 1;
  bool is_ordered = false;
};

void collect_conjuncts(Expression& expression, std::vector<Expression*>& conjuncts) {
  if (expression.kind != kAnd) return conjuncts.push_back(&expression);
  for (Expression& argument : expression.arguments) collect_conjuncts(argument, conjuncts);
}

int64_t reverse_comparison(int64_t comparison) {
  return (comparison & kEqual) | ((comparison & kLess) != 0 ? kGreater : 0) |
         ((comparison & kGreater) != 0 ? kLess : 0);
}

std::optional<KeyBound> match_key_comparison(const Table& table, size_t column_index,
                                             const Expression& condition) {
  if (condition.kind != kComparison) return std::nullopt;
  const Expression& left = condition.arguments[0];
  const Expression& right = condition.arguments[1];
  const int64_t comparison = condition.integer;
  if (is_key_column(table, column_index, left) && right.is_invariant) return KeyBound{comparison, right};
  if (!is_key_column(table, column_index, right) || !left.is_invariant) return std::nullopt;
  return KeyBound{reverse_comparison(comparison), left};
}

// Returns whether `condition` holds exactly for the values of the key column that it appends to `values`.
bool match_key_values(const Table& table, size_t column_index, const Expression& condition,
                      std::vector<Expression>& values) {
  add_current_cost(WorkMeter::kOperandCost * condition.arguments.size());
  if (condition.kind == kOr) {
    return std::ranges::all_of(condition.arguments, [&](const Expression& alternative) {
      return match_key_values(table, column_index, alternative, values);
    });
  }
  if (condition.kind == kIn && is_key_column(table, column_index, condition.arguments[0])) {
    values.insert(values.end(), condition.arguments.begin() + 1, condition.arguments.end());
    return true;
  }
  if (condition.kind == kAny && condition.integer == kEqual && condition.arguments[1].is_invariant &&
      is_key_column(table, column_index, condition.arguments[0])) {
    values.push_back(condition.arguments[1]);
    return true;
  }
  std::optional<KeyBound> bound = match_key_comparison(table, column_index, condition);
  if (!bound || bound->comparison != kEqual) return false;
  values.push_back(std::move(bound->value));
  return true;
}

size_t estimate_value_count(const std::vector<Expression>& values) {
  const bool has_array =
      std::ranges::any_of(values, [](const Expression& value) { return is_array_type(value.type.id); });
  return values.size() + (has_array ? kEstimatedArraySize : 0);
}

// Returns false unless a conjunct gives the values of the next key column.
bool add_key_values(const Table& table, std::span<Expression* const> conjuncts, AccessPath& path) {
  const size_t column_index = path.source.key_columns[path.source.key_values.size()].column_index;
  std::vector<Expression> fewest_values;
  Expression* chosen_conjunct = nullptr;
  for (Expression* conjunct : conjuncts) {
    std::vector<Expression> values;
    if (std::ranges::count(path.replaced_conjuncts, conjunct) == 0 &&
        match_key_values(table, column_index, *conjunct, values) &&
        (fewest_values.empty() || estimate_value_count(values) < estimate_value_count(fewest_values))) {
      fewest_values = std::move(values);
      chosen_conjunct = conjunct;
    }
  }
  if (chosen_conjunct == nullptr ||
      path.combination_count * estimate_value_count(fewest_values) > kMaxCombinationCount)
    return false;
  path.combination_count *= estimate_value_count(fewest_values);
  path.source.key_values.push_back(std::move(fewest_values));
  path.replaced_conjuncts.push_back(chosen_conjunct);
  return true;
}

// Returns false unless the next key column is one of the index, and a conjunct requires it to be NULL.
bool add_null_key(const Table& table, std::span<Expression* const> conjuncts, AccessPath& path) {
  RowSource& source = path.source;
  const size_t position = source.key_values.size();
  const auto conjunct = std::ranges::find_if(conjuncts, [&](const Expression* condition) {
    return condition->kind == kIsNull &&
           is_key_column(table, source.key_columns[position].column_index, condition->arguments[0]);
  });
  if (!source.is_index_column(position) || conjunct == conjuncts.end()) return false;
  source.is_null_key.set(position);
  source.key_values.push_back({Expression{}});
  path.replaced_conjuncts.push_back(*conjunct);
  return true;
}

void add_bounds(const Table& table, std::span<Expression* const> conjuncts, RowSource& source) {
  const IndexColumn& column = source.key_columns[source.key_values.size()];
  for (const Expression* conjunct : conjuncts) {
    std::optional<KeyBound> bound = match_key_comparison(table, column.column_index, *conjunct);
    if (!bound || bound->comparison == (kLess | kGreater) || bound->comparison == kEqual) continue;
    if (column.order.is_descending) bound->comparison = reverse_comparison(bound->comparison);
    source.bounds.push_back(std::move(*bound));
    source.excludes_nulls = source.is_index_column(source.key_values.size());
  }
}

// Sets the direction and returns true if a scan of `source` can have `order`.
bool match_key_order(const Table& table, const RequestedOrder& order, RowSource& source) {
  const size_t value_count = source.key_values.size();
  std::optional<bool> is_reverse;
  size_t position = 0;
  for (const auto& [expression, sort_order] : order.keys) {
    // The primary key leaves no ties.
    if (position == source.key_columns.size() && !table.key_columns.empty()) break;
    for (; position == source.key_columns.size() ||
           !is_key_column(table, source.key_columns[position].column_index, *expression);
         ++position) {
      if (position >= value_count || !has_single_value(source.key_values[position])) return false;
    }
    const IndexColumn& column = source.key_columns[position];
    const bool needs_reverse = sort_order.is_descending != column.order.is_descending;
    const bool has_nulls = !table.columns[column.column_index].is_not_null && !order.ignores_nulls &&
                           position >= value_count + (source.excludes_nulls ? 1 : 0);
    if (is_reverse.value_or(needs_reverse) != needs_reverse ||
        (has_nulls && (sort_order.has_nulls_first != column.order.has_nulls_first) != needs_reverse)) {
      return false;
    }
    is_reverse = needs_reverse;
    source.excludes_nulls |=
        order.ignores_nulls && position == value_count && source.is_index_column(position);
    ++position;
  }
  source.is_reverse = is_reverse.value_or(false);
  return is_reverse.has_value();
}

// Whether reading one partition after another keeps the order of `source`. Sets the direction of its
// partitions.
bool match_partition_order(const Table& table, RowSource& source) {
  RowSource& conditions = *source.partition_conditions;
  const auto is_fixed = [](const RowSource& keys, size_t position) {
    return position < keys.key_values.size() && has_single_value(keys.key_values[position]);
  };
  size_t partition_position = 0;
  while (is_fixed(conditions, partition_position)) ++partition_position;
  if (partition_position == conditions.key_columns.size()) return true;
  if (table.partition_key->has_default_partition) return false;
  size_t position = 0;
  while (is_fixed(source, position)) ++position;
  std::optional<bool> is_descending;
  for (const IndexColumn& expected : std::span(conditions.key_columns).subspan(partition_position)) {
    if (position == source.key_columns.size()) return false;
    const IndexColumn& column = source.key_columns[position++];
    if (column.column_index != expected.column_index ||
        is_descending.value_or(column.order.is_descending) != column.order.is_descending)
      return false;
    is_descending = column.order.is_descending;
  }
  conditions.is_reverse = source.is_reverse != is_descending.value_or(false);
  return true;
}

// The conjuncts stay in the filter.
std::shared_ptr<RowSource> plan_partition_conditions(const Table& table,
                                                     std::span<Expression* const> conjuncts) {
  AccessPath path{
      {.table = &table, .index = &table.partition_index, .key_columns = table.partition_index.columns}};
  RowSource& source = path.source;
  while (source.key_values.size() < source.key_columns.size() &&
         (add_key_values(table, conjuncts, path) || add_null_key(table, conjuncts, path)))
    continue;
  if (source.key_values.size() < source.key_columns.size()) add_bounds(table, conjuncts, source);
  return std::make_shared<RowSource>(std::move(source));
}

// `index` is nullptr for the table's own tree.
AccessPath plan_access_path(const Table& table, const Index* index, std::span<Expression* const> conjuncts,
                            const RequestedOrder& order) {
  AccessPath path{{.index = index}};
  RowSource& source = path.source;
  if (index != nullptr) source.key_columns = index->columns;
  for (const size_t column_index : table.key_columns) source.key_columns.push_back({column_index});
  // A unique index has the order of all these columns, but most of its keys end after its own.
  const bool is_unique_index = index != nullptr && index->is_unique;
  const size_t column_count = is_unique_index ? index->columns.size() : source.key_columns.size();
  while (source.key_values.size() < column_count &&
         (add_key_values(table, conjuncts, path) || add_null_key(table, conjuncts, path)))
    continue;
  if (source.key_values.size() < column_count) {
    add_bounds(table, conjuncts, source);
  } else {
    source.has_unique_keys = is_unique_index ? source.is_null_key.none() : !table.key_columns.empty();
    source.is_single_key = source.has_unique_keys && index == nullptr &&
                           std::ranges::all_of(source.key_values, has_single_value);
  }
  path.is_ordered = match_key_order(table, order, source);
  if (table.partition_key) {
    source.partition_conditions = plan_partition_conditions(table, conjuncts);
    path.is_ordered = path.is_ordered && match_partition_order(table, source);
  }
  return path;
}

}  // namespace

bool choose_access_path(const Table& table, const RequestedOrder& order, RowSource& source) {
  std::vector<Expression*> conjuncts;
  if (source.filter) collect_conjuncts(*source.filter, conjuncts);
  AccessPath best = plan_access_path(table, nullptr, conjuncts, order);
  for (const Index& index : table.indexes) {
    if (index.is_pending || best.source.is_single_key || !index.expressions.empty()) continue;
    if (index.condition && !(source.filter && implies_condition(*source.filter, *index.condition))) continue;
    AccessPath path = plan_access_path(table, &index, conjuncts, order);
    // Even without a key condition, a partial index has fewer rows than the table.
    if (path.get_rank(order) > best.get_rank(order) ||
        (index.condition && path.get_rank(order) == best.get_rank(order) && !best.source.has_unique_keys))
      best = std::move(path);
  }
  // Checking each row against a long IN list again would take quadratic time.
  for (Expression* conjunct : best.replaced_conjuncts)
    *conjunct = make_constant({TypeId::kBoolean}, Value::make_boolean(true));
  best.source.filter = std::move(source.filter);
  source = std::move(best.source);
  return best.is_ordered;
}

bool is_key_column(const Table& table, size_t column_index, const Expression& expression) {
  // Text cast to char compares without its trailing spaces. An array among the values of a key is a list.
  return expression.kind == kColumn && !is_array_type(expression.type.id) &&
         std::cmp_equal(expression.integer, column_index) &&
         (expression.type.id == TypeId::kChar) == (table.columns[column_index].type.id == TypeId::kChar);
}

}  // namespace redoguard::sql
