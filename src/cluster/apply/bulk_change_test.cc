#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

constexpr uint64_t kBulkPageCount = 3000;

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
    change_all_pages(kBulkPageCount);
    snapshot_scn = site.last_scn;
    ASSERT_TRUE(site.wait_until_checkpointed(snapshot_scn));
    site.scheduler.run_for(2s);
  }

  void change_all_pages(uint64_t pages_per_record) {
    for (uint64_t page_id = 0; page_id < kBulkPageCount;) {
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
  site.commit_random_records(3, kBulkPageCount);
  change_all_pages(kBulkPageCount);
  change_all_pages(10);
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kBulkPageCount, snapshot_scn), 0);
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

TEST(BacklogTest, FirstReaderKeepsTheCommitPointOfABacklogOfSmallRecords) {
  constexpr uint64_t kHotPageCount = 8;
  for (const bool is_format : {false, true}) {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.version_history_size = 256 * kKibibyte;
    settings.batch_size = settings.frame_queue_size = settings.redo_read_size = 16 * kMebibyte;
    TestSite site(SiteRole::kStandby, settings);
    for (uint64_t page_id = 0; page_id < kHotPageCount; ++page_id) site.commit_pages(0, {page_id});
    site.append_heartbeats();
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
    // The other streams hold back the merge.
    for (uint64_t index = 0; index < 8000; ++index) {
      const std::set<uint64_t> page_ids{index % kHotPageCount};
      site.commit_pages(0, page_ids, is_format ? page_ids : std::set<uint64_t>());
    }
    site.scheduler.run_for(2s);
    site.append_heartbeats();
    ASSERT_TRUE(site.wait_until(
        [](const ApplierStatus& status) { return status.watermark_scn > Scn{kHotPageCount}; }));
    site.scheduler.run_for(5ms);
    const Result<SubscriptionState> state = site.call_applier(
        SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, {}, {}, {}, true});
    const Scn snapshot_scn = state.value().registered_scn.value();
    ASSERT_LT(snapshot_scn, site.last_scn);
    site.scheduler.run_for(2s);
    EXPECT_EQ(site.compare_pages(kHotPageCount, snapshot_scn), 0) << "is_format=" << is_format;
  }
}

TEST_P(BulkChangeTest, SnapshotFromDuringALargeRecordCanBeRegistered) {
  change_all_pages(kBulkPageCount);
  site.scheduler.run_for(200ms);
  register_snapshots({snapshot_scn});
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kBulkPageCount, snapshot_scn), 0);
}

TEST(BacklogTest, FirstCommitPointBeforeALargeRecordCanBeRegistered) {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.cache_size = 8192 * kPageSize;
  settings.version_history_size = 96 * kKibibyte;
  settings.frame_queue_size = settings.redo_read_size = 16 * kMebibyte;
  TestSite site(SiteRole::kStandby, settings);
  const auto commit_record = [&site](StreamIndex stream, uint64_t page_count) {
    std::set<uint64_t> page_ids;
    while (page_ids.size() < page_count) page_ids.insert(page_ids.size());
    return site.commit_pages(stream, page_ids);
  };
  commit_record(0, kBulkPageCount);
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  // Recovery ends with this record, which fills a batch.
  site.storage.fails_page_writes = true;
  const Scn snapshot_scn = commit_record(0, 50);
  site.append_heartbeats();
  ASSERT_TRUE(site.scheduler.run_until([&] { return site.storage.checkpoint.page_scn_limit == snapshot_scn; },
                                       TestSite::kTimeout));
  site.simulate_storage_crash();
  site.storage.fails_page_writes = false;
  site.offer_percent = 0;
  commit_record(1, kBulkPageCount);
  site.append_heartbeats();
  // The offer of `protected_scn` arrives before the redo.
  Duration& storage_delay = site.environment.get_network().get_link({"a", {2}}, {"a"}).extra_delay;
  storage_delay = 2ms;
  site.assign_applier({2});
  site.offer_frames(0, {});
  ASSERT_TRUE(site.wait_until_published(site.last_scn));
  storage_delay = {};
  site.scheduler.run_for(900ms);
  ASSERT_TRUE(site.call_applier(
      SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, {snapshot_scn}}));
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kBulkPageCount, snapshot_scn), 0);
}

TEST(BacklogTest, NewSnapshotSurvivesTheLoadOfPagesWhoseBufferedChangesExceedTheHistory) {
  const std::set<uint64_t> page_ids{0, 1, 2, 3, 4, 5, 6, 7};
  ApplierSettings settings = TestSite::make_small_settings();
  settings.worker_count = 1;
  settings.version_history_size = 256 * kKibibyte;
  TestSite site(SiteRole::kStandby, settings);
  site.commit_pages(0, page_ids);
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  site.storage.fails_page_reads = true;
  site.assign_applier({2});
  for (int count = 0; count < 450; ++count) site.commit_pages(0, page_ids);
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_published(site.last_scn));
  const Result<SubscriptionState> state = site.call_applier(
      SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, {}, {}, {}, true});
  site.commit_pages(0, page_ids);
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_published(site.last_scn));
  site.storage.fails_page_reads = false;
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.compare_pages(page_ids.size(), state.value().registered_scn.value()), 0);
}

// Each load of a page saves the before-images of its buffered changes again.
TEST(BacklogTest, RepeatedScansOfBufferedPagesDoNotBlockApply) {
  constexpr uint64_t kScannedPageCount = 400;
  ApplierSettings settings = TestSite::make_small_settings();
  settings.version_history_size = 256 * kKibibyte;
  settings.checkpoint_redo_size = kGibibyte;
  settings.checkpoint_interval = settings.idle_checkpoint_interval = 30s;
  TestSite site(SiteRole::kStandby, settings);
  for (uint64_t page_id = 0; page_id < kScannedPageCount; ++page_id) site.commit_pages(0, {page_id});
  const Scn scanned_scn = site.commit_random_records(2000, kScannedPageCount);
  ASSERT_TRUE(site.wait_until_published(scanned_scn));
  ASSERT_TRUE(site.call_applier(SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true}));
  ASSERT_EQ(site.compare_pages(kScannedPageCount, scanned_scn), 0);
  site.commit_random_records(100, kScannedPageCount);
  for (int scan_count = 0; scan_count < 30; ++scan_count) {
    ASSERT_EQ(site.compare_pages(kScannedPageCount, site.get_status().progress.published_scn), 0);
    site.scheduler.run_for(50ms);
  }
  EXPECT_EQ(site.get_status().progress.published_scn, site.last_scn);
}

TEST_P(BulkChangeTest, SnapshotFromBeforeABacklogCanBeRegistered) {
  register_snapshots({});
  for (uint64_t page_id = 0; page_id < kBulkPageCount; ++page_id) site.commit_pages(0, {page_id});
  site.append_heartbeats();
  site.scheduler.run_for(200ms);
  register_snapshots({snapshot_scn});
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(kBulkPageCount, snapshot_scn), 0);
}

INSTANTIATE_TEST_SUITE_P(CacheSizes, BulkChangeTest, testing::Values(256, 8192));

}  // namespace
}  // namespace redoguard
