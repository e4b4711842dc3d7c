#include "cluster/shipping/route_selector.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

class RouteSelectorTest : public testing::Test {
 protected:
  uint32_t select_assistant(Duration elapsed, std::optional<Duration> own_delay,
                            const std::vector<PeerLinkDelay>& peers = {{{2}, 3ms}, {{3}, 2ms}}) {
    selector_.update_route(now_ += elapsed, own_delay, peers);
    return selector_.get_assistant().value;
  }

  ShippingSettings settings_;
  RouteSelector selector_{settings_};
  TimePoint now_;
};

TEST_F(RouteSelectorTest, RoutesALateOrBrokenLinkThroughTheBestPeer) {
  EXPECT_EQ(select_assistant(5ms, 10ms), 0);
  EXPECT_EQ(select_assistant(5ms, 25ms), 3);
  EXPECT_EQ(select_assistant(5ms, std::nullopt, {{{2}, 3ms}}), 2);
}

TEST_F(RouteSelectorTest, ReturnsOnlyAfterTheLinkHasStayedHealthy) {
  EXPECT_EQ(select_assistant(5ms, 300ms), 3);
  EXPECT_EQ(select_assistant(1500ms, 2ms), 3);
  EXPECT_EQ(select_assistant(5ms, 300ms), 3);
  EXPECT_EQ(select_assistant(1500ms, 2ms), 3);
  EXPECT_EQ(select_assistant(600ms, 2ms), 0);
}

TEST_F(RouteSelectorTest, KeepsItsAssistantUntilThatOneHasStayedLate) {
  EXPECT_EQ(select_assistant(5ms, 300ms), 3);
  EXPECT_EQ(select_assistant(5ms, 300ms, {{{2}, 2ms}, {{3}, 4ms}}), 3);
  EXPECT_EQ(select_assistant(400ms, 300ms, {{{2}, 2ms}, {{3}, 100ms}}), 3);
  EXPECT_EQ(select_assistant(5ms, 300ms, {{{2}, 2ms}, {{3}, 4ms}}), 3);
  EXPECT_EQ(select_assistant(400ms, 300ms, {{{2}, 2ms}, {{3}, 100ms}}), 3);
  EXPECT_EQ(select_assistant(100ms, 300ms, {{{2}, 2ms}, {{3}, 100ms}}), 2);
}

TEST_F(RouteSelectorTest, ToleratesTheRecentJitterOfTheBestLink) {
  EXPECT_EQ(select_assistant(5ms, 30ms, {{{2}, 30ms}}), 0);
  EXPECT_EQ(select_assistant(100ms, 60ms), 0);
  EXPECT_EQ(select_assistant(2s, 60ms), 3);
}

TEST_F(RouteSelectorTest, RoutesALateLinkRightAfterAStallOfAllLinks) {
  EXPECT_EQ(select_assistant(5ms, 1s, {{{2}, 1s}}), 0);
  EXPECT_EQ(select_assistant(5ms, 110ms), 3);
}

TEST_F(RouteSelectorTest, ShipsDirectlyWhenAllLinksAreLateOrAssistanceIsDisabled) {
  EXPECT_EQ(select_assistant(5ms, 300ms, {{{2}, 290ms}}), 0);
  settings_.is_assistance_enabled = false;
  EXPECT_EQ(select_assistant(5ms, 300ms), 0);
}

}  // namespace
}  // namespace redoguard
