#include "cluster/storage/files/read_throttle.h"

#include "cluster/storage/test_fixture.h"
#include "common/runtime/task.h"

namespace redoguard::storage {
namespace {

// A disk that serves one request at a time. Its client always has 32 reads of 1 MiB outstanding, and writes
// redo every 2 ms.
class ReadThrottleTest : public testing::Test {
 protected:
  void run_load(Duration read_duration) {
    loop.post_task([=, this] {
      throttle.emplace(loop);
      tasks.start_task(write_redo());
      for (int index = 0; index < 32; ++index) tasks.start_task(read_blocks(read_duration));
    });
    site.scheduler.run_for(11s);
    std::ranges::sort(latencies);
  }
  Task<> occupy_disk(Duration duration) {
    idle_time = std::max(idle_time, loop.get_time()) + duration;
    return sleep_until(loop, idle_time);
  }
  Task<> write_redo() {
    while (true) {
      const TimePoint start_time = loop.get_time();
      co_await occupy_disk(200us);
      throttle->record_redo_write(start_time);
      // Each interval of the delay is a commit that has waited.
      for (Duration latency = loop.get_time() - start_time; latency > 0s; latency -= 2ms)
        latencies.push_back(latency);
      co_await sleep_until(loop, start_time + 2ms);
    }
  }
  Task<> read_blocks(Duration duration) {
    co_await sleep_until(loop, loop.get_time() + 1s);
    for (;; ++read_count) {
      const Future<bool> start;
      throttle->submit_read(kMebibyte, [start] { start.set_value(true); });
      co_await start;
      co_await occupy_disk(duration);
      throttle->finish_read(kMebibyte);
    }
  }
  [[nodiscard]] Duration get_tail_latency() const { return latencies.at(latencies.size() * 99 / 100); }

  TestSite site;
  EventLoop& loop = site.get_client_loop();
  std::optional<ReadThrottle> throttle;
  TimePoint idle_time;
  std::vector<Duration> latencies;
  int read_count = 0;
  TaskScope tasks;
};

TEST_F(ReadThrottleTest, FastDiskKeepsMostOfItsReadRate) {
  run_load(500us);
  EXPECT_LT(get_tail_latency(), 4ms);
  EXPECT_GT(read_count, 15000);
}

TEST_F(ReadThrottleTest, RedoOnASlowDiskWaitsForOneRead) {
  run_load(8ms);
  EXPECT_LT(get_tail_latency(), 10ms);
  EXPECT_LT(latencies[latencies.size() / 2], 1ms);
  EXPECT_GT(read_count, 300);
}

}  // namespace
}  // namespace redoguard::storage
