#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::ElementsAre;

class BackupStorageTest : public StandbyTest {
 protected:
  Result<EmptyResponse> store_claim(RedoOffset offset, uint64_t backup_id = 1) {
    return site.send_request(
        StoreBackupClaim{kTestDatabaseId, {backup_id, "/backups", true, {1}, {offset, {}}}});
  }
  StreamPosition get_start_after_recycling() {
    site.scheduler.run_for(200ms);
    return site.get_status().streams[0].start;
  }
};

TEST_F(BackupStorageTest, ClaimRetainsRedoAcrossRestartUntilItIsRemoved) {
  const StreamPosition archived = append_frames(16);
  const StreamPosition checkpoint = append_frames(16);
  ASSERT_TRUE(store_claim(archived.offset));
  ASSERT_TRUE(write_checkpoint(checkpoint));
  restart_and_open();
  ASSERT_TRUE(site.send_request(ReleaseRedo{{checkpoint.offset, {}}}));
  EXPECT_EQ(get_start_after_recycling(), archived);
  ASSERT_TRUE(site.send_request(RemoveBackupClaim{1}));
  EXPECT_EQ(get_start_after_recycling(), checkpoint);
  restart_and_open();
  EXPECT_TRUE(site.get_status().backup_claims.empty());
}

TEST_F(BackupStorageTest, ClaimNeverFillsTheDisk) {
  ASSERT_TRUE(store_claim({}));
  site.disk.set_capacity(site.disk.get_used_size() + 4 * kMebibyte);
  for (int round = 0; round < 100; ++round) {
    ASSERT_TRUE(write_checkpoint(append_frames(8)));
    ASSERT_TRUE(site.send_request(ReleaseRedo{{tails[0].offset, {}}}));
    ASSERT_TRUE(get_start_after_recycling() == StreamPosition{} || round > 20) << "round=" << round;
    ASSERT_FALSE(site.get_status().view.is_disk_full) << "round=" << round;
  }
  EXPECT_EQ(get_start_after_recycling(), tails[0]);
}

TEST_F(BackupStorageTest, RefusesForeignAndExcessClaims) {
  EXPECT_EQ(get_error_code(site.send_request(StoreBackupClaim{{12345}, {.offsets = {{}, {}}}})),
            ErrorCode::kConflict);
  EXPECT_EQ(get_error_code(site.send_request(StoreBackupClaim{kTestDatabaseId, {}})), ErrorCode::kConflict);
  for (uint64_t backup_id = 1; backup_id <= 8; ++backup_id) ASSERT_TRUE(store_claim({}, backup_id));
  EXPECT_EQ(get_error_code(store_claim({}, 9)), ErrorCode::kLimitExceeded);
  EXPECT_TRUE(store_claim({}, 8));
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
