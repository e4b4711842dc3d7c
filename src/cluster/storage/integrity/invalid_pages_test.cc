#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::HasSubstr;

// The record with SCN 1 formats page 1, and none changes page 2. Both stored pages are invalid.
class TornPageTest : public StandbyTest {
 protected:
  void SetUp() override {
    start_standby();
    const PageChangeHeader change{{1}, {}, sizeof(ByteRangeHeader) + kPageBodySize, 1};
    const auto record_size =
        static_cast<uint32_t>(sizeof(RecordHeader) + sizeof(change) + change.ranges_size);
    Bytes frame(sizeof(FrameHeader), '\0');
    frame += get_object_bytes(RecordHeader{record_size, 0, {1}, ScnVector::make_uniform({1}, 1)});
    frame += get_object_bytes(change);
    frame += get_object_bytes(ByteRangeHeader{0, kPageBodySize});
    frame.append(kPageBodySize, 1);
    tails[0] = seal_frame(frame, {.database_id = kTestDatabaseId, .epoch = {1}, .last_scn = {1}}, tails[0]);
    ASSERT_TRUE(send_frames(frame));
    ASSERT_TRUE(site.send_request(WriteCheckpoint{view.applier.token, {{}, {{}, {}}, {2}}}));
    ASSERT_TRUE(site.send_request(make_page_write({{1}, {2}}, 2, true)));
    for (const uint64_t index : {1, 2}) site.disk.flip_bit("data-000000", index * kPageSize + 5000);
  }

  bool is_valid_for_applier(PageId page_id) {
    const auto images = site.send_request(ReadPages{{page_id}, view.applier.token});
    return validate_page(images.value().pages.get_span(), kTestDatabaseId, page_id).has_value();
  }
};

TEST_F(TornPageTest, IsServedFromRedoToAllButTheApplier) {
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
  EXPECT_FALSE(is_valid_for_applier({1}));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 2)));
  ASSERT_TRUE(write_checkpoint(tails[0]));
  EXPECT_EQ(read_page({1}), make_test_page({1}, 2));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(TornPageTest, DoesNotHideACorruptPage) {
  restart_and_open();
  ASSERT_TRUE(site.send_request(ReadPages{{{1}, {2}}}));
  EXPECT_THAT(site.get_status().corruptions.get_description(), HasSubstr("page_id=2"));
}

TEST_F(TornPageTest, IsCorruptOnceTheCheckpointHasPassedItsFormat) {
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
  ASSERT_TRUE(write_checkpoint(tails[0]));
  EXPECT_FALSE(validate_page(read_page({1}), kTestDatabaseId, {1}));
  EXPECT_THAT(site.get_status().corruptions.get_description(), HasSubstr("page_id=1"));
}

TEST_F(TornPageTest, IsCorruptWithoutARestart) {
  EXPECT_FALSE(validate_page(read_page({1}), kTestDatabaseId, {1}));
  EXPECT_THAT(site.get_status().corruptions.get_description(), HasSubstr("page_id=1"));
}

}  // namespace
}  // namespace redoguard::storage
