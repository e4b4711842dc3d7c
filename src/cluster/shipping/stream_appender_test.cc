#include "cluster/shipping/stream_appender.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

TEST(StreamAppenderTest, SentSizeExcludesTheQueueOfASlowLink) {
  constexpr uint64_t kAppendSize = 32 * kMebibyte;
  Environment environment(1);
  RpcServer storage(environment.create_process({"a"}).create_loop("storage"), Service::kStorage);
  storage.handle_request<OpenStream>(
      [&](const OpenStream&, auto responder) { storage.send_response(responder, StreamPosition{}); });
  storage.handle_request<AppendFrames>([](const AppendFrames&, auto) {});
  StreamAppender appender(environment.create_process({"a", {1}}).create_loop("log"), "a", 0, {1},
                          {.on_open = [] {}});
  ASSERT_TRUE(environment.get_scheduler().run_until([&] { return appender.is_open(); }, 1s));

  environment.get_network().get_link({"a", {1}}, {"a"}).bottleneck =
      std::make_shared<Bottleneck>(Bottleneck{kAppendSize / 16});
  appender.append_frames(SharedBytes(Bytes(kAppendSize, 0)), {.offset = {kAppendSize}});
  environment.get_scheduler().run_for(1s);
  EXPECT_LT(appender.get_sent_size(), kAppendSize / 4);
  environment.get_scheduler().run_for(20s);
  EXPECT_EQ(appender.get_sent_size(), kAppendSize);
}

}  // namespace
}  // namespace redoguard
