#include <gmock/gmock.h>

#include "cluster/apply/test_site.h"
#include "common/base/checksum.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

constexpr uint64_t kPageCount = 300;  // Several times the small cache.

ApplierSettings make_large_cache_settings() {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.cache_size = 32 * kMebibyte;
  return settings;
}

TEST(ApplierTest, ServesEmptyDatabaseAtScnZero) {
  TestSite site(SiteRole::kPrimary);
  EXPECT_EQ(site.compare_pages(2, Scn{}), 0);
  EXPECT_TRUE(site.read_pages(0, 0, Scn{}));
}

TEST(ApplierTest, AppliesOffersWithoutReadingRedo) {
  TestSite site(SiteRole::kPrimary);
  site.scheduler.run_for(5ms);
  for (int round = 0; round < 20; ++round)
    ASSERT_TRUE(site.wait_until_published(site.commit_random_records(5, 10)));
  EXPECT_EQ(site.compare_pages(10, site.last_scn), 0);
  EXPECT_EQ(site.storage.frame_read_count, 0);
}

TEST(ApplierTest, ReadsWhatIsNotOffered) {
  for (const uint64_t offer_percent : {0, 50}) {
    TestSite site(SiteRole::kStandby);
    site.offer_percent = offer_percent;
    EXPECT_EQ(site.compare_pages(kPageCount, site.commit_random_records(500, kPageCount)), 0);
  }
}

TEST(ApplierTest, WaitsForSlowestStreamAndReportsItsTime) {
  TestSite site(SiteRole::kPrimary);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(3, 10)));
  const StreamPosition slow_tail = site.storage.tails[2];
  site.scheduler.run_for(1s);
  site.commit_pages(0, {1});
  site.append_frame(1, {});
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().progress.published_scn, slow_tail.scn);
  EXPECT_EQ(site.get_status().progress.published_time, slow_tail.time);
  const ApplierStatus waiting = site.get_status();
  site.append_frame(2, {});
  EXPECT_TRUE(site.wait_until_published(site.last_scn));
  EXPECT_EQ(waiting.progress.backlog_size,
            site.get_status().applied_size - waiting.applied_size + 2 * sizeof(FrameHeader));
}

TEST(ApplierTest, LeasedTimeCountsOnceEveryStreamHasOneWhoseScnIsApplied) {
  TestSite site(SiteRole::kStandby);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(1, 10)));
  const WallTime frame_time = site.storage.tails[0].time;
  const auto offer_times = [&](StreamIndex stream_count, WallTime time) {
    for (StreamIndex stream = 0; stream < stream_count; ++stream) site.offer_leased_time(stream, time);
    site.scheduler.run_for(100ms);
    return site.get_status().progress.published_time;
  };
  EXPECT_EQ(offer_times(TestSite::kStreamCount - 1, frame_time + 350ms), frame_time);
  EXPECT_EQ(offer_times(TestSite::kStreamCount, frame_time + 350ms), frame_time + 350ms);
  site.commit_pages(0, {1});
  EXPECT_EQ(offer_times(TestSite::kStreamCount, frame_time + 400ms), frame_time + 350ms);
  site.append_heartbeats();
  EXPECT_EQ(offer_times(0, {}), frame_time + 400ms);
}

TEST(ApplierTest, LeasedTimeFromTheFutureNeverCounts) {
  TestSite site(SiteRole::kStandby);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(1, 10)));
  const WallTime frame_time = site.storage.tails[0].time;
  const auto offer_times = [&](WallTime time) {
    for (StreamIndex stream = 0; stream < TestSite::kStreamCount; ++stream)
      site.offer_leased_time(stream, time);
    site.scheduler.run_for(3s);
    return site.get_status().progress.published_time;
  };
  EXPECT_EQ(offer_times(frame_time + 2s), frame_time);
  EXPECT_EQ(offer_times(frame_time + 1h), frame_time);
  EXPECT_EQ(offer_times(frame_time + 6s), frame_time + 6s);
}

TEST(ApplierTest, NewApplierOfAStandbyHasNoTimeUntilThePrimarySendsOne) {
  for (const bool sends_frames : {false, true}) {
    TestSite site(SiteRole::kStandby);
    ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(1, 10)));
    const WallTime future_time = site.storage.tails[0].time + 30s;
    for (StreamIndex stream = 0; stream < TestSite::kStreamCount; ++stream)
      site.offer_frames(stream,
                        site.storage.append_frame(stream, {}, site.last_scn, site.get_epoch(), future_time));
    site.scheduler.run_for(32s);
    EXPECT_EQ(site.get_status().progress.published_time, WallTime{});
    site.assign_applier({2});
    site.offer_frames(0, {});
    site.scheduler.run_for(1s);
    ASSERT_TRUE(site.wait_until_published(site.last_scn));
    EXPECT_EQ(site.get_status().progress.published_time, WallTime{});
    if (sends_frames) site.append_heartbeats();
    for (StreamIndex stream = 0; !sends_frames && stream < TestSite::kStreamCount; ++stream)
      site.offer_leased_time(stream, future_time + 3s);
    EXPECT_TRUE(site.wait_until(
        [&](const auto& status) { return status.progress.published_time >= future_time + 3s; }));
  }
}

TEST(ApplierTest, HeartbeatWithSameScnAdvancesTime) {
  TestSite site(SiteRole::kStandby);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(1, 10)));
  site.scheduler.run_for(1s);
  site.append_heartbeats();
  EXPECT_TRUE(site.wait_until(
      [&](const auto& status) { return status.progress.published_time == site.storage.tails[0].time; }));
}

TEST(ApplierTest, StandbyAppliesOnlyProtectedRedo) {
  TestSite site(SiteRole::kStandby);
  const Scn protected_scn = site.commit_random_records(10, 10);
  site.protects_commits = false;
  site.commit_random_records(10, 10);
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().progress.published_scn, protected_scn);
  EXPECT_EQ(site.get_status().watermark_scn, site.last_scn);
}

TEST(ApplierTest, PrimaryWritesNothingUnprotected) {
  TestSite site(SiteRole::kPrimary);
  const Scn protected_scn = site.commit_random_records(20, 10);
  site.protects_commits = false;
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(20, 10)));
  site.scheduler.run_for(10s);
  EXPECT_LE(site.storage.checkpoint.page_scn_limit, protected_scn);
  site.protects_commits = true;
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  for (const auto& [page_id, page] : site.storage.pages) {
    EXPECT_TRUE(site.is_expected_page(get_object_bytes(page).data(), page_id, site.last_scn));
  }
}

TEST(ApplierTest, CheckpointAdvancesPastPageThatIsNeverProtected) {
  TestSite site(SiteRole::kPrimary);
  site.protects_commits = false;
  for (int round = 0; round < 1000; ++round) {
    site.protected_scn = site.last_scn;
    site.commit_random_records(2, 1);
    site.scheduler.run_for(5ms);
  }
  EXPECT_GT(site.storage.checkpoint.scn.value, site.last_scn.value / 2);
  EXPECT_LE(site.storage.checkpoint.page_scn_limit, site.protected_scn);
}

TEST(ApplierTest, CheckpointWaitsForFailingPageWrite) {
  TestSite site(SiteRole::kStandby);
  site.storage.fails_page_writes = true;
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(1, 1)));
  site.scheduler.run_for(10s);
  EXPECT_EQ(site.storage.checkpoint.scn, Scn{});
  site.storage.fails_page_writes = false;
  EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
}

TEST(ApplierTest, WritesAppendedPagesOnceAndHotPagesOncePerCheckpoint) {
  ApplierSettings settings = make_large_cache_settings();
  settings.checkpoint_interval = settings.idle_checkpoint_interval = 60s;
  TestSite site(SiteRole::kStandby, settings);
  for (uint64_t page_id = 1000; page_id < 2000; ++page_id) {
    site.commit_pages(0, {0, page_id});
    site.append_heartbeats();
    site.scheduler.run_for(1ms);
  }
  const uint64_t checkpoint_count = site.get_status().applied_size / settings.checkpoint_redo_size;
  EXPECT_GE(site.storage.write_counts[PageId{0}], checkpoint_count - 1);
  EXPECT_LE(site.storage.write_counts[PageId{0}], checkpoint_count + 2);
  for (uint64_t page_id = 1000; page_id < 1900; ++page_id) ASSERT_EQ(site.storage.write_counts[{page_id}], 1);
  EXPECT_EQ(site.storage.page_read_count, 0);
}

TEST(ApplierTest, GapsBetweenRecordsDoNotShortenTheCheckpointInterval) {
  ApplierSettings settings = make_large_cache_settings();
  settings.checkpoint_interval = 1h;
  settings.idle_checkpoint_interval = 2s;
  TestSite site(SiteRole::kStandby, settings);
  const Scn checkpoint_scn = site.commit_random_records(1, 1);
  ASSERT_TRUE(site.wait_until_checkpointed(checkpoint_scn));
  for (int index = 0; index < 20; ++index) {
    site.commit_random_records(1, 1);
    site.scheduler.run_for(500ms);
  }
  EXPECT_EQ(site.storage.checkpoint.scn, checkpoint_scn);
  EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
}

TEST(ApplierTest, ServesEveryOldVersionAfterEviction) {
  TestSite site(SiteRole::kStandby);
  std::set<uint64_t> page_ids;
  for (uint64_t page_id = 0; page_id < kPageCount; ++page_id) page_ids.insert(page_id);
  const Scn first_scn = site.commit_pages(0, page_ids);  // A record that is larger than the cache.
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(400, kPageCount)));
  for (Scn scn = first_scn; scn <= site.last_scn; scn.value += 40)
    EXPECT_EQ(site.compare_pages(kPageCount, scn), 0);
}

TEST(ApplierTest, DescribesDependenciesAndNextChangeOfOldVersion) {
  TestSite site(SiteRole::kPrimary);
  site.commit_pages(0, {1});
  const Scn scn = site.commit_pages(1, {1});
  site.commit_pages(2, {2});
  const Scn next_scn = site.commit_pages(2, {1}, {1});
  site.commit_pages(0, {1});
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_published(site.last_scn));
  const DescribedVersions versions = site.read_pages(1, 1, scn).value();
  EXPECT_TRUE(site.is_expected_page(versions.pages.data(), {1}, scn));
  EXPECT_EQ(versions.descriptions[0].dependencies, site.get_version({1}, scn).dependencies);
  EXPECT_EQ(versions.descriptions[0].next_change_scn, next_scn);
}

TEST(ApplierTest, ServesOldVersionsOfHotPageAroundItsImages) {
  TestSite site(SiteRole::kStandby);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(2500, 1)));
  for (Scn scn{1}; scn <= site.last_scn; ++scn.value) ASSERT_EQ(site.compare_pages(1, scn), 0);
}

TEST(ApplierTest, ExpiredVersionIsTooOld) {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.version_history_size = 64 * kKibibyte;
  TestSite site(SiteRole::kStandby, settings);
  const Scn old_scn = site.commit_random_records(5, 1);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(1000, 1)));
  EXPECT_EQ(site.compare_pages(1, old_scn), 1);
  EXPECT_EQ(site.compare_pages(1, {site.last_scn.value - 10}), 0);
}

TEST(ApplierTest, ReadsPredecessorOfUncachedFormatUntilItIsOverwritten) {
  TestSite site(SiteRole::kStandby);
  const Scn old_scn = site.commit_random_records(3, 1);
  ASSERT_TRUE(site.wait_until_checkpointed(old_scn));
  site.assign_applier({2});
  site.commit_pages(0, {0}, {0});
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_published(site.last_scn));
  EXPECT_EQ(site.compare_pages(1, old_scn), 0);
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_EQ(site.compare_pages(1, old_scn), 1);
  EXPECT_TRUE(site.call_applier(GetPageDigests{old_scn, {{{0}, {1}}}})->digests[0].is_replaced);
}

TEST(ApplierTest, CurrentPagesWaitForMinimumScn) {
  TestSite site(SiteRole::kPrimary);
  const GetCurrentPages request{site.view.applier.token, site.get_epoch(), site.commit_pages(0, {5}), {{5}}};
  EXPECT_EQ(site.call_applier(request, 1s).error().code, ErrorCode::kTimeout);
  site.append_heartbeats();
  const PageVersions versions = site.call_applier(request).value();
  EXPECT_TRUE(site.is_expected_page(versions.pages.data(), {5}, site.last_scn));
  EXPECT_EQ(versions.dependencies[0], site.get_version({5}, site.last_scn).dependencies);
}

TEST(ApplierTest, RefusesWrongTokenWrongEpochAndOversizedRequest) {
  TestSite site(SiteRole::kPrimary);
  const FencingToken token = site.view.applier.token;
  EXPECT_EQ(site.call_applier(GetCurrentPages{{99}, {1}}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(site.call_applier(GetCurrentPages{token, {2}}).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(site.call_applier(GetPageDigests{.ranges = {{{0}, {UINT32_MAX}}}}).error().code,
            ErrorCode::kLimitExceeded);
}

TEST(ApplierTest, DigestsMatchOldVersions) {
  TestSite site(SiteRole::kStandby, make_large_cache_settings());
  const Scn scn = site.commit_random_records(100, 10);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(100, 10)));
  const PageDigests actual = site.call_applier(GetPageDigests{scn, {{{0}, {11}}}}).value();
  EXPECT_EQ(actual.page_limit, PageId{10});
  for (uint64_t page_id = 0; page_id <= 10; ++page_id) {
    const Page& page = site.get_version({page_id}, scn).page;
    EXPECT_EQ(actual.digests[page_id],
              (PageDigest{page.header.scn, compute_crc32c({page.body, kPageBodySize})}));
  }
}

TEST(ApplierTest, PrefetchesMissingPagesInBatches) {
  ApplierSettings settings = make_large_cache_settings();
  settings.batch_size = 64 * kKibibyte;
  settings.frame_queue_size = settings.redo_read_size = 16 * kMebibyte;
  TestSite site(SiteRole::kStandby, settings);
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(1000, kPageCount)));
  site.assign_applier({2});
  site.offer_percent = 0;
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(1000, kPageCount)));
  EXPECT_LE(site.storage.page_read_count, kPageCount);
  EXPECT_LT(site.storage.page_read_request_count * 4, site.storage.page_read_count);
}

TEST(ApplierTest, LostPageWriteStopsApply) {
  TestSite site(SiteRole::kStandby);
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(1, 1)));
  const Page old_page = site.storage.pages[PageId{0}];
  const Scn checkpoint_scn = site.commit_random_records(1, 1);
  ASSERT_TRUE(site.wait_until_checkpointed(checkpoint_scn));
  site.storage.pages[PageId{0}] = old_page;
  site.assign_applier({2});
  const Scn scn = site.commit_random_records(1, 1);
  // The commit point may pass the change before the page is read. The checkpoint may not, or a successor
  // would serve the old page.
  for (const uint32_t successor : {1, 2}) {
    const auto versions = site.read_pages(0, 1, scn);
    EXPECT_EQ((versions ? versions->descriptions[0].error.value() : versions.error()).code,
              ErrorCode::kCorruption);
    site.scheduler.run_for(10s);
    EXPECT_THAT(site.get_status().failure,
                HasSubstr("page_id=0 page_scn=1 expected_page_scn=2 record_scn=3"));
    EXPECT_EQ(site.storage.checkpoint.scn, checkpoint_scn);
    const Scn later_scn = site.commit_pages(0, {1});
    site.append_heartbeats();
    EXPECT_FALSE(site.read_pages(1, 1, later_scn));
    site.assign_applier({successor});
    site.append_heartbeats();
  }
}

TEST(ApplierTest, DamagedPageIsRefusedUntilFormatted) {
  TestSite site(SiteRole::kStandby);
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(1, 1)));
  site.storage.pages[PageId{0}].body[100] ^= 1;
  site.assign_applier({2});
  const Scn damaged_scn = site.commit_random_records(5, 3);
  EXPECT_EQ(site.read_pages(0, 1, damaged_scn)->descriptions[0].error->code, ErrorCode::kCorruption);
  EXPECT_TRUE(site.call_applier(GetPageDigests{damaged_scn, {{{0}, {1}}}})->digests[0].is_damaged);
  site.commit_pages(0, {0}, {0});
  site.append_heartbeats();
  EXPECT_EQ(site.compare_pages(3, site.last_scn), 0);
  EXPECT_EQ(site.compare_pages(1, damaged_scn), 1);
}

TEST(ApplierTest, SuccessorPublishesNothingBelowPageScnLimit) {
  TestSite site(SiteRole::kStandby);
  site.commit_pages(0, {1});
  site.append_heartbeats();
  site.storage.checkpoint.page_scn_limit = {2};
  site.assign_applier({2});
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().applied_record_count, 1);
  EXPECT_EQ(site.get_status().progress.published_scn, Scn{});
  site.protects_commits = false;
  site.protected_scn = {};
  site.commit_random_records(5, 3);
  ASSERT_TRUE(site.wait_until_published({2}));
  EXPECT_EQ(site.get_status().progress.published_scn, Scn{2});
}

TEST(ApplierTest, PromotedStandbyKeepsItsStateAndSkipsVoidRecords) {
  TestSite site(SiteRole::kStandby);
  site.commit_random_records(20, 10);
  std::vector<StreamPosition> ends = site.storage.tails;
  site.commit_pages(1, {1});  // Never reaches the standby.
  site.storage.truncate_streams(ends);
  site.view.record.role = SiteRole::kClosed;
  site.distribute_view();
  site.commit_pages(0, {1, 2});  // Depends on it.
  const Scn kept_scn = site.commit_pages(0, {3});
  site.change_epoch(SiteRole::kPrimary, site.storage.tails);
  site.append_heartbeats();
  EXPECT_EQ(site.compare_pages(10, kept_scn), 0);
  EXPECT_EQ(site.get_status().applied_record_count, 21);
  EXPECT_EQ(site.storage.checkpoint_read_count, 1);
  EXPECT_EQ(site.compare_pages(10, site.commit_random_records(20, 10)), 0);
}

TEST(ApplierTest, RestartedPrimaryWritesNothingUnprotectedThatItsCutKeeps) {
  TestSite site(SiteRole::kPrimary);
  const Scn protected_scn = site.commit_random_records(20, 10);
  site.protects_commits = false;
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(20, 10)));
  site.view.record.configuration.restart_protected_scn = protected_scn;
  site.change_epoch(SiteRole::kPrimary, site.storage.tails);
  site.append_heartbeats();
  site.scheduler.run_for(10s);
  EXPECT_LE(site.storage.checkpoint.page_scn_limit, protected_scn);
}

TEST(ApplierTest, FollowerContinuesAfterAppliedHeartbeatsAreTruncated) {
  TestSite site(SiteRole::kStandby);
  site.commit_random_records(20, 10);
  const std::vector<StreamPosition> ends = site.storage.tails;
  site.append_heartbeats();
  site.scheduler.run_for(1s);
  site.change_epoch(SiteRole::kStandby, ends);
  EXPECT_EQ(site.compare_pages(10, site.commit_random_records(20, 10)), 0);
  EXPECT_EQ(site.storage.checkpoint_read_count, 1);
  EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
}

TEST(ApplierTest, OldPrimaryRestartsFromCheckpoint) {
  TestSite site(SiteRole::kPrimary);
  site.commit_random_records(100, kPageCount);
  const std::vector<StreamPosition> ends = site.storage.tails;
  site.protects_commits = false;
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(3, 5)));
  site.change_epoch(SiteRole::kStandby, ends);
  site.protects_commits = true;
  EXPECT_EQ(site.compare_pages(kPageCount, site.commit_random_records(100, kPageCount)), 0);
  EXPECT_EQ(site.storage.checkpoint_read_count, 2);
}

TEST(ApplierTest, ClosedSiteChangesNoCheckpoint) {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.checkpoint_redo_size = kMebibyte;  // No page write is due before the site closes.
  TestSite site(SiteRole::kPrimary, settings);
  ASSERT_TRUE(site.wait_until_published(site.commit_random_records(5, 5)));
  site.view.record.role = SiteRole::kClosed;
  site.distribute_view();
  site.scheduler.run_for(10s);
  EXPECT_EQ(site.storage.checkpoint.page_scn_limit, Scn{});
  EXPECT_EQ(site.read_pages(0, 1, site.last_scn).error().code, ErrorCode::kUnavailable);
}

// Handoffs that tear pages, storage errors, lost offers and reformatted pages, with tiny caches.
TEST(ApplierTest, MatchesModelThroughRandomFaults) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ApplierSettings settings = TestSite::make_small_settings();
    settings.worker_count = 1 + seed % 4;
    if (seed % 3 == 0) settings.cache_size = 4 * kMebibyte;
    if (seed % 5 == 0) settings.handoff_log_size = 16 * kKibibyte;
    settings.min_bulk_format_size = seed % 6 * 100;
    if (seed % 7 < 3) settings.change_buffer_size = 32 * kKibibyte;
    TestSite site(seed % 2 == 0 ? SiteRole::kPrimary : SiteRole::kStandby, settings, seed);
    site.environment.set_thread_stalls(50, 2ms);
    for (int round = 0; round < 30; ++round) {
      site.offer_percent = site.scheduler.draw_element({0, 80, 100});
      const Scn old_scn = site.last_scn;
      site.storage.fails_requests = site.scheduler.draw_percent(10);
      site.commit_random_records(40, kPageCount, 5);
      site.scheduler.run_for(site.scheduler.draw_duration(0ms, 60ms));
      site.storage.fails_requests = false;
      if (site.scheduler.draw_percent(30)) {
        if (site.scheduler.draw_percent(30)) site.simulate_storage_crash();
        site.assign_applier({static_cast<uint32_t>(1 + site.scheduler.draw_below(2))});
        site.append_heartbeats();
      }
      if (!site.scheduler.draw_percent(50)) continue;
      EXPECT_EQ(site.compare_pages(kPageCount, site.last_scn), 0);
      EXPECT_LT(site.compare_pages(kPageCount, old_scn), kPageCount / 2);
    }
    EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
  }
}

TEST(PageWriterTest, LimitsTheCopiesOfPendingWritesOverAllWorkers) {
  constexpr uint64_t kWrittenPageCount = 32 * kMebibyte / kPageSize;
  ApplierSettings settings = TestSite::make_small_settings();
  settings.cache_size = 64 * kMebibyte;
  settings.io_page_count = 128;
  settings.checkpoint_redo_size = kGibibyte;
  TestSite site(SiteRole::kPrimary, settings);
  site.storage.fails_page_writes = true;
  for (uint64_t page_id = 0; page_id < kWrittenPageCount; ++page_id) site.commit_pages(0, {page_id});
  site.append_heartbeats();
  site.scheduler.run_for(5s);
  const uint64_t copied_size = site.storage.rejected_page_ids.size() * kPageSize;
  EXPECT_GT(copied_size, 0);
  EXPECT_LT(copied_size, 16 * kMebibyte);
  site.storage.fails_page_writes = false;
  EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
}

}  // namespace
}  // namespace redoguard
