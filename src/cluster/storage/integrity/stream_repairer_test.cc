#include "cluster/storage/test_fixture.h"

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
