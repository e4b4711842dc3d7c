#include "cluster/log/member_links.h"

#include <gtest/gtest.h>

#include "common/runtime/client_connection.h"
#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

struct TestMember {
  TestMember(Environment& environment, InstanceId instance)
      : loop(environment.create_process({"a", instance}).create_loop("log")),
        links(loop, {.site = "a", .instance = instance}, Service::kLog, clock) {
    SiteView view;
    view.membership_id = 2;
    view.members = view.stream_writers = {{{1}, {1}}, {{2}, {2}}};
    links.change_membership(view);
    handle_link_messages(server, [this] { return &links; });
    timer->start_after(0s);
  }

  void process_tick() {
    timer->start_after(10ms);
    links.maintain_links(loop.get_time());
    has_reported_loss = has_reported_loss || links.has_lost_messages();
  }

  EventLoop& loop;
  ScnClock clock;
  MemberLinks links;
  RpcServer server{loop, Service::kLog};
  std::unique_ptr<Timer> timer = loop.create_timer([this] { process_tick(); });
  bool has_reported_loss = false;
};

class MemberLinksTest : public testing::Test {
 protected:
  // Delays the next keepalive of `peer_`, and so all later messages of its connection, but no new connection.
  void delay_peer_connection(Duration delay) {
    Link& link = environment_.get_network().get_link({"a", {2}}, {"a", {1}});
    link.extra_delay = delay;
    scheduler_.run_for(150ms);
    link.extra_delay = {};
  }

  Environment environment_{1};
  Scheduler& scheduler_ = environment_.get_scheduler();
  TestMember member_{environment_, {1}};
  TestMember peer_{environment_, {2}};
};

TEST_F(MemberLinksTest, SlowConnectionSetupIsNoMessageLoss) {
  member_.links.accept_header({.membership_id = 1, .sender = {2}});
  delay_peer_connection(5s);
  scheduler_.run_for(4s);
  EXPECT_TRUE(member_.links.has_silent_peer());
  scheduler_.run_for(2s);
  EXPECT_FALSE(member_.links.has_silent_peer());
  EXPECT_FALSE(member_.has_reported_loss);
}

TEST_F(MemberLinksTest, PauseBetweenTheProbeResponseAndTheKeepaliveIsNoMessageLoss) {
  constexpr Duration kPause = 500ms;
  scheduler_.run_for(100ms);
  auto& peer_loop = dynamic_cast<SimulatedLoop&>(peer_.loop);
  Network& network = environment_.get_network();
  network.add_observer(
      [&, has_paused = false](const Host&, const Host& destination, const Message& message) mutable {
        if (message.type != ProbePeer::kType || destination.instance != InstanceId{2} ||
            std::exchange(has_paused, true))
          return;
        // The output of this iteration stops after the response.
        peer_loop.stall_thread(kPause);
      });
  network.stall_service_connections({"a", {2}}, {"a", {1}}, Service::kLog, 2 * kPause);
  peer_loop.stall_thread(kPause);
  scheduler_.run_for(3 * kPause);
  EXPECT_FALSE(member_.links.has_silent_peer());
  EXPECT_FALSE(member_.has_reported_loss);
}

TEST_F(MemberLinksTest, SilenceBeyondTheSetupTimeoutIsMessageLoss) {
  delay_peer_connection(1h);
  scheduler_.run_for(kConnectionSetupTimeout + 1s);
  EXPECT_TRUE(member_.has_reported_loss);
}

TEST_F(MemberLinksTest, SilenceAfterTheFirstMessageIsMessageLoss) {
  scheduler_.run_for(100ms);
  delay_peer_connection(1h);
  scheduler_.run_for(1s);
  EXPECT_TRUE(member_.has_reported_loss);
}

}  // namespace
}  // namespace redoguard
