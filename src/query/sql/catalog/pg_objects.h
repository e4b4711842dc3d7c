#pragma once

// What the system catalog shows of views, domains and the state of sequences, and the dependencies and
// comments of all objects.

#include "query/sql/catalog/system_functions.h"
#include "query/sql/catalog/system_relation.h"

namespace redoguard::sql {

// Only their names and types.
// Empty for a view that cannot be planned.
[[nodiscard]] std::vector<Column> list_view_columns(SystemSchema& schema, const QualifiedName& name);
// A SELECT that gives the rows and the column names of `view` under the search path of `execution`.
[[nodiscard]] std::string format_view_query(SystemExecution& execution, const NamedObject& view);
// The SELECT that stands for `sequence` in FROM.
[[nodiscard]] std::string make_sequence_query(const QualifiedName& sequence);

// Adds to pg_constraint.
void add_domain_constraints(SystemRowWriter& writer);
[[nodiscard]] std::optional<std::string> format_domain_constraint(SystemSchema& schema, int64_t oid);

[[nodiscard]] std::span<const SystemRelation> get_object_relations();
[[nodiscard]] std::span<const SystemFunction> get_object_functions();
// In pg_empty_relations.cc.
[[nodiscard]] std::span<const SystemRelation> get_empty_relations();

}  // namespace redoguard::sql
