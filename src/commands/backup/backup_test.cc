#include <gmock/gmock.h>

#include <fstream>

#include "cluster/apply/test_redo.h"
#include "cluster/operator/segment_checker.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/base_plan.h"
#include "commands/backup/maintenance.h"
#include "commands/backup/page_scn_checker.h"
#include "commands/backup/restore_plan.h"
#include "common/base/checksum.h"
#include "platform/config/files.h"

namespace redoguard::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kBlockSize = kFrameAlignment;

// Frame n of the only stream has one block, SCN 10 × n and the time n seconds.
StreamPosition make_position(uint64_t frame_count) {
  return {{frame_count * kBlockSize}, {10 * frame_count}, 0, WallTime(std::chrono::seconds(frame_count))};
}

StreamRange make_range(uint64_t start, uint64_t end) { return {0, {start * kBlockSize}, {end * kBlockSize}}; }

std::filesystem::path create_test_directory() {
  std::string name = std::filesystem::temp_directory_path() / "redoguard-backup-XXXXXX";
  return mkdtemp(name.data());
}

class BackupTest : public testing::Test {
 protected:
  BackupTest() {
    record.configuration = {.version = 1, .database_id = {5}, .stream_count = 1, .epoch = {1}};
    record.history.push_back({{.id = 1}});
    directory.commit_changes();
  }
  ~BackupTest() override { std::filesystem::remove_all(path); }

  Series& get_series() { return catalog.series.back(); }
  BaseBackup& get_base() { return get_series().bases.back(); }

  // Adds a base backup that needs `value_ranges`, and returns those that it had to copy.
  std::vector<StreamRange> add_base(uint64_t frame_count, const std::vector<StreamRange>& value_ranges = {}) {
    const StreamPosition start = make_position(frame_count);
    begin_base(catalog, record, {.checkpoint = {start.scn, {start}, start.scn}}, false);
    std::vector<StreamRange> missing_ranges = reuse_values(catalog, value_ranges);
    std::vector<StreamFile> files;
    for (const StreamRange& range : missing_ranges)
      directory.append_block(files, {range}, Bytes(range.end.value - range.start.value, 'v'))
          .ranges.push_back(range);
    std::ranges::copy(files, std::back_inserter(get_base().value_files));
    get_base().is_copied = true;
    get_base().end_time = start.time;
    return missing_ranges;
  }
  void add_pages(const std::vector<PageId>& page_ids, char content,
                 const std::vector<PageRange>& unchanged_pages = {}) {
    const BlockHeader header{{}, page_ids, unchanged_pages};
    directory.append_block(get_base().page_layers.back(), header, Bytes(page_ids.size() * kPageSize, content))
        .end = header.get_page_end();
  }
  // Adds one file.
  void add_redo(uint64_t frame_count, char content = 'r') {
    auto& [files, tail] = get_series().streams[0];
    const StreamPosition end = make_position(frame_count);
    RedoFile& file = directory.append_block(files, {{0, tail.offset, end.offset}},
                                            Bytes(end.offset.value - tail.offset.value, content));
    file.start = tail;
    file.end = tail = end;
    get_series().last_scn = end.scn;
    get_series().last_time = end.time;
    commit_and_delete();
  }
  bool commit_and_delete() {
    directory.commit_changes();
    return directory.delete_unreferenced_data();
  }
  void add_epoch(uint64_t frame_count) {
    const StreamPosition end = make_position(frame_count);
    record.configuration.cuts.push_back(
        {record.configuration.epoch, {end}, ScnVector::make_uniform(end.scn, 1)});
    record.history.push_back({{.id = ++record.configuration.epoch.value, .target = "b"}});
    EXPECT_TRUE(adopt_record(catalog, record));
  }

  const std::filesystem::path path = create_test_directory();
  BackupDirectory directory{path, Access::kCreate};
  Catalog& catalog = directory.get_catalog();
  ClusterRecord record;
};

TEST_F(BackupTest, IncrementKeepsUnchangedPagesAfterExpiryAndOmitsDeletedOnes) {
  add_base(1);
  add_pages({{1}, {2}, {3}, {9}}, 'a');
  add_redo(5);
  add_base(4);
  add_pages({{3}}, 'b', {{{1}, {2}}});
  expire_backups(catalog, make_position(100).time);
  ASSERT_TRUE(commit_and_delete());
  ASSERT_EQ(get_series().bases.size(), 1);
  PageReader pages(directory, get_base());
  EXPECT_EQ(pages.read_page({1}), Bytes(kPageSize, 'a'));
  EXPECT_EQ(pages.read_page({3}), Bytes(kPageSize, 'b'));
  for (const uint64_t page_id : {0, 2, 9}) EXPECT_TRUE(pages.read_page({page_id}).empty());
}

TEST_F(BackupTest, ExpiryKeepsRedoWhoseValuesAreReusedAndDropsSparseFiles) {
  add_base(10, {make_range(0, 10)});
  add_redo(20);
  EXPECT_THAT(add_base(20, {make_range(2, 3), make_range(10, 14), make_range(15, 20)}),
              ElementsAre(make_range(2, 3)));
  expire_backups(catalog, make_position(19).time);
  EXPECT_NE(get_series().find_base({190}), nullptr);
  expire_backups(catalog, make_position(20).time);
  EXPECT_EQ(get_series().find_base({190}), nullptr);
  {
    const BackupDirectory reader(path, Access::kRead);
    EXPECT_FALSE(commit_and_delete());
    EXPECT_THAT(verify_directory(reader), HasSubstr("SCN 100 "));
  }
  EXPECT_TRUE(commit_and_delete());
  EXPECT_FALSE(std::filesystem::exists(path / "blocks-0000000001"));
  RangeReader values(directory, get_base().value_files);
  EXPECT_EQ(values.read_bytes({0, {2 * kBlockSize}}).get_span(), Bytes(kBlockSize, 'v'));
  EXPECT_EQ(values.read_bytes({0, {13 * kBlockSize}}).get_span(), Bytes(kBlockSize, 'r'));
  EXPECT_TRUE(values.read_bytes({0, {14 * kBlockSize}}).empty());
}

TEST_F(BackupTest, ExpiryKeepsTheSeriesBeforeAGapUntilTheNextIsRestorable) {
  add_base(1);
  close_series(catalog);
  add_base(50);
  get_base().is_copied = false;
  expire_backups(catalog, make_position(100).time);
  EXPECT_EQ(catalog.series.size(), 2);
  get_base().is_copied = true;
  expire_backups(catalog, make_position(100).time);
  EXPECT_EQ(catalog.series.size(), 1);
}

TEST_F(BackupTest, LosslessCutReplacesOnlyUnprotectedFrames) {
  add_base(1);
  add_redo(9, 'x');
  get_series().last_scn = {50};
  const ClusterRecord old_record = record;
  add_epoch(6);
  add_redo(8, 'y');
  ASSERT_EQ(catalog.series.size(), 1);
  RangeReader redo(directory, get_series().list_redo_files());
  EXPECT_EQ(redo.read_bytes({0, {5 * kBlockSize}}).get_span(), Bytes(kBlockSize, 'x'));
  EXPECT_EQ(redo.read_bytes({0, {6 * kBlockSize}}).get_span(), Bytes(2 * kBlockSize, 'y'));
  EXPECT_THROW(adopt_record(catalog, old_record), SiteError);
}

TEST_F(BackupTest, LossyCutAbandonsLaterBaseBackups) {
  add_base(1);
  add_redo(9);
  add_base(8);
  add_epoch(6);
  add_redo(12);
  EXPECT_EQ(plan_restore(directory, {{90}}).base.get_first_scn(), Scn{10});
  EXPECT_EQ(plan_restore(directory, {{90}, {}, 2}).base.get_first_scn(), Scn{80});
  EXPECT_NE(plan_restore(directory, {{90}}).target_id, plan_restore(directory, {{90}, {}, 2}).target_id);
  for (const uint64_t scn : {9, 121}) {
    EXPECT_THAT([&] { std::ignore = plan_restore(directory, {{scn}}); },
                ThrowsMessage<BackupError>(HasSubstr("to SCN 120 (")));
  }
}

TEST_F(BackupTest, RestoredRecordVoidsWhatTheOriginalVoidedAndSharesNoEpoch) {
  add_base(1);
  add_redo(9);
  get_series().last_scn = {50};
  record.configuration.cuts.push_back({{1}, {make_position(8)}, ScnVector::make_uniform({60}, 1)});
  record.history.push_back({{.id = ++record.configuration.epoch.value, .target = "b"}});
  ASSERT_TRUE(adopt_record(catalog, record));
  add_redo(12);
  for (const auto& [scn, expected_scns] :
       {std::pair<uint64_t, std::vector<uint64_t>>{55, {55}}, {75, {60}}, {105, {60, 105}}}) {
    const RestorePlan plan = plan_restore(directory, {{scn}});
    SiteStatus copy;
    copy.storage.view.record.configuration = {
        .database_id = {1024}, .stream_count = 1, .epoch = {plan.last_epoch.value + 1}};
    copy.storage.streams.push_back({{}, make_position(scn / 10 + 1)});
    const ClusterRecord restored = make_restored_record(plan, {}, copy, {});
    EXPECT_TRUE(is_record_valid(restored));
    std::vector<uint64_t> kept_scns;
    std::ranges::transform(restored.configuration.cuts, std::back_inserter(kept_scns),
                           [](const EpochCut& cut) { return cut.kept[0].value; });
    EXPECT_EQ(kept_scns, expected_scns);
    EXPECT_THAT(restored.get_epoch_ids(),
                testing::Each(testing::Not(testing::AnyOfArray(record.get_epoch_ids()))));
  }
}

TEST_F(BackupTest, KeepsCutsThatTheClusterHasForgotten) {
  add_base(1);
  for (uint64_t frame_count = 2; frame_count < 8; ++frame_count) {
    add_redo(frame_count);
    if (record.history.size() > 2) {
      record.history.erase(record.history.begin());
      record.configuration.cuts.erase(record.configuration.cuts.begin());
    }
    add_epoch(frame_count);
  }
  EXPECT_EQ(get_series().decode_record().configuration.cuts.size(), 6);
}

TEST_F(BackupTest, VerificationFindsEveryChangedByte) {
  add_base(1);
  add_redo(2);
  for (const char* name : {"catalog-0", "catalog-1", "blocks-0000000001"}) {
    const std::string content = read_small_file(path / name).value();
    std::fstream file(path / name);
    for (std::streamoff offset = 0; const char byte : content) {
      file.seekp(offset).put(static_cast<char>(byte ^ 0x10)).flush();
      ASSERT_THAT(
          [&] {
            std::ignore = verify_directory({path, Access::kRead});
          },
          ThrowsMessage<BackupError>(HasSubstr(name)));
      file.seekp(offset++).put(byte).flush();
    }
  }
}

TEST_F(BackupTest, RefusesALaterFormatVersion) {
  std::string content = read_small_file(path / "catalog-1").value();
  store_unaligned(&content[4], uint32_t{2});
  store_unaligned(content.data(), compute_crc32c(content.substr(4)));
  ASSERT_TRUE(write_private_file(path / "catalog-1", content));
  EXPECT_THAT([&] { directory.discard_changes(); },
              ThrowsMessage<BackupError>(HasSubstr("format_version=2")));
}

TEST(SegmentCheckerTest, FindsDamageInFramesThatSpanRanges) {
  Bytes frames;
  StreamPosition tail;
  const Bytes value(2 * kBlockSize, 'v');
  for (int index = 0; index < 3; ++index) {
    Bytes frame(kBlockSize - 2, 'r');
    tail = seal_frame(frame, {}, tail, std::array{ByteSpan(value)});
    frames += frame;
  }
  const auto check_with_damage = [&](size_t offset) {
    Bytes bytes = frames;
    bytes[offset] ^= 1;
    SegmentChecker checker;
    return checker.check_bytes({0, {kBlockSize}}, bytes.substr(kBlockSize, 5 * kBlockSize)) &&
           checker.check_bytes({0, {6 * kBlockSize}}, bytes.substr(6 * kBlockSize));
  };
  EXPECT_TRUE(check_with_damage(0));
  EXPECT_FALSE(check_with_damage(4 * kBlockSize + 100));
  EXPECT_FALSE(check_with_damage(5 * kBlockSize + 100));
  EXPECT_FALSE(check_with_damage(8 * kBlockSize + offsetof(FrameHeader, offset)));
}

// The base backup has the checkpoint SCN 10, and page 1 with SCN 5.
class PageScnCheckerTest : public BackupTest {
 protected:
  PageScnCheckerTest() {
    record.configuration.database_id = kTestDatabaseId;
    add_base(1);
    add_page({5});
  }

  void add_page(Scn scn) {
    const Page page{.header = {.scn = scn}};
    directory.append_block(get_base().page_layers.back(), {{}, {{1}}}, get_object_bytes(page)).end = {2};
  }
  // Adds a change of page 1 whose SCN is 10 above the last one.
  void add_change(std::optional<Scn> previous_scn) {
    auto& [files, tail] = get_series().streams[0];
    const StreamPosition start = tail;
    const Scn scn{tail.scn.value + 10};
    RecordBuilder builder(scn, ScnVector::make_uniform(scn, 1));
    const SharedBytes frame = make_test_frame(0, tail, builder.add_change({1}, previous_scn, {}).get_bytes(),
                                              scn, Epoch{1}, start.time + 1s);
    RedoFile& file = directory.append_block(files, {{0, start.offset, tail.offset}}, frame.get_span());
    file.start = start;
    file.end = tail;
    get_series().last_scn = scn;
    commit_and_delete();
  }
  void expect_mismatch(const std::string& text) {
    EXPECT_THAT([&] { verify_page_scns(directory); }, ThrowsMessage<BackupError>(HasSubstr(text)));
  }

  PageScnChecker checker{directory, {}};
};

TEST_F(PageScnCheckerTest, FindsAnOutdatedPageThatALaterBaseHasReplaced) {
  add_change(Scn{7});
  add_change(Scn{20});
  add_base(3);
  add_page({30});
  expect_mismatch("page_id=1 page_scn=5 expected_page_scn=7 record_scn=20");
  split_series(catalog, 1, {19}, {});
  EXPECT_NO_THROW(verify_page_scns(directory));
  EXPECT_THAT(describe_coverage(catalog), HasSubstr("after a gap, SCN 30"));
}

TEST_F(PageScnCheckerTest, FindsACommitOnAnOutdatedPageInLaterRedo) {
  add_change(Scn{5});
  EXPECT_FALSE(checker.find_mismatch(get_series()));
  add_change(Scn{5});
  EXPECT_FALSE(checker.find_mismatch(get_series(), TimePoint::min()));
  EXPECT_EQ(checker.get_checked_scn(), Scn{20});
  EXPECT_TRUE(checker.find_mismatch(get_series()));
  expect_mismatch("page_scn=20 expected_page_scn=5 record_scn=30");
}

TEST_F(PageScnCheckerTest, AcceptsAFormatAndAPageThatIsNewerThanTheCheckpoint) {
  add_change(std::nullopt);
  add_base(2);
  add_page({40});
  get_base().checkpoint = {{20}, get_series().get_tails(), {40}};
  for (const uint64_t previous_scn : {20, 30, 40}) add_change(Scn{previous_scn});
  EXPECT_FALSE(checker.find_mismatch(get_series()));
  EXPECT_EQ(checker.get_checked_scn(), Scn{50});
}

}  // namespace
}  // namespace redoguard::backup
