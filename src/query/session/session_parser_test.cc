#include "query/session/session_parser.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <climits>

#include "common/fiber/scheduler.h"
#include "query/sql/sql_error.h"

namespace redoguard {
namespace {

class SessionParserTest : public testing::Test {
 protected:
  void run_fiber(const std::function<void()>& body) {
    scheduler_.post_fiber([&] {
      body();
      scheduler_.request_stop();
    });
    scheduler_.run_loop();
  }

  static std::string make_long_query(std::string query) { return query.append(64 * kKibibyte, ' '); }

  FiberScheduler scheduler_;
  SessionParser parser_;
};

// libpg_query creates a key for thread-specific data in each thread that calls it, and never deletes it.
TEST_F(SessionParserTest, LongQueriesDoNotExhaustThreadSpecificKeys) {
  run_fiber([&] {
    for (int index = 0; index <= PTHREAD_KEYS_MAX; ++index) {
      EXPECT_EQ(parser_.parse_simple_query(make_long_query(fmt::format("SELECT column_{}", index))).size(),
                1);
    }
  });
  pthread_key_t key = 0;
  ASSERT_EQ(pthread_key_create(&key, nullptr), 0);
  pthread_key_delete(key);
}

TEST_F(SessionParserTest, RethrowsSyntaxErrorOfLongQuery) {
  run_fiber([&] {
    EXPECT_THROW(std::ignore = parser_.parse_prepared_statement(make_long_query("SELEC 1")), sql::SqlError);
    EXPECT_EQ(parser_.parse_prepared_statement(make_long_query("SELECT 1"))->kind,
              sql::StatementKind::kSelect);
  });
}

}  // namespace
}  // namespace redoguard
