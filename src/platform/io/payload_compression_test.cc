#include "platform/io/payload_compression.h"

#include <gtest/gtest.h>
#include <lz4.h>

#include <random>

#include "platform/io/socket_stream.h"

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

TEST(PayloadCompressionTest, LinkWithoutARateEstimateIsNotFast) {
  asio::io_context context;
  TcpSocket socket(context.get_executor(), asio::ip::tcp::v4());
  EXPECT_FALSE(is_faster_than_compression(socket.native_handle()));
  EXPECT_FALSE(is_faster_than_compression(-1));
}

TEST(PayloadCompressionTest, RejectsMalformedAndOversizedPayloads) {
  const auto compress_letters = [](size_t size) {
    Bytes compressed(kMebibyte, 0);
    store_unaligned(compressed.data(), static_cast<uint32_t>(size));
    compressed.resize(4 + LZ4_compress_default(Bytes(size, 'a').data(), compressed.data() + 4,
                                               static_cast<int>(size), kMebibyte - 4));
    return compressed;
  };
  const Bytes largest = compress_letters(PayloadCompressor::kMaxSize);
  const Bytes oversized = compress_letters(PayloadCompressor::kMaxSize + 1);
  EXPECT_TRUE(decompress_payload(largest));
  EXPECT_FALSE(decompress_payload(oversized));
  EXPECT_FALSE(decompress_payload(ByteSpan(largest).substr(0, largest.size() - 1)));
  EXPECT_FALSE(decompress_payload("not a frame"));
  EXPECT_FALSE(decompress_payload({}));
}

}  // namespace
}  // namespace redoguard
