#include "query/sql/types/decompression_batch.h"

#include <gtest/gtest.h>

#include <thread>

#include "query/sql/types/compression.h"
#include "query/sql/types/sql_error.h"

namespace redoguard::sql {
namespace {

SharedBytes make_frame(ByteSpan value) {
  Bytes buffer(get_max_frame_size(value.size()), 0);
  return SharedBytes(Bytes(compress_with_zstandard(value, buffer.data()).value()));
}

TEST(DecompressionBatchTest, OffersOnlyValidFramesWhileItIsRegistered) {
  Bytes value(1000, 'x');
  const SharedBytes frame = make_frame(value);
  const std::vector stored_values{frame, SharedBytes(value), make_frame(value).get_slice(0, frame.size() - 1),
                                  make_frame(Bytes(DecompressionBatch::kMaxOutputSize, 'y'))};
  const auto batch = std::make_shared<DecompressionBatch>(stored_values);
  batch->decompress_values();
  {
    const DecompressionBatch::Registration registration(batch);
    EXPECT_EQ(DecompressionBatch::take_result(frame.get_span()), value);
    for (const SharedBytes& other : std::span(stored_values).subspan(1))
      EXPECT_FALSE(DecompressionBatch::take_result(other.get_span()));
    EXPECT_THROW(decompress_value(stored_values[2].get_span(), value), SqlError);
  }
  EXPECT_FALSE(DecompressionBatch::take_result(frame.get_span()));
}

TEST(DecompressionBatchTest, ScanGetsEveryValueWhileAnotherThreadDecompresses) {
  const auto make_value = [](size_t index) { return std::to_string(index) + Bytes(1000, 'x'); };
  std::vector<SharedBytes> frames(1000);
  for (size_t index = 0; index < frames.size(); ++index) frames[index] = make_frame(make_value(index));
  const auto batch = std::make_shared<DecompressionBatch>(frames);
  const DecompressionBatch::Registration registration(batch);
  const std::jthread thread([&] { batch->decompress_values(); });
  for (size_t index = 0; index < frames.size(); ++index) {
    Bytes actual_value(make_value(index).size(), 0);
    decompress_value(frames[index].get_span(), actual_value);
    ASSERT_EQ(actual_value, make_value(index));
  }
}

}  // namespace
}  // namespace redoguard::sql
