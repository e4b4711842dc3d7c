#include "query/pgwire/core_releaser.h"

#include <gtest/gtest.h>

#include <thread>

namespace redoguard {
namespace {

TEST(CoreReleaserTest, LeavesContendedCoreOnlyDuringLongReads) {
  const std::vector<uint32_t> shared_cores = list_allowed_cores();
  if (shared_cores.size() < 2) GTEST_SKIP() << "needs two cores";
  const std::vector dedicated_cores{shared_cores.front()};
  std::jthread([&] {
    ASSERT_TRUE(set_allowed_cores(dedicated_cores));
    const std::jthread competitor([](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::this_thread::yield();
    });
    CoreReleaser releaser;
    while (list_allowed_cores() == dedicated_cores) {
      std::this_thread::yield();
      std::this_thread::yield();
      releaser.update_affinity(true);
    }
    releaser.update_affinity(true);
    EXPECT_EQ(list_allowed_cores(), shared_cores);
    releaser.update_affinity(false);
    EXPECT_EQ(list_allowed_cores(), dedicated_cores);
  }).join();
}

}  // namespace
}  // namespace redoguard
