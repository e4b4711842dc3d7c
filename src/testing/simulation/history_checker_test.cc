#include "testing/simulation/history_checker.h"

#include <gmock/gmock.h>

namespace redoguard {
namespace {

ScnVector make_vector(uint64_t scn) { return ScnVector::make_uniform({scn}, 1); }

// Three acknowledged payments of 1 from account 0 to account 1, at SCNs 10, 20 and 30 and seconds 1, 2 and 3.
class HistoryCheckerTest : public testing::Test {
 protected:
  HistoryCheckerTest() {
    for (uint64_t index = 0; index < 3; ++index) {
      history_.attempts.push_back({.program = {Program::Kind::kPay, {index + 1, 0, 1, 1}, index},
                                   .start_time = 1s * (index + 1),
                                   .end_time = 1s * (index + 1) + 1ms,
                                   .outcome = CommitOutcome::kCommitted,

                                   .scn = {10 * (index + 1)},
                                   .output = make_state(index + 1)});
    }
    final_state_ = make_state(3);
    history_.records[{30}] = {{1}, make_vector(30)};
  }

  QueryResult make_state(uint64_t payment_count) {
    const auto balance = static_cast<int64_t>(payment_count);
    QueryResult state{
        {{0, {-balance, payment_count, payment_count}}, {1, {balance, payment_count, payment_count}}}};
    for (uint64_t index = 0; index < payment_count; ++index) {
      state.payments[index + 1] = {{index + 1, 0, 1, 1}, index};
      state.last_writers[index + 1] = index;
    }
    state.account_logs[0] = state.account_logs[1] = {2, 0, 1};
    return state;
  }

  CompletedRead& add_read(uint64_t scn, uint64_t payment_count) {
    return history_.reads.emplace_back(CompletedRead{
        .start_time = 9s, .end_time = 9s, .snapshot = {{scn}, {}, {1}}, .result = make_state(payment_count)});
  }

  void expect_violation(const std::string& expected_text) {
    EXPECT_THAT([&] { check_history(history_, final_state_); },
                testing::ThrowsMessage<Violation>(testing::HasSubstr(expected_text)));
  }

  History history_;
  QueryResult final_state_;
};

TEST_F(HistoryCheckerTest, AcceptsPrefixReadsAndEitherResultOfAnUnknownOutcome) {
  history_.attempts[2].outcome = CommitOutcome::kUnknown;
  add_read(25, 2);
  EXPECT_NO_THROW(check_history(history_, make_state(3)));
  EXPECT_NO_THROW(check_history(history_, make_state(2)));
}

TEST_F(HistoryCheckerTest, DetectsALostCommit) {
  final_state_ = make_state(2);
  expect_violation("acknowledged commit lost");
}

TEST_F(HistoryCheckerTest, AcceptsExactlyTheReportedLoss) {
  history_.losses.push_back({.end_epoch_index = 1, .last_kept_scn = {25}, .is_exact = true});
  history_.removed_tails.push_back({.time = 9s, .kept = make_vector(25)});
  EXPECT_NO_THROW(check_history(history_, make_state(2)));
  expect_violation("commit reported lost exists");
  final_state_ = make_state(1);
  expect_violation("acknowledged commit lost");
}

TEST_F(HistoryCheckerTest, DetectsALossThatIsNotExportedOrPrecedesTheReportedTime) {
  final_state_ = make_state(2);
  history_.losses.push_back({.end_epoch_index = 1, .last_kept_scn = {25}});
  history_.removed_tails.push_back({.time = 9s, .kept = make_vector(30)});
  expect_violation("dropped commit was not exported");
  history_.losses.back().complete_time = kWallClockStart + 4s;
  expect_violation("lost commit precedes the reported time");
}

TEST_F(HistoryCheckerTest, RequiresAnExportFromEachSiteWhoseDiskHeldADroppedCommit) {
  final_state_ = make_state(2);
  history_.losses.push_back({.end_epoch_index = 1, .last_kept_scn = {25}});
  history_.removed_tails.push_back({.time = 9s, .kept = make_vector(25)});
  CompletedRead& read = add_read(30, 3);
  read.host = {"b", {1}};
  read.end_time = 7s;
  expect_violation("dropped commit was not exported: site=b");
  history_.removed_tails.push_back({.site = "b", .time = 9s, .copy_time = 8s});
  expect_violation("dropped commit was not exported: site=b");
  history_.removed_tails.back().copy_time = 1s;
  EXPECT_NO_THROW(check_history(history_, final_state_));
}

TEST_F(HistoryCheckerTest, RequiresAnExportFromASiteThatOnlyStoredADroppedCommit) {
  final_state_ = make_state(2);
  history_.losses.push_back({.end_epoch_index = 1, .last_kept_scn = {25}});
  history_.removed_tails.push_back({.time = 9s});
  history_.records[{30}].copies.push_back({"b", 4s, 5s});
  history_.removed_tails.push_back({.site = "b", .time = 3500ms});
  expect_violation("dropped commit was not exported: site=b");
  history_.removed_tails.push_back({.site = "b", .time = 9s, .other_cuts = {{{1}, {}, make_vector(25)}}});
  expect_violation("dropped commit was not exported: site=b");
  history_.removed_tails.back().other_cuts.clear();
  EXPECT_NO_THROW(check_history(history_, final_state_));
}

TEST_F(HistoryCheckerTest, AcceptsASeedWithoutAnExportOnlyIfItsSourceKeepsTheCommit) {
  final_state_ = make_state(2);
  history_.losses.push_back({.end_epoch_index = 1, .last_kept_scn = {25}});
  history_.seeds.push_back({.time = 8s, .epoch_indexes = {0}});
  expect_violation("seeds erased every copy");
  history_.records[{30}].copies.push_back({"b", 4s, 5s});
  history_.removed_tails.push_back({.site = "b", .time = 9s});
  EXPECT_NO_THROW(check_history(history_, final_state_));
  history_.seeds.back().cuts = {{{1}, {}, make_vector(25)}};
  expect_violation("dropped commit was not exported");
  history_.seeds.back() = {.time = 8s, .epoch_indexes = {1}};
  expect_violation("dropped commit was not exported");
}

TEST_F(HistoryCheckerTest, JudgesAReadAtAVoidScnByItsLastKeptScn) {
  history_.losses.push_back({.first_epoch_index = 1, .end_epoch_index = 2, .last_kept_scn = {25}});
  CompletedRead& read = add_read(35, 2);
  read.epoch_index = 1;
  read.last_kept_scn = {25};
  EXPECT_NO_THROW(check_history(history_, final_state_));
  read.result = make_state(3);
  expect_violation("row version that was not committed");
  read.result = make_state(1);
  expect_violation("snapshot is no prefix");
}

TEST_F(HistoryCheckerTest, DetectsASnapshotThatGoesBackwardsOnOneInstance) {
  add_read(25, 2).end_time = 8s;
  add_read(15, 1).host = {"b", {2}};
  EXPECT_NO_THROW(check_history(history_, final_state_));
  add_read(15, 1);
  expect_violation("snapshot went backwards");
}

TEST_F(HistoryCheckerTest, DetectsAnUnderstatedLagBehindADeposedPrimary) {
  history_.attempts[2].epoch_index = 1;
  history_.losses.push_back({.end_epoch_index = 1, .last_kept_scn = {22}});
  history_.reported_lags.push_back({.snapshot = {{25}, kWallClockStart + 4s}});
  expect_violation("reported lag is too small");
}

TEST_F(HistoryCheckerTest, DetectsARefusedCommitThatExists) {
  history_.attempts[1].outcome = CommitOutcome::kUnavailable;
  expect_violation("refused commit exists");
}

TEST_F(HistoryCheckerTest, DetectsADuplicateKeyOfALostPayment) {
  history_.attempts[2].outcome = CommitOutcome::kRolledBack;
  final_state_ = make_state(2);
  expect_violation("duplicate key of a lost payment");
}

TEST_F(HistoryCheckerTest, DetectsALostOrRefusedChangeOfAMessage) {
  CommitAttempt& change = history_.attempts.emplace_back(history_.attempts[2]);
  change.program = {Program::Kind::kReplaceMessage, change.program.payment, 3};
  change.scn = {40};
  expect_violation("outdated row version");
  final_state_.last_writers[3] = 3;
  EXPECT_NO_THROW(check_history(history_, final_state_));
  change.outcome = CommitOutcome::kUnavailable;
  expect_violation("row version that was not committed");
}

TEST_F(HistoryCheckerTest, DetectsAWrongBalance) {
  ++final_state_.accounts[1].balance;
  expect_violation("balance differs");
}

TEST_F(HistoryCheckerTest, DetectsAReadOfLostData) {
  history_.attempts[2].outcome = CommitOutcome::kUnknown;
  add_read(30, 3);
  final_state_ = make_state(2);
  expect_violation("read returned lost data");
}

TEST_F(HistoryCheckerTest, DetectsASnapshotThatIsNoPrefix) {
  add_read(25, 2).result.accounts[0] = make_state(1).accounts[0];
  expect_violation("snapshot is no prefix");
}

TEST_F(HistoryCheckerTest, DetectsScnsAgainstTheOrderOfChanges) {
  history_.attempts[0].scn = {21};
  expect_violation("SCN order contradicts the order of changes");
}

TEST_F(HistoryCheckerTest, DetectsScnsAgainstRealTime) {
  history_.attempts[0].start_time = 5s;
  history_.attempts[0].end_time = 6s;
  expect_violation("SCN order contradicts real time");
}

TEST_F(HistoryCheckerTest, DetectsTwoPrimaries) {
  history_.attempts[1].epoch_index = 1;
  expect_violation("two primaries");
}

TEST_F(HistoryCheckerTest, DetectsAStaleReadOnAPrimary) {
  add_read(25, 2).is_on_primary = true;
  expect_violation("stale read on a primary");
}

TEST_F(HistoryCheckerTest, DetectsAnUnderstatedLag) {
  add_read(25, 2).snapshot.time = kWallClockStart + 4s;
  expect_violation("reported lag is too small");
}

TEST_F(HistoryCheckerTest, ClockStepExcusesOnlyTheTimesThatTheClockShowed) {
  add_read(25, 2).snapshot.time = kWallClockStart + 4s;
  history_.clocks.add_step(0s, 1h).end_time = 1s;
  expect_violation("reported lag is too small");
  history_.clocks = {};
  history_.clocks.add_step(0s, 4s).end_time = 1s;
  EXPECT_NO_THROW(check_history(history_, final_state_));
}

TEST_F(HistoryCheckerTest, ClockStepExcusesALaterDateOnlyIfTheReaderAcceptsIt) {
  add_read(25, 2).snapshot.time = kWallClockStart + 4s;
  history_.clocks.add_step(0s, 9400ms).end_time = 1s;
  EXPECT_NO_THROW(check_history(history_, final_state_));
  history_.clocks = {};
  history_.clocks.add_step(0s, 9600ms).end_time = 1s;
  expect_violation("reported lag is too small");
  // The missing commit precedes this step.
  history_.clocks = {};
  history_.clocks.add_step(3500ms, 2s).end_time = 4s;
  expect_violation("reported lag is too small");
}

TEST_F(HistoryCheckerTest, DetectsAPointLookupThatIsStaleOrShowsLostData) {
  CommitAttempt& lookup = history_.attempts.emplace_back(CommitAttempt{.program = {Program::Kind::kLookUp},
                                                                       .start_time = 3s,
                                                                       .end_time = 5s,
                                                                       .outcome = CommitOutcome::kRolledBack,
                                                                       .output = make_state(2)});
  EXPECT_NO_THROW(check_history(history_, final_state_));
  lookup.start_time = 4s;
  expect_violation("stale read of current pages");
  lookup.output = make_state(3);
  history_.attempts[2].outcome = CommitOutcome::kUnknown;
  final_state_ = make_state(2);
  expect_violation("read returned lost data");
}

}  // namespace
}  // namespace redoguard
