#include "cluster/storage/page_scn_table.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

class LostWriteTest : public StandbyTest {
 protected:
  // The pages may tear, so that the double-write file does not repair them.
  void write_pages(const std::vector<PageId>& page_ids, uint8_t version) {
    ASSERT_TRUE(site.send_request(make_page_write(page_ids, version, true)));
  }
  void lose_write(PageId page_id, uint8_t version) {
    site.disk.lose_next_write("data-");
    write_pages({page_id}, version);
  }
  void advance_checkpoint(uint64_t scn) {
    ASSERT_TRUE(site.send_request(WriteCheckpoint{view.applier.token, {{scn}, {{}, {}}, {255}}}));
  }
  // Fills both log files twice, so that earlier writes remain only in the table.
  void overwrite_log(uint8_t version) {
    const size_t write_count = 2 * site.settings.page_scn_log_size / sizeof(PageVersion);
    std::vector<PageId> page_ids;
    while (page_ids.size() < write_count) page_ids.push_back({1000 + page_ids.size()});
    write_pages(page_ids, version);
  }
  bool is_valid(PageId page_id) {
    return validate_page(read_page(page_id), kTestDatabaseId, page_id).has_value();
  }
  void expect_lost_write(PageId page_id) {
    EXPECT_FALSE(is_valid(page_id));
    EXPECT_THAT(site.get_status().damage,
                testing::StartsWith(fmt::format("{}: page_id={} ", kLostPageWriteDamage, page_id)));
  }
};

TEST_F(LostWriteTest, IsDetectedBeforeAnyCheckpointUntilThePageIsRewritten) {
  write_pages({{1}}, 1);
  lose_write({1}, 2);
  expect_lost_write({1});
  write_pages({{1}}, 3);
  EXPECT_TRUE(is_valid({1}));
  EXPECT_EQ(site.get_status().damage, "");
}

TEST_F(LostWriteTest, IsDetectedFromTheLogAfterARestart) {
  write_pages({{1}, {2}}, 1);
  lose_write({1}, 2);
  advance_checkpoint(2);
  restart_and_open();
  EXPECT_TRUE(is_valid({2}));
  expect_lost_write({1});
}

TEST_F(LostWriteTest, IsDetectedForAPageThatIsWrittenAgainAfterARestart) {
  write_pages({{1}}, 1);
  advance_checkpoint(1);
  restart_and_open();
  lose_write({1}, 2);
  expect_lost_write({1});
}

TEST_F(LostWriteTest, IsDetectedFromTheTablePastThreeTerabytes) {
  const PageId high_page{3500 * kGibibyte / kPageSize};
  lose_write(high_page, 1);
  write_pages({{high_page.value + 1}}, 1);
  overwrite_log(2);
  expect_lost_write(high_page);
  advance_checkpoint(2);
  restart_and_open();
  EXPECT_TRUE(is_valid({high_page.value + 1}));
  expect_lost_write(high_page);
}

TEST_F(LostWriteTest, IsDetectedAlthoughAnEarlierScnIsCached) {
  write_pages({{1}}, 1);
  overwrite_log(1);
  EXPECT_TRUE(is_valid({1}));
  lose_write({1}, 2);
  overwrite_log(2);
  expect_lost_write({1});
}

TEST_F(LostWriteTest, IsDetectedAfterAFullDiskInterruptedAMerge) {
  const PageId far_page{100 * PageScnTable::kRangePageCount};
  write_pages({{1}, far_page}, 1);
  site.disk.set_capacity(site.disk.get_used_size());
  lose_write(far_page, 2);
  // Each checkpoint takes a block of the log, and succeeds also when the log is full.
  Result<EmptyResponse> response;
  for (uint8_t version = 3; response; ++version) {
    ASSERT_LT(version, 100);
    response = site.send_request(make_page_write({{1}}, version, true));
    advance_checkpoint(version);
  }
  EXPECT_EQ(get_error_code(response), ErrorCode::kDiskFull);
  site.disk.set_capacity(kGibibyte);
  overwrite_log(100);
  expect_lost_write(far_page);
}

TEST_F(LostWriteTest, OlderVersionOfARepeatedFormatIsNoDamage) {
  write_pages({{1}}, 9);
  advance_checkpoint(3);
  write_pages({{1}}, 5);
  restart_and_open();
  EXPECT_TRUE(is_valid({1}));
  advance_checkpoint(8);
  EXPECT_TRUE(is_valid({1}));
  lose_write({1}, 9);
  expect_lost_write({1});
}

TEST_F(LostWriteTest, RewoundPageIsNoDamage) {
  write_pages({{1}, {2}}, 9);
  overwrite_log(9);
  advance_checkpoint(9);
  const FencingToken token{site.set_role(SiteRole::kEmpty)->view.record.revision};
  const auto rewind_page = [&] {
    WritePages request = make_page_write({{1}}, 4, true);
    request.token = token;
    ASSERT_TRUE(site.send_request(request));
  };
  rewind_page();
  ASSERT_TRUE(site.restart_storage());
  EXPECT_TRUE(is_valid({1}));
  rewind_page();
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  restart_and_open();
  EXPECT_TRUE(is_valid({1}));
  overwrite_log(10);
  EXPECT_TRUE(is_valid({1}));
}

TEST_F(LostWriteTest, RewoundPageIsNoDamageAfterDamageToAnyLogBlock) {
  write_pages({{1}}, 9);
  advance_checkpoint(9);
  WritePages rewind = make_page_write({{1}}, 4, true);
  rewind.token = FencingToken{site.set_role(SiteRole::kEmpty)->view.record.revision};
  ASSERT_TRUE(site.send_request(rewind));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  damage_each_scn_log_block([&] { EXPECT_TRUE(is_valid({1})); });
}

TEST_F(LostWriteTest, SeedDiscardsEarlierScns) {
  write_pages({{1}}, 9);
  overwrite_log(9);
  write_pages({{2}}, 9);
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  ASSERT_TRUE(site.send_request(ResetStreams{revision, {{9}, {{}, {}}}, true}));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  EXPECT_TRUE(is_valid({1}) && is_valid({2}));
  restart_and_open();
  EXPECT_TRUE(is_valid({1}) && is_valid({2}));
}

TEST_F(LostWriteTest, DamagedIndexReportsNoPage) {
  write_pages({{1}}, 1);
  overwrite_log(1);
  advance_checkpoint(200);
  site.crash_storage();
  site.disk.flip_bit("page-scns", 8 + sizeof(Scn) + 1);
  site.disk.flip_bit("page-scn-log-0", 50);
  ASSERT_TRUE(site.start_storage());
  EXPECT_TRUE(is_valid({1}));
}

TEST_F(LostWriteTest, CostsOneLogRecordPerCheckpoint) {
  std::vector<std::string> written_files;
  site.on_disk_request = [&](const DiskRequest& request) {
    if (request.file_name.starts_with("page-scn")) written_files.push_back(request.file_name);
  };
  for (uint8_t version = 1; version <= 20; ++version) write_pages({{version}}, version);
  advance_checkpoint(20);
  advance_checkpoint(21);
  EXPECT_THAT(written_files, testing::ElementsAre("page-scn-log-1", "page-scn-log-1"));
}

}  // namespace
}  // namespace redoguard::storage
