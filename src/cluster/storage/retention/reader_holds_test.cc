#include "cluster/storage/test_fixture.h"
#include "common/protocol/hold_client.h"

namespace redoguard::storage {
namespace {

class ReaderHoldTest : public StandbyTest {
 protected:
  ~ReaderHoldTest() override { release_hold(); }

  StorageStatus acquire_hold(HoldScope scope) {
    Future<Result<StorageStatus>> status;
    site.get_client_loop().post_task([&] {
      if (!hold) hold.emplace(site.get_client_loop(), site.settings.site);
      status = hold->acquire_hold("test", scope, 10s);
    });
    EXPECT_TRUE(site.scheduler.run_until([&] { return status.await_ready(); }, 11s));
    return status.await_resume().value();
  }
  void release_hold() {
    site.get_client_loop().post_task([this] { hold.reset(); });
    site.scheduler.run_for(200ms);
  }
  // Afterwards neither the applier nor another site needs any redo.
  StorageStatus advance_checkpoints() {
    EXPECT_TRUE(write_checkpoint(tails[0]));
    EXPECT_TRUE(site.send_request(make_standby_hold(tails[0].offset, tails[0].scn)));
    site.scheduler.run_for(200ms);
    return site.get_status();
  }

  std::optional<HoldClient> hold;
};

TEST_F(ReaderHoldTest, RetainsTheReturnedRedoBeyondTheSizeLimitUntilItsRelease) {
  site.settings.max_retained_redo_size = 0;
  restart_and_open();
  const StreamPosition start = append_frames(16);
  advance_checkpoints();
  ASSERT_EQ(acquire_hold(HoldScope::kRetainedRedo).streams[0].start, start);
  append_frames(80);
  site.scheduler.run_for(2 * kReaderHoldLifetime);
  EXPECT_TRUE(hold->check_hold(advance_checkpoints()));
  EXPECT_EQ(site.read_stream(0, start.offset).value(), expected_frames.substr(start.offset.value));
  release_hold();
  EXPECT_EQ(site.get_status().streams[0].start, tails[0]);
}

TEST_F(ReaderHoldTest, RepeatedAcquisitionMovesTheHoldToTheCheckpoint) {
  acquire_hold(HoldScope::kCheckpoint);
  const StreamPosition checkpoint = append_frames(16);
  EXPECT_EQ(advance_checkpoints().streams[0].start, StreamPosition{});
  ASSERT_EQ(acquire_hold(HoldScope::kCheckpoint).checkpoint.starts[0], checkpoint);
  append_frames(16);
  EXPECT_EQ(advance_checkpoints().streams[0].start, checkpoint);
}

TEST_F(ReaderHoldTest, RetainsValuesWithoutRedo) {
  site.settings.reference_horizon = 0;
  restart_and_open();
  append_values(16, 15000);
  advance_checkpoints();
  acquire_hold(HoldScope::kCheckpointValues);
  append_values(16, 15000);
  ASSERT_TRUE(
      site.send_request(ReleaseValues{view.applier.token, {1}, tails[0].scn, {}, view.record.revision}));
  EXPECT_EQ(advance_checkpoints().streams[0].start, tails[0]);
  EXPECT_EQ(read_value(0).value(), expected_values[0]);
  release_hold();
  EXPECT_EQ(get_error_code(read_value(0)), ErrorCode::kNotFound);
}

TEST_F(ReaderHoldTest, ClientStoresItsHoldAgainAfterARestartOfStorage) {
  acquire_hold(HoldScope::kRetainedRedo);
  append_frames(16);
  restart_and_open();
  site.scheduler.run_for(200ms);
  EXPECT_EQ(advance_checkpoints().streams[0].start, StreamPosition{});
}

TEST_F(ReaderHoldTest, HoldOfASilentReaderExpires) {
  ASSERT_TRUE(site.send_request(StoreHold{{.owner = "test", .lifetime = 5s}, HoldScope::kRetainedRedo}));
  append_frames(16);
  site.scheduler.run_for(4s);
  EXPECT_EQ(advance_checkpoints().streams[0].start, StreamPosition{});
  site.scheduler.run_for(1s);
  EXPECT_EQ(advance_checkpoints().streams[0].start, tails[0]);
}

TEST_F(ReaderHoldTest, ReaderLosesItsHoldBeforeTheDiskIsFull) {
  acquire_hold(HoldScope::kRetainedRedo);
  site.disk.set_capacity(site.disk.get_used_size() + 4 * kMebibyte);
  for (int round = 0; round < 100; ++round) {
    append_frames(8);
    const StorageStatus status = advance_checkpoints();
    ASSERT_TRUE(hold->check_hold(status) || round > 20) << "round=" << round;
    ASSERT_FALSE(status.view.is_disk_full) << "round=" << round;
  }
  EXPECT_EQ(site.get_status().streams[0].start, tails[0]);
  const Result<> validity = hold->check_hold(site.get_status());
  ASSERT_EQ(get_error_code(validity), ErrorCode::kSnapshotTooOld);
  EXPECT_THAT(validity.error().message, testing::HasSubstr("lost its retention hold on site a"));
}

TEST_F(ReaderHoldTest, SiteWithACommitThatThePrimaryLostRecyclesNothing) {
  ASSERT_TRUE(write_checkpoint(append_frames(80)));
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"mismatch", {81}, true}}));
  EXPECT_EQ(advance_checkpoints().streams[0].start, StreamPosition{});
  site.settings.max_retained_redo_size = 0;
  restart_and_open();
  site.disk.set_capacity(site.disk.get_used_size());
  EXPECT_EQ(advance_checkpoints().streams[0].start, StreamPosition{});
}

TEST_F(ReaderHoldTest, RefusesInvalidAndExcessHolds) {
  const auto store_hold = [&](RetentionHold request) {
    return get_error_code(site.send_request(StoreHold{std::move(request)}));
  };
  EXPECT_EQ(store_hold({.lifetime = 1h}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(store_hold({"test", HoldPriority::kReader}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(store_hold({"test", HoldPriority::kBackup}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(store_hold({"test", HoldPriority::kLastCopy}), ErrorCode::kInvalidArgument);
  EXPECT_EQ(store_hold({"test", HoldPriority::kStandby, std::vector<RedoOffset>(9)}), ErrorCode::kConflict);
  for (int index = 0; index < 255; ++index)
    ASSERT_EQ(store_hold({.owner = std::to_string(index), .lifetime = 1h}), std::nullopt);
  EXPECT_EQ(store_hold({.owner = "test", .lifetime = 1h}), ErrorCode::kLimitExceeded);
  EXPECT_EQ(store_hold({kShippingHoldOwner, HoldPriority::kShipping}), std::nullopt);
}

}  // namespace
}  // namespace redoguard::storage
