#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

constexpr uint64_t kPageCount = 3000;

// One change of every page takes twice the history. The parameter is the size of the cache in pages.
class BulkChangeTest : public testing::TestWithParam<uint64_t> {
 protected:
  static ApplierSettings make_settings() {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.cache_size = GetParam() * kPageSize;
    settings.version_history_size = 96 * kKibibyte;
    return settings;
  }

  void SetUp() override {
    change_all_pages(kPageCount);
    snapshot_scn = site.last_scn;
    ASSERT_TRUE(site.wait_until_checkpointed(snapshot_scn));
    site.scheduler.run_for(2s);
  }

  void change_all_pages(uint64_t pages_per_record) {
    for (uint64_t page_id = 0; page_id < kPageCount;) {
      std::set<uint64_t> page_ids;
      while (page_ids.size() < pages_per_record) page_ids.insert(page_id++);
      site.commit_pages(0, page_ids);
    }
    site.append_heartbeats();
    ASSERT_TRUE(site.wait_until_published(site.last_scn));
  }

  void register_snapshots(const std::vector<Scn>& scns) {
    ASSERT_TRUE(site.call_applier(
        SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, scns}));
  }

  TestSite site{SiteRole::kStandby, make_settings()};
  Scn snapshot_scn;
};

TEST_P(BulkChangeTest, RegisteredSnapshotSurvivesALargeRecordAndABacklog) {
  register_snapshots({snapshot_scn});
  site.commit_random_records(3, kPageCount);
  change_all_pages(kPageCount);
  change_all_pages(10);
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kPageCount, snapshot_scn), 0);
}

TEST_P(BulkChangeTest, SnapshotFromDuringALargeRecordCanBeRegistered) {
  change_all_pages(kPageCount);
  site.scheduler.run_for(200ms);
  register_snapshots({snapshot_scn});
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kPageCount, snapshot_scn), 0);
}

TEST_P(BulkChangeTest, SnapshotFromBeforeABacklogCanBeRegistered) {
  register_snapshots({});
  for (uint64_t page_id = 0; page_id < kPageCount; ++page_id) site.commit_pages(0, {page_id});
  site.append_heartbeats();
  site.scheduler.run_for(200ms);
  register_snapshots({snapshot_scn});
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kPageCount, snapshot_scn), 0);
}

INSTANTIATE_TEST_SUITE_P(CacheSizes, BulkChangeTest, testing::Values(256, 8192));

}  // namespace
}  // namespace redoguard
