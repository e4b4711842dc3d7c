#include "commands/backup/intact_catalog.h"

#include <fstream>

#include "commands/backup/backup_readers.h"
#include "commands/backup/listing.h"
#include "commands/backup/maintenance.h"
#include "commands/backup/test_backup.h"

namespace redoguard::backup {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

// File 1 has the pages of the base backup at SCN 10, file 2 one block of redo for each of the SCNs 20 to 60,
// and file 3 the pages of a full base backup at SCN 40.
class IntactCatalogTest : public PageChangeTest {
 protected:
  IntactCatalogTest() {
    std::vector<RedoFile>& files = get_series().streams[0].files;
    StreamPosition& tail = get_series().streams[0].tail;
    for (uint64_t scn = 20; scn <= 60; scn += 10) {
      const RedoOffset start = tail.offset;
      const SharedBytes frame = make_test_frame(0, tail, {}, Scn{scn}, Epoch{1}, tail.time + 1s);
      RedoFile& file = directory.append_block(files, {{0, start, tail.offset}}, frame.get_span());
      file.start = make_position(1);
      file.end = tail;
      block_ends.push_back(file.file.size);
      if (scn == 40) begin_base(catalog, record, {.checkpoint = {tail.scn, {tail}, tail.scn}}, true);
    }
    get_series().last_scn = tail.scn;
    get_series().last_time = tail.time;
    get_base().is_copied = true;
    add_page({5});
    commit_and_delete();
  }

  std::filesystem::path get_file_path(int number) { return path / fmt::format("blocks-{:010}", number); }
  std::vector<std::pair<uint64_t, uint64_t>> list_ranges(const DamagedFiles& damaged_files) {
    std::vector<std::pair<uint64_t, uint64_t>> ranges;
    for (const Series& part : make_intact_catalog(directory, catalog, damaged_files).series)
      ranges.emplace_back(part.bases.front().get_first_scn().value, part.last_scn.value);
    return ranges;
  }

  std::vector<uint64_t> block_ends;
};

TEST_F(IntactCatalogTest, EveryMissingOrZeroedSuffixLeavesTheWholeBlocksBeforeIt) {
  for (uint64_t size = block_ends.back(); size-- > 0;) {
    const auto block = std::ranges::upper_bound(block_ends, size);
    const uint64_t last_scn = 10 + 10 * (block - block_ends.begin());
    std::vector<std::pair<uint64_t, uint64_t>> expected_ranges{{10, last_scn}};
    if (last_scn < 40) expected_ranges.emplace_back(40, 40);
    std::filesystem::resize_file(get_file_path(2), size);
    ASSERT_EQ(list_ranges(find_incomplete_files(directory)), expected_ranges) << size;
    // A frame ends with padding, in which zeros are no damage.
    if (size > *block - kBlockSize) continue;
    std::filesystem::resize_file(get_file_path(2), block_ends.back());
    ASSERT_EQ(list_ranges({{2, "zeroed"}}), expected_ranges) << size;
  }
}

TEST_F(IntactCatalogTest, DamagedBlockOfRedoLeavesAGapUntilTheNextBase) {
  std::fstream(get_file_path(2)).seekp(static_cast<std::streamoff>(block_ends[1] - 1)).put('x');
  EXPECT_THAT(list_ranges({{2, "flipped"}}), ElementsAre(Pair(10, 20), Pair(40, 60)));
  EXPECT_THAT([&] { std::ignore = verify_directory(directory); },
              ThrowsMessage<BackupError>(AllOf(HasSubstr("to SCN 20 "), HasSubstr("after a gap, SCN 40 "))));
}

TEST_F(IntactCatalogTest, EarlierBaseReplacesAMissingOne) {
  std::filesystem::remove(get_file_path(3));
  const Catalog intact = make_intact_catalog(directory, catalog, find_incomplete_files(directory));
  EXPECT_EQ(intact.series.at(0).find_base({60})->get_first_scn(), Scn{10});
  EXPECT_THAT(format_listing_text(directory), AllOf(HasSubstr("to SCN 60 "), HasSubstr("backup: damaged")));
}

TEST_F(IntactCatalogTest, ListingShowsOnlyWhatThePresentBytesRestore) {
  std::filesystem::remove(get_file_path(1));
  std::filesystem::resize_file(get_file_path(2), block_ends.back() - 1);
  EXPECT_THAT(format_listing_json(directory), HasSubstr(R"("ranges":[{"first_scn":40,"last_scn":50}])"));
  std::filesystem::remove(get_file_path(3));
  EXPECT_THAT(format_listing_json(directory), testing::Not(HasSubstr(R"("restorable":true)")));
}

TEST_F(IntactCatalogTest, BaseNeedsOnlyItsOwnRangesOfAValueFile) {
  get_base().value_files = {{{2, block_ends.back()}, {make_range(1, 2)}}};
  std::fstream(get_file_path(2)).seekp(static_cast<std::streamoff>(block_ends[1] - 1)).put('x');
  EXPECT_THAT(list_ranges({{2, "flipped"}}), ElementsAre(Pair(10, 20), Pair(40, 60)));
  get_base().value_files[0].ranges = {make_range(1, 3)};
  EXPECT_THAT(list_ranges({{2, "flipped"}}), ElementsAre(Pair(10, 20)));
}

TEST_F(IntactCatalogTest, MissingBlockOfPagesDoesNotReadAsZeros) {
  std::filesystem::resize_file(get_file_path(3), 0);
  EXPECT_THROW(std::ignore = PageReader(directory, get_base()).read_page({1}), FileDamageError);
}

}  // namespace
}  // namespace redoguard::backup
