#include "common/runtime/rpc.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

struct NumberNotification {
  static constexpr uint16_t kType = 900;
  uint64_t number = 0;
};

struct TruncatedNotification {
  static constexpr uint16_t kType = NumberNotification::kType;
  uint8_t number = 0;
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server_.handle_notification<NumberNotification>([this](NumberNotification, PeerId peer) {
      ++delivery_count_;
      server_.send_notification(peer, TruncatedNotification{});
      server_.send_notification(peer, NumberNotification{});
    });
    client_.handle_notification<NumberNotification>([this](NumberNotification) { ++delivery_count_; });
    server_.handle_close([this](PeerId) { ++close_count_; });
    client_.handle_close([this] { ++close_count_; });
  }

  Environment environment_{1};
  RpcServer server_{environment_.create_process({"a"}).create_loop("server"), Service::kStorage};
  RpcClient client_{environment_.create_process({"a", {1}}).create_loop("client"), {"a"}};
  int delivery_count_ = 0;
  int close_count_ = 0;
};

TEST_F(RpcTest, ServerClosesTheConnectionAtAnUndecodableNotification) {
  client_.send_notification(TruncatedNotification{});
  client_.send_notification(NumberNotification{});
  environment_.get_scheduler().run_for(1s);
  EXPECT_EQ(delivery_count_, 0);
  EXPECT_EQ(close_count_, 2);
}

TEST_F(RpcTest, ClientClosesTheConnectionAtAnUndecodableNotification) {
  client_.send_notification(NumberNotification{});
  environment_.get_scheduler().run_for(1s);
  EXPECT_EQ(delivery_count_, 1);
  EXPECT_EQ(close_count_, 2);
}

}  // namespace
}  // namespace redoguard
