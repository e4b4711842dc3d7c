#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

constexpr const char* kDataFile = "data-000000";
constexpr PageRange kUnusedPages{{2}, {20}};
constexpr PageId kReusedPage{7};

// Pages 0 to 23 have SCN 3, except for one that was allocated again at SCN 6.
struct StandbyWithPages : TestStandby {
  explicit StandbyWithPages(uint64_t seed = 1) : TestStandby{TestSite(seed)} {
    start_standby();
    std::vector<PageId> page_ids;
    while (page_ids.size() < 24) page_ids.push_back({page_ids.size()});
    EXPECT_TRUE(site.send_request(make_page_write(page_ids, 3)));
    EXPECT_TRUE(site.send_request(make_page_write({kReusedPage}, 6, true)));
    EXPECT_TRUE(site.send_request(make_standby_hold({}, kMaxScn)));
  }
  void release_pages() {
    EXPECT_TRUE(site.send_request(
        ReleaseValues{view.applier.token, {1}, {5}, {}, view.record.revision, {kUnusedPages}}));
  }
  uint64_t count_allocated_pages() {
    return site.disk.copy_image().at(kDataFile).get_used_size() / kPageSize;
  }
  // Returns the number of deleted pages.
  size_t check_pages() {
    size_t deleted_count = 0;
    for (PageId page_id; page_id.value < 24; ++page_id.value) {
      const Bytes page = read_page(page_id);
      const bool is_deleted =
          page == Bytes(kPageSize, '\0') && contains_page({kUnusedPages}, page_id) && page_id != kReusedPage;
      EXPECT_TRUE(is_deleted || page == make_test_page(page_id, page_id == kReusedPage ? 6 : 3))
          << page_id.value;
      deleted_count += is_deleted ? 1 : 0;
    }
    EXPECT_EQ(site.get_status().corruptions.get_description(), "");
    return deleted_count;
  }
};

// The free extents of one stream are not adjacent, so each is a range of its own.
TEST(PageDeletionTest, AcceptsTheFreeExtentsOfATableOfThreeTerabytes) {
  constexpr uint64_t kExtentCount = 3 << 20;
  StandbyWithPages standby;
  ASSERT_TRUE(standby.write_checkpoint(standby.append_frames(5)));
  ReleaseValues release{standby.view.applier.token,   {1},           {5}, {},
                        standby.view.record.revision, {kUnusedPages}};
  for (uint64_t index = 1; index < kExtentCount; ++index)
    release.unused_pages.push_back({{index * 1024}, {index * 1024 + 128}});
  ASSERT_TRUE(standby.site.send_request(release));
  standby.site.scheduler.run_for(500ms);
  EXPECT_EQ(standby.check_pages(), 17);
}

TEST(PageDeletionTest, DeletesOldPagesOnceTheCheckpointReachesTheRelease) {
  StandbyWithPages standby;
  ASSERT_TRUE(standby.write_checkpoint(standby.append_frames(4)));
  standby.release_pages();
  standby.site.scheduler.run_for(500ms);
  EXPECT_EQ(standby.count_allocated_pages(), 24);
  EXPECT_EQ(standby.site.get_status().page_deletion_scn, Scn{});
  ASSERT_TRUE(standby.write_checkpoint(standby.append_frames(1)));
  standby.site.disk.set_capacity(standby.site.disk.get_used_size() + 16 * kKibibyte);
  standby.site.scheduler.run_for(500ms);
  EXPECT_EQ(standby.count_allocated_pages(), 7);
  standby.restart_and_open();
  EXPECT_EQ(standby.check_pages(), 17);
  EXPECT_EQ(standby.count_allocated_pages(), 7);
  EXPECT_THAT(standby.site.send_request(ListStoredPages{{{1}, {1000}}}).value().ranges,
              testing::ElementsAre(PageRange{{1}, {2}}, PageRange{{7}, {8}}, PageRange{{20}, {24}}));
}

TEST(PageDeletionTest, KeepsAConcurrentWriteAndLeavesNoCorruptionAfterACrashAtAnyStep) {
  size_t deleted_count = 0;
  for (uint64_t run_index = 0; run_index < 200; ++run_index) {
    SCOPED_TRACE(fmt::format("run_index={}", run_index));
    StandbyWithPages standby(run_index);
    TestSite& site = standby.site;
    ASSERT_TRUE(site.send_request(standby.make_page_write({kReusedPage}, 3)));
    ASSERT_TRUE(standby.write_checkpoint(standby.append_frames(5)));
    uint64_t request_count = 0;
    site.on_disk_request = [&](const DiskRequest& request) {
      if (request_count > 0 || (request.operation == DiskOperation::kRead && request.file_name == kDataFile))
        ++request_count;
    };
    standby.release_pages();
    ASSERT_TRUE(site.scheduler.run_until([&] { return request_count > 0; }, 1s));
    if (run_index % 2 == 0) site.scheduler.run_until([&] { return request_count > run_index / 4; }, 1s);
    const auto write = site.start_request(standby.make_page_write({kReusedPage}, 6, true));
    site.scheduler.run_until([&] { return request_count > run_index / 4; }, 1s);
    site.scheduler.run_for(site.scheduler.draw_duration(0us, 300us));
    standby.restart_and_open();
    if (!site.wait_for_response(write)) {
      ASSERT_TRUE(site.send_request(standby.make_page_write({kReusedPage}, 6, true)));
    }
    deleted_count = standby.check_pages();
    EXPECT_TRUE(deleted_count == 0 || site.get_status().page_deletion_scn == Scn{5});
  }
  EXPECT_EQ(deleted_count, 17);
}

TEST(PageDeletionTest, DeletedPageIsNoLostWriteAfterCorruptionOfAnyLogBlock) {
  StandbyWithPages standby;
  ASSERT_TRUE(standby.write_checkpoint(standby.append_frames(5)));
  standby.release_pages();
  standby.site.scheduler.run_for(500ms);
  standby.corrupt_each_scn_log_block([&] { EXPECT_EQ(standby.check_pages(), 17); });
}

TEST(PageDeletionTest, EndsTheCorruptionOfUnusedPagesOnly) {
  StandbyWithPages standby;
  TestSite& site = standby.site;
  site.disk.lose_next_write("data-");
  ASSERT_TRUE(site.send_request(standby.make_page_write({{30}}, 3, true)));
  for (const PageId page_id : {PageId{2}, kReusedPage})
    site.disk.flip_bit(kDataFile, page_id.value * kPageSize + 100);
  ASSERT_TRUE(site.send_request(ReadPages{{{2}, kReusedPage, {30}}}));
  ASSERT_TRUE(standby.write_checkpoint(standby.append_frames(5)));
  ASSERT_TRUE(site.send_request(
      ReleaseValues{standby.view.applier.token, {1}, {5}, {}, standby.view.record.revision, {{{2}, {40}}}}));
  site.scheduler.run_for(500ms);
  EXPECT_THAT(site.get_status().corruptions.get_description(), testing::EndsWith("page_id=7"));
  ASSERT_TRUE(site.send_request(standby.make_page_write({kReusedPage}, 6)));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST(PageDeletionTest, ListsAPageWhoseOnlyWriteWasLost) {
  StandbyWithPages standby;
  standby.site.disk.lose_next_write("data-");
  ASSERT_TRUE(standby.site.send_request(standby.make_page_write({{600}}, 1, true)));
  EXPECT_THAT(standby.site.send_request(ListStoredPages{{{100}, {1000}}}).value().ranges,
              testing::ElementsAre(PageRange{{600}, {601}}));
}

}  // namespace
}  // namespace redoguard::storage
