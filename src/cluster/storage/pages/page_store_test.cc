#include "cluster/storage/test_fixture.h"
#include "common/protocol/page_line_messages.h"

namespace redoguard::storage {
namespace {

using PageTest = StandbyTest;

TEST_F(PageTest, StoresPagesPastFourTerabytes) {
  const PageId high_page{5000 * kGibibyte / kPageSize};
  ASSERT_TRUE(site.send_request(make_page_write({{0}, high_page}, 1), 0, Service::kPageStorage));
  restart_and_open();
  const auto images = site.send_request(ReadPages{{high_page, {1}, {0}, {999999}}}, 0, Service::kPageStorage);
  const Bytes zero_page(kPageSize, '\0');
  EXPECT_EQ(images->pages.get_span(),
            make_test_page(high_page, 1) + zero_page + make_test_page({0}, 1) + zero_page);
  EXPECT_GT(site.get_status().page_limit, high_page);
}

TEST_F(PageTest, OmitsUnusedPagesOnRequest) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}, {4}}, 1), 0, Service::kPageStorage));
  const ReadPages request{.page_ids = {{0}, {1}, {2}, {4}, {999999}}, .omits_unused_pages = true};
  const auto images = site.send_request(request, 0, Service::kPageStorage);
  EXPECT_THAT(images->page_ids, testing::ElementsAre(PageId{1}, PageId{4}));
  EXPECT_EQ(images->pages.get_span(), make_test_page({1}, 1) + make_test_page({4}, 1));
}

TEST_F(PageTest, CoalescesAdjacentPagesAndSkipsCopiesIfTheyMayTear) {
  std::vector<std::string> written_files;
  site.on_disk_request = [&](const DiskRequest& request) {
    if (request.operation == DiskOperation::kWrite) written_files.push_back(request.file_name);
  };
  ASSERT_TRUE(site.send_request(make_page_write({{3}, {1}, {2}, {4}}, 1, true)));
  EXPECT_THAT(written_files, testing::ElementsAre("data-000000"));
}

TEST_F(PageTest, RefusesInvalidWrites) {
  WritePages request = make_page_write({{1}}, 1);
  request.page_ids = {{2}};
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kCorruption);
  request.page_ids = {{1}};
  request.changed_lines.resize(2);
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kInvalidArgument);
  request.page_ids = {{1}, {2}};
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(site.send_request(make_page_write({{~uint64_t{0}}}, 1))),
            ErrorCode::kInvalidArgument);
}

class PageLinesTest : public PageTest {
 protected:
  void SetUp() override {
    PageTest::SetUp();
    ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1)));
    auto page = load_unaligned<Page>(make_test_page({1}, 1).data());
    const Scn base_scn = std::exchange(page.header.scn, Scn{2});
    ++page.body[1000];
    seal_page(page, page.header.database_id, {1});
    expected_pages = Bytes(get_object_bytes(page)) + make_test_page({2}, 2);
    LineMask lines;
    lines.add_range(sizeof(PageHeader) + 1000, 1);
    request = omit_unchanged_lines(
        {view.applier.token, false, {{1}, {2}}, SharedBytes(expected_pages), {lines, LineMask::make_full()}},
        {base_scn, std::nullopt});
  }

  void read_as_applier(PageId page_id) {
    ASSERT_TRUE(site.send_request(ReadPages{{page_id}, view.applier.token}));
  }

  Bytes expected_pages;
  WritePageLines request;
};

TEST_F(PageLinesTest, CompletesPagesFromTheReadsOfTheApplier) {
  EXPECT_EQ(request.write.pages.size(), 2 * LineMask::kLineSize + kPageSize);
  read_as_applier({1});
  ASSERT_TRUE(site.send_request(request));
  restart_and_open();
  EXPECT_EQ(read_page({1}) + read_page({2}), expected_pages);
}

TEST_F(PageLinesTest, RefusesBaseThatIsNotInMemory) {
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kNotFound);
  read_as_applier({1});
  WritePageLines other_base = request;
  other_base.base_scns[0] = Scn{7};
  EXPECT_EQ(get_error_code(site.send_request(other_base)), ErrorCode::kNotFound);
  for (uint64_t index = 0; index < site.settings.recent_pages_size / kPageSize; ++index)
    read_as_applier({100 + index});
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kNotFound);
  EXPECT_EQ(read_page({2}), Bytes(kPageSize, '\0'));
}

TEST_F(PageLinesTest, RefusesLinesThatDoNotGiveTheSealedPage) {
  read_as_applier({1});
  WritePageLines other_line = request;
  other_line.write.changed_lines[0] = {{3}};
  EXPECT_EQ(get_error_code(site.send_request(other_line)), ErrorCode::kCorruption);
  request.write.changed_lines[0] = LineMask::make_full();
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kInvalidArgument);
  request.write.changed_lines.clear();
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
}

TEST_F(PageTest, RepairsTornPageFromDoubleWriteFile) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1)));
  site.crash_storage();
  site.disk.flip_bit("data-000000", kPageSize + 5000);
  ASSERT_TRUE(site.start_storage());
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
}

TEST_F(PageTest, RepairsTornPageFromItsChangedLines) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}, {2}}, 1)));
  auto page = load_unaligned<Page>(make_test_page({1}, 1).data());
  page.body[5000] = 2;
  seal_page(page, kTestDatabaseId, {1});
  WritePages request{view.applier.token, false, {{1}}, SharedBytes(Bytes(get_object_bytes(page))), {{}}};
  request.changed_lines[0].add_range(sizeof(PageHeader) + 5000, 1);
  uint64_t copied_size = 0;
  site.on_disk_request = [&](const DiskRequest& write) {
    if (write.file_name == "double-write") copied_size += write.data.size();
  };
  ASSERT_TRUE(site.send_request(request));
  EXPECT_EQ(copied_size, kDiskBlockSize);
  site.crash_storage();
  site.disk.flip_bit("data-000000", kPageSize);
  site.disk.flip_bit("data-000000", kPageSize + sizeof(PageHeader) + 5000);
  ASSERT_TRUE(site.start_storage());
  EXPECT_EQ(read_page({1}), get_object_bytes(page));

  site.crash_storage();
  site.disk.flip_bit("data-000000", kPageSize + 100);
  ASSERT_TRUE(site.start_storage());
  join_and_open();
  EXPECT_FALSE(validate_page(read_page({1}), kTestDatabaseId, {1}));

  // The old lines must not be put over a later version that has the same other lines.
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1, true)));
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
}

TEST_F(PageTest, DoubleWriteFileNeverRestoresOlderVersion) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}, {2}}, 1)));
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 2, true)));
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 2));
}

TEST_F(PageTest, NamesCorruptPageUntilItIsRewritten) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1, true)));
  site.disk.flip_bit("data-000000", kPageSize + 5000);
  EXPECT_FALSE(validate_page(read_page({1}), kTestDatabaseId, {1}));
  EXPECT_THAT(site.get_status().corruptions.get_description(), testing::HasSubstr("page_id=1"));
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 2)));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(PageTest, FullDiskLeavesPagesOldOrNewAndResumes) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1)));
  site.disk.set_capacity(site.disk.get_used_size() + kDiskBlockSize);
  EXPECT_EQ(get_error_code(site.send_request(make_page_write({{1}, {2}, {5}}, 2))), ErrorCode::kDiskFull);
  EXPECT_EQ(get_error_code(site.send_request(make_page_write({{3}}, 2))), ErrorCode::kDiskFull);
  // Page 2 is torn, and the write of page 5 has not begun.
  site.disk.flip_bit("data-000000", 2 * kPageSize);
  restart_and_open();
  EXPECT_EQ(read_page({5}), Bytes(kPageSize, '\0'));
  EXPECT_EQ(read_page({2}), make_test_page({2}, 2));
  site.disk.set_capacity(kGibibyte);
  ASSERT_TRUE(site.send_request(make_page_write({{3}}, 3)));
  restart_and_open();
  EXPECT_EQ(read_page({2}), make_test_page({2}, 2));
  EXPECT_EQ(read_page({3}), make_test_page({3}, 3));
}

TEST_F(PageTest, RefusesReadsOfAReplacedApplier) {
  const auto images = site.send_request(ReadPages{{{1}}, FencingToken{12345}});
  ASSERT_FALSE(images);
  EXPECT_EQ(images.error().code, ErrorCode::kFenced);
}

TEST_F(PageTest, NewApplierWaitsForEarlierWrites) {
  site.disk.set_extra_latency(20ms);
  const auto write = site.start_request(make_page_write({{1}}, 1));
  site.scheduler.run_for(5ms);
  view = site.join_site(1)->view;
  ASSERT_TRUE(site.send_request(ReadCheckpoint{view.applier.token}));
  EXPECT_TRUE(write->has_value());
}

TEST_F(PageTest, ReadsDuringWritesSeeWholePages) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1)));
  // The page on the disk is invalid from the start of the write until the write lands.
  TestSite::PendingResponse<ReadPages> read;
  site.on_disk_request = [&](const DiskRequest& request) {
    if (request.operation != DiskOperation::kWrite || request.file_name != "data-000000") return;
    site.disk.flip_bit(request.file_name, kPageSize + 100);
    site.disk.set_extra_latency(50ms);
    site.scheduler.schedule_after(1ms, [&] {
      site.disk.set_extra_latency({});
      read = site.start_request(ReadPages{{{1}}});
    });
  };
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 2)));
  EXPECT_EQ(site.wait_for_response(read)->pages.get_span(), make_test_page({1}, 2));
}

TEST_F(PageTest, RefusesCheckpointOfAnotherEpoch) {
  WriteCheckpoint request{view.applier.token, {{5}, {{}, {}}}, {2}};
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kConflict);
  request.epoch = {1};
  EXPECT_TRUE(site.send_request(request));
  ASSERT_TRUE(site.set_role(SiteRole::kClosed));
  EXPECT_EQ(get_error_code(site.send_request(request)), ErrorCode::kConflict);
}

TEST_F(PageTest, IncrementalReadTakesUnchangedPagesFromTheIndex) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}, {3}}, 1)));
  ASSERT_TRUE(site.send_request(make_page_write({{2}}, 5)));
  // Only a read of the page would notice this.
  site.disk.flip_bit("data-000000", kPageSize + 100);
  const ReadPages request{.page_ids = {{1}, {2}, {3}, {4}},
                          .omits_unused_pages = true,
                          .unchanged_scn = {4},
                          .trusts_page_scns = true};
  const PageImages images = site.send_request(request).value();
  EXPECT_EQ(images.pages.get_span(), make_test_page({2}, 5));
  EXPECT_EQ(images.unchanged_pages, (std::vector<PageRange>{{{1}, {2}}, {{3}, {4}}}));
  EXPECT_EQ(images.unchanged_scns, std::vector<Scn>(2, Scn{1}));
  EXPECT_TRUE(site.get_status().corruptions.is_empty());
}

}  // namespace
}  // namespace redoguard::storage
