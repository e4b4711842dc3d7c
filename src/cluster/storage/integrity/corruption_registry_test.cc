#include "cluster/storage/pages/page_store.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::HasSubstr;
using testing::Pair;

// Pages 1 to 3 are stored and checkpointed. The double-write file holds page 3.
class CorruptionRegistryTest : public StandbyTest {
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

TEST_F(CorruptionRegistryTest, PageWithASkippedChangeStaysInvalidUntilItIsWritten) {
  flip_page_bit({3});
  ASSERT_TRUE(site.send_request(RecordSkippedChanges{view.applier.token, {{{3}, {2}}}}));
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  // These writes move the entry from the page SCN log to the table.
  for (uint8_t version = 2; version < 12; ++version) {
    restart_and_open();
    EXPECT_THAT(site.get_status().corruptions.get_description(), HasSubstr("page_id=3 record_scn=2"));
    EXPECT_FALSE(is_page_valid({3}));
    ASSERT_TRUE(site.send_request(make_page_write({{1}}, version)));
    ASSERT_TRUE(write_checkpoint(append_frames(1)));
  }
  ASSERT_TRUE(site.send_request(make_page_write({{3}}, 13)));
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  restart_and_open();
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  EXPECT_TRUE(is_page_valid({3}));
}

TEST_F(CorruptionRegistryTest, PagesSurviveRestartsAndWritesOfOtherPages) {
  for (const PageId page_id : {PageId{1}, PageId{2}}) {
    flip_page_bit(page_id);
    ASSERT_FALSE(is_page_valid(page_id));
  }
  for (const PageId page_id : {PageId{1}, PageId{2}}) {
    restart_and_open();
    EXPECT_THAT(site.get_status().corruptions.get_description(),
                HasSubstr(fmt::format("page_id={}", page_id)));
    ASSERT_TRUE(site.send_request(make_page_write({page_id}, 2)));
  }
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(CorruptionRegistryTest, IntactReadEndsTheCorruptionUnlessTheApplierHasReceivedIt) {
  for (const bool is_for_applier : {false, true}) {
    flip_page_bit({1});
    ASSERT_TRUE(site.send_request(
        ReadPages{{{1}}, is_for_applier ? std::optional(view.applier.token) : std::nullopt}));
    flip_page_bit({1});
    EXPECT_TRUE(is_page_valid({1}));
    EXPECT_EQ(site.get_status().corruptions.is_empty(), !is_for_applier);
  }
  restart_and_open();
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(CorruptionRegistryTest, PageBeyondTheCapacityOfTheSetIsRemembered) {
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
  EXPECT_THAT(site.get_status().corruptions.get_description(), testing::EndsWith("mismatch: page_id=1"));
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 3)));
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(CorruptionRegistryTest, MismatchLastsUntilTheCheckpointReachesItOrTheSiteIsEmptied) {
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"first mismatch", {2}, true}}));
  restart_and_open();
  EXPECT_EQ(site.get_status().corruptions.get_description(), "first mismatch");
  EXPECT_TRUE(site.get_status().corruptions.has_corruption(CorruptionKind::kNewerPage));
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"second mismatch", {3}}}));
  EXPECT_EQ(site.set_role(SiteRole::kClosed).value().corruptions.get_description(), "second mismatch");
  EXPECT_EQ(site.set_role(SiteRole::kEmpty).value().corruptions.get_description(), "");
}

TEST_F(CorruptionRegistryTest, NoKindHidesAnother) {
  site.disk.lose_next_write("data-");
  ASSERT_TRUE(site.send_request(make_page_write({{2}}, 2, true)));
  const StreamPosition frame_start = append_frames(1);
  ASSERT_TRUE(site.send_request(RecordSkippedChanges{view.applier.token, {{{3}, {2}}}}));
  ASSERT_TRUE(write_checkpoint(frame_start));
  append_frames(2, 100);
  site.scheduler.run_for(200ms);
  flip_page_bit({1});
  site.disk.flip_bit(kFirstContainer, frame_start.offset.value + 100);
  ASSERT_FALSE(is_page_valid({1}) || is_page_valid({2}) || site.read_stream(0, frame_start.offset));
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"mismatch", {3}}}));
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    std::vector<std::pair<CorruptionKind, uint64_t>> locations;
    for (const Corruption& entry : site.get_status().corruptions.entries)
      locations.emplace_back(entry.kind, entry.page_id.value + entry.frames.start.value);
    EXPECT_THAT(locations, testing::ElementsAre(Pair(CorruptionKind::kOutdatedPage, 0),
                                                Pair(CorruptionKind::kInvalidFrame, frame_start.offset.value),
                                                Pair(CorruptionKind::kLostPageWrite, 2),
                                                Pair(CorruptionKind::kSkippedChange, 3),
                                                Pair(CorruptionKind::kInvalidPage, 1)));
    restart_and_open();
  }
}

TEST_F(CorruptionRegistryTest, FrameBeyondTheCapacityIsRemembered) {
  std::vector<std::pair<std::string, uint64_t>> file_positions;
  std::vector<RedoOffset> offsets(20);
  for (RedoOffset& offset : offsets) {
    offset = tails[0].offset;
    file_positions.emplace_back();
    site.on_disk_request = [&](const DiskRequest& request) {
      if (request.file_name.starts_with("redo-") && request.data.size() == kFrameAlignment)
        file_positions.back() = {request.file_name, request.offset + 100};
    };
    append_frames(1, 100);
  }
  site.on_disk_request = nullptr;
  site.scheduler.run_for(200ms);
  for (size_t index = offsets.size(); index-- != 0;) {
    site.disk.flip_bit(file_positions[index].first, file_positions[index].second);
    ASSERT_EQ(get_error_code(site.read_stream(0, offsets[index])), ErrorCode::kCorruption);
  }
  for (size_t index = 0; index < offsets.size(); ++index) {
    restart_and_open();
    ASSERT_EQ(site.get_status().corruptions.entries.at(0).frames.start, offsets[index]);
    site.disk.flip_bit(file_positions[index].first, file_positions[index].second);
  }
  site.scheduler.run_for(3s);
  EXPECT_TRUE(site.get_status().corruptions.is_empty());
}

TEST_F(CorruptionRegistryTest, PageLimitCoversALostDataFile) {
  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  image.erase("data-000000");
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  EXPECT_GT(site.get_status().page_limit, PageId{3});
}

TEST_F(CorruptionRegistryTest, FramesSurviveRestartsAndRepairsOfOtherFrames) {
  std::vector<RedoOffset> offsets(3);
  for (RedoOffset& offset : offsets) offset = append_frames(1, 100).offset;
  append_frames(1, 100);
  site.scheduler.run_for(200ms);
  // In descending order, because a read reports the first corrupt frame of its segment.
  for (auto offset = offsets.rbegin(); offset != offsets.rend(); ++offset) {
    site.disk.flip_bit(kFirstContainer, offset->value + 100);
    ASSERT_EQ(get_error_code(site.read_stream(0, *offset)), ErrorCode::kCorruption);
  }
  for (const RedoOffset offset : offsets) {
    restart_and_open();
    EXPECT_THAT(site.get_status().corruptions.get_description(),
                HasSubstr(fmt::format(" offset={} ", offset)));
    site.disk.flip_bit(kFirstContainer, offset.value + 100);
    site.scheduler.run_for(3s);
  }
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

}  // namespace
}  // namespace redoguard::storage
