#include "platform/io/message_batch.h"

#include <gtest/gtest.h>

#include <random>

namespace redoguard {
namespace {

TEST(MessageParserTest, RestoresMessagesFromAnySegmentation) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    std::mt19937 random(seed);
    const auto draw_size = [&] { return random() % (1U << (random() % 20)); };
    std::vector<std::pair<Bytes, Bytes>> expected_messages;
    MessageBatch batch;
    for (int index = 0; index < 60; ++index) {
      const auto& [header, payload] =
          expected_messages.emplace_back(Bytes(draw_size(), index), Bytes(draw_size(), ~index));
      batch.append_message({1, 0, header, SharedBytes(payload)});
    }
    std::deque<SharedBytes> chunks;
    std::move(batch).append_encoding(chunks);
    Bytes stream;
    for (const SharedBytes& chunk : chunks) stream += chunk.get_span();

    MessageParser parser(std::make_shared<ReceiveBufferPool>());
    // Keeping the payloads shows that later reads do not overwrite them.
    std::vector<std::pair<Bytes, SharedBytes>> actual_messages;
    for (size_t offset = 0; offset < stream.size();) {
      const std::span<char> buffer = parser.prepare_buffer();
      ASSERT_FALSE(buffer.empty());
      const size_t size = stream.copy(buffer.data(), std::min(buffer.size(), draw_size() + 1), offset);
      offset += size;
      parser.commit_bytes(size).visit_messages([&](const Message& message) {
        actual_messages.emplace_back(message.header, message.payload);
        return true;
      });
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
