#include <gmock/gmock.h>

#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

// Page 0 is uncached and unreadable while the record `skipped_scn` changes it, and then readable again.
class SkippedChangeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(1, 1)));
    site.storage.fails_skip_reports = true;
    site.storage.pages[PageId{0}].body[100] ^= 1;
    site.assign_applier({2});
    skipped_scn = site.commit_random_records(1, 1);
    ASSERT_TRUE(site.read_pages(0, 1, skipped_scn)->descriptions[0].error);
    site.storage.pages[PageId{0}].body[100] ^= 1;
  }

  TestSite site{SiteRole::kStandby};
  Scn skipped_scn;
};

TEST_F(SkippedChangeTest, SuccessorRefusesThePage) {
  site.storage.fails_skip_reports = false;
  ASSERT_TRUE(site.wait_until_checkpointed(skipped_scn));
  site.assign_applier({1});
  site.append_heartbeats();
  EXPECT_EQ(site.read_pages(0, 1, skipped_scn)->descriptions[0].error.value().code, ErrorCode::kCorruption);
}

TEST_F(SkippedChangeTest, SuccessorAppliesAnUnrecordedChange) {
  site.scheduler.run_for(10s);
  EXPECT_LT(site.storage.checkpoint.scn, skipped_scn);
  site.assign_applier({1});
  site.append_heartbeats();
  EXPECT_EQ(site.compare_pages(1, skipped_scn), 0);
}

TEST_F(SkippedChangeTest, DelayedReportDoesNotInvalidateALaterFormat) {
  site.commit_pages(0, {0}, {0});
  site.append_heartbeats();
  site.scheduler.run_for(10s);
  site.storage.fails_skip_reports = false;
  ASSERT_TRUE(site.wait_until_checkpointed(site.last_scn));
  site.assign_applier({1});
  site.append_heartbeats();
  EXPECT_EQ(site.compare_pages(1, site.last_scn), 0);
}

class LostPageWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(get_process_versions().adopt_version(get_process_versions().get_range().newest));
    ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(1, 1)));
  }

  TestSite site{SiteRole::kStandby};
};

TEST_F(LostPageWriteTest, PageThatRedoCannotRestoreIsSkippedAndApplyContinues) {
  const Page old_page = site.storage.pages[PageId{0}];
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(1, 1)));
  site.storage.pages[PageId{0}] = old_page;
  site.storage.outdated_page_ids = {PageId{0}};
  site.assign_applier({2});
  const Scn scn = site.commit_random_records(1, 1);
  ASSERT_TRUE(site.wait_until_checkpointed(scn));
  EXPECT_FALSE(site.storage.mismatch);
  EXPECT_EQ(site.read_pages(0, 1, scn)->descriptions[0].error.value().code, ErrorCode::kCorruption);
}

TEST_F(LostPageWriteTest, RedoRestoresAPageWithEveryChangeUpToTheCheckpoint) {
  site.storage.outdated_page_ids = {PageId{0}};
  site.assign_applier({2});
  EXPECT_EQ(site.compare_pages(1, site.commit_random_records(2, 1)), 0);
}

// The stored page 0 has SCN 2, and the primary continues its version with SCN 1.
class OutdatedPageTest : public testing::Test {
 protected:
  static ApplierSettings make_settings() {
    ApplierSettings settings = TestSite::make_small_settings();
    settings.checkpoint_redo_size = kMebibyte;
    settings.checkpoint_interval = settings.idle_checkpoint_interval = 10s;
    return settings;
  }

  void SetUp() override {
    ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(2, 1)));
    site.storage.fails_page_reads = true;
    site.assign_applier({2});
    append_change(Scn{1});
  }

  // Without `previous_scn` the change is a format.
  void append_change(std::optional<Scn> previous_scn) {
    const Scn scn{++site.last_scn.value};
    const Bytes bytes(4000, 'x');
    site.append_frame(0, RecordBuilder(scn, ScnVector::make_uniform(scn, 1))
                             .add_change({0}, previous_scn, {{0, bytes}})
                             .get_bytes());
  }

  // The write of a formatted page raises page_scn_limit, which bounds the handoff log.
  void extend_handoff_log() {
    const Scn scn = site.last_scn;
    site.commit_pages(0, {1});
    site.append_heartbeats();
    ASSERT_TRUE(site.wait_until([&](const ApplierStatus&) { return site.storage.handoff_scn >= scn; }));
  }

  void start_successor() {
    site.assign_applier({1});
    site.storage.fails_page_reads = false;
    site.append_heartbeats();
  }

  void expect_successor_failure() {
    extend_handoff_log();
    start_successor();
    EXPECT_TRUE(site.wait_until(&ApplierStatus::has_newer_page));
    site.scheduler.run_for(1s);
    EXPECT_EQ(site.storage.checkpoint.scn, Scn{2});
    EXPECT_EQ(site.storage.mismatch.value().record_scn, Scn{3});
    EXPECT_TRUE(validate_page(get_object_bytes(site.storage.pages[PageId{0}]), kTestDatabaseId, {0}));
  }

  TestSite site{SiteRole::kStandby, make_settings()};
};

TEST_F(OutdatedPageTest, SuccessorChecksALoggedChange) { expect_successor_failure(); }

TEST_F(OutdatedPageTest, SuccessorChecksACombinedChange) {
  for (int count = 0; count < 10; ++count) append_change(site.last_scn);
  expect_successor_failure();
}

TEST_F(OutdatedPageTest, SuccessorChecksAChangeBeforeFormats) {
  for (int count = 0; count < 20; ++count)
    append_change(count % 10 == 0 ? std::nullopt : std::optional(site.last_scn));
  expect_successor_failure();
}

TEST_F(OutdatedPageTest, SuccessorOfAStoppedApplierStopsAtOnce) {
  extend_handoff_log();
  site.storage.fails_page_reads = false;
  ASSERT_TRUE(site.wait_until(&ApplierStatus::has_newer_page));
  start_successor();
  site.scheduler.run_for(200ms);
  EXPECT_THAT(site.get_status().failure, testing::HasSubstr("the primary changed an outdated page"));
}

}  // namespace
}  // namespace redoguard
