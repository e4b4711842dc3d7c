#include "cluster/storage/control_record.h"
#include "cluster/storage/pages/page_store.h"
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
  // The files whose names match `pattern` get their content in `old_image`, or are removed if it lacks them.
  void restart_with_old_files(const SimulatedDisk::Image& old_image, const std::string& pattern) {
    site.crash_storage();
    const auto is_old = testing::Matches(testing::MatchesRegex("(" + pattern + ")"));
    SimulatedDisk::Image image = site.disk.copy_image();
    std::erase_if(image, [&](const auto& file) { return is_old(file.first); });
    for (const auto& file : old_image) {
      if (is_old(file.first)) image.insert(file);
    }
    site.disk.restore_image(image);
    ASSERT_TRUE(site.start_storage());
    join_and_open();
  }
  void restart_with_format_without_manifest() {
    SimulatedDisk::Image old_image;
    for (const char* name : {"control-0", "control-1"}) {
      Bytes bytes(site.settings.max_control_record_size, '\0');
      SimulatedFile& file = old_image[name] = site.disk.copy_image().at(name);
      file.read_range(0, bytes);
      Envelope envelope = parse_envelope(bytes, 6).value();
      const auto record = decode_value<ControlRecord>(envelope.body, {}, get_active_version()).value();
      envelope.body = encode_value(record, kFirstClusterVersion);
      envelope.body.resize(envelope.body.size() - sizeof(PageScnLogPosition) - sizeof(uint64_t));
      file.write_range(1, 0, seal_envelope(kTestDatabaseId, envelope.header.sequence, envelope.body, 3));
      file.make_writes_durable([](uint64_t) { return true; });
    }
    restart_with_old_files(old_image, "control-.|page-scn-manifest-.|page-scns-copy");
  }
  void expect_lost_scn(PageId page_id) {
    EXPECT_FALSE(is_valid(page_id));
    EXPECT_THAT(site.get_status().corruptions.get_description(),
                testing::StartsWith("the disk lost page SCNs"));
  }
  void expect_lost_write(PageId page_id) {
    EXPECT_FALSE(is_valid(page_id));
    EXPECT_THAT(site.get_status().corruptions.get_description(),
                testing::StartsWith(fmt::format("{}: page_id={} ", kLostPageWriteMessage, page_id)));
  }
};

TEST_F(LostWriteTest, IsDetectedBeforeAnyCheckpointUntilThePageIsRewritten) {
  write_pages({{1}}, 1);
  lose_write({1}, 2);
  expect_lost_write({1});
  write_pages({{1}}, 3);
  EXPECT_TRUE(is_valid({1}));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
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

TEST_F(LostWriteTest, OlderVersionOfARepeatedFormatIsNoCorruption) {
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

TEST_F(LostWriteTest, RewoundPageIsNoCorruption) {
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

TEST_F(LostWriteTest, RewoundPageIsNoCorruptionAfterCorruptionOfAnyLogBlock) {
  write_pages({{1}}, 9);
  advance_checkpoint(9);
  WritePages rewind = make_page_write({{1}}, 4, true);
  rewind.token = FencingToken{site.set_role(SiteRole::kEmpty)->view.record.revision};
  ASSERT_TRUE(site.send_request(rewind));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  corrupt_each_scn_log_block([&] { EXPECT_TRUE(is_valid({1})); });
}

class LostRewindTest : public LostWriteTest {
 protected:
  // Page 1 gets an older version, and page 2 becomes a hole.
  void SetUp() override {
    start_standby();
    write_pages({{1}, {2}}, 9);
    advance_checkpoint(3);
    old_image = site.disk.copy_image();
    ASSERT_TRUE(
        site.send_request(WritePages{.token = {site.set_role(SiteRole::kEmpty)->view.record.revision},
                                     .may_tear = true,
                                     .page_ids = {{1}, {2}},
                                     .pages = SharedBytes(make_test_page({1}, 2) + Bytes(kPageSize, '\0')),
                                     .is_rewind = true}));
    ASSERT_TRUE(site.set_role(SiteRole::kStandby));
    restart_and_open();
  }

  SimulatedDisk::Image old_image;
};

TEST_F(LostRewindTest, IsDetectedFromTheLogAndFromTheTable) {
  for (int round = 0; round < 2; ++round) {
    restart_with_old_files(old_image, "data-.*|double-write");
    expect_lost_write({1});
    EXPECT_FALSE(is_valid({2}));
    overwrite_log(10);
  }
}

TEST_F(LostRewindTest, LaterWriteWhoseEntryACrashDropsIsNoCorruption) {
  overwrite_log(10);
  restart_and_open();
  write_pages({{1}, {2}}, 11);
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 11));
  EXPECT_EQ(read_page({2}), make_test_page({2}, 11));
}

TEST_F(LostWriteTest, RecoveryWritesTheSecondCopyOfTheLastLogRecord) {
  lose_write({1}, 1);
  write_pages({{2}}, 1);
  int log_write_count = 0;
  site.on_disk_request = [&](const DiskRequest& request) {
    if (request.file_name.starts_with("page-scn-log") && !request.data.empty() && ++log_write_count == 2)
      site.stalled_files.insert(request.file_name);
  };
  site.start_request(WriteCheckpoint{view.applier.token, {{1}, {{}, {}}, {255}}});
  site.scheduler.run_for(100ms);
  ASSERT_EQ(log_write_count, 2);
  site.on_disk_request = nullptr;
  site.stalled_files.clear();
  restart_and_open();
  advance_checkpoint(1);
  corrupt_each_scn_log_block([&] {
    EXPECT_TRUE(is_valid({2}));
    expect_lost_write({1});
  });
}

TEST_F(LostWriteTest, OtherCorruptionHidesNeitherAMismatchNorAnIncompleteIndex) {
  lose_write({1}, 1);
  advance_checkpoint(1);
  expect_lost_write({1});
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"mismatch", {2}}}));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "mismatch");
  restart_with_old_files({}, "page-scn.*");
  EXPECT_EQ(site.get_status().corruptions.get_description(), "mismatch");
  EXPECT_TRUE(site.get_status().corruptions.has_corruption(CorruptionKind::kIncompletePageScnIndex));
}

TEST_F(LostWriteTest, OutdatedDoubleWriteFileKeepsANewerPage) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 1)));
  const SimulatedDisk::Image old_image = site.disk.copy_image();
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 2)));
  advance_checkpoint(2);
  restart_with_old_files(old_image, "double-write");
  EXPECT_EQ(read_page({1}), make_test_page({1}, 2));
}

TEST_F(LostWriteTest, DoubleWriteFileFromBeforeASeedRestoresNoPage) {
  ASSERT_TRUE(site.send_request(make_page_write({{1}, {2}}, 9)));
  const SimulatedDisk::Image old_image = site.disk.copy_image();
  WritePages request = make_page_write({{1}}, 4, true);
  request.token = FencingToken{site.set_role(SiteRole::kEmpty)->view.record.revision};
  ASSERT_TRUE(site.send_request(ResetStreams{request.token.value, {{5}, {{}, {}}}, true}));
  ASSERT_TRUE(site.send_request(request));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  restart_with_old_files(old_image, "double-write");
  EXPECT_EQ(read_page({1}), make_test_page({1}, 4));
  EXPECT_EQ(read_page({2}), Bytes(kPageSize, '\0'));
}

TEST_F(LostWriteTest, DoubleWriteFileRepairsALostWriteOfTheLastBatch) {
  write_pages({{1}}, 1);
  site.disk.lose_next_write("data-");
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 2)));
  advance_checkpoint(2);
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 2));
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

TEST_F(LostWriteTest, CorruptIndexReportsNoPage) {
  write_pages({{1}}, 1);
  overwrite_log(1);
  advance_checkpoint(200);
  site.crash_storage();
  site.disk.flip_bit("page-scns", 8 + sizeof(Scn) + 1);
  site.disk.flip_bit("page-scn-log-0", 50);
  ASSERT_TRUE(site.start_storage());
  EXPECT_TRUE(is_valid({1}));
}

TEST_F(LostWriteTest, IsDetectedForAPageWhoseEntryACrashDropped) {
  write_pages({{1}}, 1);
  advance_checkpoint(1);
  const SimulatedDisk::Image old_image = site.disk.copy_image();
  write_pages({{1}}, 2);
  restart_and_open();
  ASSERT_TRUE(site.send_request(ReadPages{{{1}}, view.applier.token}));
  advance_checkpoint(2);
  restart_with_old_files(old_image, "data-.*");
  expect_lost_write({1});
}

TEST_F(LostWriteTest, OnlyAnApplierGetsAnOldPageWhoseEntryIsAboveTheCheckpoint) {
  write_pages({{1}}, 1);
  lose_write({1}, 2);
  lose_write({1}, 9);
  advance_checkpoint(3);
  restart_and_open();
  expect_lost_write({1});
  EXPECT_EQ(site.send_request(ReadPages{{{1}}, view.applier.token}).value().pages.get_span(),
            make_test_page({1}, 1));
}

TEST_F(LostWriteTest, RepeatedFormatThatRecoveryHasReadIsNoCorruptionAfterASecondCrash) {
  write_pages({{1}}, 9);
  advance_checkpoint(3);
  write_pages({{1}}, 5);
  restart_and_open();
  ASSERT_TRUE(site.send_request(ReadPages{{{1}}, view.applier.token}));
  advance_checkpoint(8);
  restart_and_open();
  EXPECT_TRUE(is_valid({1}));
}

// Every subset of the index files returns to every earlier state, together with the data file.
TEST_F(LostWriteTest, NoOldPageIsValidAfterAnyLossOfIndexWrites) {
  const std::array patterns{"page-scn-log-0", "page-scn-log-1",      "page-scns",
                            "page-scns-copy", "page-scn-manifest-0", "page-scn-manifest-1"};
  std::vector<SimulatedDisk::Image> images;
  for (uint8_t version = 1; version <= 10; ++version) {
    images.push_back(site.disk.copy_image());
    write_pages({{version}, {version + uint64_t{1}}}, version);
    advance_checkpoint(version);
  }
  const SimulatedDisk::Image newest_image = site.disk.copy_image();
  ASSERT_TRUE(images[images.size() / 2].contains("page-scns"));
  for (size_t image_index = 0; image_index < images.size(); ++image_index) {
    for (size_t mask = 0; mask < size_t{1} << patterns.size(); ++mask) {
      std::string pattern = "data-.*";
      for (size_t bit = 0; bit < patterns.size(); ++bit) {
        if ((mask >> bit & 1) != 0) pattern += fmt::format("|{}", patterns[bit]);
      }
      restart_with_old_files(newest_image, ".*");
      restart_with_old_files(images[image_index], pattern);
      for (uint64_t page = image_index + 1; page <= images.size() + 1; ++page)
        ASSERT_FALSE(is_valid({page})) << fmt::format("page={} image={} {}", page, image_index, pattern);
      ASSERT_NE(site.get_status().corruptions.get_description(), "");
    }
  }
}

TEST_F(LostWriteTest, LostRecordBeforeALaterOneIsDetected) {
  write_pages({{1}}, 1);
  advance_checkpoint(1);
  lose_write({1}, 2);
  advance_checkpoint(2);
  write_pages({{2}}, 3);
  advance_checkpoint(3);
  for (const uint64_t block : {2, 3}) site.disk.flip_bit("page-scn-log-1", block * kDiskBlockSize);
  restart_and_open();
  expect_lost_scn({1});
}

TEST_F(LostWriteTest, LossOfOneCopyOfTheTableOrManifestIsNoCorruption) {
  write_pages({{1}, {2}}, 1);
  lose_write({2}, 2);
  overwrite_log(2);
  advance_checkpoint(2);
  const SimulatedDisk::Image image = site.disk.copy_image();
  for (const char* pattern : {"page-scns|page-scn-manifest-0", "page-scns-copy|page-scn-manifest-1"}) {
    restart_with_old_files(image, ".*");
    restart_with_old_files({}, pattern);
    EXPECT_TRUE(is_valid({1}));
    expect_lost_write({2});
  }
}

TEST_F(LostWriteTest, LostTableSectorInvalidatesItsPagesUntilTheyAreRewritten) {
  const PageId other_page{PageScnTable::kSectorPageCount};
  write_pages({{1}, {2}, other_page}, 1);
  overwrite_log(1);
  advance_checkpoint(255);
  site.scheduler.run_for(1s);
  for (const char* name : {"page-scns", "page-scns-copy"}) site.disk.flip_bit(name, 100);
  write_pages({{2}}, 2);
  overwrite_log(2);
  restart_and_open();
  expect_lost_scn({1});
  EXPECT_TRUE(is_valid({2}) && is_valid(other_page));
}

TEST_F(LostWriteTest, ManifestGrowsWithTheTable) {
  std::vector<PageId> page_ids;
  for (uint64_t index = 1; index <= 400; ++index) page_ids.push_back({index * PageScnTable::kRangePageCount});
  write_pages(page_ids, 1);
  overwrite_log(1);
  advance_checkpoint(255);
  restart_and_open();
  EXPECT_TRUE(is_valid(page_ids.back()));
  restart_with_old_files({}, "page-scns.*");
  expect_lost_scn(page_ids.back());
}

TEST_F(LostWriteTest, IncompleteIndexFreezesThePagesUntilTheOperatorDiscardsIt) {
  write_pages({{1}}, 1);
  advance_checkpoint(1);
  restart_with_old_files({}, "page-scn.*");
  EXPECT_TRUE(site.send_request(make_page_write({{1}}, 2)));
  EXPECT_TRUE(site.send_request(RecordSkippedChanges{view.applier.token, {{{1}, {2}}}}));
  advance_checkpoint(3);
  EXPECT_EQ(site.get_status().checkpoint.scn, Scn{1});
  restart_and_open();
  expect_lost_scn({1});

  SimulatedDisk::Image request;
  request["discard-page-scns"];
  restart_with_old_files(request, "discard-page-scns");
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  lose_write({1}, 4);
  advance_checkpoint(4);
  restart_and_open();
  expect_lost_write({1});
}

TEST_F(LostWriteTest, DiscardRecordsTheStoredPagesAgain) {
  write_pages({{1}}, 1);
  overwrite_log(1);
  write_pages({{100000}}, 1);
  advance_checkpoint(1);
  SimulatedDisk::Image request;
  request["discard-page-scns"];
  restart_with_old_files(request, "discard-page-scns|page-scn.*");
  restart_with_old_files({}, "data-.*");
  expect_lost_write({1});
  EXPECT_FALSE(is_valid({100000}));
}

TEST_F(LostWriteTest, UncheckedPagesKeepTheirIdentifierUntilACopyReplacesThem) {
  EXPECT_EQ(site.get_status().unchecked_pages_id, 0U);
  SimulatedDisk::Image request;
  request["discard-page-scns"];
  restart_with_old_files(request, "discard-page-scns");
  const uint64_t pages_id = site.get_status().unchecked_pages_id;
  EXPECT_NE(pages_id, 0U);
  restart_and_open();
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  const auto copy_pages = [&](bool is_seed, uint64_t source_id) {
    EXPECT_TRUE(site.send_request(ResetStreams{revision, {{9}, {{}, {}}}, is_seed, {}, source_id}));
    return site.get_status().unchecked_pages_id;
  };
  EXPECT_EQ(copy_pages(false, pages_id), pages_id);
  EXPECT_THAT(copy_pages(false, 0), testing::Not(testing::AnyOf(0U, pages_id)));
  EXPECT_EQ(copy_pages(true, 7), 7U);
  EXPECT_EQ(copy_pages(true, 0), 0U);
}

TEST_F(LostWriteTest, SeedRepairsAnIncompleteIndexAndRejectsItsEarlierFiles) {
  overwrite_log(1);
  advance_checkpoint(1);
  const SimulatedDisk::Image old_image = site.disk.copy_image();
  restart_with_old_files({}, "page-scn.*");
  WritePages request = make_page_write({{1}}, 9, true);
  request.token = FencingToken{site.set_role(SiteRole::kEmpty)->view.record.revision};
  ASSERT_TRUE(site.send_request(ResetStreams{request.token.value, {{9}, {{}, {}}}, true}));
  ASSERT_TRUE(site.send_request(request));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  restart_and_open();
  EXPECT_TRUE(is_valid({1}));
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
  restart_with_old_files(old_image, "page-scn.*|data-.*");
  expect_lost_scn({1});
}

TEST_F(LostWriteTest, IndexWithoutManifestIsMigrated) {
  const PageId far_page{3 * PageScnTable::kRangePageCount + 1000};
  write_pages({{1}}, 1);
  lose_write(far_page, 1);
  overwrite_log(1);
  advance_checkpoint(255);
  restart_with_format_without_manifest();
  site.scheduler.run_for(1s);
  advance_checkpoint(255);
  restart_with_old_files({}, "page-scns");
  EXPECT_TRUE(is_valid({1}));
  expect_lost_write(far_page);
  restart_with_old_files({}, "page-scn.*");
  expect_lost_scn({1});
}

// Each tested sector of the table has the SCN of an intact page, and of the next page, whose write was lost.
class LostSectorTest : public LostWriteTest {
 protected:
  static constexpr uint64_t kSectorSize = 512;
  static constexpr std::array<uint64_t, 3> kSectorIndexes{
      0, 9, 3 * PageScnTable::kRangePageCount / PageScnTable::kSectorPageCount + 17};

  static PageId get_intact_page(uint64_t sector_index) {
    return {sector_index * PageScnTable::kSectorPageCount + 1};
  }
  static PageId get_outdated_page(uint64_t sector_index) { return {get_intact_page(sector_index).value + 1}; }
  // Gives one sector of `file` its content in `old_file`.
  static void lose_sector(SimulatedFile& file, uint64_t sector_index, const SimulatedFile& old_file = {}) {
    if (sector_index * kSectorSize >= file.get_size()) return;
    const uint64_t block_offset = sector_index * kSectorSize / kDiskBlockSize * kDiskBlockSize;
    const uint64_t start = sector_index * kSectorSize - block_offset;
    Bytes block(kDiskBlockSize, '\0');
    Bytes old_block = block;
    file.read_range(block_offset, block);
    old_file.read_range(block_offset, old_block);
    file.write_range(1, block_offset, block.replace(start, kSectorSize, old_block, start, kSectorSize));
    file.make_writes_durable([](uint64_t) { return true; });
  }

  void SetUp() override {
    start_standby();
    for (const uint64_t index : kSectorIndexes)
      write_pages({get_intact_page(index), get_outdated_page(index)}, 1);
    overwrite_log(1);
    old_image = site.disk.copy_image();
    for (const uint64_t index : kSectorIndexes) lose_write(get_outdated_page(index), 2);
    overwrite_log(2);
    advance_checkpoint(254);
    site.scheduler.run_for(1s);
  }
  void expect_exact_detection() {
    for (const uint64_t index : kSectorIndexes) {
      ASSERT_TRUE(is_valid(get_intact_page(index))) << "sector_index=" << index;
      ASSERT_FALSE(is_valid(get_outdated_page(index))) << "sector_index=" << index;
    }
  }
  // The disk after a kill, and after a power loss, at each request that the migration makes.
  std::vector<SimulatedDisk::Image> list_interrupted_migrations() {
    std::vector<SimulatedDisk::Image> images;
    site.on_disk_request = [&](const DiskRequest& request) {
      if (request.file_name.starts_with("page-scn")) images.push_back(site.disk.copy_image());
    };
    restart_with_format_without_manifest();
    site.scheduler.run_for(1s);
    site.on_disk_request = nullptr;
    site.crash_storage();
    for (size_t index = images.size(); index-- != 0;) {
      site.disk.restore_image(images[index]);
      site.disk.lose_unsynced_writes();
      images.push_back(site.disk.copy_image());
    }
    EXPECT_TRUE(site.start_storage());
    EXPECT_GT(images.size(), 40);
    return images;
  }

  SimulatedDisk::Image old_image;
};

TEST_F(LostSectorTest, ZeroedOrOutdatedSectorHidesNoLostWrite) {
  const SimulatedDisk::Image intact_image = site.disk.copy_image();
  const std::array<std::optional<SimulatedFile>, 3> old_files{std::nullopt, SimulatedFile(),
                                                              old_image.at("page-scns")};
  for (const uint64_t lost_index : kSectorIndexes) {
    for (const auto& first_copy : old_files) {
      for (const auto& second_copy : old_files) {
        SimulatedDisk::Image image = intact_image;
        if (first_copy) lose_sector(image.at("page-scns"), lost_index, *first_copy);
        if (second_copy) lose_sector(image.at("page-scns-copy"), lost_index, *second_copy);
        restart_with_old_files(image, ".*");
        for (int merge_count = 0; merge_count < 2; ++merge_count) {
          for (const uint64_t index : kSectorIndexes) {
            ASSERT_EQ(is_valid(get_intact_page(index)), index != lost_index || !first_copy || !second_copy);
            ASSERT_FALSE(is_valid(get_outdated_page(index)));
          }
          if (merge_count != 0) break;
          write_pages({{get_outdated_page(lost_index).value + 1}}, 3);
          overwrite_log(3);
          restart_and_open();
        }
      }
    }
  }
}

TEST_F(LostSectorTest, InterruptedMigrationEndsWithTwoCopiesOfEverySector) {
  for (const SimulatedDisk::Image& interrupted_image : list_interrupted_migrations()) {
    restart_with_old_files(interrupted_image, ".*");
    site.scheduler.run_for(1s);
    advance_checkpoint(255);
    const SimulatedDisk::Image migrated_image = site.disk.copy_image();
    ASSERT_NO_FATAL_FAILURE(expect_exact_detection());
    for (const char* name : {"page-scns", "page-scns-copy", "page-scn-manifest-0", "page-scn-manifest-1"}) {
      SimulatedDisk::Image image = migrated_image;
      for (const uint64_t index : kSectorIndexes) lose_sector(image.at(name), index);
      restart_with_old_files(image, ".*");
      ASSERT_NO_FATAL_FAILURE(expect_exact_detection()) << name;
    }
  }
}

TEST_F(LostSectorTest, RepeatedMigrationReadsALostSectorFromTheSecondCopy) {
  size_t lost_sector_count = 0;
  for (SimulatedDisk::Image& image : list_interrupted_migrations()) {
    if (!image.contains("page-scns-copy")) continue;
    for (const uint64_t index : kSectorIndexes) {
      Bytes block(kDiskBlockSize, '\0');
      image.at("page-scns-copy").read_range(index * kSectorSize / kDiskBlockSize * kDiskBlockSize, block);
      if (load_unaligned<uint64_t>(&block[index * kSectorSize % kDiskBlockSize]) == 0) continue;
      lose_sector(image.at("page-scns"), index);
      ++lost_sector_count;
    }
    restart_with_old_files(image, ".*");
    site.scheduler.run_for(1s);
    ASSERT_NO_FATAL_FAILURE(expect_exact_detection());
  }
  EXPECT_GE(lost_sector_count, kSectorIndexes.size());
}

TEST_F(LostWriteTest, CrashAtAnyTimeLeavesTheIndexComplete) {
  for (uint8_t version = 1; version < 200; ++version) {
    write_pages({{version}}, version);
    site.start_request(WriteCheckpoint{view.applier.token, {{version}, {{}, {}}, {255}}});
    site.start_request(make_page_write({{1000}}, version, true));
    site.scheduler.run_for(site.scheduler.draw_duration(0ms, 10ms));
    restart_and_open();
    for (uint64_t page = 1; page <= version; page += 16) ASSERT_TRUE(is_valid({page}));
    ASSERT_EQ(site.get_status().corruptions.get_description(), "");
  }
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
