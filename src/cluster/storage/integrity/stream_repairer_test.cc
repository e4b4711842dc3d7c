#include "cluster/storage/test_fixture.h"
#include "common/protocol/checkpoint_messages.h"

namespace redoguard::storage {
namespace {

// Two sites with the same 12 values, each in a frame that also has records.
class CorruptionRepairTest : public StandbyTest {
 protected:
  void SetUp() override {
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
      standby->site.settings.sites = {"a", "b"};
      standby->start_standby();
      standby->append_values(12, 10000, 100);
    }
    site.scheduler.run_for(200ms);
  }
  void corrupt_value(TestStandby& standby, size_t index) {
    standby.site.disk.flip_bit(kFirstContainer, references[index].position.offset.value + 5000);
  }
  // Restarts storage with `bytes` at `offset` of a file.
  void write_bytes(const std::string& file_name, uint64_t offset, ByteSpan bytes) {
    site.crash_storage();
    SimulatedDisk::Image image = site.disk.copy_image();
    image.at(file_name).write_range(1, offset, bytes);
    image.at(file_name).make_writes_durable([](uint64_t) { return true; });
    site.disk.restore_image(image);
    ASSERT_TRUE(site.start_storage());
  }

  TestStandby peer{TestSite(site, "b")};
};

TEST_F(CorruptionRepairTest, ServesAndRewritesACorruptValue) {
  corrupt_value(*this, 1);
  // Corruption of the peer in the same block is not copied.
  peer.site.disk.flip_bit(kFirstContainer, references[1].position.offset.value - 10);
  EXPECT_EQ(read_value(1).value(), expected_values[1]);
  EXPECT_EQ(site.get_status().repair_count, 1);
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  peer.site.crash_storage();
  restart_and_open();
  EXPECT_EQ(site.read_stream(0).value(), expected_frames);
}

TEST_F(CorruptionRepairTest, RestoresALostContainerFile) {
  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  image.erase(kFirstContainer);
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  EXPECT_EQ(read_value(5).value(), expected_values[5]);
  EXPECT_EQ(site.read_stream(0).value(), expected_frames);
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  peer.site.crash_storage();
  EXPECT_EQ(site.read_stream(0).value(), expected_frames);
}

TEST_F(CorruptionRepairTest, ReportsCorruptionOnlyIfNoSiteHasTheValue) {
  corrupt_value(*this, 1);
  corrupt_value(peer, 1);
  EXPECT_EQ(get_error_code(read_value(1)), ErrorCode::kCorruption);
  peer.site.crash_storage();
  EXPECT_EQ(get_error_code(read_value(1)), ErrorCode::kUnavailable);
  EXPECT_EQ(site.get_status().failed_repair_count, 2);
}

TEST_F(CorruptionRepairTest, RepairsAFrameOnceTheOtherSiteReturns) {
  peer.site.crash_storage();
  site.disk.flip_bit(kFirstContainer, 70);
  EXPECT_EQ(get_error_code(site.read_stream(0)), ErrorCode::kCorruption);
  EXPECT_THAT(site.get_status().corruptions.get_description(), testing::HasSubstr("thread=1 offset=0"));
  ASSERT_TRUE(peer.site.start_storage());
  site.scheduler.run_for(3s);
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  EXPECT_EQ(site.read_stream(0).value(), expected_frames);
}

TEST_F(CorruptionRepairTest, ValueOfAnotherHistoryOverwritesNothing) {
  append_values(1, 700);
  peer.append_values(1, 600, 8);
  ASSERT_TRUE(site.set_role(SiteRole::kStandby, {2}));
  EXPECT_EQ(site.send_request(ReadValues{{peer.references[12]}}).value().bytes.get_span(),
            peer.expected_values[12]);
  peer.site.crash_storage();
  EXPECT_EQ(read_value(12).value(), expected_values[12]);
}

TEST_F(CorruptionRepairTest, RewritesTheCommonHistoryFromASiteOfAnotherEpoch) {
  peer.append_values(1, 600, 8);
  ASSERT_TRUE(site.set_role(SiteRole::kStandby, {2}));
  corrupt_value(*this, 11);
  site.disk.flip_bit(kFirstContainer, 70);
  restart_and_open();
  EXPECT_EQ(read_value(11).value(), expected_values[11]);
  EXPECT_TRUE(site.read_stream(0));
  peer.site.crash_storage();
  EXPECT_TRUE(site.read_stream(0) == expected_frames);
}

TEST_F(CorruptionRepairTest, FirstFrameOfAnotherHistoryOverwritesNothing) {
  const RedoOffset fork_offset = tails[0].offset;
  append_values(1, 700);
  peer.append_values(1, 600, 8);
  ASSERT_TRUE(site.set_role(SiteRole::kStandby, {2}));
  site.scheduler.run_for(200ms);
  site.disk.flip_bit(kFirstContainer, fork_offset.value + 70);
  EXPECT_EQ(get_error_code(site.read_stream(0)), ErrorCode::kCorruption);
  EXPECT_EQ(site.get_status().repair_count, 0);
}

TEST_F(CorruptionRepairTest, RepairsAndRefusesFramesOfADroppedHistory) {
  const EpochCut cut{{1}, {tails[0], tails[1]}};
  Bytes dropped_frames;
  StreamPosition dropped_end = tails[0];
  for (int count = 0; count < 3; ++count) append_test_frame(dropped_frames, 0, dropped_end, 100);
  for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
    SiteRecord record = standby->site.get_status().view.record;
    record.configuration.epoch = {2};
    record.configuration.cuts = {cut};
    ASSERT_TRUE(standby->site.send_request(UpdateSiteRecord{record}));
    standby->restart_and_open();
    EXPECT_EQ(get_error_code(standby->send_frames(dropped_frames)), ErrorCode::kConflict);
    standby->restart_and_open();
    Bytes frame;
    append_test_frame(frame, 0, standby->tails[0], 14000, {2});
    ASSERT_TRUE(standby->send_frames(frame));
    standby->expected_frames += frame;
  }
  site.scheduler.run_for(200ms);
  write_bytes(kFirstContainer, cut.ends[0].offset.value, dropped_frames);
  EXPECT_TRUE(site.read_stream(0) == expected_frames);
  EXPECT_EQ(site.get_status().repair_count, 1);
}

// Both forks began epoch 2 at the same cut, and the dropped one has lower, equal or higher SCNs.
class DroppedForkTest : public CorruptionRepairTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kStartScnMultiple = 10;

  // Writes the frames of the dropped fork over the one of epoch 2, and returns their range.
  StreamRange write_dropped_frames(bool has_epoch_ended) {
    const EpochCut cut{{1}, {tails[0], tails[1]}};
    Bytes dropped_frames;
    StreamPosition dropped_end = tails[0];
    dropped_end.scn = {GetParam() * kEpochScnGap};
    for (int count = 0; count < 3; ++count) append_test_frame(dropped_frames, 0, dropped_end, 100, {2});
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
      const Scn start_scn = begin_epoch(*standby, cut, kStartScnMultiple);
      Bytes frame;
      standby->tails[0].scn = {start_scn.value + 100};
      append_test_frame(frame, 0, standby->tails[0], 14000, {2});
      EXPECT_TRUE(standby->send_frames(frame));
      standby->expected_frames += frame;
      if (has_epoch_ended) begin_epoch(*standby, {{2}, {standby->tails[0], standby->tails[1]}}, 30);
    }
    site.scheduler.run_for(200ms);
    write_bytes(kFirstContainer, cut.ends[0].offset.value, dropped_frames);
    return {0, cut.ends[0].offset, dropped_end.offset};
  }

  static Scn begin_epoch(TestStandby& standby, const EpochCut& cut, uint64_t start_scn_multiple) {
    SiteRecord record = standby.site.get_status().view.record;
    record.configuration.epoch = {cut.epoch.value + 1};
    record.configuration.cuts.push_back(cut);
    record.configuration.version = start_scn_multiple * kEpochScnGap;
    EXPECT_TRUE(standby.site.send_request(UpdateSiteRecord{record}));
    standby.restart_and_open();
    return record.configuration.get_start_scn();
  }

  void expect_repair(const StreamRange& range, bool is_known_issue) {
    const std::vector<IntactFrames> frames = site.send_request(VerifySegments{range}).value().frames;
    if (is_known_issue) {
      ASSERT_FALSE(frames.empty()) << "the known issue is fixed";
      GTEST_SKIP() << "expected failure: the frames of the dropped fork count as intact";
    }
    EXPECT_THAT(frames, testing::IsEmpty());
    EXPECT_TRUE(site.read_stream(0) == expected_frames);
    EXPECT_EQ(site.get_status().repair_count, 1);
  }
};

TEST_P(DroppedForkTest, RepairsFramesWithTheNumberOfTheCurrentEpoch) {
  expect_repair(write_dropped_frames(false), GetParam() == kStartScnMultiple);
}

TEST_P(DroppedForkTest, RepairsFramesWithTheNumberOfAnEndedEpoch) {
  expect_repair(write_dropped_frames(true), GetParam() <= kStartScnMultiple);
}

INSTANTIATE_TEST_SUITE_P(StartScns, DroppedForkTest, testing::Values(2, 10, 20));

// Site a has lost the writes of both slot tables that assigned free slots to the last 12 values.
class LostSlotTableWriteTest : public CorruptionRepairTest {
 protected:
  void SetUp() override {
    CorruptionRepairTest::SetUp();
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
      standby->append_frames(48);
      recycle_redo(*standby);
    }
    const SimulatedDisk::Image old_image = site.disk.copy_image();
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
      standby->append_values(12, 10000, 100);
      recycle_redo(*standby);
    }
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) standby->site.crash_storage();
    SimulatedDisk::Image image = site.disk.copy_image();
    for (const char* name : {"slots-0", "slots-1"}) image[name] = old_image.at(name);
    site.disk.restore_image(image);
    ASSERT_TRUE(site.start_storage());
  }
  static void recycle_redo(TestStandby& standby) {
    ASSERT_TRUE(standby.write_checkpoint(standby.tails[0]));
    ASSERT_TRUE(standby.site.send_request(make_standby_hold(standby.tails[0].offset)));
    standby.site.scheduler.run_for(200ms);
  }
  bool has_lost_segments() {
    return site.get_status().corruptions.has_corruption(CorruptionKind::kLostSegments);
  }
};

TEST_F(LostSlotTableWriteTest, IsReportedUntilAnotherSiteRestoresTheValues) {
  site.scheduler.run_for(5s);
  restart_and_open();
  EXPECT_TRUE(has_lost_segments());
  const SiteView current_view = site.get_status().view;
  const SourceRead<ListSegments> listing{{current_view.storage_start_id, current_view.record.revision}};
  EXPECT_EQ(get_error_code(site.send_request(listing)), ErrorCode::kCorruption);
  ASSERT_TRUE(peer.site.start_storage());
  site.scheduler.run_for(3s);
  peer.site.crash_storage();
  restart_and_open();
  EXPECT_FALSE(has_lost_segments());
  for (size_t index = 0; index < expected_values.size(); ++index)
    EXPECT_TRUE(read_value(index) == expected_values[index]) << index;
}

TEST_F(LostSlotTableWriteTest, EndsWithoutAnotherSiteOnceNoRowReferencesTheLostValues) {
  site.settings.reference_horizon = 8;
  restart_and_open();
  for (int count = 0; count < 2; ++count) {
    append_frames(24);
    recycle_redo(*this);
  }
  const auto release_values = [this](Scn scn, std::vector<StreamRange> referenced_ranges) {
    ASSERT_TRUE(site.send_request(
        ReleaseValues{view.applier.token, {1}, scn, std::move(referenced_ranges), view.record.revision}));
    site.scheduler.run_for(200ms);
  };
  const ValuePosition lost = references[references.size() - 6].position;
  const Scn scn = tails[0].scn;
  ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset, {scn.value - 1})));
  release_values({scn.value - 1}, {{0, lost.offset, {lost.offset.value + 1}}});
  EXPECT_TRUE(has_lost_segments());
  release_values(scn, {});
  EXPECT_TRUE(has_lost_segments()) << "another site's checkpoint still needs the value";
  ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset, scn)));
  site.scheduler.run_for(200ms);
  restart_and_open();
  EXPECT_FALSE(has_lost_segments());
  EXPECT_EQ(site.get_status().deletion_scn, scn);
}

TEST_F(LostSlotTableWriteTest, EndsWithASeed) {
  ASSERT_TRUE(has_lost_segments());
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  ASSERT_TRUE(site.send_request(ResetStreams{revision, {{}, {{}, {}}}, true}));
  EXPECT_FALSE(has_lost_segments());
  ASSERT_TRUE(site.restart_storage());
  EXPECT_FALSE(has_lost_segments());
}

TEST_F(CorruptionRepairTest, VerificationOfSegmentsOmitsACorruptFrameAndCompletesTheLastOne) {
  constexpr uint64_t kFrameSize = 3 * kFrameAlignment;
  corrupt_value(*this, 2);
  const VerifySegments request{{0, {kFrameAlignment}, {7 * kFrameSize + kFrameAlignment}}};
  const VerifiedSegments verified = site.send_request(request).value();
  ASSERT_EQ(verified.frames.size(), 2U);
  EXPECT_EQ(verified.frames[0].range, (StreamRange{0, {kFrameSize}, {2 * kFrameSize}}));
  EXPECT_EQ(verified.frames[1].range.start, RedoOffset{3 * kFrameSize});
  EXPECT_GE(verified.frames[1].range.end, RedoOffset{8 * kFrameSize});
  EXPECT_EQ(site.send_request(VerifySegments{{0, {}, {kMebibyte}}}).value().end, tails[0].offset);
  EXPECT_EQ(get_error_code(site.send_request(VerifySegments{{0, {1}, {kMebibyte}}})),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(site.send_request(VerifySegments{{0, {}, {kGibibyte}}})),
            ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace redoguard::storage
