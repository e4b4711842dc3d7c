#include "cluster/control/agent.h"

#include <gmock/gmock.h>

#include "cluster/control/messages.h"
#include "cluster/control/requests.h"
#include "cluster/control/test_roles.h"
#include "testing/simulated_environment/memory_store.h"

namespace redoguard {
namespace {

// The agent of c.1, with a store that never answers and with storage services that report fixed states.
class AgentTest : public RoleRulesTest {
 protected:
  AgentTest() {
    const auto grant_membership = [this](const auto&, auto responder) {
      own_storage_.send_response(
          responder, MembershipResponse{.incarnation = {1}, .lease_duration = 200ms, .view = member_view_});
    };
    own_storage_.handle_request<JoinSite>(grant_membership);
    own_storage_.handle_request<RenewMembership>([=, this](const RenewMembership& request, auto responder) {
      if (request.incarnation != FencingToken{}) return grant_membership(request, responder);
      own_storage_.send_response(responder, make_error(ErrorCode::kFenced, "the instance is not a member"));
    });
    own_storage_.handle_request<GetStorageStatus>(
        [this](GetStorageStatus, auto responder) { own_storage_.send_response(responder, own_status_); });
    peer_storage_.handle_request<GetStorageStatus>([this](GetStorageStatus, auto responder) {
      peer_storage_.send_response(responder, encode_status("b"));
    });
    store_.start_outage(1h);
  }

  StorageStatus encode_status(const std::string& site) {
    StorageStatus status = statuses_[site].storage;
    status.view.record.control_state = encode_control_value(statuses_[site].control);
    return status;
  }

  void run_for(Duration duration) { environment_.get_scheduler().run_for(duration); }

  std::string fetch_failure() {
    RpcClient client(peer_loop_, {"c", {1}, Service::kAgent});
    std::string failure = "no response";
    client.send_request(GetAgentStatus{}, 1s, [&](const Result<AgentStatus>& status) {
      if (status) failure = status->failure;
    });
    run_for(1s);
    return failure;
  }

  Environment environment_{1};
  MemoryStore store_{environment_, {"a", "b", "c"}};
  EventLoop& peer_loop_ = environment_.create_process({"b", {1}}).create_loop("agent");
  RpcServer own_storage_{environment_.create_process({"c"}).create_loop("storage"), Service::kStorage};
  RpcServer peer_storage_{environment_.create_process({"b"}).create_loop("storage"), Service::kStorage};
  StorageStatus own_status_ = encode_status("c");
  SiteView member_view_ = own_status_.view;
  InstanceState state_;
  Agent agent_{environment_.create_process({"c", {1}}),
               {.sites = sites_, .site = "c", .instance = {1}},
               {},
               [this](EventLoop& loop) { return store_.create_client(loop); },
               [](MemberHealth&) {},
               [this](const InstanceState& state) { state_ = state; }};
};

// Status and membership responses use different connections, so a pause can change their order.
TEST_F(AgentTest, StatusThatIsNewerThanTheMembershipViewIsNoFork) {
  run_for(1s);
  promote_site("b");
  adopt_record("c");
  own_status_ = encode_status("c");
  run_for(1s);
  member_view_ = own_status_.view;
  run_for(1s);
  EXPECT_EQ(state_.epoch_id, record_.get_epoch_id());
  EXPECT_EQ(state_.abandoned_fork_count, 0);
}

TEST_F(AgentTest, StatusThatIsOlderThanTheMembershipViewIsNoFork) {
  run_for(1s);
  promote_site("b");
  adopt_record("c");
  member_view_ = encode_status("c").view;
  run_for(1s);
  EXPECT_EQ(state_.epoch_id, record_.get_epoch_id());
  EXPECT_EQ(state_.abandoned_fork_count, 0);
}

TEST_F(AgentTest, OtherEpochWithTheSameNumberIsAFork) {
  run_for(1s);
  ++record_.history.back().promotion.id;
  adopt_record("c");
  own_status_ = encode_status("c");
  member_view_ = own_status_.view;
  run_for(1s);
  EXPECT_EQ(state_.abandoned_fork_count, 1);
}

TEST_F(AgentTest, NewerRecordThatArrivesBeforeTheOwnOneIsNoFork) {
  promote_site("b");
  Network& network = environment_.get_network();
  const Host instance{"c", {1}};
  network.cut_link({"c"}, instance);
  run_for(1s);
  network.cut_link({"b"}, instance);
  run_for(2s);
  network.heal_link({"c"}, instance);
  run_for(3s);
  ASSERT_TRUE(state_.view);
  EXPECT_THAT(fetch_failure(), testing::Not(testing::ContainsRegex("forked|no response")));
}

}  // namespace
}  // namespace redoguard
