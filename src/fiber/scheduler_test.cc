#include "fiber/scheduler.h"

#include <gmock/gmock.h>

#include <thread>

#include "fiber/await.h"
#include "fiber/generator.h"

namespace redoguard {
namespace {

void run_fiber(const std::function<void()>& body) {
  FiberScheduler scheduler;
  scheduler.post_fiber([&] {
    body();
    scheduler.request_stop();
  });
  scheduler.run_loop();
}

int await_value_from_thread(int value) {
  std::jthread thread;
  return await_callback<int>([&](auto callback) { thread = std::jthread(callback, value); },
                             [] { return kNoDeadline; });
}

TEST(FiberTest, CallbackFromAnotherThreadResumesFiber) {
  run_fiber([] {
    for (int value = 0; value < 1000; ++value) ASSERT_EQ(await_value_from_thread(value), value);
  });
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
