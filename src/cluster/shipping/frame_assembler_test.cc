#include "cluster/shipping/frame_assembler.h"

#include <gtest/gtest.h>

#include <random>

namespace redoguard {
namespace {

SharedBytes make_frames(std::mt19937& generator, int frame_count) {
  Bytes frames;
  StreamPosition tail;
  for (int index = 0; index < frame_count; ++index) {
    Bytes frame(sizeof(FrameHeader) + generator() % 20000, static_cast<char>(index));
    tail = seal_frame(frame, {}, tail);
    frames += frame;
  }
  return SharedBytes(std::move(frames));
}

TEST(FrameAssemblerTest, ReturnsEachFrameOnceForReorderedAndOverlappingChunks) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 generator(seed);
    const SharedBytes expected = make_frames(generator, 12);
    std::vector<std::pair<size_t, size_t>> chunks;
    for (size_t offset = 0, size = 0; offset < expected.size(); offset += size) {
      size = 1 + generator() % (generator() % 2 == 0 ? 70 : 30000);
      chunks.emplace_back(offset, size);
      chunks.emplace_back(generator() % expected.size(), size);
    }
    std::ranges::shuffle(chunks, generator);

    FrameAssembler assembler;
    Bytes actual;
    StreamPosition tail;
    for (const auto& [offset, size] : chunks) {
      assembler.add_chunk({offset}, expected.get_slice(offset, size));
      for (SharedBytes frames = assembler.take_frames(); !frames.empty(); frames = assembler.take_frames()) {
        const auto end = validate_frames(frames.get_span(), {}, 0, tail);
        ASSERT_TRUE(end) << "seed=" << seed;
        tail = *end;
        actual += frames.get_span();
      }
    }
    EXPECT_TRUE(actual == expected.get_span()) << "seed=" << seed;
  }
}

TEST(FrameAssemblerTest, DoesNotCopyWholeFrames) {
  std::mt19937 generator(1);
  const SharedBytes frames = make_frames(generator, 3);
  FrameAssembler assembler;
  assembler.add_chunk({}, frames.get_slice(0, frames.size() - 1));
  EXPECT_EQ(assembler.take_frames().data(), frames.data());
  EXPECT_TRUE(assembler.take_frames().empty());
  EXPECT_EQ(assembler.get_received_offset().value, frames.size() - 1);
}

TEST(FrameAssemblerTest, DoesNotWaitForTheSizeInAnInvalidHeader) {
  FrameAssembler assembler;
  assembler.add_chunk({}, SharedBytes(Bytes(kFrameAlignment, '\x7f')));
  const SharedBytes frames = assembler.take_frames();
  EXPECT_FALSE(validate_frames(frames.get_span(), {}, 0, {}));
}

}  // namespace
}  // namespace redoguard
