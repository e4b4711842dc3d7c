#include "cluster/control/drain_controller.h"

#include <gtest/gtest.h>

#include <set>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

// Instance 1 has slow redo writes, and instance 2 has fast ones.
class DrainControllerTest : public testing::Test {
 protected:
  DrainControllerTest() {
    MembershipResponse membership{.incarnation = {1}, .lease_duration = 200ms};
    membership.view.record.role = SiteRole::kPrimary;
    membership.view.members = {{{1}, {1}}, {{2}, {2}}};
    const auto grant_membership = [this, membership](const auto&, auto responder) {
      storage_.send_response(responder, membership);
    };
    storage_.handle_request<JoinSite>(grant_membership);
    storage_.handle_request<RenewMembership>(grant_membership);
    storage_.handle_request<LeaveSite>([this](LeaveSite, auto responder) {
      has_left_ = true;
      storage_.send_response(responder, EmptyResponse{});
    });
    own_log_.handle_request<GetWriterStatus>([this](GetWriterStatus, auto responder) {
      response_timer_ = loop_.create_timer(
          [this, responder] { own_log_.send_response(responder, make_status(max_own_append_age_)); });
      response_timer_->start_after(own_response_delay_);
    });
    peer_log_.handle_request<GetWriterStatus>([this](GetWriterStatus, auto responder) {
      peer_connections_.insert(responder.peer);
      peer_log_.send_response(responder, make_status(max_peer_append_age_));
    });
  }

  // The first append starts with the test.
  [[nodiscard]] WriterStatus make_status(Duration max_append_age) const {
    WriterStatus status;
    status.oldest_append_age = std::min(loop_.get_time() - start_time_, max_append_age);
    return status;
  }

  // Returns the time since the start of the test.
  Duration wait_for_departure() {
    EXPECT_TRUE(environment_.get_scheduler().run_until([this] { return has_left_; }, 10s));
    return loop_.get_time() - start_time_;
  }

  Environment environment_{1};
  EventLoop& loop_ = environment_.create_process({"a", {1}}).create_loop("agent");
  RpcServer storage_{environment_.create_process({"a"}).create_loop("storage"), Service::kStorage};
  RpcServer own_log_{loop_, Service::kLog};
  RpcServer peer_log_{environment_.create_process({"a", {2}}).create_loop("log"), Service::kLog};
  const TimePoint start_time_ = loop_.get_time();
  Duration max_own_append_age_ = 300ms;
  Duration max_peer_append_age_{};
  Duration own_response_delay_{};
  std::unique_ptr<Timer> response_timer_;
  bool has_left_ = false;
  std::set<PeerId> peer_connections_;
  InstanceIdentity identity_{.site = "a", .instance = {1}};
  AgentSettings settings_;
  SiteMember member_{loop_, identity_, settings_, [] { return MemberHealth{}; }, [] {}};
  DrainController controller_{loop_, identity_, settings_, member_, [] {}};
};

TEST_F(DrainControllerTest, LateResponseKeepsTheConnectionAndCausesNoDrain) {
  Link& link = environment_.get_network().get_link({"a", {2}}, {"a", {1}});
  link.extra_delay = 500ms;
  environment_.get_scheduler().run_for(5s);
  EXPECT_EQ(peer_connections_.size(), 1);
  EXPECT_FALSE(controller_.is_draining());

  link.extra_delay = {};
  environment_.get_scheduler().run_for(2s);
  EXPECT_TRUE(controller_.is_draining());
}

TEST_F(DrainControllerTest, OldAppendOfALogThatWaitsForACoreCausesNoDrain) {
  own_response_delay_ = 110ms;
  EXPECT_FALSE(environment_.get_scheduler().run_until([this] { return controller_.is_draining(); }, 5s));

  own_response_delay_ = {};
  environment_.get_scheduler().run_for(2s);
  EXPECT_TRUE(controller_.is_draining());
}

constexpr Duration kMaxDepartureTime =
    failure_timing::kMaxRecoveryTime - failure_timing::kReconfigurationTime;

TEST_F(DrainControllerTest, SlowInstanceDoesNotWaitForAnOverdueAppend) {
  max_own_append_age_ = Duration::max();
  EXPECT_LE(wait_for_departure(), kMaxDepartureTime);
}

TEST_F(DrainControllerTest, StoppingInstanceDoesNotWaitForAnOverdueAppend) {
  max_own_append_age_ = Duration::max();
  environment_.get_scheduler().run_for(100ms);
  controller_.leave_site([] {});
  EXPECT_LE(wait_for_departure(), kMaxDepartureTime);
}

TEST_F(DrainControllerTest, DrainWaitsForSlowAppendsThatComplete) {
  EXPECT_GE(wait_for_departure(), settings_.drain_timeout);
}

TEST_F(DrainControllerTest, DrainWaitsForAnOverdueAppendIfThePeerIsSlowToo) {
  max_own_append_age_ = max_peer_append_age_ = Duration::max();
  environment_.get_scheduler().run_for(100ms);
  controller_.leave_site([] {});
  EXPECT_GE(wait_for_departure(), settings_.drain_timeout);
}

}  // namespace
}  // namespace redoguard
