#pragma once

// CREATE TRIGGER and DROP TRIGGER. Functions throw SqlError.

#include "query/sql/catalog/schema_statement.h"

namespace redoguard::sql {

void create_trigger(SchemaStatement& statement, const PgQuery__CreateTrigStmt& node);
void drop_trigger(SchemaStatement& statement, const PgQuery__DropStmt& node);

}  // namespace redoguard::sql
