// The parts that end or renew the retention of the earlier ones by the appliers.

#include "cluster/writer/test_writers.h"

namespace redoguard::writer_test {
namespace {

class RollbackPartTest : public PrimaryWriterTest {
 protected:
  // Returns after the first parts of an INSERT, which then waits for their protection.
  TransactionId start_large_insert() {
    start_writers(1);
    protects_redo_ = false;
    const TransactionId id = submit_query(make_insert('t', 0, 3000));
    run_for(100ms);
    EXPECT_FALSE(part_markers_.empty());
    EXPECT_EQ(pending_count_, 1);
    protects_redo_ = true;
    return id;
  }

  void process_input() {
    run_event();
    run_for(100ms);
  }

  void advance_clock(uint64_t scn_count) {
    ScnClock& clock = writers_[0].channel->get_clock();
    clock.advance_to({clock.get_scn().value + scn_count});
  }

  // The largest SCN difference between consecutive records of the last transaction with parts.
  [[nodiscard]] uint64_t get_max_part_distance() const {
    uint64_t max_distance = 0;
    for (size_t index = 1; index < part_scns_.size(); ++index) {
      if (part_scns_[index] > part_markers_.back().first_scn)
        max_distance = std::max(max_distance, part_scns_[index].value - part_scns_[index - 1].value);
    }
    return max_distance;
  }

  // The PartMarker::first_scn of each.
  [[nodiscard]] std::vector<Scn> list_rollbacks() const {
    std::vector<Scn> scns;
    for (const PartMarker& marker : part_markers_) {
      if (marker.is_rollback) scns.push_back(marker.first_scn);
    }
    return scns;
  }
};

TEST_F(RollbackPartTest, CommitWritesNone) {
  start_large_insert();
  finish_queries();
  process_input();
  EXPECT_TRUE(list_rollbacks().empty());
}

TEST_F(RollbackPartTest, TransactionThatWaitsBeyondTheHorizonKeepsItsParts) {
  start_writers(2);
  submit_query(make_insert('u', 0, 1000), 1);
  finish_queries();
  run_query("SELECT count(*) FROM u WHERE a < 700");
  // The second writer keeps the allocation page of u until its redo is accepted.
  accepts_redo_ = false;
  submit_query(make_insert('u', 1000, 100), 1);
  finish_queries();
  submit_query(make_insert('t', 0, 3000) + "DELETE FROM u WHERE a < 500");
  for (int event_count = 0; event_count < 5000; ++event_count) run_event();
  ASSERT_FALSE(part_markers_.empty());
  for (int step_count = 0; step_count < 100; ++step_count) {
    advance_clock(kReferenceHorizon / 10);
    process_input();
  }
  ASSERT_EQ(pending_count_, 1);
  accepts_redo_ = true;
  finish_queries();
  EXPECT_LT(get_max_part_distance(), kReferenceHorizon);
  EXPECT_TRUE(list_rollbacks().empty());
  EXPECT_EQ(exported_values_.size(), 3500);
  expect_serial_results();
}

TEST_F(RollbackPartTest, TransactionRunsAgainIfItsPartsHaveExpired) {
  const TransactionId id = start_large_insert();
  advance_clock(kReferenceHorizon);
  finish_queries();
  EXPECT_EQ(submissions_[id.number].result->outcome, CommitOutcome::kCommitted);
  EXPECT_LT(get_max_part_distance(), kReferenceHorizon);
  EXPECT_EQ(list_rollbacks(), std::vector{part_markers_.at(0).first_scn});
  EXPECT_EQ(exported_values_.size(), 3000);
  expect_serial_results();
}

TEST_F(RollbackPartTest, TransactionWhosePartsExpireInEachRunCommitsWithoutParts) {
  const TransactionId id = start_large_insert();
  for (size_t part_count = 0; pending_count_ > 0 && list_rollbacks().size() < 4; run_event()) {
    if (std::exchange(part_count, part_markers_.size()) != part_markers_.size())
      advance_clock(kReferenceHorizon);
  }
  ASSERT_EQ(pending_count_, 0);
  EXPECT_EQ(submissions_[id.number].result->outcome, CommitOutcome::kCommitted);
  EXPECT_EQ(list_rollbacks().size(), 2);
  EXPECT_EQ(exported_values_.size(), 3000);
  expect_serial_results();
}

TEST_F(RollbackPartTest, CancellationWritesOne) {
  cancel_query(start_large_insert());
  finish_queries();
  process_input();
  EXPECT_EQ(list_rollbacks(), std::vector{part_markers_.at(0).first_scn});
}

TEST_F(RollbackPartTest, BlockedWriterWritesItLaterAndBeforeTheNextRun) {
  start_large_insert();
  writers_[0].input.control.block_reason = "the instances are reconfiguring";
  send_new_membership();
  process_input();
  EXPECT_TRUE(list_rollbacks().empty());
  const size_t part_count = part_markers_.size();
  writers_[0].input.control.block_reason = nullptr;
  finish_queries();
  EXPECT_EQ(list_rollbacks(), std::vector{part_markers_.at(0).first_scn});
  EXPECT_TRUE(part_markers_.at(part_count).is_rollback);
  EXPECT_EQ(exported_values_.size(), 3000);
  expect_serial_results();
}

TEST_F(RollbackPartTest, RestartedWriterEndsThePartsOfItsPredecessor) {
  start_large_insert();
  TestWriter& writer = writers_[0];
  writer.writer.reset();
  const Scn first_scn = part_markers_.at(0).first_scn;
  writer.input.control.abandoned_part_scns[0] = first_scn;
  writer.channel->send_input(writer.input);
  writer.writer.emplace(PrimaryWriter::Dependencies{writer.loop, writer.identity, settings_, log_settings_,
                                                    writer.executor, writer.signal, writer.channel});
  pending_count_ = 0;
  EXPECT_EQ(run_query(make_insert('u', 0, 1)).result->outcome, CommitOutcome::kCommitted);
  process_input();
  EXPECT_EQ(list_rollbacks(), std::vector{first_scn});
}

TEST_F(RollbackPartTest, AbandonedPartsAreEndedOnlyAfterTheCurrentRun) {
  start_large_insert();
  const Scn first_scn{part_markers_.at(0).first_scn.value - 1};
  writers_[0].input.control.abandoned_part_scns[0] = first_scn;
  finish_queries();
  process_input();
  EXPECT_EQ(list_rollbacks(), std::vector{first_scn});
  EXPECT_TRUE(part_markers_.back().is_rollback);
  EXPECT_EQ(exported_values_.size(), 3000);
}

}  // namespace
}  // namespace redoguard::writer_test
