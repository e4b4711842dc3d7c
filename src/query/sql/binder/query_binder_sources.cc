// The part of QueryBinder that handles WITH, FROM, VALUES and set operations.

#include <algorithm>
#include <map>

#include "query/sql/binder/query_binder.h"
#include "query/sql/catalog/system_schema.h"

namespace redoguard::sql {
namespace {

bool names_relation(const PgQuery__SelectStmt& node, std::string_view name) {
  bool is_named = false;
  visit_nodes(node.base, [&](const Node& inner) {
    is_named |= inner.node_case == PG_QUERY__NODE__NODE_RANGE_VAR && *inner.range_var->schemaname == '\0' &&
                inner.range_var->relname == name;
  });
  return is_named;
}

// Its name takes precedence over that of the function and over an alias.
std::optional<std::string_view> find_output_parameter(std::string_view function_name) {
  if (function_name == "pg_partition_ancestors") return "relid";
  if (function_name.starts_with("json_array_elements") || function_name.starts_with("jsonb_array_elements"))
    return "value";
  return std::nullopt;
}

// The items of WITH RECURSIVE can read later ones, which must be bound first. Cycles keep their order.
std::vector<const PgQuery__CommonTableExpr*> sort_with_items(const PgQuery__WithClause& clause) {
  std::vector<const PgQuery__CommonTableExpr*> items;
  std::map<std::string_view, size_t> indexes;
  for (const Node* node : NodeList(clause.ctes, clause.n_ctes)) {
    indexes.emplace(node->common_table_expr->ctename, items.size());
    items.push_back(node->common_table_expr);
  }
  if (clause.recursive == 0) return items;
  std::vector<std::set<size_t>> dependencies(items.size());
  for (size_t index = 0; index < items.size(); ++index) {
    visit_nodes(items[index]->base, [&](const Node& node) {
      if (node.node_case != PG_QUERY__NODE__NODE_RANGE_VAR || *node.range_var->schemaname != '\0') return;
      const auto found = indexes.find(node.range_var->relname);
      if (found != indexes.end() && found->second != index) dependencies[index].insert(found->second);
    });
  }
  std::vector<const PgQuery__CommonTableExpr*> sorted_items;
  while (sorted_items.size() < items.size()) {
    add_current_cost(items.size());
    size_t index = 0;
    while (index < items.size() && (items[index] == nullptr || !dependencies[index].empty())) ++index;
    if (index == items.size())
      index = std::ranges::find_if(items, [](const auto* item) { return item != nullptr; }) - items.begin();
    sorted_items.push_back(std::exchange(items[index], nullptr));
    for (std::set<size_t>& remaining_indexes : dependencies) remaining_indexes.erase(index);
  }
  return sorted_items;
}

// Whether `branch` is a UNION like `node` and has no clause of its own.
bool is_same_union(const PgQuery__SelectStmt& node, const PgQuery__SelectStmt& branch) {
  return node.op == PG_QUERY__SET_OPERATION__SETOP_UNION && branch.op == node.op && branch.all == node.all &&
         branch.with_clause == nullptr && branch.n_sort_clause == 0 && branch.limit_offset == nullptr &&
         branch.limit_count == nullptr && branch.n_locking_clause == 0;
}

void set_item_columns(const Query& query, WithItem& item) {
  item.column_names = query.names;
  item.column_domains = query.domains;
  item.column_types.clear();
  for (size_t index = 0; index < query.names.size(); ++index)
    item.column_types.push_back(query.targets[index].type);
}

}  // namespace

void QueryBinder::bind_with_clause(const PgQuery__WithClause* clause) {
  if (clause == nullptr) return;
  // A recursive term keeps a pointer to its element.
  scope_->with_items_.reserve(clause->n_ctes);
  for (const PgQuery__CommonTableExpr* item : sort_with_items(*clause))
    bind_with_item(*item, clause->recursive != 0);
}

void QueryBinder::bind_with_item(const PgQuery__CommonTableExpr& node, bool is_recursive) {
  require_only_fields(node.base, {"ctename", "aliascolnames", "ctematerialized", "ctequery"});
  std::vector<VisibleWithItem>& visible_items = scope_->with_items_;
  if (std::ranges::any_of(visible_items,
                          [&](const VisibleWithItem& other) { return other.item->name == node.ctename; }))
    throw_error(sqlstate::kDuplicateAlias, "WITH query name \"{}\" specified more than once", node.ctename);
  WithItem& item = with_items.emplace_back(WithItem{
      .name = node.ctename,
      .aliases = get_strings({node.aliascolnames, node.n_aliascolnames}),
      .requires_materialization = node.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways ||
                                  has_locking_clause(*node.ctequery)});
  const bool is_select = node.ctequery->node_case == PG_QUERY__NODE__NODE_SELECT_STMT;
  is_recursive = is_recursive && is_select && names_relation(*node.ctequery->select_stmt, item.name);
  if (is_recursive) visible_items.push_back({.item = &item, .is_complete = false});
  if (is_select) {
    item.query = bind_query(*node.ctequery->select_stmt, is_recursive ? &visible_items.back() : nullptr);
    for (Expression& target : item.query->targets) resolve_untyped(target);
    set_item_columns(*item.query, item);
    item.reference_count = 0;
  } else {
    if (scope_->parent_ != nullptr) throw_unsupported("a WITH query that writes below the top level");
    host_.bind_with_write(*node.ctequery, item);
  }
  if (item.aliases.size() > item.column_names.size()) {
    throw_error(sqlstate::kInvalidColumnReference,
                "WITH query \"{}\" has {} columns available but {} columns specified", item.name,
                item.column_names.size(), item.aliases.size());
  }
  if (is_recursive) visible_items.pop_back();
  visible_items.push_back({.item = &item});
}

void QueryBinder::bind_from_clause(NodeList items) {
  for (const Node* item : items) {
    scope_->query_.sources.push_back(bind_source(*item));
    check_relation_names();
  }
}

void QueryBinder::check_relation_names() const {
  std::map<std::string_view, std::set<std::string_view>> schemas_by_name;
  for (const VisibleRelation& relation : scope_->relations_) {
    add_current_cost(WorkMeter::kRowCost);
    if (relation.name.empty()) continue;
    // Relations can share a name only if their schemas distinguish them.
    std::set<std::string_view>& schemas = schemas_by_name[relation.name];
    if (!schemas.insert(relation.schema).second || (schemas.size() > 1 && schemas.contains("")))
      throw_error(sqlstate::kDuplicateAlias, "table name \"{}\" specified more than once", relation.name);
  }
}

Source QueryBinder::bind_source(const Node& node) {
  enter_construct(1);
  const Position start = get_position();
  const size_t relation_index = scope_->relations_.size();
  Source source;
  const PgQuery__Alias* alias = nullptr;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      alias = node.range_var->alias;
      bind_relation(*node.range_var, source);
      break;
    case PG_QUERY__NODE__NODE_RANGE_SUBSELECT:
      alias = node.range_subselect->alias;
      bind_derived_table(*node.range_subselect, source);
      break;
    case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
      alias = node.range_function->alias;
      bind_function_source(*node.range_function, source);
      break;
    case PG_QUERY__NODE__NODE_JOIN_EXPR:
      alias = node.join_expr->alias;
      bind_join(*node.join_expr, source);
      break;
    default:
      throw_unsupported(describe_node(node));
  }
  if (alias != nullptr) {
    source.alias = alias->aliasname;
    apply_alias(*alias, relation_index);
  }
  if (node.node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION)
    scope_->relations_.back().is_scalar = scope_->relations_.back().columns.size() == 1;
  finish_source(source, start);
  --construct_depth_;
  return source;
}

void QueryBinder::finish_source(Source& source, Position start) {
  source.registers = {start.register_count, register_count_};
  source.outer_registers = list_outer_registers(start);
  source.is_volatile = volatile_count_ > start.volatile_count;
}

void QueryBinder::add_columns(Source& source, std::span<const std::string> names, std::span<const Type> types,
                              std::span<const DomainName> domains) {
  source.columns = allocate_registers(names.size());
  VisibleRelation& relation = scope_->relations_.emplace_back(VisibleRelation{source.name});
  for (size_t position = 0; position < names.size(); ++position) {
    const size_t index = source.columns.begin + position;
    add_bound_size(sizeof(NamedExpression) + sizeof(RegisterOrigin));
    relation.columns.push_back({names[position],
                                make_reference(ExpressionKind::kColumn, types[position], index), false,
                                position < domains.size() ? domains[position] : std::nullopt});
    origins_[index] = {types[position].id, source.name + (source.name.empty() ? "" : ".") + names[position]};
  }
}

// Replaces the relations from `first_relation_index` on by one.
void QueryBinder::apply_alias(const PgQuery__Alias& alias, size_t first_relation_index) {
  std::vector<VisibleRelation>& relations = scope_->relations_;
  VisibleRelation renamed{alias.aliasname};
  for (VisibleRelation& relation : std::span(relations).subspan(first_relation_index)) {
    if (!relation.needs_qualifier) std::ranges::move(relation.columns, std::back_inserter(renamed.columns));
  }
  if (alias.n_colnames > renamed.columns.size()) {
    throw_error(sqlstate::kInvalidColumnReference,
                "table \"{}\" has {} columns available but {} columns specified", renamed.name,
                renamed.columns.size(), alias.n_colnames);
  }
  for (size_t index = 0; index < alias.n_colnames; ++index)
    renamed.columns[index].name = get_string(*alias.colnames[index]);
  relations.resize(first_relation_index);
  relations.push_back(std::move(renamed));
}

void QueryBinder::add_table_source(Source& source, std::string name) {
  const Position start = get_position();
  source.kind = SourceKind::kTable;
  source.name = source.table->name;
  std::vector<std::string> names;
  std::vector<Type> types;
  std::vector<DomainName> domains;
  for (const Column& column : source.table->columns) {
    names.push_back(column.name);
    types.push_back(column.type);
    domains.push_back(column.domain);
  }
  add_columns(source, names, types, domains);
  if (!source.table->is_replication_view)
    access.add_source(make_securable(*source.table), source.columns.begin, std::move(names));
  VisibleRelation& relation = scope_->relations_.back();
  if (name == source.table->get_local_name()) relation.schema = source.table->schema;
  relation.name = std::move(name);
  for (const size_t index : source.table->key_columns)
    source.key_registers.push_back(source.columns.begin + index);
  if (!source.table->is_replication_view) source.row_key_register = allocate_registers(1).begin;
  finish_source(source, start);
}

void QueryBinder::bind_relation(const PgQuery__RangeVar& node, Source& source) {
  source.name = node.relname;
  for (Scope* scope = scope_; scope != nullptr && *node.schemaname == '\0'; scope = scope->parent_) {
    for (VisibleWithItem& visible : scope->with_items_) {
      if (visible.item->name == source.name) return bind_with_reference(visible, source);
    }
  }
  if (is_system_relation(node)) return bind_system_relation(node, source);
  bind_stored_relation(node, source);
}

void QueryBinder::bind_with_reference(VisibleWithItem& visible, Source& source) {
  WithItem& item = *visible.item;
  ++item.reference_count;
  if (!visible.is_complete) {
    if (!visible.working_table_id || item.reference_count > 1) {
      throw_error(sqlstate::kInvalidRecursion,
                  "recursive reference to query \"{}\" must appear once, in the second branch of its UNION",
                  item.name);
    }
    source.kind = SourceKind::kWorkingTable;
    source.working_table_id = visible.working_table_id;
    references_.push_back(*visible.working_table_id);
  } else {
    if (!item.returns_rows)
      throw_unsupported(fmt::format("reading the WITH query {} without RETURNING", item.name));
    source.kind = SourceKind::kWithItem;
    source.with_item = &item;
    if (item.query)
      references_.insert(references_.end(), item.query->outer_registers.begin(),
                         item.query->outer_registers.end());
  }
  std::vector<std::string> names = item.column_names;
  std::copy_n(item.aliases.begin(), std::min(item.aliases.size(), names.size()), names.begin());
  add_columns(source, names, item.column_types, item.column_domains);
}

void QueryBinder::bind_system_relation(const PgQuery__RangeVar& node, Source& source) {
  require_only_fields(node.base, {"schemaname", "relname", "inh", "relpersistence", "alias"});
  const std::string_view schema = node.schemaname;
  source.kind = SourceKind::kSystemRelation;
  source.relation = find_system_relation(schema, source.name);
  if (source.relation == nullptr)
    throw_unsupported(fmt::format("the relation {}{}{}", schema, schema.empty() ? "" : ".", source.name));
  const std::vector<SystemColumn> columns = list_columns(*source.relation);
  std::vector<std::string> names;
  std::vector<Type> types;
  for (const SystemColumn& column : columns) {
    names.emplace_back(column.name);
    types.push_back(column.type);
  }
  add_columns(source, names, types);
  for (size_t index = source.columns.begin; const SystemColumn& column : columns) {
    if (column.is_in_key) source.key_registers.push_back(index);
    ++index;
  }
  scope_->relations_.back().schema = schema.empty() ? kCatalogNamespace.name : schema;
  scope_->relations_.back().columns.back().is_hidden = names.back() == kTableOidColumn;
}

void QueryBinder::bind_derived_table(const PgQuery__RangeSubselect& node, Source& source) {
  const size_t hidden_count =
      std::exchange(scope_->hidden_relation_count_, node.lateral != 0 ? 0 : scope_->relations_.size());
  source.queries.push_back(bind_query(*node.subquery->select_stmt));
  scope_->hidden_relation_count_ = hidden_count;
  add_query_columns(source);
}

void QueryBinder::add_query_columns(Source& source) {
  source.kind = SourceKind::kQueries;
  Query& query = source.queries[0];
  std::vector<Type> types;
  std::vector<Expression>& row = source.rows.emplace_back();
  for (size_t index = 0; index < query.names.size(); ++index) {
    resolve_untyped(query.targets[index]);
    types.push_back(row.emplace_back(query.make_output(index)).type);
  }
  add_columns(source, query.names, types, query.domains);
}

void QueryBinder::bind_function_source(const PgQuery__RangeFunction& node, Source& source) {
  require_only_fields(node.base, {"lateral", "ordinality", "is_rowsfrom", "functions", "alias"});
  source.kind = SourceKind::kFunctions;
  source.name = derive_column_name(*node.functions[0]->list->items[0]);
  if (bind_stored_source(node, source)) return;
  std::vector<Expression>& row = source.rows.emplace_back();
  std::vector<std::string> names;
  // The select list, which is bound later, has its own set functions.
  std::vector<SetFunction>& functions = scope_->query_.set_functions;
  const auto add_column = [&](const Node& value, const Node& call) {
    resolve_untyped(row.emplace_back(bind_in_clause(value, "functions in FROM", {false, false, true})));
    const std::string name = derive_column_name(call);
    names.emplace_back(find_output_parameter(name).value_or(name));
  };
  for (const Node* item : NodeList(node.functions, node.n_functions)) {
    const Node& call = *item->list->items[0];
    if (item->list->items[1]->node_case != PG_QUERY__NODE__NODE__NOT_SET)
      throw_unsupported("a column definition list");
    if (call.node_case != PG_QUERY__NODE__NODE_FUNC_CALL || call.func_call->n_args < 2 ||
        derive_column_name(call) != "unnest") {
      add_column(call, call);
      continue;
    }
    for (size_t index = 0; index < call.func_call->n_args; ++index) {
      PgQuery__FuncCall single_call = *call.func_call;
      single_call.args += index;
      single_call.n_args = 1;
      Node single_node = call;
      single_node.func_call = &single_call;
      add_column(single_node, call);
    }
  }
  source.functions = std::exchange(functions, {});
  if (names.size() == 1 && names[0] == "pg_options_to_table") {
    row.push_back(call_function("_pg_option_value", make_list(copy_expression(row[0]))));
    row[0] = call_function("_pg_option_name", make_list(std::move(row[0])));
    names = {"option_name", "option_value"};
  }
  if (names.size() == 1 && node.alias != nullptr && !find_output_parameter(source.name))
    names[0] = node.alias->aliasname;
  if (node.ordinality != 0) {
    names.emplace_back("ordinality");
    if (!source.functions.empty()) source.ordinality_register = allocate_registers(1).begin;
    row.push_back(source.ordinality_register
                      ? reference_register({TypeId::kBigint}, *source.ordinality_register)
                      : make_constant({TypeId::kBigint}, Value::make_integer(1)));
  }
  std::vector<Type> types;
  std::ranges::transform(row, std::back_inserter(types), &Expression::type);
  add_columns(source, names, types);
}

void QueryBinder::bind_join(const PgQuery__JoinExpr& node, Source& source) {
  require_only_fields(node.base,
                      {"jointype", "is_natural", "larg", "rarg", "quals", "using_clause", "alias"});
  source.kind = SourceKind::kJoin;
  std::vector<Source>& sides = source.joined_sources;
  const size_t left_index = scope_->relations_.size();
  sides.push_back(bind_source(*node.larg));
  const size_t right_index = scope_->relations_.size();
  sides.push_back(bind_source(*node.rarg));
  if (node.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL) {
    source.join_kind = JoinKind::kFull;
  } else if (node.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER) {
    source.join_kind = JoinKind::kLeft;
  }
  const bool is_right = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT;
  if ((is_right || source.join_kind == JoinKind::kFull) &&
      sides[1].outer_registers.lower_bound(sides[0].registers.begin) != sides[1].outer_registers.end()) {
    throw_error(sqlstate::kInvalidColumnReference,
                "a LATERAL reference requires an INNER JOIN or a LEFT JOIN");
  }
  if (node.is_natural != 0 || node.n_using_clause > 0)
    merge_join_columns(node, left_index, right_index, source);
  if (node.quals != nullptr) {
    const size_t hidden_count = std::exchange(scope_->hidden_relation_count_, left_index);
    source.condition = bind_condition(*node.quals, "JOIN/ON");
    scope_->hidden_relation_count_ = hidden_count;
  }
  if (is_right) std::ranges::reverse(sides);
}

void QueryBinder::bind_merge_join(const PgQuery__MergeStmt& node, Source target, std::string target_name,
                                  JoinKind kind) {
  const Position start = get_position();
  Source join{.kind = SourceKind::kJoin, .join_kind = kind};
  join.joined_sources.push_back(bind_source(*node.source_relation));
  add_table_source(target, std::move(target_name));
  join.joined_sources.push_back(std::move(target));
  check_relation_names();
  join.condition = bind_condition(*node.join_condition, "JOIN/ON");
  finish_source(join, start);
  scope_->query_.sources.push_back(std::move(join));
}

// For USING and NATURAL. A star lists the merged columns first.
void QueryBinder::merge_join_columns(const PgQuery__JoinExpr& node, size_t left_index, size_t right_index,
                                     Source& source) {
  const std::span relations = std::span(scope_->relations_).subspan(left_index);
  const std::span left_side = relations.first(right_index - left_index);
  const std::span right_side = relations.subspan(left_side.size());
  std::vector<std::string> names = get_strings({node.using_clause, node.n_using_clause});
  for (const VisibleRelation& relation : left_side) {
    if (node.is_natural == 0 || relation.needs_qualifier) continue;
    for (const NamedExpression& column : relation.columns) {
      if (!column.is_hidden && find_column(right_side, column.name) != nullptr) names.push_back(column.name);
    }
  }
  VisibleRelation merged;
  std::set<const NamedExpression*> merged_columns;
  for (const std::string& name : names) {
    const std::array columns{find_column(left_side, name), find_column(right_side, name)};
    if (columns[0] == nullptr || columns[1] == nullptr) {
      throw_error(sqlstate::kUndefinedColumn,
                  "column \"{}\" specified in USING clause does not exist in {} table", name,
                  columns[0] == nullptr ? "left" : "right");
    }
    if (!merged_columns.insert(columns[0]).second)
      throw_error(sqlstate::kDuplicateColumn, "column name \"{}\" appears more than once in USING clause",
                  name);
    merged_columns.insert(columns[1]);
    std::vector<Expression> values =
        make_list(use_column(columns[0]->expression), use_column(columns[1]->expression));
    const Type type = unify_column(values, "JOIN/USING");
    add_conjunct(make_operator("=", lower_expression(use_column(columns[0]->expression)),
                               lower_expression(use_column(columns[1]->expression))),
                 source.condition);
    // An inner join prefers the side that needs no conversion.
    const bool uses_right_side = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT ||
                                 (node.jointype == PG_QUERY__JOIN_TYPE__JOIN_INNER &&
                                  columns[0]->expression.type != type && columns[1]->expression.type == type);
    Expression value = source.join_kind == JoinKind::kFull
                           ? make_operation(ExpressionKind::kCoalesce, type, std::move(values), type.id)
                           : std::move(values[uses_right_side ? 1 : 0]);
    value.type = type;
    merged.columns.push_back(
        {name, std::move(value), false, merge_domains(columns[0]->domain, columns[1]->domain)});
  }
  for (VisibleRelation& relation : relations) {
    if (std::exchange(relation.needs_qualifier, true)) continue;
    for (const NamedExpression& column : relation.columns) {
      if (!column.is_hidden && !merged_columns.contains(&column))
        merged.columns.push_back({column.name, copy_expression(column.expression), false, column.domain});
    }
  }
  scope_->relations_.push_back(std::move(merged));
}

Type QueryBinder::unify_column(std::span<Expression> values, std::string_view construct) {
  std::vector<TypeId> types;
  for (const Expression& value : values) types.push_back(value.type.id);
  const std::optional<TypeId> catalog_type = select_catalog_type(std::move(types));
  for (Expression& value : values) {
    value = catalog_type ? convert_expression(std::move(value), {*catalog_type}, CastContext::kExplicit)
                         : lower_expression(std::move(value));
  }
  return catalog_type ? Type{*catalog_type} : unify_types(values, construct);
}

void QueryBinder::bind_values(NodeList rows, Source& source) {
  const size_t column_count = rows[0]->list->n_items;
  check_target_count(column_count);
  std::vector<std::vector<Expression>> columns(column_count);
  std::vector<DomainName> domains(column_count);
  for (const Node* row : rows) {
    if (row->list->n_items != column_count)
      throw_error(sqlstate::kSyntaxError, "VALUES lists must all be the same length");
    for (size_t index = 0; index < column_count; ++index) {
      columns[index].push_back(bind_in_clause(*row->list->items[index], "VALUES", {}));
      const DomainName domain = find_domain(*row->list->items[index]);
      domains[index] = row == rows[0] ? domain : merge_domains(domains[index], domain);
    }
  }
  source.rows.resize(rows.size());
  std::vector<std::string> names;
  std::vector<Type> types;
  for (std::vector<Expression>& values : columns) {
    types.push_back(unify_column(values, "VALUES"));
    names.push_back(fmt::format("column{}", types.size()));
    for (size_t index = 0; index < rows.size(); ++index)
      source.rows[index].push_back(std::move(values[index]));
  }
  add_columns(source, names, types, domains);
}

void QueryBinder::bind_set_operation(const PgQuery__SelectStmt& node, VisibleWithItem* recursive_item,
                                     Source& source) {
  constexpr std::array<std::string_view, 3> kNames{"UNION", "INTERSECT", "EXCEPT"};
  source.kind = SourceKind::kQueries;
  source.set_operator = static_cast<SetOperator>(node.op - PG_QUERY__SET_OPERATION__SETOP_UNION);
  source.keeps_duplicates = node.all != 0;
  const std::string_view construct = kNames.at(static_cast<size_t>(source.set_operator));
  if (source.set_operator != SetOperator::kUnion) recursive_item = nullptr;
  std::deque<const PgQuery__SelectStmt*> branches{node.larg, node.rarg};
  while (recursive_item == nullptr && is_same_union(node, *branches.front())) {
    const PgQuery__SelectStmt* left = branches.front()->larg;
    branches.front() = branches.front()->rarg;
    branches.push_front(left);
  }
  for (const PgQuery__SelectStmt* branch : branches) {
    if (branch->n_locking_clause > 0) throw_unsupported("FOR UPDATE with UNION, INTERSECT or EXCEPT");
    if (recursive_item != nullptr && branch == branches.back()) {
      for (Expression& target : source.queries[0].targets) resolve_untyped(target);
      set_item_columns(source.queries[0], *recursive_item->item);
      recursive_item->working_table_id = allocate_registers(1).begin;
    }
    source.queries.push_back(bind_query(*branch));
    if (source.queries.back().names.size() != source.queries[0].names.size())
      throw_error(sqlstate::kSyntaxError, "each {} query must have the same number of columns", construct);
  }
  if (recursive_item != nullptr && recursive_item->item->reference_count > 0) {
    source.working_table_id = std::exchange(recursive_item->working_table_id, std::nullopt);
    if (node.n_sort_clause > 0 || node.limit_count != nullptr || node.limit_offset != nullptr)
      throw_unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    if (const auto& grouping = source.queries[1].grouping; grouping && !grouping->aggregates.empty())
      throw_error(sqlstate::kInvalidRecursion,
                  "aggregate functions are not allowed in a recursive query's recursive term");
  }
  source.rows.resize(branches.size());
  std::vector<Type> types;
  std::vector<DomainName> domains = source.queries[0].domains;
  for (size_t column = 0; column < source.queries[0].names.size(); ++column) {
    for (const Query& query : source.queries)
      domains[column] = merge_domains(domains[column], query.domains[column]);
    std::vector<Expression> values;
    values.reserve(source.queries.size());
    for (Query& query : source.queries)
      values.push_back(is_untyped(query.targets[column].type.id) ? query.targets[column]
                                                                 : query.make_output(column));
    const Type type = types.emplace_back(unify_column(values, construct));
    if (const Type first_type = source.queries[0].targets[column].type;
        source.working_table_id &&
        (get_base_type(type.id) != get_base_type(first_type.id) || type.modifier != first_type.modifier)) {
      throw_error(sqlstate::kDatatypeMismatch,
                  "recursive query \"{}\" column {} has type {} in non-recursive term but type {} overall",
                  recursive_item->item->name, column + 1, format_type(first_type), format_type(type));
    }
    for (size_t index = 0; index < values.size(); ++index) {
      source.rows[index].push_back(
          convert_output(source.queries[index], column,
                         [&](const Expression& /*output*/) { return std::move(values[index]); }));
    }
  }
  add_columns(source, source.queries[0].names, types, domains);
}

}  // namespace redoguard::sql
