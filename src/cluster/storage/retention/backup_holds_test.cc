#include "cluster/storage/files/record_file.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::ElementsAre;

class BackupStorageTest : public StandbyTest {
 protected:
  Result<StorageStatus> store_backup_hold(RedoOffset offset, uint64_t backup_id = 1) {
    return site.send_request(StoreHold{make_backup_hold({backup_id, "/backups", true}, {1}, {offset, {}}),
                                       HoldScope::kExplicit, kTestDatabaseId});
  }
  StreamPosition get_start_after_recycling() {
    site.scheduler.run_for(200ms);
    return site.get_status().streams[0].start;
  }
};

TEST_F(BackupStorageTest, HoldRetainsRedoAcrossRestartUntilItIsRemoved) {
  const StreamPosition archived = append_frames(16);
  const StreamPosition checkpoint = append_frames(16);
  ASSERT_TRUE(store_backup_hold(archived.offset));
  ASSERT_TRUE(write_checkpoint(checkpoint));
  restart_and_open();
  ASSERT_TRUE(site.send_request(make_standby_hold(checkpoint.offset)));
  EXPECT_EQ(get_start_after_recycling(), archived);
  ASSERT_TRUE(site.send_request(ReleaseHold{make_backup_hold_owner(1)}));
  EXPECT_EQ(get_start_after_recycling(), checkpoint);
  restart_and_open();
  EXPECT_EQ(site.get_status().find_hold(make_backup_hold_owner(1)), nullptr);
}

TEST_F(BackupStorageTest, LoadsAHoldOfFormat1) {
  const StreamPosition archived = append_frames(16);
  ASSERT_TRUE(write_checkpoint(append_frames(16)));
  Bytes body;
  const auto append_fields = [&](const auto&... fields) { ((body += encode_value(fields)), ...); };
  append_fields(uint32_t{1}, uint64_t{7}, Bytes("/backups"), true, Epoch{1});
  append_fields(uint32_t{2}, archived.offset, RedoOffset{}, kMaxScn, archived.scn, int64_t{1000}, true);
  append_fields(true, Scn{3}, int64_t{2000}, Bytes("c"), Bytes("failure"), int64_t{3000});
  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  SimulatedFile& file = image["backups-0"];
  file.reserve_space(0, 64 * kKibibyte);
  file.write_range(1, 0, seal_envelope(kTestDatabaseId, 0, body));
  file.make_writes_durable([](uint64_t) { return true; });
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset)));
  EXPECT_EQ(get_start_after_recycling(), archived);
  const StorageStatus status = site.get_status();
  const RetentionHold* hold = status.find_hold(make_backup_hold_owner(7));
  ASSERT_NE(hold, nullptr);
  EXPECT_EQ(hold->backup->directory, "/backups");
  EXPECT_EQ(hold->backup->archived_scn, archived.scn);
  EXPECT_EQ(hold->backup->last_gap->start_scn, Scn{3});
  EXPECT_EQ(hold->backup->source_site, "c");
  EXPECT_EQ(hold->backup->failure, "failure");
}

TEST_F(BackupStorageTest, HoldNeverFillsTheDisk) {
  ASSERT_TRUE(store_backup_hold({}));
  site.disk.set_capacity(site.disk.get_used_size() + 4 * kMebibyte);
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(write_checkpoint(append_frames(8)));
    ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset)));
    ASSERT_TRUE(get_start_after_recycling() == StreamPosition{} || round > 20) << "round=" << round;
    ASSERT_FALSE(site.get_status().view.is_disk_full) << "round=" << round;
  }
  EXPECT_EQ(get_start_after_recycling(), tails[0]);
}

TEST_F(BackupStorageTest, RefusesForeignAndExcessHolds) {
  EXPECT_EQ(get_error_code(site.send_request(
                StoreHold{make_backup_hold({1}, {1}, {{}, {}}), HoldScope::kExplicit, DatabaseId{12345}})),
            ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(site.send_request(StoreHold{make_backup_hold({1}, {1}, {})})),
            ErrorCode::kConflict);
  for (uint64_t backup_id = 1; backup_id <= 8; ++backup_id) ASSERT_TRUE(store_backup_hold({}, backup_id));
  EXPECT_EQ(get_error_code(store_backup_hold({}, 9)), ErrorCode::kLimitExceeded);
  EXPECT_TRUE(store_backup_hold({}, 8));
}

TEST_F(BackupStorageTest, ReadDistinguishesChangedUnchangedAndUnusedPages) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1)));
  ASSERT_TRUE(site.send_request(make_page_write({{3}}, 2)));
  const Scn scn = load_unaligned<PageHeader>(read_page({1}).data()).scn;
  const PageImages images = site.send_request(ReadPages{{{1}, {2}, {3}}, {}, true, scn}).value();
  EXPECT_THAT(images.unchanged_pages, ElementsAre(PageRange{{1}, {2}}));
  EXPECT_THAT(images.page_ids, ElementsAre(PageId{3}));
  EXPECT_EQ(images.pages.get_span(), read_page({3}));
}

TEST_F(BackupStorageTest, EmptySiteAcceptsRedoOnlyWithItsRevision) {
  const FencingToken token{site.set_role(SiteRole::kEmpty)->view.record.revision};
  ASSERT_TRUE(site.send_request(OpenStream{0, token}));
  const SharedBytes frame(make_value_frame({"value"}));
  EXPECT_EQ(site.send_request(AppendFrames{0, token, frame}).value(), tails[0]);
  ASSERT_TRUE(site.set_role(SiteRole::kEmpty));
  EXPECT_EQ(get_error_code(site.send_request(OpenStream{0, token})), ErrorCode::kFenced);
}

}  // namespace
}  // namespace redoguard::storage
