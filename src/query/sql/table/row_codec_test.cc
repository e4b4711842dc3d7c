#include "query/sql/table/row_codec.h"

#include <gtest/gtest.h>

#include "query/sql/planner/plan_body.h"
#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

// Replaces the value of the assignment in `UPDATE sample SET <column> = ...`, as a wrong plan would.
std::string run_update_with_value(std::string_view column, const Expression& value) {
  TestDatabase database;
  database.run_query(
      "CREATE TABLE sample (id int PRIMARY KEY, amount smallint, is_open bool, note text, token uuid);"
      "INSERT INTO sample VALUES (1, 2, true, 'note', NULL)");
  std::string code;
  database.pages.run_transaction(0, [&] {
    const RunContext& run = database.pages.get_context();
    Plan plan = *database.plans.get_plan(fmt::format("UPDATE sample SET {0} = {0}", column), {}, run);
    const auto body = std::make_shared<PlanBody>(*plan.body);
    std::get<ModifyPlan>(body->operation).update->assignments[0].second = value;
    plan.body = body;
    ExecutionContext context;
    TextSink sink(plan);
    try {
      database.executor.execute_plan(plan, {}, run, context, sink);
    } catch (const SqlError& error) {
      code = error.code;
    }
  });
  return code;
}

TEST(RowCodecTest, ValueOfAnotherTypeFailsTheStatement) {
  const Expression small_integer = make_constant({TypeId::kBigint}, Value::make_integer(1));
  const Expression large_integer = make_constant({TypeId::kBigint}, Value::make_integer(int64_t{1} << 40));
  const Expression text = make_constant({TypeId::kText}, Value::make_bytes("paid"));
  for (const std::string_view column : {"id", "amount", "is_open"}) {
    EXPECT_EQ(run_update_with_value(column, small_integer), "") << column;
    EXPECT_EQ(run_update_with_value(column, large_integer), "XX000") << column;
    EXPECT_EQ(run_update_with_value(column, text), "XX000") << column;
  }
  EXPECT_EQ(run_update_with_value("note", text), "");
  EXPECT_EQ(run_update_with_value("note", small_integer), "XX000");
  EXPECT_EQ(run_update_with_value("token", text), "XX000");
}

}  // namespace
}  // namespace redoguard::sql
