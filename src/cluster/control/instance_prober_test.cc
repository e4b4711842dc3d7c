#include "cluster/control/instance_prober.h"

#include <gtest/gtest.h>

#include "common/protocol/failure_timing.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

struct ProbingInstance {
  ProbingInstance(Environment& environment, InstanceId instance)
      : process(environment.create_process({"a", instance})),
        loop(process.create_loop("agent")),
        server(loop, Service::kAgent),
        prober(loop, {{{"a", 2}}, "a", instance}, failure_timing::kInstanceLinkTimeout, server) {}

  SimulatedProcess& process;
  EventLoop& loop;
  RpcServer server;
  InstanceProber prober;
};

class InstanceProberTest : public testing::Test {
 protected:
  InstanceProberTest() { environment_.get_scheduler().run_for(1s); }

  [[nodiscard]] bool has_link_failed() const {
    return std::ranges::count(first_.prober.list_unreachable_instances(), InstanceId{2}) != 0;
  }

  Environment environment_{1};
  ProbingInstance first_{environment_, {1}};
  ProbingInstance second_{environment_, {2}};
};

TEST_F(InstanceProberTest, RareTimeSlicesAreNoLinkFailure) {
  // The delay stands for a preemption between a handler and the write of its message, which costs one slice.
  environment_.get_network().get_link({"a", {1}}, {"a", {2}}).extra_delay = 210ms;
  environment_.get_network().get_link({"a", {2}}, {"a", {1}}).extra_delay = 2ms;
  for (int slice_index = 0; slice_index < 20; ++slice_index) {
    first_.process.pause_process();
    second_.process.pause_process();
    environment_.get_scheduler().run_for(200ms);
    first_.process.resume_process();
    second_.process.resume_process();
    environment_.get_scheduler().run_for(1ms);
    ASSERT_FALSE(has_link_failed()) << "slice_index=" << slice_index;
  }
}

TEST_F(InstanceProberTest, SlowLinkFailsWhileTheProberRunsOnTime) {
  ASSERT_FALSE(has_link_failed());
  environment_.get_network().get_link({"a", {1}}, {"a", {2}}).extra_delay = 210ms;
  environment_.get_scheduler().run_for(700ms);
  EXPECT_TRUE(has_link_failed());
}

}  // namespace
}  // namespace redoguard
