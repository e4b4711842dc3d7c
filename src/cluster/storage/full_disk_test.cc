#include "cluster/storage/pages/page_scn_table.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

class FullDiskTest : public StandbyTest {
 protected:
  void SetUp() override {
    site.settings.reserve_file_size = 64 * kKibibyte;
    site.settings.min_retained_redo_size = 256 * kKibibyte;
    start_standby();
  }

  void set_free_size(uint64_t size) {
    site.disk.set_capacity(site.disk.get_used_size() + size);
    site.scheduler.run_for(200ms);
  }
};

TEST_F(FullDiskTest, NewPagesUseTheReserveFileWhichIsRefilled) {
  for (uint64_t page_id = 0; page_id < 30;) {
    set_free_size(0);
    for (int count = 0; count < 6; ++count) ASSERT_TRUE(site.send_request(make_page_write({{page_id++}}, 1)));
    set_free_size(kGibibyte);
    ASSERT_TRUE(site.send_request(make_page_write({{0}}, 1)));
  }
}

// Admission checks the free space, but reserves none.
TEST_F(FullDiskTest, PagesOfAcceptedRedoAreWrittenAfterAnotherProgramFillsTheDisk) {
  std::vector<PageId> page_ids;
  while (page_ids.size() < 2 * site.settings.reserve_file_size / kPageSize)
    page_ids.push_back({page_ids.size()});
  append_frames(1, page_ids.size() * kPageSize);
  set_free_size(0);
  const Result<EmptyResponse> response = site.send_request(make_page_write(page_ids, 1));
  set_free_size(kGibibyte);
  ASSERT_TRUE(site.send_request(make_page_write(page_ids, 1)));
  ASSERT_FALSE(response) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: " << response.error().message;
}

TEST_F(FullDiskTest, FullPageScnLogDoesNotRefuseWritesOfExistingPages) {
  const std::vector<PageId> page_ids{{1}, {100 * PageScnTable::kRangePageCount}};
  ASSERT_TRUE(site.send_request(make_page_write(page_ids, 1)));
  set_free_size(0);
  for (uint8_t version = 2; version < 30; ++version) {
    ASSERT_TRUE(site.send_request(make_page_write(page_ids, version)));
    ASSERT_TRUE(write_checkpoint({.scn = {version}}));
  }
}

TEST_F(FullDiskTest, RefusedAppendReservesNoSpace) {
  append_frames(1);
  set_free_size(512 * kKibibyte);
  Bytes frame;
  append_test_frame(frame, 0, tails[0], kMebibyte);
  EXPECT_EQ(get_error_code(send_frames(frame)), ErrorCode::kDiskFull);
  site.scheduler.run_for(200ms);
  EXPECT_EQ(site.get_status().free_disk_size, 512 * kKibibyte);
}

TEST_F(FullDiskTest, LargeFrameIsRecycledBelowTheMinimumRetention) {
  const StreamPosition frame_end = append_frames(1, kMebibyte);
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().streams[0].start.offset, RedoOffset{});
  set_free_size(kMebibyte / 2);
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().streams[0].start, frame_end);
  EXPECT_FALSE(site.get_status().view.is_disk_full);
}

TEST_F(FullDiskTest, ErasureForASeedNeedsNoSpace) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1)));
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  site.disk.set_capacity(0);
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  EXPECT_TRUE(site.send_request(ResetStreams{revision, {{}, {{}, {}}}, true}));
  ASSERT_TRUE(site.process->is_alive()) << site.process->get_termination_reason();
  ASSERT_TRUE(site.restart_storage());
  EXPECT_TRUE(read_page({1}) == Bytes(kPageSize, '\0'));
  EXPECT_TRUE(site.get_status().corruptions.is_empty());
}

TEST_F(FullDiskTest, UsableSizeExcludesHalfOfTheReserve) {
  set_free_size(3 * kMebibyte);
  EXPECT_EQ(site.get_status().view.usable_disk_size, 3 * kMebibyte - site.settings.reserved_disk_size / 2);
}

}  // namespace
}  // namespace redoguard::storage
