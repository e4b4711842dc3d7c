#include <gmock/gmock.h>

#include "query/sql/planner/plan_body.h"
#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;

// Each level replaces {0} in `pattern` by the previous level, and {1} by its index.
std::string nest_expression(std::string_view pattern, std::string expression, size_t depth) {
  for (size_t level = 0; level < depth; ++level)
    expression = fmt::format(fmt::runtime(pattern), expression, level);
  return expression;
}

class ReportCounter final : public WorkMeter {
 public:
  size_t report_count = 0;

 private:
  void report_work(size_t /*unit_count*/) override { ++report_count; }
};

class PlanningLimitsTest : public testing::Test, protected TestDatabase {
 protected:
  PlanningLimitsTest() {
    run_query("CREATE TABLE t (id int PRIMARY KEY, a int); INSERT INTO t VALUES (1, 7), (2, 500), (3, NULL)");
  }

  std::vector<std::string> select_nested(std::string_view pattern, const std::string& operand) {
    return run_query(fmt::format("SELECT {} FROM t", nest_expression(pattern, operand, 60)));
  }
};

TEST_F(PlanningLimitsTest, NestedConstructsDoNotRepeatTheirOperand) {
  EXPECT_THAT(select_nested("NULLIF({0}, {1})", "a"), ElementsAre("NULL", "500", "NULL"));
  EXPECT_THAT(select_nested("NULLIF({0}, {1})", "99"), ElementsAre("99", "99", "99"));
  EXPECT_THAT(select_nested("NULLIF({0}, a)", "7"), ElementsAre("NULL", "7", "7"));
  EXPECT_THAT(select_nested("({0} BETWEEN true AND (id > 0))", "(a > 9)"), ElementsAre("f", "t", "NULL"));
  EXPECT_THAT(select_nested("({0} IN (id > 0, id > -{1}))", "(a > 9)"), ElementsAre("f", "t", "NULL"));
  EXPECT_THAT(select_nested("CASE {0} WHEN 7 THEN 8 WHEN 8 THEN 7 ELSE id END", "a"),
              ElementsAre("7", "2", "3"));
}

TEST_F(PlanningLimitsTest, SharedOperandIsFoldedAndGroupedLikeARepeatedOne) {
  const std::string constant = nest_expression("{0} + 0", "1", 60);
  EXPECT_THAT(run_query(fmt::format("SELECT CASE {} WHEN 1 THEN id WHEN 2 THEN 1 / 0 END FROM t", constant)),
              ElementsAre("1", "2", "3"));
  EXPECT_EQ(
      get_error_code(fmt::format("SELECT CASE {} WHEN 2 THEN id WHEN 1 THEN 1 / 0 END FROM t", constant)),
      "22012");
  const std::string key = nest_expression("{0} + id - id", "id", 30);
  EXPECT_THAT(run_query(fmt::format(
                  "SELECT NULLIF({0}, 2), NULLIF(sum({0}), 3) FROM t GROUP BY {0} ORDER BY {0}", key)),
              ElementsAre("1|1", "NULL|2", "3|NULL"));
}

TEST_F(PlanningLimitsTest, AllChecksOfATableShareOneMemoryLimit) {
  // Each check has 1,000 copies of the literal.
  const std::string check = fmt::format("CHECK ('{}' IN ({}))", std::string(100'000, 'x'),
                                        nest_expression("{0}, memo", "memo", 999));
  EXPECT_EQ(get_error_code(fmt::format("CREATE TABLE notes (memo text, {0}, {0}, {0})", check)), "54000");
}

TEST_F(PlanningLimitsTest, ValuesOfAddedColumnsAreLimitedBeforeTheNextIsComputed) {
  const std::string_view column = "text DEFAULT repeat('x', 12000000)";
  EXPECT_EQ(get_error_code(fmt::format(
                "ALTER TABLE t ADD first {0}, ADD second {0}, ADD third {0}, ADD fourth int DEFAULT 1 / 0",
                column)),
            "54000");
}

TEST_F(PlanningLimitsTest, UnrelatedSchemaChangeDoesNotRebuildATable) {
  const auto get_table = [this] {
    std::shared_ptr<const Table> table;
    pages.run_transaction(0, [&] {
      table = plans.get_plan("SELECT a FROM t", {}, pages.get_context())->body->tables[0].table;
    });
    return table;
  };
  const std::shared_ptr<const Table> table = get_table();
  run_query("CREATE TABLE unrelated (id int)");
  EXPECT_EQ(get_table(), table);
  run_query("ALTER TABLE t ADD CHECK (a > 0)");
  EXPECT_EQ(get_table()->checks.size(), 1);
}

TEST_F(PlanningLimitsTest, ArrayConversionsReportTheirWork) {
  ReportCounter counter;
  Arena arena;
  const TypeId type = get_array_type(TypeId::kNumeric);
  const Value array = parse_text_value(type, "{" + nest_expression("{0},1e999", "1", 1000) + "}", {}, arena);
  EXPECT_GT(std::exchange(counter.report_count, 0), 100);
  EXPECT_GT(format_value(type, array, {}).size(), 1'000'000);
  EXPECT_GT(counter.report_count, 100);
}

}  // namespace
}  // namespace redoguard::sql
