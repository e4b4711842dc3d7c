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

struct TransferredBytes {
  SharedBytes bytes;
};

struct TransferBytes {
  static constexpr uint16_t kType = 901;
  using Response = TransferredBytes;
  static constexpr bool kIsBulk = true;
  uint64_t response_size = 0;
  SharedBytes bytes;
};

struct SmallRequest {
  static constexpr uint16_t kType = 902;
  using Response = EmptyResponse;
  bool is_ignored = false;
};

// Both directions carry 1 MiB/s, and each request has a timeout of 1 s.
class BulkRequestTest : public RpcTest {
 protected:
  BulkRequestTest() {
    server_.handle_request<TransferBytes>([this](const TransferBytes& request, auto responder) {
      server_.send_response(responder, TransferredBytes{SharedBytes(Bytes(request.response_size, 'x'))});
    });
    server_.handle_request<SmallRequest>([this](SmallRequest request, auto responder) {
      if (!request.is_ignored) server_.send_response(responder, EmptyResponse{});
    });
    Network& network = environment_.get_network();
    network.get_link({"a"}, {"a", {1}}).bottleneck = std::make_shared<Bottleneck>(Bottleneck{kMebibyte});
    network.get_link({"a", {1}}, {"a"}).bottleneck = std::make_shared<Bottleneck>(Bottleneck{kMebibyte});
  }

  template <typename Request>
  void send_request(const Request& request) {
    client_.send_request(request, 1s, [this](const auto& response) { delivery_count_ += response ? 1 : 0; });
  }
  void run_for(Duration duration) { environment_.get_scheduler().run_for(duration); }
};

TEST_F(BulkRequestTest, SmallRequestWaitsBehindALargeResponse) {
  send_request(TransferBytes{8 * kMebibyte});
  send_request(SmallRequest{});
  run_for(10s);
  EXPECT_EQ(delivery_count_, 2);
}

TEST_F(BulkRequestTest, PipelinedReadsWaitForEachOther) {
  for (int index = 0; index < 100; ++index) send_request(TransferBytes{60 * kKibibyte});
  run_for(10s);
  EXPECT_EQ(delivery_count_, 100);
}

TEST_F(BulkRequestTest, PipelinedWritesWaitForEachOther) {
  for (int index = 0; index < 32; ++index)
    send_request(TransferBytes{0, SharedBytes(Bytes(kMebibyte / 4, 'x'))});
  run_for(10s);
  EXPECT_EQ(delivery_count_, 32);
}

TEST_F(BulkRequestTest, CutLinkEndsATransferWithinTwoTimeouts) {
  send_request(TransferBytes{8 * kMebibyte});
  run_for(3100ms);
  EXPECT_TRUE(client_.has_connection());
  environment_.get_network().cut_link({"a"}, {"a", {1}});
  run_for(2s);
  EXPECT_FALSE(client_.has_connection());
}

TEST_F(BulkRequestTest, LaterTransfersDoNotHideAnUnansweredRequest) {
  send_request(SmallRequest{.is_ignored = true});
  for (int index = 0; index < 21; ++index) {
    send_request(TransferBytes{kKibibyte});
    run_for(100ms);
  }
  EXPECT_GT(close_count_, 0);
}

}  // namespace
}  // namespace redoguard
