#include "query/sql/binder/stored_expression.h"

#include <gtest/gtest.h>

#include "query/sql/functions/execution_context.h"

namespace redoguard::sql {
namespace {

TEST(StoredExpressionTest, StoredCurrentSchemaOfAnEarlierReleaseIsPublic) {
  const Table table{.columns = {{"tenant", {TypeId::kText}}}};
  const ExpressionUse use{ExpressionUse::kDefault, table.columns.data()};
  StoredExpression stored{"current_schema || '.' || current_schema()"};
  rebind_expression(table, use, {}, stored);
  Arena arena;
  const ExecutionContext context;
  const Evaluator evaluator{context, arena};
  const Expression expression = load_expression(table, stored, use);
  EXPECT_EQ(evaluator.evaluate_expression(expression).get_bytes(), "public.public");
}

}  // namespace
}  // namespace redoguard::sql
