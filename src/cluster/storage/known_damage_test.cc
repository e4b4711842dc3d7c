#include "cluster/storage/page_store.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::HasSubstr;

// Pages 1 to 3 are stored and checkpointed. The double-write file holds page 3.
class KnownDamageTest : public StandbyTest {
 protected:
  void SetUp() override {
    start_standby();
    ASSERT_TRUE(site.send_request(make_page_write({{1}, {2}}, 1)));
    ASSERT_TRUE(site.send_request(make_page_write({{3}}, 1)));
    ASSERT_TRUE(write_checkpoint(append_frames(1)));
  }

  void flip_page_bit(PageId page_id) { site.disk.flip_bit("data-000000", page_id.value * kPageSize + 5000); }
  bool is_page_valid(PageId page_id) {
    return validate_page(read_page(page_id), kTestDatabaseId, page_id).has_value();
  }
};

TEST_F(KnownDamageTest, PageWithASkippedChangeStaysInvalidUntilItIsWritten) {
  flip_page_bit({3});
  ASSERT_TRUE(site.send_request(RecordSkippedChanges{view.applier.token, {{{3}, {2}}}}));
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  // These writes move the entry from the page SCN log to the table.
  for (uint8_t version = 2; version < 12; ++version) {
    restart_and_open();
    EXPECT_THAT(site.get_status().damage, HasSubstr("page_id=3 record_scn=2"));
    EXPECT_FALSE(is_page_valid({3}));
    ASSERT_TRUE(site.send_request(make_page_write({{1}}, version)));
    ASSERT_TRUE(write_checkpoint(append_frames(1)));
  }
  ASSERT_TRUE(site.send_request(make_page_write({{3}}, 13)));
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  restart_and_open();
  EXPECT_EQ(site.get_status().damage, "");
  EXPECT_TRUE(is_page_valid({3}));
}

TEST_F(KnownDamageTest, PagesSurviveRestartsAndWritesOfOtherPages) {
  for (const PageId page_id : {PageId{1}, PageId{2}}) {
    flip_page_bit(page_id);
    ASSERT_FALSE(is_page_valid(page_id));
  }
  for (const PageId page_id : {PageId{1}, PageId{2}}) {
    restart_and_open();
    EXPECT_THAT(site.get_status().damage, HasSubstr(fmt::format("page_id={}", page_id)));
    ASSERT_TRUE(site.send_request(make_page_write({page_id}, 2)));
  }
  EXPECT_EQ(site.get_status().damage, "");
}

TEST_F(KnownDamageTest, IntactReadEndsTheDamageUnlessTheApplierHasReceivedIt) {
  for (const bool is_for_applier : {false, true}) {
    flip_page_bit({1});
    ASSERT_TRUE(site.send_request(
        ReadPages{{{1}}, is_for_applier ? std::optional(view.applier.token) : std::nullopt}));
    flip_page_bit({1});
    EXPECT_TRUE(is_page_valid({1}));
    EXPECT_EQ(site.get_status().damage.empty(), !is_for_applier);
  }
  restart_and_open();
  EXPECT_EQ(site.get_status().damage, "");
}

TEST_F(KnownDamageTest, PageBeyondTheCapacityOfTheSetIsRemembered) {
  std::vector<PageId> page_ids(kMaxStoredPagesPerRequest);
  for (uint64_t index = 0; index < page_ids.size(); ++index) page_ids[index] = {index + 10};
  RecordSkippedChanges request{view.applier.token};
  for (const PageId page_id : page_ids) request.changes.push_back({page_id, {2}});
  ASSERT_TRUE(site.send_request(request));
  flip_page_bit({1});
  ASSERT_FALSE(is_page_valid({1}));
  ASSERT_TRUE(site.send_request(make_page_write(page_ids, 3, true)));
  ASSERT_TRUE(write_checkpoint(append_frames(2)));
  restart_and_open();
  site.scheduler.run_for(1s);
  EXPECT_THAT(site.get_status().damage, testing::EndsWith("mismatch: page_id=1"));
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 3)));
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().damage, "");
}

TEST_F(KnownDamageTest, MismatchLastsUntilTheCheckpointReachesItOrTheSiteIsEmptied) {
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"first mismatch", {2}, true}}));
  restart_and_open();
  EXPECT_EQ(site.get_status().damage, "first mismatch");
  EXPECT_TRUE(site.get_status().has_newer_page);
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  EXPECT_EQ(site.get_status().damage, "");
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"second mismatch", {3}}}));
  EXPECT_EQ(site.set_role(SiteRole::kClosed).value().damage, "second mismatch");
  EXPECT_EQ(site.set_role(SiteRole::kEmpty).value().damage, "");
}

TEST_F(KnownDamageTest, PageLimitCoversALostDataFile) {
  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  image.erase("data-000000");
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  EXPECT_GT(site.get_status().page_limit, PageId{3});
}

TEST_F(KnownDamageTest, FramesSurviveRestartsAndRepairsOfOtherFrames) {
  std::vector<RedoOffset> offsets(3);
  for (RedoOffset& offset : offsets) offset = append_frames(1, 100).offset;
  append_frames(1, 100);
  site.scheduler.run_for(200ms);
  // In descending order, because a read reports the first damaged frame of its segment.
  for (auto offset = offsets.rbegin(); offset != offsets.rend(); ++offset) {
    site.disk.flip_bit(kFirstContainer, offset->value + 100);
    ASSERT_EQ(get_error_code(site.read_stream(0, *offset)), ErrorCode::kCorruption);
  }
  for (const RedoOffset offset : offsets) {
    restart_and_open();
    EXPECT_THAT(site.get_status().damage, HasSubstr(fmt::format(" offset={} ", offset)));
    site.disk.flip_bit(kFirstContainer, offset.value + 100);
    site.scheduler.run_for(3s);
  }
  EXPECT_EQ(site.get_status().damage, "");
}

}  // namespace
}  // namespace redoguard::storage
