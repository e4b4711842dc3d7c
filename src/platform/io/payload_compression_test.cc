#include "platform/io/payload_compression.h"

#include <gtest/gtest.h>

#include <random>

#include "common/redo/fast_compression.h"

namespace redoguard {
namespace {

TEST(PayloadCompressionTest, SkipsPayloadsAfterAnIncompressibleOne) {
  const Bytes zeros(PayloadCompressor::kMinSize, '\0');
  Bytes noise = zeros;
  std::mt19937 random(1);
  for (char& byte : noise) byte = static_cast<char>(random());
  PayloadCompressor compressor;
  EXPECT_FALSE(compressor.compress_payload(noise));
  for (size_t index = 0; index < PayloadCompressor::kSkipFactor; ++index)
    EXPECT_FALSE(compressor.compress_payload(zeros));
  const SharedBytes compressed = compressor.compress_payload(zeros).value();
  EXPECT_LT(compressed.size(), 100);
  EXPECT_EQ(decompress_payload(compressed.get_span()).value().get_span(), zeros);
}

TEST(PayloadCompressionTest, RejectsMalformedAndOversizedPayloads) {
  const Bytes largest = compress_bytes(Bytes(PayloadCompressor::kMaxSize, 'a'), kMebibyte).value();
  const Bytes oversized = compress_bytes(Bytes(PayloadCompressor::kMaxSize + 1, 'a'), kMebibyte).value();
  EXPECT_TRUE(decompress_payload(largest));
  EXPECT_FALSE(decompress_payload(oversized));
  EXPECT_FALSE(decompress_payload(ByteSpan(largest).substr(0, largest.size() - 1)));
  EXPECT_FALSE(decompress_payload("not a frame"));
  EXPECT_FALSE(decompress_payload({}));
}

}  // namespace
}  // namespace redoguard
