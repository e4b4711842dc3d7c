#include "common/redo/frame.h"

#include <gtest/gtest.h>

#include "common/base/checksum.h"

namespace redoguard {
namespace {

constexpr DatabaseId kDatabaseId{42};
constexpr StreamIndex kStream = 1;

Bytes make_record(Scn scn, Scn previous_scn, uint16_t offset, ByteSpan bytes) {
  Bytes ranges(get_object_bytes(ByteRangeHeader{offset, static_cast<uint16_t>(bytes.size())}));
  ranges += bytes;
  Bytes change(
      get_object_bytes(PageChangeHeader{{7}, previous_scn, static_cast<uint32_t>(ranges.size()), 0}));
  change += ranges;
  return Bytes(get_object_bytes(
             RecordHeader{static_cast<uint32_t>(sizeof(RecordHeader) + change.size()), 0, scn})) +
         change;
}

Bytes make_frame(const Bytes& records, Scn last_scn, StreamPosition& position) {
  Bytes frame = Bytes(sizeof(FrameHeader), '\0') + records;
  FrameHeader header{};
  header.database_id = kDatabaseId;
  header.stream = kStream;
  header.last_scn = last_scn;
  position = seal_frame(frame, header, position);
  return frame;
}

ChangeOutcome apply_record(Page& page, const Bytes& encoding) {
  ByteSpan records = encoding;
  Record record = take_record(records);
  return apply_page_change(page, take_page_change(record.changes), record.header.scn);
}

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(compute_crc32c("123456789"), 0xE3069283U);
  EXPECT_EQ(compute_crc32c("6789", compute_crc32c("12345")), 0xE3069283U);
}

TEST(FrameTest, ValidatesAChainAndReturnsItsEnd) {
  StreamPosition end;
  Bytes frames = make_frame(make_record({9}, {}, 0, "abc"), {9}, end);
  frames += make_frame({}, {20}, end);
  EXPECT_EQ(validate_frames(frames, kDatabaseId, kStream, {}).value(), end);
  EXPECT_EQ(end.offset.value, 2 * kFrameAlignment);
}

TEST(FrameTest, RejectsEveryFlippedByte) {
  StreamPosition end;
  const Bytes record = make_record({9}, {}, 0, "abc");
  const Bytes frame = make_frame(record, {9}, end);
  for (size_t index = 0; index < sizeof(FrameHeader) + record.size(); ++index) {
    Bytes damaged = frame;
    damaged[index] ^= 1;
    EXPECT_FALSE(validate_frames(damaged, kDatabaseId, kStream, {})) << "index=" << index;
  }
}

TEST(FrameTest, RejectsFramesOfAnotherHistoryDatabaseOrStream) {
  StreamPosition first_history;
  StreamPosition second_history;
  const Bytes first = make_frame(make_record({9}, {}, 0, "abc"), {9}, first_history);
  make_frame(make_record({9}, {}, 0, "xyz"), {9}, second_history);
  EXPECT_FALSE(validate_frames(first + make_frame({}, {9}, second_history), kDatabaseId, kStream, {}));
  EXPECT_FALSE(validate_frames(first, {43}, kStream, {}));
  EXPECT_FALSE(validate_frames(first, kDatabaseId, 0, {}));
  EXPECT_FALSE(validate_frames(first.substr(0, 100), kDatabaseId, kStream, {}));
}

TEST(RecordTest, RejectsTruncatedRecordsAndRangesOutsideThePage) {
  const Bytes record = make_record({9}, {}, kPageBodySize - 3, "abc");
  EXPECT_TRUE(validate_records(record));
  for (size_t size = 1; size < record.size(); ++size) EXPECT_FALSE(validate_records(record.substr(0, size)));
  EXPECT_FALSE(validate_records(make_record({9}, {}, kPageBodySize - 2, "abc")));
  EXPECT_FALSE(validate_records(record + record));
}

TEST(RecordTest, AppliesAChangeOnceAndDetectsAMissingPredecessor) {
  Page page{};
  EXPECT_EQ(apply_record(page, make_record({17}, {9}, 1, "x")), ChangeOutcome::kScnMismatch);
  EXPECT_EQ(apply_record(page, make_record({9}, {}, 0, "abc")), ChangeOutcome::kApplied);
  EXPECT_EQ(apply_record(page, make_record({17}, {9}, 1, "x")), ChangeOutcome::kApplied);
  EXPECT_EQ(apply_record(page, make_record({9}, {}, 0, "abc")), ChangeOutcome::kAlreadyApplied);
  EXPECT_EQ(ByteSpan(page.body, 3), "axc");
}

TEST(PageTest, RejectsDamagedAndMisplacedPages) {
  Page page{};
  EXPECT_TRUE(validate_page(get_object_bytes(page), kDatabaseId, {7}));
  seal_page(page, kDatabaseId, {7});
  EXPECT_TRUE(validate_page(get_object_bytes(page), kDatabaseId, {7}));
  EXPECT_FALSE(validate_page(get_object_bytes(page), kDatabaseId, {8}));
  EXPECT_FALSE(validate_page(get_object_bytes(page), {43}, {7}));
  page.body[kPageBodySize - 1] = 1;
  EXPECT_FALSE(validate_page(get_object_bytes(page), kDatabaseId, {7}));
}

}  // namespace
}  // namespace redoguard
