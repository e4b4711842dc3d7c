#include "common/redo/record_compression.h"

#include <gtest/gtest.h>

#include <random>

namespace redoguard {
namespace {

Result<SharedBytes> extract_first_records(const Bytes& frame) {
  const SharedBytes buffer(frame);
  ByteSpan frames = buffer.get_span();
  return extract_records(take_frame(frames), buffer);
}

// Returns the sealed frame.
Bytes expect_round_trip(const Bytes& records, uint32_t expected_version) {
  Bytes frame = Bytes(sizeof(FrameHeader), '\0') + records;
  seal_frame(frame, {.format_version = compress_records(frame)}, {}, std::array{ByteSpan("value")});
  EXPECT_EQ(load_unaligned<FrameHeader>(frame.data()).format_version, expected_version);
  EXPECT_TRUE(validate_frames(frame, {}, 0, {}));
  EXPECT_TRUE(extract_first_records(frame).value().get_span() == records);
  ByteSpan frames = frame;
  EXPECT_EQ(take_frame(frames).values, "value");
  return frame;
}

TEST(RecordCompressionTest, CompressesRepetitiveRecords) {
  for (const size_t size : {1024, 65536})
    EXPECT_EQ(expect_round_trip(Bytes(size, 'r'), 3).size(), kFrameAlignment);
}

TEST(RecordCompressionTest, CompressesTheFramesOfABusyExecutor) {
  Bytes records(512 * kKibibyte, 'r');
  std::generate_n(records.begin(), records.size() / 8, std::minstd_rand(1));
  expect_round_trip(records, 3);
  expect_round_trip(records + 'r', 2);
}

TEST(RecordCompressionTest, KeepsSmallLargeAndRandomRecords) {
  for (const size_t size : {0, 1023, 65537}) expect_round_trip(Bytes(size, 'r'), 2);
  Bytes records(10'000, '\0');
  std::ranges::generate(records, std::minstd_rand(1));
  expect_round_trip(records, 2);
}

TEST(RecordCompressionTest, RejectsMalformedRecords) {
  const Bytes frame = expect_round_trip(Bytes(2000, 'r'), 3);
  // The magic number and the content size.
  for (const size_t offset : {0, 5}) {
    Bytes malformed = frame;
    malformed[sizeof(FrameHeader) + offset] ^= 1;
    const Result<SharedBytes> records = extract_first_records(malformed);
    ASSERT_FALSE(records);
    EXPECT_EQ(records.error().code, ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace redoguard
