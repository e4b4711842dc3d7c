#include "commands/backup/clock_evidence.h"

#include "commands/backup/redo_copier.h"
#include "commands/backup/restore_plan.h"
#include "commands/backup/test_backup.h"

namespace redoguard::backup {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ClockEvidenceTest : public BackupTest {
 protected:
  explicit ClockEvidenceTest(ClusterVersion cluster_version = 7) {
    catalog.database_id = record.configuration.database_id = kTestDatabaseId;
    directory.raise_cluster_version(cluster_version);
  }

  void add_base_at_tail() {
    const Series* series = catalog.find_open_series();
    const StreamPosition tail =
        series == nullptr ? StreamPosition{.scn = {1}, .time = now + offset} : series->streams[0].tail;
    begin_base(catalog, record, {.checkpoint = {tail.scn, {tail}, tail.scn}}, true);
    get_base().is_copied = true;
    get_base().end_time = tail.time;
  }

  // Each step archives one commit, `interval` after the last.
  void run_steps(int count, std::chrono::seconds interval = 1s) {
    for (; count > 0; --count) {
      now += interval;
      ArchivedStream& stream = get_series().streams[0];
      StreamPosition end = stream.tail;
      const Scn scn{end.scn.value + 1};
      const SharedBytes frame =
          make_test_frame(0, end, RecordBuilder(scn, {}).get_bytes(), scn, {1}, now + offset);
      append_frames(directory, 0, frame.get_span(), end);
      get_series().last_scn = scn;
      get_series().last_time = end.time;
      comparer.add_sample(get_series(), {{end}, now, now}, TimePoint(now - kStartTime));
    }
    directory.commit_changes();
  }

  Scn find_scn(WallTime time) { return plan_restore({path, Access::kRead}, {.time = time}).scn; }
  void expect_refusal(WallTime time, const std::string& expected_text) {
    EXPECT_THAT([&] { find_scn(time); }, ThrowsMessage<BackupError>(HasSubstr(expected_text)));
  }
  size_t count_expired_bases(Duration age) {
    const ExpiryClocks clocks{now + offset, now + offset, [](uint64_t /*number*/) { return WallTime{}; }};
    return plan_expiry(BackupDirectory(path, Access::kRead).get_catalog(), age, clocks)
        .expired_base_counts.at(0);
  }

  static constexpr WallTime kStartTime{1'700'000'000s};
  WallTime now = kStartTime;
  std::chrono::seconds offset{};  // Of the primary's clock.
  ClockComparer comparer{Scn{}};
};

TEST_F(ClockEvidenceTest, RefusesATimeIfTheClockWasAheadFromTheStart) {
  offset = 10s;
  add_base_at_tail();
  run_steps(30);
  expect_refusal(kStartTime + 20s, "by +10 s: if the primary's was right, use --to-scn 11;");
}

TEST_F(ClockEvidenceTest, RefusesATimeIfTheClockWasBehindFromTheStart) {
  offset = -10s;
  add_base_at_tail();
  run_steps(30);
  expect_refusal(kStartTime + 5s, "by -10 s");
}

TEST_F(ClockEvidenceTest, RefusesOnlyTheTimesAtWhichADriftHasBecomeVisible) {
  add_base_at_tail();
  run_steps(20);
  for (; offset < 20s; offset += 1s) run_steps(1);
  EXPECT_EQ(find_scn(kStartTime + 10s), Scn{11});
  expect_refusal(now, "differed from the backup machine's");
}

TEST_F(ClockEvidenceTest, StepOfBothClocksExpiresNothingButElapsedTimeDoes) {
  add_base_at_tail();
  run_steps(1);
  add_base_at_tail();
  run_steps(1);
  offset = std::chrono::days(30);
  run_steps(10, 5min);
  EXPECT_EQ(count_expired_bases(1h), 0);
  run_steps(4, 5min);
  EXPECT_EQ(count_expired_bases(1h), 1);
}

TEST_F(ClockEvidenceTest, RefusesATimeIfBothClocksWereAheadAlike) {
  now += 10s;
  add_base_at_tail();
  run_steps(30);
  ASSERT_EQ(find_scn(kStartTime + 20s), Scn{11}) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: SCN 21 was committed at that time";
}

class UnfinalizedClockEvidenceTest : public ClockEvidenceTest {
 protected:
  UnfinalizedClockEvidenceTest() : ClockEvidenceTest(kFirstClusterVersion) {}
};

TEST_F(UnfinalizedClockEvidenceTest, RefusesATimeIfTheClockWasAheadFromTheStart) {
  offset = 10s;
  add_base_at_tail();
  directory.commit_changes();
  directory.raise_cluster_version(7);
  run_steps(30);
  ASSERT_EQ(find_scn(kStartTime + 20s), Scn{11}) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: SCN 21 was committed at that time";
}

}  // namespace
}  // namespace redoguard::backup
