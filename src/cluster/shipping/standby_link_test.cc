#include "cluster/shipping/standby_link.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

class StandbyLinkTest : public testing::Test {
 protected:
  StandbyLinkTest() {
    server_.handle_notification<LinkProbe>([this](LinkProbe, PeerId peer) {
      server_.send_notification(peer, LinkProbeReply{});
      server_.send_notification(peer, Acknowledgement{});
    });
  }

  // The primary's loop runs only every 40 ms.
  void probe_with_stalls(Duration round_trip) {
    environment_.get_network().get_link(primary_.get_host(), standby_.get_host()).delay = round_trip;
    for (int index = 0; index < 50; ++index) {
      link_.probe_connections(true);
      environment_.get_scheduler().run_for(1ms);
      primary_.pause_process();
      environment_.get_scheduler().run_for(38ms);
      primary_.resume_process();
      environment_.get_scheduler().run_for(1ms);
    }
  }

  Environment environment_{1};
  SimulatedProcess& primary_ = environment_.create_process({"a", {1}});
  SimulatedProcess& standby_ = environment_.create_process({"b", {1}});
  RpcServer server_{standby_.create_loop("receiver"), Service::kReceiver};
  ShippingSettings settings_;
  StandbyLink link_{primary_.create_loop("writer"), {"b", 1}, settings_, [](const Acknowledgement&) {}};
};

TEST_F(StandbyLinkTest, StallsDoNotHideALateLink) {
  probe_with_stalls(300ms);
  EXPECT_GT(link_.get_delay().value_or(0s), 150ms);
}

TEST_F(StandbyLinkTest, StallsOnAHealthyLinkCountOnlyForPeers) {
  probe_with_stalls(2ms);
  EXPECT_LT(link_.get_delay().value_or(1s), settings_.late_link_margin);
  EXPECT_GT(link_.get_delay_with_stalls().value_or(0s), 30ms);
}

}  // namespace
}  // namespace redoguard
