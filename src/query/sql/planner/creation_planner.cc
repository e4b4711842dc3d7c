// CREATE TABLE AS and SELECT INTO.

#include <algorithm>

#include "query/sql/catalog/definition_editor.h"
#include "query/sql/planner/planner.h"

namespace redoguard::sql {
namespace {

void plan_created_table(Planner& planner, const PgQuery__IntoClause& into, const PgQuery__SelectStmt& query,
                        bool is_conditional) {
  require_only_fields(into.base, {"rel", "col_names", "options", "skip_data"});
  check_storage_parameters({into.options, into.n_options});
  if (planner.body.explain_mode != ExplainMode::kNone) throw_unsupported("EXPLAIN of SELECT INTO");
  CreatedTable table{get_relation_name(*into.rel), {}, is_conditional, into.skip_data != 0};
  plan_select(planner, query);
  if (std::ranges::count(planner.body.result_domains, DomainName(make_domain_array_name())) > 0)
    throw_unsupported("a column with an array of a domain, without a cast to the array of its base type,");
  Plan& plan = planner.plan;
  table.columns = std::exchange(plan.columns, {});
  if (into.n_col_names > table.columns.size())
    throw_error(sqlstate::kSyntaxError, "too many column names were specified");
  for (size_t index = 0; index < into.n_col_names; ++index)
    table.columns[index].name = get_string(*into.col_names[index]);
  planner.body.created_table = std::move(table);
  planner.body.search_path_prefix = planner.binder.search_path_prefix;
  plan.kind = StatementKind::kCreateTable;
  plan.reads_table = true;
  plan.returns_rows = plan.is_simple = false;
}

}  // namespace

void plan_table_creation(Planner& planner, const Node& node) {
  if (has_locking_clause(node)) throw_unsupported("a locking clause in CREATE TABLE AS or SELECT INTO");
  if (node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT) {
    PgQuery__SelectStmt query = *node.select_stmt;
    query.into_clause = nullptr;
    return plan_created_table(planner, *node.select_stmt->into_clause, query, false);
  }
  const PgQuery__CreateTableAsStmt& creation = *node.create_table_as_stmt;
  if (creation.query->node_case != PG_QUERY__NODE__NODE_SELECT_STMT)
    throw_unsupported("CREATE TABLE AS EXECUTE");
  plan_created_table(planner, *creation.into, *creation.query->select_stmt, creation.if_not_exists != 0);
}

}  // namespace redoguard::sql
