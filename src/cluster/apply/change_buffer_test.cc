#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

constexpr uint64_t kBufferedPageCount = 2048;

// A site whose stored pages are 8 times its cache, and whose checkpoint period ends only when it is idle.
class ChangeBufferTest : public testing::Test {
 protected:
  static ApplierSettings make_settings() {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.cache_size = kBufferedPageCount / 8 * kPageSize;
    settings.checkpoint_redo_size = kGibibyte;
    settings.checkpoint_interval = 1h;
    settings.idle_checkpoint_interval = 10s;
    settings.handoff_log_size = 64 * kMebibyte;
    settings.recent_pages_size = MemoryStorage::kRecentPagesSize;
    return settings;
  }

  explicit ChangeBufferTest(const ApplierSettings& settings = make_settings())
      : site(SiteRole::kPrimary, settings) {}

  void SetUp() override {
    ASSERT_TRUE(site.wait_until_checkpointed(change_all_pages()));
    site.storage.page_read_count = 0;
    site.storage.received_page_size = 0;
    site.storage.write_counts.clear();
  }

  Scn change_all_pages() {
    std::set<uint64_t> page_ids;
    for (uint64_t page_id = 0; page_id < kBufferedPageCount; ++page_id) page_ids.insert(page_id);
    site.commit_pages(0, page_ids);
    site.append_heartbeats();
    return site.last_scn;
  }

  // As on a primary: the writer fetches each page before it changes it.
  void fetch_and_change_all_pages() {
    constexpr uint64_t kRecordPageCount = 8;
    constexpr uint64_t kStride = 331;  // Odd, so it visits every page.
    for (uint64_t start = 0; start < kBufferedPageCount; start += kRecordPageCount) {
      GetCurrentPages request{site.view.applier.token, site.get_epoch(), site.last_scn};
      std::set<uint64_t> page_ids;
      for (uint64_t index = start; index < start + kRecordPageCount; ++index) {
        request.page_ids.push_back({index * kStride % kBufferedPageCount});
        page_ids.insert(request.page_ids.back().value);
      }
      ASSERT_TRUE(site.call_applier(request));
      site.commit_pages(0, page_ids);
      site.append_heartbeats();
      site.scheduler.run_for(20ms);
    }
  }

  void expect_current_stored_pages() {
    ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
    for (const auto& [page_id, page] : site.storage.pages)
      ASSERT_TRUE(site.is_expected_page(get_object_bytes(page).data(), page_id, site.last_scn));
  }

  TestSite site;
};

TEST_F(ChangeBufferTest, ReadsColdPageOfWriterOnce) {
  fetch_and_change_all_pages();
  expect_current_stored_pages();
  EXPECT_LE(site.storage.page_read_count, kBufferedPageCount * 9 / 8);
}

TEST_F(ChangeBufferTest, SendsOnlyChangedLinesOfColdPages) {
  fetch_and_change_all_pages();
  change_all_pages();
  expect_current_stored_pages();
  EXPECT_LT(site.storage.received_page_size, kBufferedPageCount * kPageSize / 2);
}

TEST_F(ChangeBufferTest, SendsWholePagesIfStorageLacksTheVersionsThatWereRead) {
  site.storage.keeps_recent_pages = false;
  fetch_and_change_all_pages();
  expect_current_stored_pages();
  EXPECT_GE(site.storage.received_page_size, kBufferedPageCount * kPageSize);
}

TEST_F(ChangeBufferTest, BuffersFurtherChangesOfWriterInOnePeriod) {
  for (int round = 0; round < 4; ++round) fetch_and_change_all_pages();
  expect_current_stored_pages();
  uint64_t total_write_count = 0;
  for (const auto& [page_id, write_count] : site.storage.write_counts) total_write_count += write_count;
  // One write after the first round, and one at the end of the period.
  EXPECT_LE(total_write_count, kBufferedPageCount * 17 / 8);
}

TEST_F(ChangeBufferTest, ReadsAndWritesColdPageOnceForSeveralChanges) {
  for (int round = 0; round < 4; ++round) ASSERT_TRUE(site.wait_until_published(change_all_pages()));
  EXPECT_LE(site.storage.page_read_count, kBufferedPageCount / 8);
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  EXPECT_LE(site.storage.page_read_count, kBufferedPageCount);
  for (const auto& [page_id, page] : site.storage.pages) {
    ASSERT_EQ(site.storage.write_counts[page_id], 1);
    ASSERT_TRUE(site.is_expected_page(get_object_bytes(page).data(), page_id, site.last_scn));
  }
}

TEST_F(ChangeBufferTest, ServesEveryVersionOfPagesThatAreEvictedWithoutWrite) {
  const Scn first_scn = site.last_scn;
  for (int round = 0; round < 3; ++round) {
    change_all_pages();
    for (Scn scn = site.last_scn; scn > first_scn; --scn.value)
      EXPECT_EQ(site.compare_pages(kBufferedPageCount, scn), 0);
  }
  EXPECT_LT(site.storage.write_counts.size(), kBufferedPageCount / 4);
}

TEST_F(ChangeBufferTest, SuccessorNeedsNoPageReadForMorePagesThanItsCache) {
  ASSERT_TRUE(site.wait_until_published(change_all_pages()));
  site.storage.fails_page_reads = true;
  site.assign_applier({2});
  ASSERT_TRUE(site.wait_until_published(change_all_pages()));
  site.storage.fails_page_reads = false;
  EXPECT_EQ(site.compare_pages(kBufferedPageCount, site.last_scn), 0);
}

TEST_F(ChangeBufferTest, LostPageWriteKeepsTheCheckpointBack) {
  const PageId page_id{kBufferedPageCount / 2};
  const Page old_page = site.storage.pages[page_id];
  const Scn checkpoint_scn = change_all_pages();
  ASSERT_TRUE(site.wait_until_checkpointed(checkpoint_scn));
  site.storage.pages[page_id] = old_page;
  site.assign_applier({2});
  const auto versions = site.read_pages(page_id.value, 1, change_all_pages());
  EXPECT_EQ(versions.value().descriptions[0].error.value().code, ErrorCode::kCorruption);
  site.scheduler.run_for(60s);
  EXPECT_EQ(site.storage.checkpoint.scn, checkpoint_scn);
}

class SmallChangeBufferTest : public ChangeBufferTest {
 protected:
  static ApplierSettings make_small_buffer_settings() {
    ApplierSettings settings = make_settings();
    settings.change_buffer_size = 128 * kKibibyte;
    return settings;
  }

  SmallChangeBufferTest() : ChangeBufferTest(make_small_buffer_settings()) {}
};

TEST_F(SmallChangeBufferTest, FullBufferPausesCommitsUntilPagesCanBeRead) {
  site.storage.fails_page_reads = true;
  change_all_pages();
  site.scheduler.run_for(1s);
  site.commit_random_records(1, 1);
  EXPECT_TRUE(site.wait_until([](const auto& status) { return status.progress.credit.size < kPageSize; }));
  site.storage.fails_page_reads = false;
  EXPECT_EQ(site.compare_pages(kBufferedPageCount, site.last_scn), 0);
  EXPECT_TRUE(site.wait_until([](const auto& status) { return !status.progress.credit.is_low(); }));
}

}  // namespace
}  // namespace redoguard
