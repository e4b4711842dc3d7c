#include "cluster/operator/source_check.h"

#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

class SourceCheckTest : public StandbyTest {
 protected:
  Task<> run_check(Checkpoint checkpoint, PageId page_id, std::optional<Result<>>& outcome) {
    OperatorContext context(site.get_client_loop(), {}, [](EventLoop&) { return nullptr; }, {});
    SkippedPages skipped;
    skipped.page_ids.insert(page_id);
    outcome = co_await check_skipped_pages(context, site.settings.site, checkpoint, skipped);
  }
  Result<> check_skipped_page(const Checkpoint& checkpoint, PageId page_id) {
    const auto outcome = std::make_shared<std::optional<Result<>>>();
    site.get_client_loop().post_task([&] { tasks.start_task(run_check(checkpoint, page_id, *outcome)); });
    return site.wait_for_response(outcome);
  }

  TaskScope tasks;
};

// The page is unused until the final record, which need not change it.
TEST_F(SourceCheckTest, RefusesToSkipAPageOfAPartBelowTheCheckpoint) {
  const RecordHeader part{sizeof(RecordHeader) + sizeof(PageChangeHeader), 0, {1}, {{Scn{1}}}};
  Bytes frame(sizeof(FrameHeader), '\0');
  frame += get_object_bytes(part);
  frame += get_object_bytes(PageChangeHeader{.page_id = {7}, .is_format = 1});
  tails[0] = seal_frame(frame, {.database_id = kTestDatabaseId, .epoch = {1}, .last_scn = {2}}, tails[0]);
  ASSERT_TRUE(send_frames(frame));
  const Checkpoint checkpoint{{2}, {{}, {}}, {2}};
  EXPECT_EQ(get_error_code(check_skipped_page(checkpoint, {8})), std::nullopt);
  EXPECT_EQ(get_error_code(check_skipped_page(checkpoint, {7})), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace redoguard::storage
