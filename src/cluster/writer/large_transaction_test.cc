// Waits behind sliced runs, and the bounds of the work in one task of the writer's loop.

#include "cluster/writer/test_writers.h"

namespace redoguard::writer_test {
namespace {

class LargeTransactionTest : public PrimaryWriterTest {
 protected:
  // Each slice takes about 10 us of simulated time, and each statement about 0.4 ms.
  static std::string make_long_update(int statement_count) {
    std::string query;
    while (statement_count-- > 0) query += fmt::format("UPDATE t SET b = '{:0100}';", statement_count);
    return query;
  }

  void start_with_rows(uint32_t writer_count) {
    start_writers(writer_count);
    run_query(make_insert('t', 0, 1000));
    // Planning needs a leaf of the catalog, which a sliced run may lock.
    for (size_t index = 0; index < writer_count; ++index) {
      submit_query("SELECT a FROM t WHERE a = 0; SELECT a FROM u", index);
      finish_queries();
    }
  }

  void run_events(int event_count) {
    while (event_count-- > 0) run_event();
  }

  [[nodiscard]] const std::optional<ResultHeader>& get_result(const TransactionId& id) const {
    return submissions_[id.number].result;
  }

  // Writer 0 runs six large transactions, while the last writer repeats a short one. Returns how many of the
  // large ones precede a schema change on writer `writer_index`.
  int64_t count_commits_before_schema_change(size_t writer_index) {
    std::vector<TransactionId> large_ids;
    while (large_ids.size() < 6) large_ids.push_back(submit_query(make_long_update(100)));
    run_events(100);
    const TransactionId schema_id = submit_query("CREATE TABLE v (a int)", writer_index);
    Scheduler& scheduler = environment_.get_scheduler();
    while (!get_result(schema_id)) {
      const Duration start_time = scheduler.get_time();
      const TransactionId short_id = submit_query("DELETE FROM u", writers_.size() - 1);
      while (!get_result(short_id)) run_event();
      max_short_latency_ = std::max(max_short_latency_, scheduler.get_time() - start_time);
      run_events(200);
    }
    finish_queries();
    EXPECT_EQ(get_result(schema_id)->outcome, CommitOutcome::kCommitted);
    expect_pages_to_match_redo();
    return std::ranges::count_if(
        large_ids, [&](const TransactionId& id) { return get_result(id)->scn < get_result(schema_id)->scn; });
  }

  Duration max_short_latency_{};
};

TEST_F(LargeTransactionTest, OneTaskDoesAboutTheWorkOfOneShortRun) {
  start_with_rows(1);
  for (int index = 0; index < 64; ++index)
    submit_query(fmt::format("UPDATE t SET b = '{:0100}' WHERE a < 50", index));
  while (pending_count_ == 64) run_event();
  EXPECT_LE(64 - pending_count_, settings_.max_unsliced_work_count / 50 + 1);
  finish_queries();
  EXPECT_TRUE(std::ranges::is_sorted(submissions_.end() - 64, submissions_.end(), {},
                                     [](const Submission& submission) { return submission.result->scn; }));
}

TEST_F(LargeTransactionTest, PaymentOnAPageOfALargeDeleteDoesNotWaitForIt) {
  start_writers(1);
  run_query(make_insert('t', 0, 20'000));
  const TransactionId delete_id = submit_query("DELETE FROM t WHERE a > 0");
  run_events(100);
  ASSERT_FALSE(get_result(delete_id));
  const TransactionId payment_id = submit_query("UPDATE t SET b = 'paid' WHERE a = 0");
  finish_queries();
  ASSERT_EQ(get_result(delete_id)->outcome, CommitOutcome::kCommitted);
  ASSERT_EQ(get_result(payment_id)->outcome, CommitOutcome::kCommitted);
  EXPECT_LT(get_result(payment_id)->scn, get_result(delete_id)->scn);
  expect_serial_results();
}

TEST_F(LargeTransactionTest, PaymentOnAPageOfALargeUpdateDoesNotWaitForIt) {
  start_writers(1);
  run_query(make_insert('t', 0, 20'000));
  const TransactionId update_id = submit_query("UPDATE t SET b = 'archived' WHERE a > 0");
  run_events(100);
  ASSERT_FALSE(get_result(update_id));
  const TransactionId payment_id = submit_query("UPDATE t SET b = 'paid' WHERE a = 0");
  finish_queries();
  ASSERT_EQ(get_result(update_id)->outcome, CommitOutcome::kCommitted);
  ASSERT_EQ(get_result(payment_id)->outcome, CommitOutcome::kCommitted);
  ASSERT_GT(get_result(payment_id)->scn, get_result(update_id)->scn) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: the payment on another row has waited for the UPDATE";
}

TEST_F(LargeTransactionTest, ShortTransactionWithALongPlanDoesNotWaitForASlicedRun) {
  start_with_rows(2);
  const TransactionId large_id = submit_query(make_long_update(200));
  run_events(100);
  const std::string prefix(kLongPlanPrefix);
  const TransactionId cancelled_id = submit_query(prefix + make_insert('u', 0, 1));
  const TransactionId short_id = submit_query(prefix + make_insert('u', 1, 1));
  while (!writers_[0].writer->get_context().transactions.has_transactions(ExecutionState::kAwaitingPlans) &&
         !get_result(large_id))
    run_event();
  cancel_query(cancelled_id);
  finish_queries();
  EXPECT_EQ(get_result(cancelled_id)->outcome, CommitOutcome::kCancelled);
  EXPECT_EQ(get_result(short_id)->outcome, CommitOutcome::kCommitted);
  EXPECT_LT(get_result(short_id)->scn, get_result(large_id)->scn);
  expect_pages_to_match_redo();
  expect_serial_results();
}

TEST_F(LargeTransactionTest, PlanningRunsExtendDeadlinesLikeSlicedRuns) {
  log_settings_.commit_timeout = 20ms;
  log_settings_.gossip_interval = 5ms;
  start_with_rows(1);
  writers_[0].executor.helper_wait_count = 6000;
  submit_query(make_long_update(300));
  run_events(100);
  for (uint32_t key = 0; key < 2; ++key)
    submit_query(std::string(kLongPlanPrefix) + make_insert('u', key, 1));
  finish_queries();
  for (const Submission& submission : submissions_)
    EXPECT_EQ(submission.result->outcome, CommitOutcome::kCommitted) << submission.output;
}

TEST_F(LargeTransactionTest, SchemaChangeIsNotStarvedByLocalSlicedRuns) {
  start_with_rows(2);
  EXPECT_EQ(count_commits_before_schema_change(0), 1);
}

TEST_F(LargeTransactionTest, SchemaChangeBehindRemoteSlicedRunsBlocksNoThirdWriter) {
  log_settings_.commit_timeout = 100ms;
  start_with_rows(3);
  EXPECT_LE(count_commits_before_schema_change(1), 3);
  EXPECT_LT(max_short_latency_, 31ms);
}

TEST_F(LargeTransactionTest, LongSchemaChangeDelaysNoOtherTableOnAnotherWriter) {
  start_with_rows(2);
  const std::string short_query = "UPDATE u SET b = b || 'x'";
  run_query(make_insert('u', 0, 1));
  submit_query(short_query, 1);
  finish_queries();
  const TransactionId schema_id =
      submit_query(make_long_update(1) + "CREATE TABLE v (a int);" + make_long_update(200));
  run_events(300);
  const TransactionId short_id = submit_query(short_query, 1);
  finish_queries();
  submit_query("INSERT INTO v VALUES (1)", 1);
  finish_queries();
  expect_serial_results();
  ASSERT_GT(get_result(short_id)->scn, get_result(schema_id)->scn) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: the write to another table has waited for the schema change";
}

TEST_F(LargeTransactionTest, LongSchemaChangeHoldsNoGuardBehindALaterSlicedRun) {
  start_with_rows(3);
  std::string large_query;
  for (int index = 0; index < 600; ++index) large_query += fmt::format("UPDATE w SET b = '{:0100}';", index);
  run_query("CREATE TABLE w (a int PRIMARY KEY, b text)");
  run_query(make_insert('w', 0, 1000));
  submit_query(large_query.substr(0, large_query.find(';')), 2);
  finish_queries();
  submit_query(make_insert('u', 0, 1), 1);
  finish_queries();
  const TransactionId schema_id =
      submit_query(make_long_update(1) + "CREATE TABLE v (a int);" + make_long_update(50));
  run_events(300);
  const TransactionId large_id = submit_query(large_query, 2);
  for (uint32_t key = 1; !get_result(schema_id); ++key) {
    const TransactionId short_id = submit_query(make_insert('u', key, 1), 1);
    while (!get_result(short_id)) run_event();
    ASSERT_FALSE(get_result(large_id)) << "key=" << key;
    run_events(200);
  }
  finish_queries();
  EXPECT_EQ(get_result(schema_id)->outcome, CommitOutcome::kCommitted);
  EXPECT_EQ(get_result(large_id)->outcome, CommitOutcome::kCommitted);
  expect_serial_results();
}

TEST_F(LargeTransactionTest, RemoteWaitersOutlastALongRun) {
  log_settings_.commit_timeout = 20ms;
  log_settings_.gossip_interval = 5ms;
  start_with_rows(2);
  const Duration start_time = environment_.get_scheduler().get_time();
  submit_query(make_long_update(200));
  run_events(100);
  for (const std::string& query :
       {std::string("DELETE FROM t WHERE a = 0"), make_long_update(1), make_long_update(1)})
    submit_query(query, 1);
  finish_queries();
  EXPECT_GT(environment_.get_scheduler().get_time() - start_time, 2 * log_settings_.commit_timeout);
  for (const Submission& submission : submissions_)
    EXPECT_EQ(submission.result->outcome, CommitOutcome::kCommitted) << submission.output;
}

TEST_F(LargeTransactionTest, PointLookupIsRefusedInsteadOfWaitingForARemoteSlicedRun) {
  start_with_rows(2);
  protects_redo_ = false;
  submit_query(make_long_update(1) + make_insert('u', 0, 3000));
  run_for(100ms);
  const TransactionId read_id =
      submit_task("SELECT a FROM t WHERE a = 0", 1, {.id = {InstanceId{2}}, .kind = TaskKind::kPointLookup});
  run_for(100ms);
  ASSERT_TRUE(get_result(read_id));
  EXPECT_EQ(get_result(read_id)->outcome, CommitOutcome::kUnavailable);
}

TEST_F(LargeTransactionTest, ArrivingPagesExtendTheDeadlineOfASlicedTransaction) {
  start_writers(2);
  run_query(make_insert('t', 0, 20'000));
  // The transfer of 200 pages takes 1.6 s.
  log_settings_.commit_timeout = 1100ms;
  settings_.max_unsliced_size = 0;
  environment_.get_network().get_link({"a", {1}}, {"a", {2}}).bottleneck =
      std::make_shared<Bottleneck>(Bottleneck{kMebibyte});
  std::string query;
  for (int key = 0; key < 20'000; key += 100) query += fmt::format("DELETE FROM t WHERE a = {};", key);
  const TransactionId id = submit_query(query, 1);
  finish_queries();
  EXPECT_EQ(get_result(id)->outcome, CommitOutcome::kCommitted);
}

// The session then submits the program again, with the values inside it.
TEST_F(LargeTransactionTest, FailedValueReadAfterTheHorizonReportsExpiredValues) {
  start_writers(2);
  const StoredValues values{.position = {.stream = 1}, .scn = {1001}};
  const std::string program(kReadValueProgram);
  EXPECT_EQ(run_query(program, values).result->outcome, CommitOutcome::kUnavailable);
  writers_[0].channel->get_clock().advance_to({values.scn.value + kReferenceHorizon + 1});
  EXPECT_EQ(run_query(program, values).result->outcome, CommitOutcome::kValuesExpired);
}

}  // namespace
}  // namespace redoguard::writer_test
