#pragma once

// The computations that bind the expressions of a statement. Functions throw SqlError.

#include "query/sql/catalog/schema_statement.h"

namespace redoguard::sql {

// Applies `statement` to a copy of `current` with a DefinitionEditor. Throws 54000 if the definition grows
// beyond the memory limit of planning.
[[nodiscard]] TableChange change_definition(const TableDefinition& current, const SchemaStatement& statement);
// As DROP COLUMN ... CASCADE.
[[nodiscard]] TableChange drop_columns(const TableDefinition& current, const std::vector<std::string>& names);
// For ATTACH PARTITION, which `statement` is.
[[nodiscard]] TableChange attach_definition(const TableDefinition& table, const TableDefinition& parent,
                                            const SchemaStatement& statement);
// What `change` of `old_parent` means for `partition`.
[[nodiscard]] TableChange follow_parent_change(const TableDefinition& partition,
                                               const TableDefinition& old_parent, const TableChange& change,
                                               const SchemaStatement& statement);
// For CREATE DOMAIN. The result has no OID.
[[nodiscard]] DomainDefinition define_domain(const SchemaStatement& statement);
// For a parameter in CREATE FUNCTION. The text of the result has the same meaning under every search path and
// time zone.
[[nodiscard]] StoredExpression define_parameter_default(const SchemaStatement& statement,
                                                        const std::string& text, Type type);

}  // namespace redoguard::sql
