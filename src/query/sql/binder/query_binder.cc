// The part of QueryBinder that handles the clauses of SELECT.

#include "query/sql/binder/query_binder.h"

#include <algorithm>

namespace redoguard::sql {
namespace {

// These bound the stack of the binder and the depth of a plan.
constexpr size_t kMaxConstructCount = 2000;
constexpr size_t kMaxConstructDepth = 256;
constexpr size_t kScopeDepth = 3;

bool is_same_target(const Expression& left, const Expression& right) {
  return left.type == right.type && are_equivalent(left, right);
}

// Until finish_query, a key has the index of its target in place of a register.
SortKey make_target_key(size_t index, SortOrder order = {}) {
  return {make_reference(ExpressionKind::kColumn, {}, index), order};
}

bool contains_target(std::span<const SortKey> keys, int64_t index) {
  return std::ranges::any_of(keys, [index](const SortKey& key) { return key.value.integer == index; });
}

std::optional<size_t> find_result_by_name(const Query& query, std::string_view name,
                                          std::string_view clause) {
  std::optional<size_t> found;
  for (size_t index = 0; index < query.names.size(); ++index) {
    if (query.names[index] != name) continue;
    if (found && !is_same_target(query.targets[*found], query.targets[index]))
      throw_error(sqlstate::kAmbiguousColumn, "{} \"{}\" is ambiguous", clause, name);
    found = found.value_or(index);
  }
  return found;
}

void check_lockable(const Query& query) {
  if (query.grouping) throw_unsupported("FOR UPDATE with grouping or aggregates");
  if (!query.distinct_keys.empty()) throw_unsupported("FOR UPDATE with DISTINCT");
  if (!query.windows.empty()) throw_unsupported("FOR UPDATE with window functions");
  if (!query.set_functions.empty()) throw_unsupported("FOR UPDATE with set-returning functions");
}

// `visit_source` also gets whether an outer join can replace the source by NULLs.
void visit_leaf_sources(std::span<Source> sources, bool is_nullable,
                        absl::FunctionRef<void(Source&, bool)> visit_source) {
  for (Source& source : sources) {
    if (source.kind != SourceKind::kJoin) {
      visit_source(source, is_nullable);
      continue;
    }
    const std::span sides(source.joined_sources);
    visit_leaf_sources(sides.first(1), is_nullable || source.join_kind == JoinKind::kFull, visit_source);
    visit_leaf_sources(sides.last(1), is_nullable || source.join_kind != JoinKind::kInner, visit_source);
  }
}

}  // namespace

QueryBinder::Scope::Scope(QueryBinder& binder, Query& query)
    : binder_(binder),
      query_(query),
      parent_(binder.scope_),
      outer_clause_(binder.clause_),
      start_(binder.get_position()) {
  binder.enter_construct(kScopeDepth);
  binder.scope_ = this;
}

QueryBinder::Scope::~Scope() {
  binder_.scope_ = parent_;
  binder_.clause_ = outer_clause_;
  binder_.construct_depth_ -= kScopeDepth;
}

void QueryBinder::enter_construct(size_t depth) {
  add_bound_size(sizeof(Query));
  construct_depth_ += depth;
  if (++construct_count_ <= kMaxConstructCount && construct_depth_ <= kMaxConstructDepth) return;
  throw_error(sqlstate::kStatementTooComplex,
              "statement has too many subqueries and relations: count={} limit={} depth={} depth_limit={}",
              construct_count_, kMaxConstructCount, construct_depth_, kMaxConstructDepth);
}

RegisterRange QueryBinder::allocate_registers(size_t count) {
  add_bound_size(count * sizeof(Value));
  register_count_ += count;
  return {register_count_ - count, register_count_};
}

RegisterSet QueryBinder::list_outer_registers(Position start) const {
  add_current_cost(references_.size() - start.reference_count);
  RegisterSet registers;
  for (const size_t index : std::span(references_).subspan(start.reference_count)) {
    if (index < start.register_count) registers.insert(index);
  }
  return registers;
}

Expression QueryBinder::bind_in_clause(const Node& node, std::string_view clause, AllowedFunctions allowed) {
  const AllowedFunctions outer_allowed = std::exchange(scope_->allowed_, allowed);
  const std::string_view outer_clause = std::exchange(clause_, clause);
  Expression expression = bind_typed_node(node);
  clause_ = outer_clause;
  scope_->allowed_ = outer_allowed;
  return expression;
}

// The clauses are bound in PostgreSQL's order, which decides parameter types and which error is reported.
Query QueryBinder::bind_query(const PgQuery__SelectStmt& node, VisibleWithItem* recursive_item) {
  require_only_fields(node.base, {"with_clause", "op", "all", "larg", "rarg", "values_lists",
                                  "distinct_clause", "target_list", "from_clause", "where_clause",
                                  "group_clause", "having_clause", "window_clause", "sort_clause",
                                  "limit_offset", "limit_count", "limit_option", "locking_clause"});
  Query query;
  Scope scope(*this, query);
  scope.window_clause_ = {node.window_clause, node.n_window_clause};
  bind_with_clause(node.with_clause);
  if (node.larg != nullptr || node.n_values_lists > 0) {
    if (node.n_locking_clause > 0) throw_unsupported("FOR UPDATE with VALUES, UNION, INTERSECT or EXCEPT");
    const Position start = get_position();
    Source& source = query.sources.emplace_back();
    if (node.larg != nullptr) {
      bind_set_operation(node, recursive_item, source);
    } else {
      bind_values({node.values_lists, node.n_values_lists}, source);
    }
    finish_source(source, start);
    set_targets(scope.relations_.back().columns);
  } else {
    bind_from_clause({node.from_clause, node.n_from_clause});
    scope.allowed_ = {true, true, true};
    set_targets(bind_targets({node.target_list, node.n_target_list}, "SELECT"));
    scope.allowed_ = {};
  }
  if (node.where_clause != nullptr) query.filter = bind_condition(*node.where_clause, "WHERE");
  if (node.having_clause != nullptr) {
    if (!query.grouping) query.grouping.emplace();
    query.group_filter =
        coerce_argument(lower_expression(bind_in_clause(*node.having_clause, "HAVING", {true, false, false})),
                        TypeId::kBoolean, "HAVING");
  }
  bind_order_clause(node);
  bind_group_clause({node.group_clause, node.n_group_clause});
  bind_distinct_clause({node.distinct_clause, node.n_distinct_clause});
  query.offset = bind_row_count(node.limit_offset, "OFFSET");
  query.limit = bind_row_count(node.limit_count, "LIMIT");
  query.includes_ties = node.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES;
  for (const Node* clause : NodeList(node.locking_clause, node.n_locking_clause))
    bind_locking_clause(*clause->locking_clause);
  if (query.grouping) finish_grouping();
  finish_query();
  return query;
}

void QueryBinder::finish_query() {
  Query& query = scope_->query_;
  query.outputs = allocate_registers(query.targets.size());
  for (std::vector<SortKey>* keys : {&query.sort_keys, &query.distinct_keys}) {
    for (SortKey& key : *keys) key.value = query.make_output(key.value.integer);
  }
  query.registers = {scope_->start_.register_count, register_count_};
  query.outer_registers = list_outer_registers(scope_->start_);
  query.is_volatile = volatile_count_ > scope_->start_.volatile_count;
}

Expression QueryBinder::convert_output(Query& query, size_t index,
                                       absl::FunctionRef<Expression(Expression)> convert) {
  if (!is_untyped(query.targets[index].type.id)) return convert(query.make_output(index));
  query.targets[index] = convert(std::move(query.targets[index]));
  return query.make_output(index);
}

void QueryBinder::append_star(const PgQuery__ColumnRef& star, std::vector<NamedExpression>& targets) {
  std::span<const VisibleRelation> relations = scope_->relations_;
  if (star.n_fields > 1) {
    const std::string_view name = get_string(*star.fields[star.n_fields - 2]);
    if (std::optional<WholeRow> row = star.n_fields == 2 ? find_whole_row(name) : std::nullopt) {
      std::ranges::move(row->fields, std::back_inserter(targets));
      return;
    }
    relations = {find_relation({star.fields, star.n_fields - 1}), 1};
    if (relations.data() == nullptr)
      throw_error(sqlstate::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name);
  } else if (relations.empty()) {
    throw_error(sqlstate::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  for (const VisibleRelation& relation : relations) {
    if (relation.needs_qualifier && star.n_fields == 1) continue;
    for (const NamedExpression& column : relation.columns) {
      if (!column.is_hidden)
        targets.push_back({column.name, use_column(column.expression), false, column.domain});
    }
  }
}

std::vector<NamedExpression> QueryBinder::bind_targets(NodeList targets, std::string_view clause) {
  std::vector<NamedExpression> results;
  for (const Node* node : targets) {
    const PgQuery__ResTarget& target = *node->res_target;
    require_only_fields(target.base, {"name", "val"});
    if (is_star(*target.val)) {
      append_star(*target.val->column_ref, results);
    } else {
      Expression expression = bind_in_clause(*target.val, clause, scope_->allowed_);
      // Only the binding of a subquery tells what its star stands for.
      const bool is_scalar_subquery = is_subquery(expression) &&
                                      target.val->node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
                                      subqueries[expression.integer].test.kind == SubqueryKind::kScalar;
      std::string name = *target.name != '\0' ? target.name
                         : is_scalar_subquery ? subqueries[expression.integer].query.names[0]
                                              : derive_column_name(*target.val);
      results.push_back({std::move(name), std::move(expression), false, find_domain(*target.val)});
    }
    check_target_count(results.size());
  }
  return results;
}

void QueryBinder::set_targets(std::vector<NamedExpression> targets) {
  for (NamedExpression& target : targets) {
    scope_->query_.names.push_back(std::move(target.name));
    scope_->query_.domains.push_back(std::move(target.domain));
    scope_->query_.targets.push_back(std::move(target.expression));
  }
}

size_t QueryBinder::resolve_target(const Node& node, std::string_view clause) {
  Query& query = scope_->query_;
  const bool is_grouping = clause == "GROUP BY";
  std::optional<size_t> index;
  if (node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF && node.column_ref->n_fields == 1) {
    const std::string_view name = get_string(*node.column_ref->fields[0]);
    if (!is_grouping || find_column(scope_->relations_, name) == nullptr)
      index = find_result_by_name(query, name, clause);
  } else if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
    const PgQuery__Integer* position = find_integer_literal(node);
    if (position == nullptr) throw_error(sqlstate::kSyntaxError, "non-integer constant in {}", clause);
    if (position->ival < 1 || std::cmp_greater(position->ival, query.names.size())) {
      throw_error(sqlstate::kInvalidColumnReference, "{} position {} is not in select list", clause,
                  position->ival);
    }
    index = position->ival - 1;
  }
  if (!index) {
    Expression expression = bind_in_clause(node, clause, {!is_grouping, !is_grouping, true});
    index =
        std::ranges::find_if(query.targets,
                             [&](const Expression& target) {
                               return !is_untyped(expression.type.id) && is_same_target(target, expression);
                             }) -
        query.targets.begin();
    if (*index == query.targets.size()) query.targets.push_back(std::move(expression));
    check_target_count(query.targets.size());
  }
  resolve_untyped(query.targets[*index]);
  return *index;
}

void QueryBinder::bind_order_clause(const PgQuery__SelectStmt& node) {
  Query& query = scope_->query_;
  for (const Node* item : NodeList(node.sort_clause, node.n_sort_clause)) {
    const PgQuery__SortBy& sort = *item->sort_by;
    if (sort.n_use_op > 0) throw_unsupported("ORDER BY USING");
    const size_t index = resolve_target(*sort.node, "ORDER BY");
    if (node.larg != nullptr && index >= query.names.size())
      throw_unsupported("an expression in the ORDER BY of UNION, INTERSECT or EXCEPT");
    if (!contains_target(query.sort_keys, static_cast<int64_t>(index)))
      query.sort_keys.push_back(make_target_key(index, get_sort_order(sort.sortby_dir, sort.sortby_nulls)));
  }
}

void QueryBinder::bind_distinct_clause(NodeList items) {
  if (items.empty()) return;
  Query& query = scope_->query_;
  query.is_distinct_on = items[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET;
  if (!query.is_distinct_on) {
    for (size_t index = 0; index < query.names.size(); ++index) {
      resolve_untyped(query.targets[index]);
      query.distinct_keys.push_back(make_target_key(index));
    }
  } else {
    for (const Node* item : items)
      query.distinct_keys.push_back(make_target_key(resolve_target(*item, "DISTINCT ON")));
  }
  // ORDER BY may have another key only after all keys of DISTINCT ON.
  const auto other_key = std::ranges::find_if(query.sort_keys, [&](const SortKey& key) {
    return !contains_target(query.distinct_keys, key.value.integer);
  });
  if (other_key == query.sort_keys.end()) return;
  if (query.is_distinct_on && std::ranges::all_of(query.distinct_keys, [&](const SortKey& key) {
        return contains_target({query.sort_keys.begin(), other_key}, key.value.integer);
      }))
    return;
  throw SqlError(sqlstate::kInvalidColumnReference,
                 query.is_distinct_on
                     ? "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                     : "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
}

Expression QueryBinder::bind_row_count(const Node* node, std::string_view clause) {
  if (node == nullptr) return {};
  Expression count =
      coerce_argument(lower_expression(bind_in_clause(*node, clause, {})), TypeId::kBigint, clause);
  const RegisterSet registers = list_registers(count);
  if (registers.lower_bound(scope_->start_.register_count) != registers.end())
    throw_error(sqlstate::kInvalidColumnReference, "argument of {} must not contain variables", clause);
  return count;
}

void QueryBinder::bind_locking_clause(const PgQuery__LockingClause& node) {
  require_only_fields(node.base, {"strength", "locked_rels", "wait_policy"});
  Query& query = scope_->query_;
  check_lockable(query);
  const auto strength =
      static_cast<LockStrength>(node.strength - PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORKEYSHARE);
  const auto wait_policy =
      static_cast<LockWaitPolicy>(node.wait_policy - PG_QUERY__LOCK_WAIT_POLICY__LockWaitBlock);
  std::set<std::string_view> names;
  for (const Node* relation : NodeList(node.locked_rels, node.n_locked_rels)) {
    if (*relation->range_var->schemaname != '\0')
      throw_error(sqlstate::kSyntaxError, "FOR UPDATE must specify unqualified relation names");
    names.insert(relation->range_var->relname);
  }
  visit_leaf_sources(query.sources, false, [&](Source& source, bool is_nullable) {
    const std::string name(source.kind == SourceKind::kTable ? source.table->get_local_name() : source.name);
    if (node.n_locked_rels > 0 && names.erase(source.alias.empty() ? name : source.alias) == 0) return;
    if (source.kind != SourceKind::kTable && source.kind != SourceKind::kQueries) {
      if (node.n_locked_rels > 0) throw_unsupported("FOR UPDATE of a function or a WITH query");
      return;
    }
    if (is_nullable) throw_unsupported("FOR UPDATE of the nullable side of an outer join");
    lock_source(source, strength, wait_policy, query);
  });
  if (!names.empty()) {
    throw_error(sqlstate::kUndefinedTable, "relation \"{}\" in FOR UPDATE clause not found in FROM clause",
                *names.begin());
  }
}

void QueryBinder::lock_source(Source& source, LockStrength strength, LockWaitPolicy wait_policy,
                              Query& query) {
  if (source.row_key_register) {
    auto lock = std::ranges::find(query.locks, *source.row_key_register, &RowLock::row_key_register);
    if (lock == query.locks.end())
      lock = query.locks.insert(lock, {source.table, *source.row_key_register, strength, wait_policy});
    lock->strength = std::max(lock->strength, strength);
    lock->wait_policy = std::max(lock->wait_policy, wait_policy);
    access.add_table_use(*source.table, privilege::kUpdate, ColumnScope::kAnyColumn);
  }
  if (source.queries.size() > 1) throw_unsupported("FOR UPDATE with UNION, INTERSECT or EXCEPT");
  for (Query& inner : source.queries) {
    check_lockable(inner);
    // Without these clauses, only the rows that pass the conditions and the LIMIT of `query` are locked.
    const bool locks_own_rows = !inner.locks.empty() || inner.offset.kind != ExpressionKind::kNull ||
                                inner.limit.kind != ExpressionKind::kNull;
    visit_leaf_sources(inner.sources, false, [&](Source& leaf, bool /*is_nullable*/) {
      lock_source(leaf, strength, wait_policy, locks_own_rows ? inner : query);
    });
    for (const RowLock& lock : query.locks) {
      if (inner.registers.contains(lock.row_key_register))
        inner.outer_lock_registers.insert(lock.row_key_register);
    }
  }
}

}  // namespace redoguard::sql
