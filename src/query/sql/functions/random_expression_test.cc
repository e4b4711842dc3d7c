#include <gmock/gmock.h>

#include "query/sql/test_database.h"

namespace redoguard::sql {
namespace {

using testing::ElementsAre;

class RandomExpressionTest : public testing::Test {
 protected:
  RandomExpressionTest() {
    database_.run_query("CREATE TABLE jobs (id int)");
    for (int id = 0; id < 200; ++id) database_.run_query("INSERT INTO jobs VALUES (7)");
  }

  // Replaces each {0} by a random boolean expression.
  std::vector<std::string> run_query(std::string_view pattern) {
    return database_.run_query(fmt::format(fmt::runtime(pattern), "(gen_random_uuid()::text < '8')"));
  }

  TestDatabase database_;
};

TEST_F(RandomExpressionTest, GroupKeyIsEvaluatedOncePerRow) {
  EXPECT_THAT(run_query("SELECT substr(gen_random_uuid()::text, 20, 1), id, max(id) FROM jobs "
                        "GROUP BY id, 1 ORDER BY 1"),
              ElementsAre("8|7|7", "9|7|7", "a|7|7", "b|7|7"));
  EXPECT_THAT(run_query("SELECT {0}, {0} FROM jobs GROUP BY 1, 2"), ElementsAre("f|f", "f|t", "t|f", "t|t"));
  EXPECT_THAT(run_query("SELECT NOT {0} FROM jobs GROUP BY {0} HAVING {0}"), ElementsAre("f"));
}

TEST_F(RandomExpressionTest, RepeatedOperandIsEvaluatedOnce) {
  EXPECT_THAT(run_query("SELECT count(CASE {0} WHEN true THEN 1 WHEN false THEN 2 END) FROM jobs"),
              ElementsAre("200"));
  EXPECT_THAT(run_query("SELECT count(*) FROM jobs WHERE nullif({0}, true)"), ElementsAre("0"));
}

}  // namespace
}  // namespace redoguard::sql
