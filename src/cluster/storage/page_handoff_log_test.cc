#include "cluster/storage/page_handoff_log.h"

#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

HandoffSegment make_segment(uint64_t previous_scn, uint64_t scn, uint64_t written_scn = 0) {
  return {{1}, {previous_scn}, {scn}, {}, {written_scn}, 0, SharedBytes(Bytes(1000, 'x'))};
}

TEST(PageHandoffLogTest, DropsSegmentsThatAreWritten) {
  PageHandoffLog log(kMebibyte);
  log.append_segment(make_segment(0, 10));
  log.append_segment(make_segment(10, 20));
  log.append_segment(make_segment(20, 30, 15));
  EXPECT_EQ(log.open_log({1}, {0}), 2);
  EXPECT_EQ(log.read_segment(0)->scn, Scn{20});
  EXPECT_EQ(log.read_segment(2).error().code, ErrorCode::kNotFound);
}

TEST(PageHandoffLogTest, IsUsableAfterGapOnceCheckpointPassesIt) {
  for (const uint64_t checkpoint_scn : {19, 20}) {
    PageHandoffLog log(kMebibyte);
    log.append_segment(make_segment(0, 10));
    log.append_segment(make_segment(20, 30));
    EXPECT_EQ(log.open_log({1}, {checkpoint_scn}), checkpoint_scn == 20 ? 1 : 0);
  }
}

TEST(PageHandoffLogTest, StaysDiscardedAfterReplayFromCheckpointHasStarted) {
  PageHandoffLog log(1500);
  log.append_segment(make_segment(0, 10));
  log.append_segment(make_segment(10, 20));
  EXPECT_EQ(log.open_log({1}, {0}), 0);
  EXPECT_EQ(log.open_log({1}, {10}), 0);
}

TEST(PageHandoffLogTest, IsDiscardedByPageWriterThatHasNotOpenedIt) {
  PageHandoffLog log(kMebibyte);
  log.open_log({1}, {0});
  log.append_segment(make_segment(0, 10));
  log.discard_unless_open();
  EXPECT_TRUE(log.read_segment(0));
  log.close_log();
  log.discard_unless_open();
  EXPECT_FALSE(log.read_segment(0));
}

using HandoffServiceTest = StandbyTest;

TEST_F(HandoffServiceTest, RefusesReplacedApplier) {
  EXPECT_EQ(get_error_code(site.send_request(OpenHandoffLog{{12345}}, 0, Service::kPageStorage)),
            ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(site.send_request(ReadHandoffSegment{{12345}}, 0, Service::kPageStorage)),
            ErrorCode::kFenced);
  EXPECT_EQ(site.send_request(OpenHandoffLog{view.applier.token}, 0, Service::kPageStorage).value(), 0);
}

}  // namespace
}  // namespace redoguard::storage
