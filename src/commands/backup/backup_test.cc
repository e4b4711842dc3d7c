#include <gmock/gmock.h>

#include <fstream>

#include "cluster/apply/test_redo.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/base_plan.h"
#include "commands/backup/file_checker.h"
#include "commands/backup/maintenance.h"
#include "commands/backup/page_scn_checker.h"
#include "commands/backup/restore_plan.h"
#include "commands/backup/test_backup.h"
#include "common/base/checksum.h"
#include "common/redo/segment_checker.h"
#include "platform/config/files.h"

namespace redoguard::backup {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST_F(BackupTest, IncrementKeepsUnchangedPagesAfterExpiryAndOmitsDeletedOnes) {
  add_base(1);
  add_pages({{1}, {2}, {3}, {9}}, 'a');
  add_redo(5);
  add_base(4);
  add_pages({{3}}, 'b', {{{1}, {2}}});
  expire_backups(make_position(100).time);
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
  expire_backups(make_position(19).time);
  EXPECT_NE(get_series().find_base({190}), nullptr);
  expire_backups(make_position(20).time);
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

TEST_F(BackupTest, FileCheckResumesAfterItsDeadlineAndReadsOnlyRequiredFiles) {
  add_base(10, {make_range(0, 2), make_range(3, 5), make_range(6, 8)});
  add_redo(20);
  add_base(20, {make_range(0, 2), make_range(3, 5), make_range(6, 8)});
  const FileSizes required_files = list_required_files(get_series(), get_base());
  ASSERT_TRUE(std::filesystem::remove(path / "blocks-0000000002"));
  std::fstream(path / "blocks-0000000001").seekp(-1, std::ios::end).put('x');

  FileChecker checker(directory, list_referenced_files(catalog));
  for (int block_index = 0; block_index < 2; ++block_index) {
    EXPECT_FALSE(checker.find_damage(required_files, TimePoint{}));
    EXPECT_TRUE(checker.has_unchecked_files(required_files));
  }
  EXPECT_EQ(checker.find_damage(required_files, TimePoint{}).value_or(FileDamage{}).file_number, 1);
  EXPECT_FALSE(checker.has_unchecked_files(required_files));
  checker.restart_check(list_referenced_files(catalog));
  EXPECT_TRUE(checker.find_damage(required_files));
}

TEST_F(BackupTest, ExpiryKeepsTheSeriesBeforeAGapUntilTheNextIsRestorable) {
  add_base(1);
  close_series(catalog);
  add_base(50);
  get_base().is_copied = false;
  expire_backups(make_position(100).time);
  EXPECT_EQ(catalog.series.size(), 2);
  get_base().is_copied = true;
  expire_backups(make_position(100).time);
  EXPECT_EQ(catalog.series.size(), 1);
}

TEST_F(BackupTest, ExpiryKeepsTheSeriesBeforeAnAbandonedOne) {
  add_base(1);
  close_series(catalog);
  add_base(50);
  get_series().state = SeriesState::kAbandoned;
  expire_backups(make_position(40).time);
  EXPECT_THAT(describe_coverage(catalog), HasSubstr("covers SCN 10 "));
}

TEST_F(BackupTest, VerificationFailsIfOnlyAnAbandonedSeriesIsRestorable) {
  add_base(1);
  get_series().state = SeriesState::kAbandoned;
  EXPECT_THAT([&] { std::ignore = verify_directory(directory); },
              ThrowsMessage<BackupError>(HasSubstr("no complete backup")));
  add_base(50);
  EXPECT_THAT(verify_directory(directory), HasSubstr("covers SCN 500 "));
}

TEST_F(BackupTest, BaseAfterAGapSharesNoRedoFile) {
  add_base(10, {make_range(0, 10)});
  add_redo(20);
  close_series(catalog);
  EXPECT_THAT(add_base(50, {make_range(0, 20)}), ElementsAre(make_range(10, 20)));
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

TEST_F(BackupTest, KeepsItsClusterVersionWhileABaseFromBeforeTheUpgradeRemains) {
  const auto get_version_after_raise = [&] {
    directory.raise_cluster_version(7);
    directory.commit_changes();
    return BackupDirectory(path, Access::kRead).get_cluster_version();
  };
  add_base(1);
  add_pages({{1}}, 'a');
  add_redo(2);
  EXPECT_EQ(get_version_after_raise(), kFirstClusterVersion);
  add_base(2);
  add_pages({}, 'b', {{{1}, {2}}});
  add_redo(3);
  EXPECT_EQ(get_version_after_raise(), kFirstClusterVersion);
  expire_backups(make_position(3).time);
  EXPECT_EQ(get_version_after_raise(), 7);
}

TEST_F(BackupTest, EpochsAfterTheNewestBaseAreLimited) {
  add_base(1);
  add_redo(2);
  const auto add_epochs = [&](int count) {
    for (; count > 0; --count) add_epoch(2);
  };
  add_epochs(349);
  EXPECT_FALSE(nears_epoch_limit(get_series()));
  add_epochs(350);
  EXPECT_TRUE(nears_epoch_limit(get_series()) && !exceeds_epoch_limit(get_series()));
  add_epochs(1);
  EXPECT_TRUE(exceeds_epoch_limit(get_series()));
  add_base(2);
  EXPECT_FALSE(nears_epoch_limit(get_series()));
}

TEST_F(BackupTest, VerificationFailsIfTheEpochsOfARestoreDoNotFitASiteRecord) {
  const auto add_epochs = [&](int count, uint64_t frame_count) {
    for (; count > 0; --count) {
      record.configuration.cuts.push_back({record.configuration.epoch,
                                           {make_position(frame_count)},
                                           ScnVector::make_uniform({10 * frame_count}, 1)});
      record.history.push_back({{.id = ++record.configuration.epoch.value, .target = "b"}});
    }
    add_epoch(frame_count);
  };
  const auto verify_backup = [&] { std::ignore = verify_directory(directory); };
  add_base(1);
  add_redo(2);
  add_epochs(700, 2);
  add_redo(3);
  EXPECT_NO_THROW(verify_backup());
  add_epochs(4000, 3);  // With one stream, more epochs fit than with eight.
  EXPECT_NO_THROW(verify_backup());
  add_redo(5);
  EXPECT_THAT(verify_backup, ThrowsMessage<BackupError>(HasSubstr("SCN 50 cannot be restored")));
  add_base(5);
  EXPECT_THAT(verify_backup, ThrowsMessage<BackupError>(HasSubstr("SCN 49 cannot be restored")));
  add_redo(9);
  expire_backups(make_position(8).time);
  EXPECT_NO_THROW(verify_backup());
}

// Release 0.7.0 did not limit the epochs after a base backup.
TEST_F(BackupTest, RestoresMoreEpochsThanASiteRecordHolds) {
  add_base(1);
  add_redo(2);
  for (int count = 0; count < 4700; ++count) {
    record.configuration.cuts.push_back(
        {record.configuration.epoch, {make_position(2)}, ScnVector::make_uniform({20}, 1)});
    record.history.push_back({{.id = ++record.configuration.epoch.value, .target = "b"}});
  }
  add_epoch(2);
  add_redo(3);
  ASSERT_THAT([&] { std::ignore = verify_directory(directory); },
              ThrowsMessage<BackupError>(HasSubstr("SCN 30 cannot be restored")))
      << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: the cuts of the restored site record exceed its size limit";
}

TEST_F(BackupTest, RefusesALaterFormatVersion) {
  std::string content = read_small_file(path / "catalog-1").value();
  store_unaligned(&content[4], uint32_t{5});
  store_unaligned(content.data(), compute_crc32c(content.substr(4)));
  ASSERT_TRUE(write_private_file(path / "catalog-1", content));
  EXPECT_THAT([&] { directory.discard_changes(); },
              ThrowsMessage<BackupError>(HasSubstr("format_version=5")));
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

class PageScnCheckerTest : public PageChangeTest {
 protected:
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

TEST_F(PageChangeTest, ScnOfAPageNeedsOnlyTheHeaderOfItsBlock) {
  commit_and_delete();
  std::fstream(path / "blocks-0000000001").seekp(-1, std::ios::end).put('x');
  PageReader pages(directory, get_base());
  EXPECT_EQ(pages.read_page_scn({1}), Scn{5});
  EXPECT_EQ(pages.read_page_scn({0}), Scn{});
  EXPECT_THROW(std::ignore = pages.read_page({1}), FileDamageError);
}

}  // namespace
}  // namespace redoguard::backup
