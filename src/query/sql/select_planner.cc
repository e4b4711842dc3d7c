#include <algorithm>

#include "query/sql/functions.h"
#include "query/sql/planner.h"

namespace redoguard::sql {
namespace {

class SelectPlanner {
 public:
  explicit SelectPlanner(Planner& planner) : planner_(planner), binder_(planner.binder) {}

  // The clauses are bound in PostgreSQL's order, which decides parameter types and which error is reported.
  SelectPlan plan_statement(const PgQuery__SelectStmt& node) {
    require_only_fields(node.base,
                        {"target_list", "from_clause", "where_clause", "group_clause", "having_clause",
                         "sort_clause", "limit_offset", "limit_count", "limit_option", "locking_clause"});
    if (node.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) throw_unsupported("WITH TIES");
    bind_from({node.from_clause, node.n_from_clause});
    targets_ = binder_.bind_targets({node.target_list, node.n_target_list}, Binder::kAggregateClause);
    result_count_ = targets_.size();
    if (node.where_clause != nullptr)
      select_.source.filter = binder_.bind_condition(*node.where_clause, "WHERE");
    if (node.having_clause != nullptr) {
      select_.grouping.emplace().having =
          binder_.bind_condition(*node.having_clause, Binder::kAggregateClause);
    }
    bind_order({node.sort_clause, node.n_sort_clause});
    bind_groups({node.group_clause, node.n_group_clause});
    select_.offset = bind_row_count(node.limit_offset, "OFFSET");
    select_.limit = bind_row_count(node.limit_count, "LIMIT");
    select_.targets = planner_.set_result_columns(std::move(targets_));
    planner_.plan.columns.resize(result_count_);
    if (!select_.grouping && std::ranges::any_of(select_.targets, has_aggregate)) select_.grouping.emplace();
    check_locking({node.locking_clause, node.n_locking_clause});
    if (select_.grouping) plan_grouping(*select_.grouping);
    planner_.finish_binding();
    visit_row_expressions([this](Expression& expression) { planner_.hoist_invariants(expression); });
    plan_source();
    planner_.hoist_invariants(select_.offset);
    planner_.hoist_invariants(select_.limit);
    if (table_ != nullptr) choose_decoded_columns();
    return std::move(select_);
  }

 private:
  static bool has_aggregate(const Expression& expression) {
    return contains_kind(expression, ExpressionKind::kAggregate);
  }
  [[nodiscard]] size_t get_column_count() const { return table_ == nullptr ? 0 : table_->columns.size(); }

  [[nodiscard]] bool is_cast_column(const Expression& expression) const {
    return expression.kind == ExpressionKind::kColumn &&
           expression.type.id != table_->columns[expression.integer].type.id;
  }

  // Visits all but the filter.
  template <typename Function>
  void visit_row_expressions(Function function) {
    std::ranges::for_each(select_.targets, function);
    if (!select_.grouping) return;
    std::ranges::for_each(select_.grouping->keys, function);
    std::ranges::for_each(select_.grouping->aggregates, function);
    if (select_.grouping->having) function(*select_.grouping->having);
  }

  void bind_from(NodeList tables) {
    if (tables.empty()) return;
    if (tables.size() > 1) throw_unsupported("JOIN");
    if (tables[0]->node_case != PG_QUERY__NODE__NODE_RANGE_VAR) throw_unsupported(describe_node(*tables[0]));
    table_ = &planner_.open_table(*tables[0]->range_var);
    binder_.add_table(*table_, tables[0]->range_var->alias);
  }

  // Every transaction is serializable, so a locking clause has no further effect.
  void check_locking(NodeList clauses) const {
    for (const Node* clause : clauses) {
      if (clause->locking_clause->n_locked_rels > 0) throw_unsupported("FOR UPDATE OF");
      require_only_fields(clause->locking_clause->base, {"strength"});
      if (select_.grouping) throw_unsupported("FOR UPDATE with grouping or aggregates");
    }
  }

  [[nodiscard]] std::optional<size_t> find_result_by_name(std::string_view name,
                                                          std::string_view clause) const {
    std::optional<size_t> found;
    for (size_t index = 0; index < result_count_; ++index) {
      if (targets_[index].name != name) continue;
      if (found && !is_same_target(targets_[*found].expression, targets_[index].expression)) {
        throw_error(sqlstate::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause, name);
      }
      found = found.value_or(index);
    }
    return found;
  }

  static bool is_same_target(const Expression& left, const Expression& right) {
    return left.type == right.type && are_equivalent(left, right);
  }

  // An item of ORDER BY or GROUP BY is a result's name, a result's position, or an expression.
  size_t resolve_target(const Node& node, bool is_grouping) {
    const std::string_view clause = is_grouping ? "GROUP BY" : "ORDER BY";
    if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 1) {
      const std::string_view name = get_string(*node.column_ref->fields[0]);
      const bool prefers_column = is_grouping && table_ != nullptr && table_->find_column(name);
      if (const auto index = prefers_column ? std::nullopt : find_result_by_name(name, clause)) return *index;
    }
    if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
      const PgQuery__Integer* position = find_integer_literal(node);
      if (position == nullptr) throw_error(sqlstate::kSyntaxError, "non-integer constant in {}", clause);
      if (position->ival < 1 || std::cmp_greater(position->ival, result_count_)) {
        throw_error(sqlstate::kInvalidColumnReference, "{} position {} is not in select list", clause,
                    position->ival);
      }
      return position->ival - 1;
    }
    Expression expression = binder_.bind_expression(node, is_grouping ? clause : Binder::kAggregateClause);
    for (size_t index = 0; index < targets_.size(); ++index) {
      if (!is_untyped(expression.type.id) && is_same_target(targets_[index].expression, expression))
        return index;
    }
    targets_.push_back({"", std::move(expression)});
    check_target_count(targets_.size());
    return targets_.size() - 1;
  }

  void bind_order(NodeList items) {
    for (const Node* item : items) {
      const PgQuery__SortBy& sort = *item->sort_by;
      if (sort.n_use_op > 0) throw_unsupported("ORDER BY USING");
      const size_t index = resolve_target(*sort.node, false);
      binder_.resolve_untyped(targets_[index].expression);
      if (std::ranges::count(select_.sort_keys, index, &SortKey::target_index) > 0) continue;
      select_.sort_keys.push_back({index, get_sort_order(sort.sortby_dir, sort.sortby_nulls)});
    }
  }

  void bind_groups(NodeList items) {
    for (const Node* item : items) {
      const size_t index = resolve_target(*item, true);
      if (std::ranges::count(key_target_indexes_, index) > 0) continue;
      key_target_indexes_.push_back(index);
      Expression& key = targets_[index].expression;
      if (has_aggregate(key))
        throw_error(sqlstate::kGroupingError, "aggregate functions are not allowed in GROUP BY");
      binder_.resolve_untyped(key);
      if (!select_.grouping) select_.grouping.emplace();
      select_.grouping->keys.push_back(key);
    }
  }

  Expression bind_row_count(const Node* node, std::string_view clause) {
    if (node == nullptr) return {};
    Expression count =
        binder_.coerce_argument(binder_.bind_expression(*node, clause), TypeId::kBigint, clause);
    if (!count.is_invariant)
      throw_error(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables", clause);
    return count;
  }

  // As in PostgreSQL, a conjunct of HAVING without an aggregate also filters the rows before their
  // aggregation.
  static void copy_conjuncts_to_filter(const Expression& condition, std::vector<Expression>& conjuncts) {
    if (condition.kind == ExpressionKind::kAnd) {
      for (const Expression& argument : condition.arguments) copy_conjuncts_to_filter(argument, conjuncts);
    } else if (!has_aggregate(condition) && !has_random_call(condition)) {
      conjuncts.push_back(condition);
    }
  }

  void plan_grouping(Grouping& grouping) {
    std::vector<Expression> conjuncts;
    if (grouping.having) copy_conjuncts_to_filter(*grouping.having, conjuncts);
    if (std::optional<Expression>& filter = select_.source.filter; !conjuncts.empty()) {
      if (filter) conjuncts.insert(conjuncts.begin(), std::move(*filter));
      filter = make_operation(ExpressionKind::kAnd, {TypeId::kBoolean}, std::move(conjuncts));
    }
    // Grouping by the primary key determines all other columns.
    is_grouped_by_key_ = table_ != nullptr && !table_->key_columns.empty();
    for (size_t position = 0; is_grouped_by_key_ && position < table_->key_columns.size(); ++position) {
      is_grouped_by_key_ = std::ranges::any_of(grouping.keys, [&](const Expression& key) {
        return is_key_column(*table_, table_->key_columns[position], key) && !is_cast_column(key);
      });
    }
    for (size_t index = 0; index < grouping.keys.size(); ++index) {
      if (!has_random_call(grouping.keys[index])) continue;
      select_.targets[key_target_indexes_[index]] =
          make_reference(ExpressionKind::kColumn, grouping.keys[index].type,
                         get_column_count() + grouping.retained_keys.size());
      grouping.retained_keys.push_back(index);
    }
    std::vector<bool> is_retained(get_column_count());
    const auto plan_expression = [&](Expression& expression) {
      extract_aggregates(grouping, expression);
      mark_used_columns(expression, is_retained);
    };
    std::ranges::for_each(select_.targets, plan_expression);
    if (grouping.having) plan_expression(*grouping.having);
    for (size_t index = 0; index < is_retained.size(); ++index) {
      if (is_retained[index]) grouping.retained_columns.push_back(index);
    }
  }

  // Replaces aggregates and random keys by columns, and checks that the rest of `expression` has one value
  // per group.
  void extract_aggregates(Grouping& grouping, Expression& expression) const {
    if (expression.kind == ExpressionKind::kColumn &&
        std::cmp_greater_equal(expression.integer, get_column_count()))
      return;
    if (expression.kind == ExpressionKind::kAggregate) {
      const size_t index = get_column_count() + grouping.retained_keys.size() + grouping.aggregates.size();
      grouping.aggregates.push_back(
          std::exchange(expression, make_reference(ExpressionKind::kColumn, expression.type, index)));
      return;
    }
    const auto is_matching_key = [&](const Expression& key) {
      // A key of type char ignores trailing spaces, which the same expression as text does not.
      const bool needs_same_type = is_cast_column(key) || key.type.id == TypeId::kChar;
      return are_equivalent(key, expression) && (!needs_same_type || key.type.id == expression.type.id);
    };
    for (size_t index = 0; index < grouping.retained_keys.size(); ++index) {
      if (!is_matching_key(grouping.keys[grouping.retained_keys[index]])) continue;
      expression = make_reference(ExpressionKind::kColumn, expression.type, get_column_count() + index);
      return;
    }
    if (std::ranges::any_of(grouping.keys, is_matching_key)) return;
    if (expression.kind == ExpressionKind::kColumn && !is_grouped_by_key_) {
      throw_error(sqlstate::kGroupingError,
                  "column \"{}.{}\" must appear in the GROUP BY clause or be used in an aggregate function",
                  table_->name, table_->columns[expression.integer].name);
    }
    for (Expression& argument : expression.arguments) extract_aggregates(grouping, argument);
  }

  [[nodiscard]] RequestedOrder get_requested_order() const {
    RequestedOrder order;
    if (!select_.grouping) {
      for (const SortKey& key : select_.sort_keys)
        order.keys.emplace_back(&select_.targets[key.target_index], key.order);
      order.stops_early = select_.limit.kind != ExpressionKind::kNull;
      return order;
    }
    const Grouping& grouping = *select_.grouping;
    if (!grouping.keys.empty() || grouping.aggregates.size() != 1) return order;
    const auto function = static_cast<AggregateFunction>(grouping.aggregates[0].integer);
    if (function != AggregateFunction::kMinimum && function != AggregateFunction::kMaximum) return order;
    order.keys.emplace_back(grouping.aggregates[0].arguments.data(),
                            SortOrder{function == AggregateFunction::kMaximum});
    order.stops_early = order.ignores_nulls = true;
    return order;
  }

  void plan_source() {
    if (!planner_.plan_row_source(select_.source, get_requested_order())) return;
    if (select_.grouping) {
      select_.grouping->needs_first_row_only = true;
    } else {
      select_.sort_keys.clear();
    }
  }

  void choose_decoded_columns() {
    std::vector<bool> is_used(get_column_count());
    visit_row_expressions(
        [&is_used](const Expression& expression) { mark_used_columns(expression, is_used); });
    if (select_.source.filter) mark_used_columns(*select_.source.filter, is_used);
    select_.source.reads_key = false;
    select_.source.value_column_count = 0;
    for (size_t index = 0; index < is_used.size(); ++index) {
      if (!is_used[index]) continue;
      if (table_->columns[index].is_in_value) {
        select_.source.value_column_count = index + 1;
      } else {
        select_.source.reads_key = true;
      }
    }
  }

  Planner& planner_;
  Binder& binder_;
  const Table* table_ = nullptr;
  SelectPlan select_;
  std::vector<NamedExpression> targets_;
  size_t result_count_ = 0;
  std::vector<size_t> key_target_indexes_;  // For each key of GROUP BY.
  bool is_grouped_by_key_ = false;
};

}  // namespace

void plan_select(Planner& planner, const PgQuery__SelectStmt& node) {
  if (is_system_query(node)) return plan_system_query(planner, node);
  planner.body.operation = SelectPlanner(planner).plan_statement(node);
}

void plan_table_scan(Planner& planner, std::span<const size_t> columns) {
  std::vector<NamedExpression> targets;
  for (const size_t index : columns) {
    const Column& column = planner.body.table->columns[index];
    targets.push_back({column.name, make_reference(ExpressionKind::kColumn, column.type, index)});
  }
  planner.body.operation = SelectPlan{.targets = planner.set_result_columns(std::move(targets))};
  planner.finish_binding();
}

}  // namespace redoguard::sql
