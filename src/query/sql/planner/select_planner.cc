#include "query/sql/planner/query_planner.h"

namespace redoguard::sql {
namespace {

void plan_statement_query(Planner& planner, Query& query) {
  planner.plan.returns_rows = true;
  for (size_t index = 0; index < query.names.size(); ++index)
    planner.plan.columns.push_back({query.names[index], query.targets[index].type});
  planner.finish_binding();
  planner.body.operation = plan_results(planner, query);
}

// Converts the results of `query` to types with a wire format. Its keys still need the original values.
Query convert_results(QueryBinder& binder, Query query) {
  std::vector<Expression> results;
  bool has_conversion = false;
  for (size_t index = 0; index < query.names.size(); ++index) {
    Expression& result = results.emplace_back(binder.convert_output(query, index, [&](Expression output) {
      binder.convert_result(index, output, query.domains[index]);
      return output;
    }));
    has_conversion |=
        result.kind != ExpressionKind::kColumn || result.type.id != query.targets[index].type.id;
  }
  if (!has_conversion) {
    for (size_t index = 0; index < results.size(); ++index) query.targets[index].type = results[index].type;
    return query;
  }
  Query outer{.names = query.names};
  Source& source = outer.sources.emplace_back(Source{.kind = SourceKind::kQueries, .rows = {results}});
  source.registers = source.columns = binder.allocate_registers(results.size());
  source.queries.push_back(std::move(query));
  for (size_t index = 0; index < results.size(); ++index)
    outer.targets.push_back(
        make_reference(ExpressionKind::kColumn, results[index].type, source.columns.begin + index));
  outer.outputs = binder.allocate_registers(results.size());
  outer.registers = {0, outer.outputs.end};
  return outer;
}

}  // namespace

void plan_select(Planner& planner, const PgQuery__SelectStmt& node) {
  Query query = planner.binder.bind_query(node);
  planner.body.result_domains = query.domains;
  query = convert_results(planner.binder, std::move(query));
  plan_statement_query(planner, query);
}

void plan_table_scan(Planner& planner, Source source, std::span<const size_t> columns) {
  Query query;
  const QueryBinder::Scope scope(planner.binder, query);
  planner.binder.add_table_source(source, source.table->name);
  planner.binder.access.add_table_use(*source.table, privilege::kSelect, ColumnScope::kOneColumn, columns);
  for (const size_t index : columns) {
    const Column& column = source.table->columns[index];
    query.names.push_back(column.name);
    query.targets.push_back(
        make_reference(ExpressionKind::kColumn, column.type, source.columns.begin + index));
  }
  query.sources.push_back(std::move(source));
  planner.binder.finish_query();
  plan_statement_query(planner, query);
}

}  // namespace redoguard::sql
