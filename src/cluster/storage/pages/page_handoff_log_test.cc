#include "cluster/storage/pages/page_handoff_log.h"

#include "cluster/storage/test_fixture.h"
#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

constexpr PageId kPageId{7};

// Each SCN writes its own number to one of 100 positions of the page.
AppendHandoffSegment make_segment(uint64_t previous_scn, uint64_t scn, uint64_t written_scn = 0) {
  Bytes changes;
  for (uint64_t value = previous_scn + 1; value <= scn; ++value) {
    Bytes ranges(get_object_bytes(ByteRangeHeader{static_cast<uint16_t>(value % 100 * 10), sizeof(value)}));
    ranges += get_object_bytes(value);
    append_listed_change(changes, {value},
                         {{kPageId, {value - 1}, static_cast<uint32_t>(ranges.size())}, ranges});
  }
  return {{}, {{1}, {previous_scn}, {scn}, {}, {written_scn}}, compute_crc32c(changes), SharedBytes(changes)};
}

Bytes apply_changes(ByteSpan changes) {
  Page page{};
  while (!changes.empty()) {
    const auto [scn, change] = take_listed_change(changes);
    EXPECT_EQ(apply_page_change(page, change, scn), ChangeOutcome::kApplied);
  }
  return Bytes(get_object_bytes(page));
}

TEST(PageHandoffLogTest, DropsSegmentsThatAreWritten) {
  PageHandoffLog log(kMebibyte);
  log.append_segment(make_segment(0, 10));
  log.append_segment(make_segment(10, 20));
  log.append_segment(make_segment(20, 30, 15));
  EXPECT_EQ(log.open_log({1}, {0}).size(), 2);
  const HandoffChanges actual = log.read_changes({{}, {15}, {30}, {kPageId, {8}}}).value();
  ASSERT_EQ(actual.pages.size(), 1);
  EXPECT_EQ(actual.pages[0].first_scn, Scn{16});
  EXPECT_EQ(actual.changes.get_span(), make_segment(15, 30).changes.get_span());
  EXPECT_EQ(get_error_code(log.read_changes({.scn = {20}})), ErrorCode::kNotFound);
}

TEST(PageHandoffLogTest, CombinesTheChangesOfHotPage) {
  PageHandoffLog log(64 * kKibibyte);
  const AppendHandoffSegment segment = make_segment(0, 10'000);
  log.append_segment(segment);
  const HandoffChanges actual =
      log.read_changes({.scn = {10'000}, .bucket = get_partition_index(kPageId, kHandoffBucketCount)})
          .value();
  EXPECT_EQ(actual.pages.at(0).first_scn, Scn{1});
  EXPECT_EQ(apply_changes(actual.changes.get_span()), apply_changes(segment.changes.get_span()));
}

TEST(PageHandoffLogTest, WrittenChangesDoNotCountTowardsTheSizeLimit) {
  PageHandoffLog log(1500);
  for (uint64_t scn = 0; scn < 1000; scn += 10)
    log.append_segment(make_segment(scn, scn + 10, scn / 20 * 20));
  EXPECT_EQ(log.open_log({1}, {0}).size(), 2);
}

TEST(PageHandoffLogTest, IsDiscardedByMalformedChanges) {
  PageHandoffLog log(kMebibyte);
  log.append_segment(make_segment(0, 10));
  AppendHandoffSegment segment = make_segment(10, 20);
  segment.changes = segment.changes.get_slice(0, segment.changes.size() - 1);
  segment.checksum = compute_crc32c(segment.changes.get_span());
  log.append_segment(segment);
  EXPECT_TRUE(log.open_log({1}, {0}).empty());
}

TEST(PageHandoffLogTest, IsUsableAfterGapOnceCheckpointPassesIt) {
  for (const uint64_t checkpoint_scn : {19, 20}) {
    PageHandoffLog log(kMebibyte);
    log.append_segment(make_segment(0, 10));
    log.append_segment(make_segment(20, 30));
    EXPECT_EQ(log.open_log({1}, {checkpoint_scn}).size(), checkpoint_scn == 20 ? 1 : 0);
  }
}

TEST(PageHandoffLogTest, StaysDiscardedAfterReplayFromCheckpointHasStarted) {
  PageHandoffLog log(kMebibyte);
  log.append_segment(make_segment(10, 20));
  EXPECT_TRUE(log.open_log({1}, {0}).empty());
  EXPECT_TRUE(log.open_log({1}, {10}).empty());
}

TEST(PageHandoffLogTest, IsDiscardedBeyondItsSizeLimit) {
  PageHandoffLog log(1500);
  log.append_segment(make_segment(0, 100));
  EXPECT_TRUE(log.open_log({1}, {0}).empty());
}

TEST(PageHandoffLogTest, IsDiscardedByPageWriterThatHasNotOpenedIt) {
  PageHandoffLog log(kMebibyte);
  log.open_log({1}, {0});
  log.append_segment(make_segment(0, 10));
  log.discard_unless_open();
  EXPECT_TRUE(log.read_changes({.scn = {10}}));
  log.close_log();
  log.discard_unless_open();
  EXPECT_FALSE(log.read_changes({.scn = {10}}));
}

using HandoffServiceTest = StandbyTest;

TEST_F(HandoffServiceTest, RefusesReplacedApplier) {
  EXPECT_EQ(get_error_code(site.send_request(OpenHandoffLog{{12345}}, 0, Service::kPageStorage)),
            ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(site.send_request(ReadHandoffChanges{{12345}}, 0, Service::kPageStorage)),
            ErrorCode::kFenced);
  EXPECT_EQ(site.send_request(OpenHandoffLog{view.applier.token}, 0, Service::kPageStorage).value().size(),
            0);
}

}  // namespace
}  // namespace redoguard::storage
