#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Four frames with such a value fill a segment.
constexpr size_t kValueSize = 16000;

class StoredValuesTest : public StandbyTest {
 protected:
  StoredValuesTest() { site.settings.reference_horizon = 8; }

  // Returns the whole segments before the retained redo that remain.
  Result<StoredRanges> release_values(Scn scn, std::vector<StreamRange> referenced_ranges = {}) {
    const ReleaseValues request{
        view.applier.token, {1}, scn, std::move(referenced_ranges), view.record.revision};
    return site.send_request(request).map([this](EmptyResponse) {
      StoredRanges stored = site.send_request(ListSegments{}).value();
      const RedoOffset start = site.get_status().streams[0].start.offset;
      std::erase_if(stored.ranges, [&](const StreamRange& range) {
        return range.start.value + site.settings.segment_size > start.value;
      });
      return stored;
    });
  }
  // Fills segments and lets the retained redo pass each of them. The other sites' checkpoint SCN stays 0.
  void fill_segments(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(write_checkpoint(append_values(4, kValueSize)));
      release_redo({});
    }
  }
  void release_redo(Scn checkpoint_scn) {
    ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset, checkpoint_scn)));
    site.scheduler.run_for(200ms);
  }
  std::vector<uint64_t> list_segment_numbers() {
    const StoredRanges stored = site.send_request(ListSegments{}).value();
    std::vector<uint64_t> numbers(stored.ranges.size());
    std::ranges::transform(stored.ranges, numbers.begin(), [&](const StreamRange& range) {
      return range.start.value / site.settings.segment_size;
    });
    return numbers;
  }
};

TEST_F(StoredValuesTest, ReturnsValuesInRequestOrderAndCoalescesReads) {
  append_values(10, 300);
  append_values(1, 200000, 50, 1);
  restart_and_open();
  size_t read_count = 0;
  site.on_disk_request = [&](const DiskRequest& request) {
    read_count += request.operation == DiskOperation::kRead ? 1 : 0;
  };
  ReadValues request;
  Bytes expected_bytes;
  for (const size_t index : {9, 0, 10, 3, 3, 6}) {
    request.references.push_back(references[index]);
    expected_bytes += expected_values[index];
  }
  EXPECT_TRUE(site.send_request(request).value().bytes.get_span() == expected_bytes);
  EXPECT_EQ(read_count, 1 + 4);
  request.omits_bytes = true;
  EXPECT_TRUE(site.send_request(request).value().bytes.empty());
}

TEST_F(StoredValuesTest, WaitsForAnAcceptedValue) {
  append_values(1, 300);
  site.disk.set_hanging(true, "redo-");
  site.start_request(
      AppendFrames{0, view.stream_writers[0].token, SharedBytes(make_value_frame({"accepted"}))});
  site.scheduler.run_for(10ms);
  const auto read = site.start_request(ReadValues{{references[1]}});
  site.scheduler.run_for(10ms);
  site.disk.set_hanging(false);
  EXPECT_EQ(site.wait_for_response(read).value().bytes.get_span(), "accepted");
}

TEST_F(StoredValuesTest, RefusesInvalidReferences) {
  append_values(1, 300);
  const ValueReference valid = references[0];
  const auto get_code = [&](std::vector<ValueReference> list) {
    return get_error_code(site.send_request(ReadValues{std::move(list)}));
  };
  EXPECT_EQ(get_code({valid, {valid.position, valid.size, valid.checksum + 1}}), ErrorCode::kCorruption);
  EXPECT_EQ(get_code({{{0, tails[0].offset}, 1}}), ErrorCode::kNotFound);
  EXPECT_EQ(get_code({{{kMaxStreamCount, {}}, 1}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code({{{0, {UINT64_MAX}}, 10}}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_code({valid, {valid.position, UINT32_MAX}}), ErrorCode::kLimitExceeded);
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(StoredValuesTest, ReadsFramesWithoutValuesPastACorruptValue) {
  append_values(3, 30000);
  append_values(3, 100000, 200);
  site.scheduler.run_for(200ms);
  site.disk.flip_bit(kFirstContainer, references[0].position.offset.value);
  uint64_t read_size = 0;
  site.on_disk_request = [&](const DiskRequest& request) {
    read_size += request.operation == DiskOperation::kRead ? request.size : 0;
  };
  const auto read_frames = [&] {
    Bytes frames;
    for (StreamPosition position; position != tails[0];) {
      const FrameRange range =
          site.send_request(ReadFrames{0, position.offset, kMebibyte, FrameLayout::kWithoutValues}).value();
      position =
          validate_frames(range.frames.get_span(), kTestDatabaseId, 0, position, FrameLayout::kWithoutValues)
              .value();
      frames += range.frames.get_span();
    }
    return frames;
  };
  const Bytes expected_bytes(remove_frame_values(SharedBytes(expected_frames)).get_span());
  EXPECT_EQ(read_frames(), expected_bytes);
  EXPECT_EQ(read_size, 3 * kDiskBlockSize);
  restart_and_open();
  EXPECT_EQ(read_frames(), expected_bytes);
}

TEST_F(StoredValuesTest, KeepsValuesBeforeTheRetainedRedoAcrossRestart) {
  fill_segments(1);
  append_frames(8);
  fill_segments(1);
  restart_and_open();
  release_redo(kMaxScn);
  EXPECT_EQ(site.get_status().streams[0].start, tails[0]);
  EXPECT_THAT(list_segment_numbers(), ElementsAre(0, 2));
  for (size_t index = 0; index < references.size(); ++index)
    EXPECT_EQ(read_value(index).value(), expected_values[index]);
}

TEST_F(StoredValuesTest, KeepsASegmentWhoseValuesPrecedeARestart) {
  append_values(1, 300);
  restart_and_open();
  ASSERT_TRUE(write_checkpoint(append_frames(20)));
  release_redo(kMaxScn);
  EXPECT_THAT(list_segment_numbers(), ElementsAre(0, 2));
}

TEST_F(StoredValuesTest, DeletesOnlyUnreferencedSegmentsPastHorizonOnceAllCheckpointsReachTheRelease) {
  fill_segments(5);
  const ValuePosition referenced = references[5].position;
  EXPECT_EQ(
      release_values({20}, {{0, referenced.offset, {referenced.offset.value + 1}}}).value().ranges.size(), 5);
  release_redo({19});
  // A newer release does not displace the one that the checkpoints are about to reach.
  for (const uint64_t scn : {30, 40, 50}) EXPECT_EQ(release_values({scn}).value().ranges.size(), 5);
  EXPECT_EQ(site.get_status().deletion_scn, Scn{});
  release_redo(kMaxScn);
  restart_and_open();
  EXPECT_THAT(list_segment_numbers(), ElementsAre(1, 3, 4));
  EXPECT_EQ(site.get_status().deletion_scn, Scn{20});
  EXPECT_EQ(get_error_code(read_value(0)), ErrorCode::kNotFound);
  EXPECT_EQ(read_value(5).value(), expected_values[5]);
}

TEST_F(StoredValuesTest, IgnoresOtherSitesWhenTheDiskIsNearlyFullAndReturnsTheSpace) {
  fill_segments(12);
  ASSERT_TRUE(release_values(tails[0].scn));
  site.disk.set_capacity(site.disk.get_used_size());
  site.scheduler.run_for(site.settings.spare_lifetime + 1s);
  EXPECT_THAT(list_segment_numbers(), ElementsAre(10, 11));
  // The third one is prepared for the next appends.
  EXPECT_EQ(get_container_size(), 3 * site.settings.segment_size);
}

TEST_F(StoredValuesTest, IgnoresASiteWithARedoGapOnlyWhileNoSeedIsUnfinished) {
  site.settings.max_retained_redo_size = 0;
  restart_and_open();
  for (int index = 0; index < 8; ++index) ASSERT_TRUE(write_checkpoint(append_values(4, kValueSize)));
  for (const bool has_seeding_peer : {true, false}) {
    ASSERT_TRUE(site.send_request(StoreHold{
        {kSeedHoldOwner, HoldPriority::kSeed, {tails[0].offset, {}}, has_seeding_peer ? Scn{} : kMaxScn}}));
    ASSERT_TRUE(release_values(tails[0].scn));
    site.scheduler.run_for(200ms);
    EXPECT_EQ(site.get_status().deletion_scn == Scn{}, has_seeding_peer);
  }
}

TEST_F(StoredValuesTest, RefusesAndForgetsReleasesOfAnotherHistory) {
  fill_segments(4);
  EXPECT_EQ(get_error_code(release_values({16}, {{0, {10}, {20}}, {0, {5}, {8}}})),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(site.send_request(ReleaseValues{{1}, {1}, {16}, {}, view.record.revision})),
            ErrorCode::kFenced);
  ASSERT_TRUE(release_values({16}));
  ASSERT_TRUE(site.set_role(SiteRole::kClosed));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  EXPECT_EQ(get_error_code(release_values({16})), ErrorCode::kConflict);
  release_redo(kMaxScn);
  EXPECT_THAT(list_segment_numbers(), ElementsAre(0, 1, 2, 3));
}

TEST_F(StoredValuesTest, RewindKeepsTheRedoAndValuesBeforeItsCheckpoint) {
  const StreamPosition start = append_values(6, kValueSize);
  append_values(6, kValueSize);
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  ASSERT_TRUE(site.send_request(ResetStreams{revision, {start.scn, {start, {}}}}));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  restart_and_open();
  EXPECT_EQ(tails[0], start);
  EXPECT_EQ(site.get_status().streams[0].start.offset, RedoOffset{});
  for (size_t index = 0; index < 6; ++index) EXPECT_EQ(read_value(index).value(), expected_values[index]);
  EXPECT_EQ(get_error_code(read_value(6)), ErrorCode::kNotFound);
}

TEST_F(StoredValuesTest, SeedKeepsTheCopiedSegments) {
  const StreamPosition start = append_values(10, kValueSize);
  append_values(1, kValueSize);
  TestStandby target{TestSite(site, "b")};
  target.site.settings.segment_size = 24 * kKibibyte;
  target.start_standby();
  target.append_values(20, 5000);
  const uint64_t revision = target.site.set_role(SiteRole::kEmpty)->view.record.revision;
  const Checkpoint checkpoint{start.scn, {start, {}}};
  ASSERT_TRUE(target.site.send_request(ResetStreams{revision, checkpoint, true}));
  EXPECT_THAT(target.site.send_request(ListSegments{}).value().ranges, IsEmpty());
  const StoredRanges stored = site.send_request(ListSegments{}).value();
  for (const StreamRange& range : stored.ranges) {
    const WriteSegment request{
        revision, {range.stream, range.start}, site.send_request(ReadSegment{range}).value().bytes};
    ASSERT_TRUE(target.site.send_request(request));
    EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kConflict);
  }
  ASSERT_TRUE(target.site.restart_storage());
  ASSERT_TRUE(target.site.send_request(ResetStreams{revision, checkpoint, false, {7}}));
  EXPECT_EQ(target.site.set_role(SiteRole::kStandby).value().deletion_scn, Scn{7});
  target.restart_and_open();
  EXPECT_EQ(target.tails[0], start);
  ASSERT_TRUE(target.send_frames(expected_frames.substr(start.offset.value)));
  target.references = references;
  for (size_t index = 0; index < references.size(); ++index)
    EXPECT_EQ(target.read_value(index).value(), expected_values[index]);
}

TEST(SegmentListTest, ContinuesAfterTheMaximumCountOfOneResponse) {
  TestStandby standby;
  standby.site.settings.segment_size = 2 * kFrameAlignment;
  standby.site.settings.container_slot_count = 8192;
  standby.start_standby();
  for (const StreamIndex stream : {0, 1}) standby.append_values(33, kMebibyte / 2, 0, stream);
  std::array<RedoOffset, 2> ends{};
  ListSegments request;
  int request_count = 0;
  for (bool has_more = true; has_more; ++request_count) {
    const StoredRanges stored = standby.site.send_request(request).value();
    for (const StreamRange& range : stored.ranges)
      ASSERT_EQ(std::exchange(ends[range.stream], range.end), range.start);
    has_more = request.advance_past(stored);
  }
  EXPECT_EQ(request_count, 2);
  EXPECT_EQ(ends, (std::array{standby.tails[0].offset, standby.tails[1].offset}));
}

}  // namespace
}  // namespace redoguard::storage
