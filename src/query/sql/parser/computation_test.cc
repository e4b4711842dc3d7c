#include "query/sql/types/computation.h"

#include <gmock/gmock.h>
#include <pthread.h>

#include <atomic>
#include <climits>
#include <future>
#include <thread>

#include "query/sql/parser/statement.h"
#include "query/sql/types/sql_error.h"

namespace redoguard::sql {
namespace {

std::string make_long_query(std::string query) { return query.append(64 * kKibibyte, ' '); }

// Enables helper threads, and is the current meter of the test.
class ComputationTest : public testing::Test, WorkMeter {
 protected:
  ComputationTest() { set_helper_threads_enabled(true); }
  ~ComputationTest() override { set_helper_threads_enabled(false); }

  static std::thread::id compute_thread_id(size_t cost) {
    return run_computation(
        [](size_t added_cost) {
          add_current_cost(added_cost);
          return std::this_thread::get_id();
        },
        cost);
  }

  std::function<void()> on_report_ = [] {};

 private:
  void report_work(size_t /*unit_count*/) override { on_report_(); }
};

TEST_F(ComputationTest, OnlyExpensiveWorkLeavesTheCallingThread) {
  EXPECT_EQ(compute_thread_id(kMaxInlineCost), std::this_thread::get_id());
  EXPECT_NE(compute_thread_id(2 * kMaxInlineCost), std::this_thread::get_id());
  set_helper_threads_enabled(false);
  EXPECT_EQ(compute_thread_id(2 * kMaxInlineCost), std::this_thread::get_id());
}

TEST_F(ComputationTest, CancellationEndsAnEndlessComputation) {
  const auto has_started = std::make_shared<std::atomic<bool>>();
  on_report_ = [&] {
    if (*has_started) throw SqlError(sqlstate::kQueryCanceled, "cancelled");
  };
  const auto compute_forever = [](const std::shared_ptr<std::atomic<bool>>& flag) {
    add_current_cost(2 * kMaxInlineCost);
    for (*flag = true; *flag;) add_current_cost(1);
    return 0;
  };
  EXPECT_THROW(std::ignore = run_computation(compute_forever, has_started), SqlError);
  on_report_ = [] {};
  EXPECT_NE(compute_thread_id(2 * kMaxInlineCost), std::this_thread::get_id());
}

TEST_F(ComputationTest, AbandonedComputationOwnsItsText) {
  struct Signals {
    std::atomic<bool> has_started = false;
    std::promise<void> caller_end;
    std::promise<std::string> text;
  };
  const auto signals = std::make_shared<Signals>();
  on_report_ = [&] {
    if (signals->has_started) throw SqlError(sqlstate::kQueryCanceled, "cancelled");
  };
  const auto read_text_late = [](std::string_view text, const std::shared_ptr<Signals>& shared) {
    add_current_cost(2 * kMaxInlineCost);
    shared->has_started = true;
    shared->caller_end.get_future().wait();
    shared->text.set_value(std::string(text));
    return 0;
  };
  std::string text = "original";
  EXPECT_THROW(std::ignore = run_computation(read_text_late, std::string_view(text), signals), SqlError);
  text = "replaced";
  signals->caller_end.set_value();
  EXPECT_EQ(signals->text.get_future().get(), "original");
}

TEST_F(ComputationTest, CallbackRunsOnTheCallerAndMayThrow) {
  const auto get_callback_thread_id = [](bool should_throw) {
    add_current_cost(2 * kMaxInlineCost);
    std::thread::id thread_id;
    run_on_caller([&] {
      if (should_throw) throw SqlError(sqlstate::kDataCorrupted, "damaged");
      thread_id = std::this_thread::get_id();
    });
    return thread_id;
  };
  EXPECT_THROW(std::ignore = run_computation(get_callback_thread_id, true), SqlError);
  EXPECT_EQ(run_computation(get_callback_thread_id, false), std::this_thread::get_id());
}

// libpg_query creates a key for thread-specific data in each thread that calls it, and never deletes it.
TEST_F(ComputationTest, LongQueriesDoNotExhaustThreadSpecificKeys) {
  QueryParser parser;
  for (int index = 0; index <= PTHREAD_KEYS_MAX; ++index)
    EXPECT_EQ(parser.parse_simple_query(make_long_query(fmt::format("SELECT column_{}", index))).size(), 1);
  pthread_key_t key = 0;
  ASSERT_EQ(pthread_key_create(&key, nullptr), 0);
  pthread_key_delete(key);
}

TEST_F(ComputationTest, RethrowsSyntaxErrorOfLongQuery) {
  QueryParser parser;
  EXPECT_THROW(std::ignore = parser.parse_prepared_statement(make_long_query("SELEC 1")), SqlError);
  EXPECT_EQ(parser.parse_prepared_statement(make_long_query("SELECT 1"))->kind, StatementKind::kSelect);
}

}  // namespace
}  // namespace redoguard::sql
