#include "cluster/placement/contention_detector.h"
#include "cluster/writer/test_writers.h"

namespace redoguard::writer_test {
namespace {

class RandomProgramTest : public PrimaryWriterTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(RandomProgramTest, MatchesSerialExecutionInScnOrder) {
  random_.seed(GetParam());
  if (GetParam() % 2 == 0) settings_.cache_size = 64 * kPageSize;
  start_writers(1 + GetParam() % 3);
  for (int round = 0; round < 20; ++round) {
    const TransactionId large_id = submit_random_query(600);
    for (uint32_t event_count = random_() % 100; event_count > 0; --event_count) {
      if (random_() % 3 == 0) submit_random_query(2);
      run_event();
    }
    const uint32_t choice = random_() % 8;
    if (choice == 0 && writers_.size() == 1) send_new_membership();
    if (choice == 1) cancel_query(large_id);
    if (choice < 6) finish_queries();
  }
  finish_queries();
  expect_pages_to_match_redo();
  expect_serial_results();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomProgramTest, testing::Range<uint32_t>(0, 6));

TEST_F(PrimaryWriterTest, SlicedRunsThatLockPagesInOppositeOrdersBothCommit) {
  start_writers(2);
  submit_query(make_insert('t', 0, 1000), 0);
  submit_query(make_insert('u', 0, 1000), 1);
  finish_queries();
  size_t demand_count = 0;
  environment_.get_network().add_observer([&](const Host&, const Host&, const Message& message) {
    if (message.type == DemandPage::kType) ++demand_count;
  });
  submit_query("UPDATE t SET b = b || 'x'; UPDATE u SET b = 'first' WHERE a = 0 RETURNING a", 0);
  submit_query("UPDATE u SET b = b || 'y'; UPDATE t SET b = 'second' WHERE a = 0 RETURNING a", 1);
  finish_queries();
  EXPECT_GT(demand_count, 0);
  for (const Submission& submission : submissions_)
    EXPECT_EQ(submission.result->outcome, CommitOutcome::kCommitted);
  expect_serial_results();
}

TEST_F(PrimaryWriterTest, SplitUnderTheSameParentDoesNotWaitForSlicedSplitsAndMerges) {
  start_writers(2);
  // The root is the parent of all leaves.
  run_query(make_insert('t', 100'000, 2000));
  run_query(make_insert('t', 0, 100));
  // After its splits, the sliced run waits for the leaf of u until that page's redo is accepted.
  accepts_redo_ = false;
  submit_query(make_insert('u', 0, 1), 1);
  finish_queries();
  const TransactionId sliced_id = submit_query(
      make_insert('t', 200'000, 1000) + "DELETE FROM t WHERE a BETWEEN 101000 AND 101500; SELECT * FROM u");
  environment_.get_scheduler().run_for(100ms);
  submit_query(make_insert('t', 100, 80));
  run_for(100ms);
  EXPECT_FALSE(submissions_[sliced_id.number].result);
  const std::optional<ResultHeader> result = submissions_.back().result;
  ASSERT_TRUE(result);
  EXPECT_EQ(result->outcome, CommitOutcome::kCommitted);
  EXPECT_EQ(result->dependencies[0], result->scn);
  accepts_redo_ = true;
  submit_query(make_insert('t', 300'000, 1000), 1);
  finish_queries();
  expect_pages_to_match_redo();
  expect_serial_results();
}

TEST_F(PrimaryWriterTest, LargeInsertMakesSmallRecordsAndExportsAllRows) {
  constexpr uint32_t kRowCount = 20'000;
  start_writers(1);
  run_query(make_insert('t', 100'000, 200));
  // The second round reuses the pages that the first has freed.
  for (int round = 0; round < 2; ++round) {
    max_record_size_ = 0;
    run_query(make_insert('t', 0, kRowCount));
    EXPECT_LT(max_record_size_, 128 * kKibibyte);
    ASSERT_EQ(exported_values_.size(), kRowCount);
    for (uint32_t key = 0; key < kRowCount; ++key)
      ASSERT_TRUE(exported_values_[key].ends_with(fmt::format("{:0100}", key))) << key;
    run_query("DELETE FROM t WHERE a < 100000");
  }
  expect_pages_to_match_redo();
  expect_serial_results();
}

TEST_F(PrimaryWriterTest, InsertsOnBothSidesOfABulkInsertDoNotWaitForIt) {
  start_writers(2);
  run_query(make_insert('t', 0, 500) + make_insert('t', 100'000, 5));
  protects_redo_ = false;
  submit_query(make_insert('t', 10'000, 3000));
  run_for(100ms);
  submit_query(make_insert('t', 500, 70));
  submit_query(make_insert('t', 100'005, 70));
  run_for(100ms);
  EXPECT_EQ(pending_count_, 1);
  protects_redo_ = true;
  finish_queries();
  EXPECT_EQ(run_query("SELECT count(*) FROM t").output, "3645\n");
  expect_pages_to_match_redo();
  expect_serial_results();
}

TEST_F(PrimaryWriterTest, TransactionThatWaitsForARemoteSlicedRunReleasesItsOtherPages) {
  const std::string read_query = "SELECT count(*) FROM t; SELECT count(*) FROM u";
  start_writers(2);
  submit_query(read_query, 1);
  finish_queries();
  protects_redo_ = false;
  submit_query(make_insert('u', 0, 3000));
  run_for(100ms);
  const TransactionId read_id = submit_query(read_query, 1);
  run_for(100ms);
  submit_query(make_insert('t', 0, 1));
  run_for(100ms);
  EXPECT_TRUE(submissions_.back().result);
  EXPECT_EQ(pending_count_, 2);
  protects_redo_ = true;
  finish_queries();
  EXPECT_EQ(submissions_[read_id.number].output, "1\n3000\n");
  expect_pages_to_match_redo();
}

TEST_F(PrimaryWriterTest, PartsOfACancelledInsertStayInvisibleThroughOutdatedHints) {
  start_writers(2);
  run_query(make_insert('t', 0, 3000));
  submit_query("SELECT count(*) FROM t WHERE a = 0", 1);
  finish_queries();
  std::map<PageId, Page> old_pages = stored_pages_;
  // In this order, the same keys return to the same pages.
  for (int key = 2950; key >= 500; key -= 50) run_query(fmt::format("DELETE FROM t WHERE a >= {}", key));
  protects_redo_ = false;
  const Scn start_scn = writers_[0].appended_scn;
  const TransactionId cancelled_id = submit_query(make_insert('t', 500, 2500));
  run_for(100ms);
  EXPECT_GT(writers_[0].appended_scn, start_scn);
  cancel_query(cancelled_id);
  finish_queries();
  ASSERT_EQ(submissions_[cancelled_id.number].result->outcome, CommitOutcome::kCancelled);

  size_t hint_count = 0;
  for (const auto& [page_id, old_page] : old_pages) {
    WriterPage* page = writers_[1].writer->get_context().ownership.find_page(page_id);
    if (page == nullptr || !page->is_hint || page->state != WriterPage::State::kNotOwned) continue;
    page->content = std::make_shared<Page>(old_page);
    ++hint_count;
  }
  ASSERT_GT(hint_count, 0);
  submit_query("SELECT count(*) FROM t WHERE a = 700", 1);
  finish_queries();
  EXPECT_EQ(submissions_.back().output, "0\n");
  protects_redo_ = true;
  run_query(make_insert('t', 600, 2000));
  expect_pages_to_match_redo();
  expect_serial_results();
}

// Otherwise a commit on such a leaf is acknowledged, and lost when a failover voids the final record.
TEST_F(PrimaryWriterTest, RefusesATransactionThatExceedsTheUsableDiskSize) {
  start_writers(1);
  for (const std::string& query :
       {make_insert('t', 0, 3000), std::string("UPDATE t SET b = repeat('x', 100)")}) {
    writers_[0].input.control.usable_disk_size = 256 * kKibibyte;
    EXPECT_EQ(run_query(query).result->outcome, CommitOutcome::kUnavailable);
    writers_[0].input.control.usable_disk_size = 4 * kMebibyte;
    EXPECT_EQ(run_query(query).result->outcome, CommitOutcome::kCommitted);
  }
  expect_serial_results();
}

TEST_F(PrimaryWriterTest, OutputOfAForwardedTransactionCountsAgainstTheUsableDiskSize) {
  start_writers(2);
  run_query(make_insert('t', 0, 3000));
  writers_[0].input.control.usable_disk_size = 256 * kKibibyte;
  for (const uint32_t origin : {1, 2}) {
    submit_task(fmt::format("INSERT INTO u VALUES ({}, ''); SELECT repeat('x', 100) FROM t", origin), 0,
                {.id = {{origin}}});
    finish_queries();
    EXPECT_EQ(submissions_.back().result->outcome,
              origin == 1 ? CommitOutcome::kCommitted : CommitOutcome::kUnavailable);
  }
}

TEST_F(PrimaryWriterTest, LeafOfAPartDependsOnTheFinalRecord) {
  start_writers(1);
  run_query(make_insert('t', 0, 3000));
  run_query(make_insert('t', 3000, 3000));
  const Scn final_scn = submissions_.back().result->scn;
  run_query("SELECT count(*) FROM t WHERE a = 4500");
  EXPECT_EQ(submissions_.back().output, "1\n");
  EXPECT_GE(submissions_.back().result->dependencies.get_maximum(), final_scn);
}

TEST_F(PrimaryWriterTest, NewRoutesReturnAProgramThatWaitsForAPage) {
  start_writers(2);
  const TransactionId waiting_id = submit_query(make_insert('t', 0, 1), 1);
  const auto& transactions = writers_[1].writer->get_context().transactions;
  ASSERT_TRUE(environment_.get_scheduler().run_until([&] { return !transactions.is_empty(); }, 1s));
  ++writers_[1].input.control.placement_version.routes_version;
  writers_[1].channel->send_input(writers_[1].input);
  finish_queries();
  EXPECT_EQ(submissions_[waiting_id.number].result->disposition, Disposition::kReturned);
  EXPECT_EQ(run_query(make_insert('t', 0, 1)).result->outcome, CommitOutcome::kCommitted);
}

TEST_F(PrimaryWriterTest, ReturnedProgramHasOnlyTheRestOfItsTimeout) {
  start_writers(1);
  writers_[0].input.control.block_reason = "blocked";
  const TransactionId new_id = submit_query(make_insert('t', 0, 1));
  const TransactionId returned_id =
      submit_task(make_insert('t', 1, 1), 0, {.id = {InstanceId{1}}, .remaining_timeout_ms = 100});
  run_for(1s);
  EXPECT_FALSE(submissions_[new_id.number].result);
  ASSERT_TRUE(submissions_[returned_id.number].result);
  EXPECT_EQ(submissions_[returned_id.number].result->outcome, CommitOutcome::kUnavailable);
}

TEST_F(PrimaryWriterTest, NewRoutesReturnAnEscalatedProgramButNoLargeOne) {
  start_writers(2);
  const TransactionId escalated_id = submit_query(make_insert('t', 0, 1), 1);
  const TransactionId large_id = submit_query(make_insert('u', 0, 1), 1);
  auto& transactions = writers_[1].writer->get_context().transactions;
  ASSERT_TRUE(environment_.get_scheduler().run_until([&] { return !transactions.is_empty(); }, 1s));
  transactions.visit_transactions([&](WriterTransaction& transaction) {
    transaction.is_sliced = true;
    transaction.is_escalated = transaction.task.header.id == escalated_id;
  });
  ++writers_[1].input.control.placement_version.routes_version;
  writers_[1].channel->send_input(writers_[1].input);
  finish_queries();
  EXPECT_EQ(submissions_[escalated_id.number].result->disposition, Disposition::kReturned);
  EXPECT_EQ(submissions_[large_id.number].result->outcome, CommitOutcome::kCommitted);
}

TEST_F(PrimaryWriterTest, ProgramThatArrivesAfterNewRoutesReturnsIfItsOriginLackedThemAndItMissesAPage) {
  start_writers(2);
  const PlacementVersion version{.routes_version = 8, .contention_count = 1};
  writers_[1].input.control.placement_version = version;
  const auto get_disposition = [&](uint32_t origin, PlacementVersion origin_version, char table) {
    submit_task(fmt::format("SELECT count(*) FROM {}", table), 1,
                {.id = {{origin}}, .placement_version = origin_version});
    finish_queries();
    return submissions_.back().result->disposition;
  };
  EXPECT_EQ(get_disposition(1, {.contention_count = 1}, 't'), Disposition::kReturned);
  EXPECT_EQ(get_disposition(2, {.routes_version = 8}, 't'), Disposition::kReturned);
  // The contention counts of two instances are unrelated.
  EXPECT_EQ(get_disposition(1, {.routes_version = 8}, 't'), Disposition::kFinished);
  EXPECT_EQ(get_disposition(1, {}, 't'), Disposition::kFinished);
  EXPECT_EQ(get_disposition(1, {}, 'u'), Disposition::kReturned);
  EXPECT_EQ(get_disposition(1, {.routes_version = 16}, 'u'), Disposition::kFinished);
}

TEST_F(PrimaryWriterTest, TransferCountsOnceForEachWaitingTransaction) {
  constexpr uint32_t kTransactionCount = 50;
  start_writers(2);
  run_query(make_insert('t', 0, 1));
  for (uint32_t index = 0; index < kTransactionCount; ++index) submit_query("SELECT count(*) FROM t", 1);
  finish_queries();
  run_for(1s);
  const WriterReport report = writers_[1].channel->take_output(false).report;
  EXPECT_LT(report.page_transfer_count, ContentionDetector::kMinWaitCount);
  EXPECT_GE(report.transfer_wait_count, kTransactionCount);
}

TEST_F(PrimaryWriterTest, CommitFollowsALoadedPageThatIsNewerThanTheClock) {
  constexpr Scn kPageScn{1'000'000};
  start_writers(1);
  for (auto& [page_id, page] : stored_pages_) page.header.scn = kPageScn;
  send_new_membership();
  EXPECT_GT(run_query(make_insert('t', 0, 1)).result->scn, kPageScn);
}

TEST_F(PrimaryWriterTest, SplitSendsTheParentToAnInstanceThatUsesTheTree) {
  start_writers(2);
  size_t hint_count = 0;
  environment_.get_network().add_observer([&](const Host&, const Host&, const Message& message) {
    if (message.type == ReplaceHint::kType) ++hint_count;
  });
  run_query(make_insert('t', 1000, 1));
  submit_query("SELECT count(*) FROM t", 1);
  finish_queries();
  run_query(make_insert('t', 0, 1000));
  run_query("SELECT count(*) FROM t");
  environment_.get_scheduler().run_for(100ms);
  EXPECT_GT(hint_count, 0);
}

TEST_F(PrimaryWriterTest, MemoryLimitCountsChangedPagesAndNotScannedOnes) {
  settings_.cache_size = 16 * kPageSize;
  settings_.max_run_memory_size = 64 * kPageSize;
  start_writers(1);
  for (uint32_t first_key = 0; first_key < 20'000; first_key += 500)
    run_query(make_insert('t', first_key, 500));
  ASSERT_GT(stored_pages_.size(), 200);
  EXPECT_EQ(run_query("DELETE FROM t WHERE a % 9000 = 1 RETURNING a").output, "1\n9001\n18001\n");
  EXPECT_EQ(run_query("UPDATE t SET b = ''").result->outcome, CommitOutcome::kTooLarge);
  expect_pages_to_match_redo();
}

TEST_F(PrimaryWriterTest, CancellationEndsASlicedRunAndReleasesItsLocks) {
  start_writers(1);
  run_query(make_insert('t', 0, 5000));
  const TransactionId cancelled_id = submit_query("UPDATE t SET b = ''");
  for (int event_count = 0; event_count < 10; ++event_count) run_event();
  submit_query("DELETE FROM t WHERE a = 0 RETURNING length(b)");
  cancel_query(cancelled_id);
  finish_queries();
  EXPECT_EQ(submissions_[cancelled_id.number].result->outcome, CommitOutcome::kCancelled);
  EXPECT_EQ(submissions_.back().output, "100\n");
  expect_pages_to_match_redo();
}

TEST_F(PrimaryWriterTest, MembershipChangeCancelsOnlyTheProgramsOfDepartedOrigins) {
  start_writers(3);
  protects_redo_ = false;
  const TransactionId departed_id = submit_task(make_insert('t', 0, 3000), 0, {.id = {InstanceId{2}}});
  const TransactionId member_id = submit_task(make_insert('u', 0, 3000), 0, {.id = {InstanceId{3}}});
  run_for(100ms);
  ASSERT_EQ(pending_count_, 2);
  // The writer receives this program together with the new view.
  const TransactionId late_id = submit_task(make_insert('t', 5000, 1), 0, {.id = {InstanceId{2}}});
  view_.stream_writers[1].token = {20};
  send_new_membership();
  protects_redo_ = true;
  finish_queries();
  EXPECT_EQ(submissions_[departed_id.number].result->outcome, CommitOutcome::kCancelled);
  EXPECT_EQ(submissions_[late_id.number].result->outcome, CommitOutcome::kCancelled);
  EXPECT_EQ(submissions_[member_id.number].result->outcome, CommitOutcome::kCommitted);
  EXPECT_EQ(run_query("SELECT count(*) FROM t").output, "0\n");
}

TEST_F(PrimaryWriterTest, RecordFollowsAndDependsOnItsValuesWithinTheHorizon) {
  start_writers(2);
  const StoredValues values{.position = {.stream = 1}, .scn = {1001}};
  const ResultHeader result = *run_query(make_insert('t', 0, 1), values).result;
  EXPECT_GT(result.scn, values.scn);
  EXPECT_EQ(result.dependencies[1], values.scn);
  writers_[0].channel->get_clock().advance_to({values.scn.value + kReferenceHorizon});
  EXPECT_EQ(run_query(make_insert('t', 1, 1), values).result->outcome, CommitOutcome::kValuesExpired);
  EXPECT_EQ(run_query("SELECT count(*) FROM t").output, "1\n");
}

}  // namespace
}  // namespace redoguard::writer_test
