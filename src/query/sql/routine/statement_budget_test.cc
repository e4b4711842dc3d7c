// Nested calls, views, triggers and notices share the limits of their statement.

#include <gtest/gtest.h>

#include "query/sql/routine/routine_cache.h"
#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

// Stands for the meter of a session or of a writer.
class OuterMeter final : public WorkMeter {
  void report_work(size_t /*unit_count*/) override {}
};

class CountingMeter final : public WorkMeter {
 public:
  size_t reported_unit_count = 0;

 private:
  void report_work(size_t unit_count) override { reported_unit_count += unit_count; }
};

TEST(StatementBudgetTest, NestedMetersPassOnUnreportedWork) {
  CountingMeter outer_meter;
  for (size_t index = 0; index < 1024; ++index) {
    OuterMeter().add_cost(WorkMeter::kUnitCost);
    outer_meter.add_cost(0);
  }
  EXPECT_EQ(outer_meter.reported_unit_count, 1024);
}

TEST(StatementBudgetTest, DepthsOfViewsAddUp) {
  constexpr size_t kViewCount = 60;
  const OuterMeter meter;
  TestDatabase database;
  for (size_t level = 0; level <= kViewCount; ++level)
    database.run_query(fmt::format("CREATE VIEW level_{} AS SELECT 0 AS n", level));
  const std::vector<std::string_view> additions(80, " + 1");
  for (size_t level = kViewCount; level > 0; --level) {
    database.run_query(
        fmt::format("CREATE OR REPLACE VIEW level_{} AS SELECT (SELECT n FROM level_{}){} AS n", level,
                    level - 1, fmt::join(additions, "")));
  }
  EXPECT_EQ(database.get_error_code("SELECT n FROM level_60"), sqlstate::kStatementTooComplex);
}

TEST(StatementBudgetTest, ValuesOfAllCallLevelsShareOneLimit) {
  TestDatabase database;
  database.run_query(
      "CREATE FUNCTION extend(document text, depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN "
      "IF depth = 0 THEN RETURN 0; END IF; "
      "RETURN extend(document || 'a' || 'b' || 'c' || 'd' || 'e' || 'f', depth - 1); END $$");
  EXPECT_EQ(database.get_error_code("SELECT extend(repeat('x', 10000000), 2)"), "");
  EXPECT_EQ(database.get_error_code("SELECT extend(repeat('x', 10000000), 8)"),
            sqlstate::kProgramLimitExceeded);
}

TEST(StatementBudgetTest, RoutineCachesShareOneLimitAndKeepTheUsedPlans) {
  const auto plan = std::make_shared<Plan>();
  plan->memory_size = RoutineCache::kMaxTotalSize / 8;
  RoutineCache used_cache;
  used_cache.store_plan({1, 0}, {plan});
  std::deque<RoutineCache> other_caches(32);
  for (RoutineCache& cache : other_caches) {
    cache.store_plan({1, 0}, {plan});
    EXPECT_EQ(used_cache.find_plan({1, 0}, {}, {}), plan);
    EXPECT_LE(RoutineCache::get_total_size(), RoutineCache::kMaxTotalSize);
  }
  EXPECT_EQ(other_caches.front().find_plan({1, 0}, {}, {}), nullptr);
  other_caches.clear();
  EXPECT_EQ(RoutineCache::get_total_size(), plan->memory_size);
}

}  // namespace
}  // namespace redoguard::sql
