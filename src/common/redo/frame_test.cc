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

Bytes make_frame(const Bytes& records, Scn last_scn, StreamPosition& position,
                 const std::vector<ByteSpan>& value_blocks = {}) {
  Bytes frame = Bytes(sizeof(FrameHeader), '\0') + records;
  FrameHeader header{};
  header.database_id = kDatabaseId;
  header.stream = kStream;
  header.last_scn = last_scn;
  position = seal_frame(frame, header, position, value_blocks);
  return frame;
}

// Recomputes the checksum over the first `covered_size` bytes.
void set_format_version(Bytes& frame, uint32_t format_version, size_t covered_size) {
  store_unaligned(frame.data() + 4, format_version);
  store_unaligned(frame.data(), compute_crc32c(ByteSpan(frame).substr(4, covered_size - 4)));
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

TEST(FrameTest, StoresValuesAfterRecordsAndTheirChecksum) {
  StreamPosition end;
  Bytes stream = make_frame({}, {1}, end);
  const Bytes frame = make_frame("records", {9}, end, {"12345", "", "6789"});
  stream += frame;
  EXPECT_EQ(load_unaligned<uint32_t>(frame.data() + 64 + 7), 0xE3069283U);
  ByteSpan remaining = frame;
  const Frame parsed = take_frame(remaining);
  EXPECT_TRUE(remaining.empty());
  EXPECT_EQ(parsed.header.format_version, 2);
  EXPECT_EQ(parsed.stored_records, "records");
  EXPECT_EQ(parsed.values, "123456789");
  EXPECT_EQ(stream.substr(parsed.header.get_values_offset().value, 9), "123456789");
}

TEST(FrameTest, FrameWithOnlyValuesIsNoHeartbeat) {
  StreamPosition end;
  EXPECT_TRUE(starts_with_heartbeat(make_frame({}, {1}, end, {""})));
  EXPECT_FALSE(starts_with_heartbeat(make_frame({}, {2}, end, {"value"})));
  EXPECT_FALSE(starts_with_heartbeat(make_frame("records", {3}, end)));
}

TEST(FrameTest, BothLayoutsHaveTheSameRecordsAndEnd) {
  StreamPosition end;
  Bytes stored = make_frame("first", {1}, end, {Bytes(kFrameAlignment - 64 - 5 - 4, 'v')});
  stored += make_frame({}, {2}, end, {Bytes(kFrameAlignment - 64 - 3, 'v')});
  stored += make_frame({}, {3}, end);
  stored += make_frame("last", {4}, end);
  EXPECT_EQ(end.offset.value, 5 * kFrameAlignment);
  EXPECT_EQ(validate_frames(stored, kDatabaseId, kStream, {}).value(), end);
  const SharedBytes converted = remove_frame_values(SharedBytes(stored));
  EXPECT_EQ(converted.size(), 4 * 64 + 2 * 4 + 9);
  ByteSpan frames = converted.get_span();
  EXPECT_EQ(validate_frames(frames, kDatabaseId, kStream, {}, FrameLayout::kWithoutValues).value(), end);
  EXPECT_FALSE(validate_frames(frames, kDatabaseId, kStream, {}, FrameLayout::kStored));
  EXPECT_FALSE(validate_frames(stored, kDatabaseId, kStream, {}, FrameLayout::kWithoutValues));
  for (const ByteSpan expected_records : {"first", "", "", "last"}) {
    const Frame frame = take_frame(frames, FrameLayout::kWithoutValues);
    EXPECT_EQ(frame.stored_records, expected_records);
    EXPECT_TRUE(frame.values.empty());
  }
}

TEST(FrameTest, RejectsDamageAndTruncationInBothLayouts) {
  StreamPosition end;
  const SharedBytes stored(make_frame("records", {9}, end, {"values"}));
  for (const FrameLayout layout : {FrameLayout::kStored, FrameLayout::kWithoutValues}) {
    const Bytes frame((layout == FrameLayout::kStored ? stored : remove_frame_values(stored)).get_span());
    for (size_t index = 0; index < std::min<size_t>(frame.size(), 64 + 7 + 4 + 6); ++index) {
      Bytes damaged = frame;
      damaged[index] ^= 1;
      EXPECT_FALSE(validate_frames(damaged, kDatabaseId, kStream, {}, layout)) << "index=" << index;
      EXPECT_EQ(validate_frames(frame.substr(0, index), kDatabaseId, kStream, {}, layout).has_value(),
                index == 0);
    }
  }
}

TEST(FrameTest, ConversionSharesOnlyAFrameThatIsMostlyRecords) {
  StreamPosition end;
  const Bytes large_content(kMebibyte, 'x');
  const SharedBytes record_frame(make_frame(large_content, {1}, end, {"value"}));
  const SharedBytes value_frame(make_frame("records", {2}, end, {large_content}));
  EXPECT_TRUE(remove_frame_values(record_frame).data() == record_frame.data());
  EXPECT_EQ(remove_frame_values(record_frame).size(), 64 + kMebibyte + 4);
  EXPECT_TRUE(remove_frame_values(value_frame).data() != value_frame.data());
  EXPECT_TRUE(remove_frame_values({}).empty());
}

TEST(FrameTest, ContinuesVersion1AndRejectsUnknownVersions) {
  StreamPosition end;
  Bytes frame = make_frame("records", {1}, end);
  store_unaligned(frame.data() + 56, uint64_t{7});
  for (const uint32_t format_version : {0, 4}) {
    set_format_version(frame, format_version, 64 + 7);
    EXPECT_FALSE(validate_frames(frame, kDatabaseId, kStream, {}));
  }
  set_format_version(frame, 1, 64 + 7);
  const StreamPosition first_end = end = validate_frames(frame, kDatabaseId, kStream, {}).value();
  Bytes value_frame = make_frame({}, {2}, end, {"value"});
  EXPECT_EQ(validate_frames(frame + value_frame, kDatabaseId, kStream, {}).value(), end);
  set_format_version(value_frame, 1, 64 + 4);
  EXPECT_FALSE(validate_frames(value_frame, kDatabaseId, kStream, first_end));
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
