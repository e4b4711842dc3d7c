#include "query/sql/types/bit_packing.h"

#include <gtest/gtest.h>

#include <random>

#include "query/sql/types/compression.h"
#include "query/sql/types/sql_error.h"

namespace redoguard::sql {
namespace {

constexpr std::string_view kBase64 = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

class BitPackingTest : public testing::Test {
 protected:
  Bytes generate_value(std::string_view alphabet, size_t size) {
    Bytes value(size, '\0');
    for (char& byte : value) byte = alphabet[random_() % alphabet.size()];
    return value;
  }

  // Also checks that the frame decompresses to `value`.
  static Bytes compress_and_verify(const Bytes& value) {
    Bytes buffer(get_max_frame_size(value.size()), '\0');
    Bytes frame(compress_value(value, buffer.data()).value());
    Bytes actual_value(value.size(), '\0');
    decompress_value(frame, actual_value);
    EXPECT_EQ(actual_value, value);
    return frame;
  }

  std::mt19937 random_;
};

TEST_F(BitPackingTest, PacksEveryWidthAndTailSize) {
  for (size_t bit_count = 3; bit_count <= 7; ++bit_count) {
    Bytes alphabet;
    for (size_t index = 0; index < (1U << bit_count); ++index)
      alphabet += static_cast<char>(index + 100 + index / 30 * 7);
    for (size_t size = 2000; size < 2016; ++size) {
      const Bytes value = alphabet + generate_value(alphabet, size);
      const Bytes frame = compress_and_verify(value);
      EXPECT_TRUE(is_packed_frame(frame)) << "bit_count=" << bit_count << " size=" << size;
      EXPECT_LE(frame.size(), value.size() * bit_count / 8 + 22);
    }
  }
}

TEST_F(BitPackingTest, PacksBase64WithPadding) {
  for (const size_t size : {510, 3998, 1'000'002})
    EXPECT_TRUE(is_packed_frame(compress_and_verify(generate_value(kBase64, size) + "=="))) << size;
}

TEST_F(BitPackingTest, KeepsRareByteAtAnyOffset) {
  const Bytes value = generate_value(kBase64, 4000);
  for (size_t offset = 0; offset < value.size(); offset += 3)
    compress_and_verify(Bytes(value).replace(offset, 1, "\xff"));
}

TEST_F(BitPackingTest, LeavesRedundantValuesToZstandard) {
  const Bytes block = generate_value(kBase64, 2000);
  for (const Bytes& second_half : {block, Bytes(2000, 'A'), generate_value("AB", 2000)}) {
    const Bytes frame = compress_and_verify(block + second_half);
    EXPECT_FALSE(is_packed_frame(frame));
    EXPECT_LT(frame.size(), 2500);
  }
}

TEST_F(BitPackingTest, DecodesTheDocumentedLayout) {
  const Bytes header("\2a\3x\1\0\0\0\0\0\0", 11);
  Bytes expected_value;
  for (size_t index = 0; index < 124; ++index) expected_value += "abcx";
  Bytes actual_value(512, '\0');
  decompress_value(header + Bytes(124, '\xe4') + "a tail of size16", actual_value);
  EXPECT_EQ(actual_value, expected_value + "a tail of size16");
}

// Processors with and without AVX-512 must read each other's frames.
TEST_F(BitPackingTest, EncodesEveryWidthInTheDocumentedLayout) {
  constexpr size_t kHeaderSize = 11;
  constexpr size_t kGroupsSize = 2032;
  constexpr uint8_t kFirstByte = 125;
  for (size_t bit_count = 2; bit_count <= 7; ++bit_count) {
    Bytes alphabet;
    for (size_t code = 0; code < (1U << bit_count); ++code) alphabet += static_cast<char>(kFirstByte + code);
    const Bytes value = (alphabet + generate_value(alphabet, kGroupsSize)).substr(0, kGroupsSize) + "tail";
    Bytes expected_codes(kGroupsSize / 8 * bit_count, '\0');
    for (size_t bit_index = 0; bit_index < kGroupsSize * bit_count; ++bit_index) {
      const size_t code = static_cast<uint8_t>(value[bit_index / bit_count]) - kFirstByte;
      expected_codes[bit_index / 8] |=
          static_cast<char>((code >> bit_index % bit_count & 1) << bit_index % 8);
    }
    EXPECT_EQ(compress_and_verify(value).substr(kHeaderSize), expected_codes + "tail")
        << "bit_count=" << bit_count;
  }
}

TEST_F(BitPackingTest, RejectsFrameOfAnotherSize) {
  const Bytes frame = compress_and_verify(generate_value(kBase64, 1000));
  Bytes output(1000, '\0');
  for (size_t size = 1; size < frame.size(); ++size)
    EXPECT_THROW(decompress_value(frame.substr(0, size), output), SqlError);
  for (const size_t size : {0, 1, 999})
    EXPECT_THROW(decompress_value(frame, std::span(output).first(size)), SqlError);
}

}  // namespace
}  // namespace redoguard::sql
