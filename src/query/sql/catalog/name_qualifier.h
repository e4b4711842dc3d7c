#pragma once

// Rewrites stored SQL text, whose names and literals have the meanings of its creation, for a reader with
// another search path and time zone. Functions throw SqlError.

#include "query/sql/binder/stored_expression.h"
#include "query/sql/catalog/object_store.h"
#include "query/sql/routine/function_statements.h"

namespace redoguard::sql {

// The location is that of the name, or for a sequence that of its string constant.
using ObjectNameVisitor =
    absl::FunctionRef<void(ObjectKind kind, const QualifiedName& name, int32_t location)>;
// Reports the type, stored function or sequence that `node` itself can name.
void visit_object_names(const Node& node, ObjectNameVisitor visit_name);
// The references of `query` that an item of WITH satisfies.
[[nodiscard]] std::set<const Node*> list_with_references(const Node& query);

// The rewritten expression can still be bound without the catalog.
void qualify_expression(StoredExpression& expression, const SearchPath& path);
// Writes each timestamptz literal with an offset.
void add_literal_offsets(StoredExpression& expression, const Table& table,
                         ExpressionUse use = {ExpressionUse::kConversion});
// The same for a new query, in the zone of `context`. `infer_types` returns the parameter types of a query.
[[nodiscard]] std::string add_query_literal_offsets(
    const std::string& query, const ExecutionContext& context,
    absl::FunctionRef<std::vector<TypeId>(const std::string&)> infer_types);
// `list_columns` returns the present column names of a table or a view. The query does not see those that
// were added after the view.
[[nodiscard]] std::string qualify_view_query(
    const ViewRecord& view, const SearchPath& path,
    absl::FunctionRef<std::vector<std::string>(const ObjectName&)> list_columns);

}  // namespace redoguard::sql
