#include "cluster/shipping/cascade_source.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

// The heartbeats of an adopted stream arrive between the frames of a busy one, each in another buffer.
TEST(CascadeSourceTest, SmallBatchDoesNotRetainItsReceiveBuffer) {
  Environment environment(1);
  CascadeSource source(environment.create_process({"b"}).create_loop("storage"), {}, {});
  const auto buffer = std::make_shared<Bytes>(256 * kKibibyte, 'x');
  source.add_frames(0, {{}, {.offset = {4096}}, SharedBytes(buffer, ByteSpan(*buffer).substr(0, 4096))},
                    32 * kMebibyte);
  EXPECT_EQ(buffer.use_count(), 1);
}

}  // namespace
}  // namespace redoguard
