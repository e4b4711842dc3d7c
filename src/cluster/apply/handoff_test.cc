#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

constexpr uint64_t kAccountPageCount = 100;

// A site whose account pages are dirty and far ahead of the checkpoint.
class HandoffTest : public testing::Test {
 protected:
  static ApplierSettings make_settings() {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.cache_size = 32 * kMebibyte;
    settings.checkpoint_redo_size = kMebibyte;
    settings.handoff_log_size = kMebibyte;
    settings.checkpoint_interval = 60s;
    settings.idle_checkpoint_interval = 5s;
    return settings;
  }

  void SetUp() override {
    commit_accounts();
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  }

  void commit_accounts() {
    std::set<uint64_t> page_ids;
    for (uint64_t page_id = 0; page_id < kAccountPageCount; ++page_id) page_ids.insert(page_id);
    site.commit_pages(0, page_ids);
    site.append_heartbeats();
  }

  // Each payment changes an account page and formats a new page.
  void commit_payments(int payment_count) {
    for (int index = 0; index < payment_count; ++index) {
      site.commit_pages(index % TestSite::kStreamCount,
                        {site.scheduler.draw_below(kAccountPageCount), page_count++});
      site.append_heartbeats();
      site.scheduler.run_for(2ms);
    }
  }

  // Returns the number of records that the successor has read from redo.
  uint64_t hand_off(uint32_t successor) {
    site.assign_applier({successor});
    site.append_heartbeats();
    EXPECT_EQ(site.compare_pages(page_count, site.last_scn), 0);
    return site.get_status().applied_record_count;
  }

  TestSite site{SiteRole::kPrimary, make_settings()};
  uint64_t page_count = kAccountPageCount;
};

TEST_F(HandoffTest, SuccessorsSkipTheRedoThatTheLogCovers) {
  for (const uint32_t successor : {2, 1, 2}) {
    commit_payments(400);
    const uint64_t later_record_count = site.last_scn.value - site.storage.handoff_scn.value;
    ASSERT_LT(later_record_count * 3, site.last_scn.value - site.storage.checkpoint.scn.value);
    EXPECT_LE(hand_off(successor), later_record_count);
  }
  EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
}

TEST_F(HandoffTest, SuccessorPublishesBeforeItHasReadPages) {
  commit_payments(400);
  site.storage.fails_page_reads = true;
  site.assign_applier({2});
  const Scn old_scn = site.last_scn;
  commit_payments(10);
  ASSERT_TRUE(site.wait_until_published(site.last_scn));
  site.scheduler.run_for(10s);
  EXPECT_LT(site.storage.checkpoint.scn, old_scn);
  site.storage.fails_page_reads = false;
  EXPECT_EQ(site.compare_pages(kAccountPageCount, old_scn), 0);
  EXPECT_EQ(site.compare_pages(page_count, site.last_scn), 0);
  EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
}

TEST_F(HandoffTest, SuccessorServesPagesBeforeItHasReadTheWholeLog) {
  commit_payments(400);
  site.storage.fails_bucket_reads = true;
  const Scn checkpoint_scn = site.storage.checkpoint.scn;
  site.assign_applier({2});
  commit_payments(10);
  EXPECT_EQ(site.compare_pages(kAccountPageCount / 2, site.last_scn), 0);
  site.scheduler.run_for(20s);
  EXPECT_EQ(site.storage.checkpoint.scn, checkpoint_scn);
  site.storage.fails_bucket_reads = false;
  hand_off(1);
  EXPECT_TRUE(site.wait_until_checkpointed(site.last_scn));
  hand_off(2);
}

TEST_F(HandoffTest, CombinedChangesApplyToPageThatWasWrittenBetweenThem) {
  const uint64_t write_count = site.storage.write_counts[PageId{0}];
  for (int later_count = 0;
       later_count<200; later_count += site.storage.write_counts[PageId{0}]> write_count ? 1 : 0) {
    site.commit_pages(0, {0});
    site.append_heartbeats();
    site.scheduler.run_for(2ms);
  }
  EXPECT_LT(hand_off(2), 100);
}

TEST_F(HandoffTest, ReplaysFromCheckpointAfterStorageCrash) {
  commit_payments(400);
  site.simulate_storage_crash();
  const Scn checkpoint_scn = site.storage.checkpoint.scn;
  EXPECT_EQ(hand_off(2), site.last_scn.value - checkpoint_scn.value);
}

TEST_F(HandoffTest, DiscardsDamagedLog) {
  site.storage.damages_handoff_segments = true;
  commit_payments(400);
  ASSERT_GT(site.storage.handoff_scn, site.storage.checkpoint.scn);
  const Scn checkpoint_scn = site.storage.checkpoint.scn;
  EXPECT_EQ(hand_off(2), site.last_scn.value - checkpoint_scn.value);
}

TEST_F(HandoffTest, KeepsChangesOfLostSegments) {
  commit_payments(150);
  site.storage.fails_requests = true;
  commit_payments(100);
  site.storage.fails_requests = false;
  commit_payments(150);
  hand_off(2);
}

TEST_F(HandoffTest, IgnoresLogOfEarlierEpoch) {
  commit_payments(400);
  site.change_epoch(SiteRole::kPrimary, site.storage.tails);
  const Scn checkpoint_scn = site.storage.checkpoint.scn;
  EXPECT_EQ(hand_off(2), site.last_scn.value - checkpoint_scn.value);
}

TEST_F(HandoffTest, KeepsChangesThatExceedTheLog) {
  commit_payments(100);
  for (int count = 0; count < 100; ++count) commit_accounts();
  commit_payments(200);
  hand_off(2);
}

}  // namespace
}  // namespace redoguard
