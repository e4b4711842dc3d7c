#include "common/fiber/scheduler.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "common/fiber/await.h"
#include "common/fiber/generator.h"

namespace redoguard {
namespace {

void run_fiber(const std::function<void()>& body, BusyPoller poller = BusyPoller()) {
  FiberScheduler scheduler;
  scheduler.post_fiber([&] {
    body();
    scheduler.request_stop();
  });
  scheduler.run_loop(poller);
}

int await_value_from_thread(int value) {
  std::jthread thread;
  return await_callback<int>([&](auto callback) { thread = std::jthread(callback, value); },
                             [] { return kNoDeadline; });
}

TEST(FiberTest, CallbackFromAnotherThreadResumesFiber) {
  for (const bool is_polling_enabled : {false, true}) {
    run_fiber(
        [] {
          for (int value = 0; value < 2000; ++value) ASSERT_EQ(await_value_from_thread(value), value);
        },
        BusyPoller(is_polling_enabled));
  }
}

TEST(FiberTest, BusyFiberYieldsToFiberWithDeadline) {
  FiberScheduler scheduler;
  bool has_woken = false;
  scheduler.post_fiber([&] {
    Fiber::get_current().wait_for_wake(TimePoint::clock::now() + 1ms);
    has_woken = true;
    scheduler.request_stop();
  });
  scheduler.post_fiber([] {
    while (true) Fiber::get_current().yield_after_time_slice();
  });
  scheduler.run_loop();
  EXPECT_TRUE(has_woken);
}

TEST(FiberTest, StopUnwindsWaitingFiberAndLateCallbackIsHarmless) {
  std::function<void(int)> late_callback;
  const auto resource = std::make_shared<int>();
  {
    FiberScheduler scheduler;
    scheduler.post_fiber([&] {
      const std::vector<std::shared_ptr<int>> held_resources{resource};
      scheduler.request_stop();
      std::ignore =
          await_callback<int>([&](auto callback) { late_callback = callback; }, [] { return kNoDeadline; });
    });
    scheduler.run_loop();
  }
  EXPECT_EQ(resource.use_count(), 1);
  late_callback(1);
}

// Returns the page at the deep end of a frame of 1 MiB, which is dead on return.
[[gnu::noinline, gnu::no_sanitize_address]] uintptr_t touch_deep_stack_page() {
  volatile char frame[kMebibyte];
  frame[0] = 1;
  return reinterpret_cast<uintptr_t>(&frame[0]) / getpagesize() * getpagesize();
}

bool is_page_resident(uintptr_t address) {
  unsigned char state = 0;
  EXPECT_EQ(mincore(reinterpret_cast<void*>(address), 1, &state), 0);  // NOLINT(performance-no-int-to-ptr)
  return (state & 1) != 0;
}

TEST(FiberTest, TrimFreesDeadFramesAndKeepsLiveOnes) {
  FiberScheduler scheduler;
  uintptr_t deep_page = 0;
  scheduler.post_fiber([&] {
    volatile char live_frame[100 * kKibibyte];
    live_frame[0] = 7;
    deep_page = touch_deep_stack_page();
    scheduler.post_fiber([&] {
      EXPECT_TRUE(is_page_resident(deep_page));
      scheduler.trim_stacks();
      EXPECT_FALSE(is_page_resident(deep_page));
      scheduler.wake_all_fibers();
    });
    Fiber::get_current().wait_for_wake();
    EXPECT_EQ(char{live_frame[0]}, 7);
    scheduler.request_stop();
  });
  scheduler.run_loop();
}

TEST(GeneratorTest, WaitsPausesAndPropagatesExceptions) {
  run_fiber([] {
    std::vector<int> values;
    Generator generator([&] {
      values.push_back(await_value_from_thread(1));
      generator.pause_body();
      values.push_back(await_value_from_thread(2));
      throw std::runtime_error("from the body");
    });
    EXPECT_TRUE(generator.advance_body());
    EXPECT_THAT(values, testing::ElementsAre(1));
    EXPECT_THROW(generator.advance_body(), std::runtime_error);
    EXPECT_THAT(values, testing::ElementsAre(1, 2));
  });
}

TEST(GeneratorTest, DestructionUnwindsPausedBody) {
  const auto resource = std::make_shared<int>();
  {
    Generator generator([&] {
      const std::vector<std::shared_ptr<int>> held_resources{resource};
      generator.pause_body();
      ADD_FAILURE() << "resumed after destruction";
    });
    EXPECT_TRUE(generator.advance_body());
    EXPECT_EQ(resource.use_count(), 2);
  }
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace redoguard
