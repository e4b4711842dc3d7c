#include "common/base/thread_setup.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <thread>

namespace redoguard {
namespace {

// Counts the polls of one wait whose event takes `wait_time` to arrive.
int count_polls(BusyPoller& poller, Duration wait_time) {
  int poll_count = 0;
  poller.wait_for_event([&] { return ++poll_count > 0 && wait_time == 0s; },
                        [&] { std::this_thread::sleep_for(wait_time); });
  return poll_count;
}

TEST(BusyPollerTest, SparseEventsArePolledOnlyAfterCommitActivityOfTheSameThread) {
  BusyPoller poller(true);
  const auto wait_for_sparse_events = [&] {
    for (int count = 0; count < 2; ++count) count_polls(poller, 30ms);
  };
  wait_for_sparse_events();
  std::thread(BusyPoller::record_commit_activity).join();
  EXPECT_EQ(count_polls(poller, 0s), 0);
  // The thread can lose its core for longer than kCommitPollTime between the two calls.
  int poll_count = 0;
  for (int attempt = 0; attempt < 100 && poll_count == 0; ++attempt) {
    wait_for_sparse_events();
    BusyPoller::record_commit_activity();
    poll_count = count_polls(poller, 0s);
  }
  EXPECT_EQ(poll_count, 1);
  wait_for_sparse_events();
  EXPECT_EQ(count_polls(poller, 0s), 0);
}

TEST(BusyPollerTest, PollsOnlyWhileEventsAreDense) {
  BusyPoller poller(true);
  EXPECT_EQ(count_polls(poller, 0s), 0);
  while (count_polls(poller, 0s) == 0) {
  }
  while (count_polls(poller, 30ms) != 0) {
  }
  EXPECT_EQ(count_polls(poller, 30ms), 0);
}

TEST(ThreadSetupTest, RaisesThePriorityOfOnlyTheLeaseThread) {
  const auto get_niceness_after = [](const std::function<void()>& action) {
    int niceness = 0;
    std::jthread([&] {
      action();
      niceness = getpriority(PRIO_PROCESS, gettid());
    }).join();
    return niceness;
  };
  const int default_niceness = get_niceness_after([] {});
  if (get_niceness_after([] { setpriority(PRIO_PROCESS, gettid(), PRIO_MIN); }) == default_niceness)
    GTEST_SKIP() << "needs CAP_SYS_NICE or RLIMIT_NICE";
  EXPECT_EQ(get_niceness_after([] { set_up_thread("agent"); }), PRIO_MIN);
  EXPECT_EQ(get_niceness_after([] { set_up_thread("writer"); }), default_niceness);
  EXPECT_EQ(get_niceness_after([] {}), default_niceness);
}

TEST(ThreadSetupTest, KeepsOtherThreadsOffADedicatedCore) {
  const std::vector<uint32_t> cores = list_allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "needs two cores";
  std::jthread([&] {
    ASSERT_TRUE(dedicate_cores({{"dedicated", cores.front()}}));
    set_up_thread("other");
    EXPECT_EQ(list_allowed_cores(), std::vector(cores.begin() + 1, cores.end()));
    set_up_thread("dedicated");
    EXPECT_EQ(list_allowed_cores(), std::vector{cores.front()});
  }).join();
}

TEST(ThreadSetupTest, RefusesAnAbsentCore) {
  const Result<> result = dedicate_cores({{"writer", kMaxCoreNumber}});
  ASSERT_FALSE(result);
  EXPECT_TRUE(result.error().message.starts_with("dedicated_cores.writer")) << result.error().message;
}

}  // namespace
}  // namespace redoguard
