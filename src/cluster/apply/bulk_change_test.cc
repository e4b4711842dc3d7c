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

TEST(UncachedFormatTest, RegisteredSnapshotKeepsThePredecessor) {
  constexpr uint64_t kFormatCount = 8;
  ApplierSettings settings = TestSite::make_small_settings();
  settings.cache_size = 1024 * kPageSize;
  settings.version_history_size = 96 * kKibibyte;
  settings.checkpoint_redo_size = kGibibyte;
  settings.min_bulk_format_size = kPageSize;
  TestSite site(SiteRole::kStandby, settings);
  for (uint64_t page_id = 0; page_id <= kFormatCount; ++page_id) site.commit_pages(0, {page_id});
  const Scn snapshot_scn = site.last_scn;
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_checkpointed(snapshot_scn));
  site.simulate_storage_crash();
  site.assign_applier({2});
  site.append_heartbeats();
  ASSERT_TRUE(site.call_applier(
      SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, {snapshot_scn}}));
  site.scheduler.run_for(2 * ApplierSettings().long_snapshot_age);
  for (uint64_t page_id = 0; page_id < kFormatCount; ++page_id) site.commit_pages(0, {page_id}, {page_id});
  // The history wraps before the formatted pages are written.
  for (int count = 0; count < 3000; ++count) site.commit_pages(0, {kFormatCount});
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kFormatCount + 1, snapshot_scn), 0);
}

TEST(UncachedFormatTest, FirstReaderKeepsThePredecessorsOfUnpublishedFormats) {
  constexpr uint64_t kFormatCount = 1000;
  for (const uint64_t pages_per_record : {kFormatCount, uint64_t{1}}) {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.cache_size = 64 * kPageSize;
    settings.batch_size = 16 * kMebibyte;
    if (pages_per_record == kFormatCount) settings.version_history_size = kMebibyte;
    TestSite site(SiteRole::kStandby, settings);
    const auto format_all_pages = [&] {
      for (uint64_t page_id = 0; page_id < kFormatCount;) {
        std::set<uint64_t> page_ids;
        while (page_ids.size() < pages_per_record) page_ids.insert(page_id++);
        site.commit_pages(0, page_ids, page_ids);
      }
      site.append_heartbeats();
    };
    format_all_pages();
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
    site.scheduler.run_for(2s);
    const auto write_count = std::make_shared<int>();
    site.environment.get_network().add_observer(
        [write_count](const Host&, const Host&, const Message& message) {
          *write_count += message.type == WritePages::kType ? 1 : 0;
        });
    format_all_pages();
    ASSERT_TRUE(site.scheduler.run_until([&] { return *write_count >= 8; }, TestSite::kTimeout));
    const Result<SubscriptionState> state = site.call_applier(
        SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, {}, {}, {}, true});
    const Scn snapshot_scn = state.value().registered_scn.value();
    ASSERT_LT(snapshot_scn, site.last_scn);
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
    EXPECT_EQ(site.compare_pages(kFormatCount, snapshot_scn), 0) << "pages_per_record=" << pages_per_record;
  }
}

TEST(UncachedFormatTest, SnapshotsOfAnyAgeSurviveRandomBulkRecords) {
  constexpr uint64_t kTablePageCount = 400;
  for (uint64_t seed = 1; seed <= 8 && !HasFailure(); ++seed) {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.cache_size = 256 * kPageSize;
    settings.version_history_size = settings.cache_size / 4;
    settings.checkpoint_redo_size = 64 * kKibibyte << seed % 8;
    settings.min_bulk_format_size = seed % 3 == 0 ? kPageSize : 0;
    TestSite site(SiteRole::kStandby, settings, seed);
    for (uint64_t page_id = 0; page_id < kTablePageCount; ++page_id) site.commit_pages(0, {page_id});
    std::vector<Scn> snapshot_scns;
    for (int round = 0; round < 12; ++round) {
      site.append_heartbeats();
      ASSERT_TRUE(site.wait_until_published(site.last_scn));
      if (round % 4 == 0) snapshot_scns.push_back(site.last_scn);
      ASSERT_TRUE(site.call_applier(
          SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, snapshot_scns}));
      site.scheduler.run_for(site.scheduler.draw_duration(0s, site.scheduler.draw_percent(30) ? 6s : 20ms));
      std::set<uint64_t> page_ids;
      std::set<uint64_t> formatted_page_ids;
      for (uint64_t count = 0; count < kTablePageCount; ++count) {
        const uint64_t page_id = *page_ids.insert(site.scheduler.draw_below(kTablePageCount)).first;
        if (site.scheduler.draw_percent(50)) formatted_page_ids.insert(page_id);
      }
      site.commit_pages(0, page_ids, formatted_page_ids);
    }
    site.append_heartbeats();
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
    for (const Scn scn : snapshot_scns)
      EXPECT_EQ(site.compare_pages(kTablePageCount, scn), 0) << "seed=" << seed;
  }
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
