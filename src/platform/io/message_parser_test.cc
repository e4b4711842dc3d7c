#include "platform/io/message_parser.h"

#include <gtest/gtest.h>

#include <random>

namespace redoguard {
namespace {

TEST(MessageParserTest, RestoresMessagesFromAnySegmentation) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    const auto draw_size = [&] { return random() % (1U << (random() % 20)); };
    std::vector<std::pair<Bytes, Bytes>> expected_messages;
    // Keeping the payloads shows that later reads do not overwrite them.
    std::vector<std::pair<Bytes, SharedBytes>> actual_messages;
    MessageQueue queue;
    MessageParser parser(std::make_shared<ReceiveBufferPool>());
    for (int index = 0; index < 60 || queue.get_size() != 0;) {
      for (; index < 60 && (queue.get_size() == 0 || random() % 40 < seed); ++index) {
        const auto& [header, payload] =
            expected_messages.emplace_back(Bytes(draw_size(), index), Bytes(draw_size(), ~index));
        queue.append_message({1, 0, header, SharedBytes(payload)});
      }
      const std::span<char> buffer = parser.prepare_buffer();
      ASSERT_FALSE(buffer.empty());
      const size_t max_size = std::min(buffer.size(), draw_size() + 1);
      size_t size = 0;
      std::array<ByteSpan, 5> pieces;
      for (const ByteSpan piece : std::span(pieces).first(queue.list_pieces(pieces)))
        size += piece.copy(buffer.data() + size, max_size - size);
      queue.consume_bytes(size);
      parser.commit_bytes(size);
      while (const auto message = parser.take_message())
        actual_messages.emplace_back(message->header, message->payload);
    }
    ASSERT_EQ(actual_messages.size(), expected_messages.size()) << "seed=" << seed;
    for (size_t index = 0; index < actual_messages.size(); ++index) {
      EXPECT_TRUE(actual_messages[index].first == expected_messages[index].first) << "seed=" << seed;
      EXPECT_TRUE(actual_messages[index].second.get_span() == expected_messages[index].second)
          << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace redoguard
