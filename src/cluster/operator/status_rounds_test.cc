#include "cluster/operator/status_rounds.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

class StatusRoundsTest : public testing::Test {
 protected:
  void run_for(Duration duration) { environment_.get_scheduler().run_for(duration); }

  // One request gets its response after `response_delay`, and another times out.
  void run_round(Duration response_delay) {
    run_for(response_delay);
    rounds_.record_result(Result<>());
    run_for(rounds_.get_timeout() - response_delay);
    rounds_.record_result(Result<>(make_error(ErrorCode::kTimeout, "request timed out")));
  }

  // The command is idle, but waits 19 ms for a core after each wakeup.
  void run_with_scheduling_delays(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 20ms) {
      process_.pause_process();
      run_for(19ms);
      process_.resume_process();
      run_for(1ms);
    }
  }

  Environment environment_{1};
  SimulatedProcess& process_ = environment_.create_process({"operator"});
  StatusRounds rounds_{process_.create_loop("admin"), 800ms, 3200ms};
};

TEST_F(StatusRoundsTest, RoundWithoutATimeoutIsFinal) {
  run_for(700ms);
  rounds_.record_result(Result<>());
  EXPECT_FALSE(rounds_.start_next_round());
}

TEST_F(StatusRoundsTest, TimeoutBesidePromptResponsesIsFinal) {
  run_round(100ms);
  EXPECT_FALSE(rounds_.start_next_round());
}

TEST_F(StatusRoundsTest, LateResponsesDoubleTheTimeoutUpToItsLimit) {
  for (const Duration expected_timeout : {800ms, 1600ms, 3200ms}) {
    run_round(rounds_.get_timeout() * 3 / 4);
    EXPECT_TRUE(rounds_.start_next_round());
    EXPECT_EQ(rounds_.get_timeout(), expected_timeout);
  }
  run_round(3s);
  EXPECT_FALSE(rounds_.start_next_round());
}

TEST_F(StatusRoundsTest, DistantSiteBesideASilentOneCostsTwoShortRounds) {
  for (const bool expects_repetition : {true, false}) {
    EXPECT_EQ(rounds_.get_timeout(), 800ms);
    rounds_.record_result(Result<>());
    run_round(600ms);
    EXPECT_EQ(rounds_.start_next_round(), expects_repetition);
  }
}

TEST_F(StatusRoundsTest, SchedulingDelaysAfterPromptResponsesCauseNoRepetition) {
  rounds_.record_result(Result<>());
  rounds_.record_store_response();
  run_with_scheduling_delays(820ms);
  EXPECT_FALSE(rounds_.start_next_round());
}

TEST_F(StatusRoundsTest, SchedulingDelaysWithoutTheStoreCostTwoShortRounds) {
  for (const bool expects_repetition : {true, false}) {
    EXPECT_EQ(rounds_.get_timeout(), 800ms);
    rounds_.record_result(Result<>());
    run_with_scheduling_delays(820ms);
    EXPECT_EQ(rounds_.start_next_round(), expects_repetition);
  }
}

TEST_F(StatusRoundsTest, RefusedConnectionDoesNotShowThatAHandshakeCanFinish) {
  rounds_.record_result(Result<>(make_error(ErrorCode::kUnavailable, "connection refused")));
  rounds_.record_store_response();
  run_with_scheduling_delays(820ms);
  EXPECT_TRUE(rounds_.start_next_round());
  EXPECT_EQ(rounds_.get_timeout(), 3200ms);
}

TEST_F(StatusRoundsTest, RoundWithoutAResponseIsRepeatedOnce) {
  run_for(800ms);
  EXPECT_TRUE(rounds_.start_next_round());
  run_for(1600ms);
  EXPECT_FALSE(rounds_.start_next_round());
}

TEST_F(StatusRoundsTest, ResponseOfOnlyTheStoreIsNotFinal) {
  rounds_.record_store_response();
  run_for(800ms);
  EXPECT_TRUE(rounds_.start_next_round());
  EXPECT_EQ(rounds_.get_timeout(), 3200ms);
}

TEST_F(StatusRoundsTest, RoundDuringAPauseOfTheCommandIsRepeated) {
  process_.pause_process();
  run_round(100ms);
  process_.resume_process();
  EXPECT_TRUE(rounds_.start_next_round());
}

}  // namespace
}  // namespace redoguard
