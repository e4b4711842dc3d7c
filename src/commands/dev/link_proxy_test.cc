#include "commands/dev/link_proxy.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <asio/read.hpp>
#include <asio/write.hpp>

#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

using Clock = std::chrono::steady_clock;

TEST(LinkTableTest, TheLastMatchingRuleApplies) {
  LinkTable table{.defaults = {{"a", "b", true, {.delay = 1ms}}}};
  table.add_override({"a.4", "b", true, {.delay = 150ms}});
  EXPECT_EQ(table.get_condition("a.4", "b.storage").delay, 150ms);
  EXPECT_EQ(table.get_condition("a.3", "b.storage").delay, 1ms);
  EXPECT_EQ(table.get_condition("ab.4", "b.storage").delay, 0ms);
  table.add_override({"a", "b", false, {.is_cut = true}});
  EXPECT_EQ(table.overrides.size(), 1);
  table.add_override({"a.4", "b"});
  EXPECT_TRUE(table.get_condition("a.3", "b.1").is_cut);
  EXPECT_FALSE(table.get_condition("a.4", "b.1").is_cut);
  EXPECT_EQ(table.get_condition("a.4", "b.1").delay, 1ms);
  EXPECT_FALSE(table.get_condition("b.1", "a.3").is_cut);
}

class LinkProxyTest : public testing::Test {
 protected:
  LinkProxyTest() {
    const Endpoint listen_endpoint{"127.0.0.1", cluster_.reserve_port()};
    const ProxyRoute route{
        listen_endpoint, {"127.0.0.1", acceptor_.local_endpoint().port()}, "b.1", [](const auto&) {
          return "a.1";
        }};
    proxy_ = LinkProxy::start_proxy({route}, {}, 2).value();
    client_.connect({asio::ip::address_v4::loopback(), listen_endpoint.port});
  }

  void accept_connection() {
    write_text(client_, "x");
    acceptor_.accept(server_);
    ASSERT_EQ(read_text(server_, 1), "x");
  }
  void set_forward_condition(LinkCondition condition) {
    proxy_->update_links({.overrides = {{"a", "b", true, condition}}});
  }
  static void write_text(TcpSocket& socket, const std::string& text) {
    asio::write(socket, asio::buffer(text));
  }
  // Shorter than `size` if the stream ends.
  static std::string read_text(TcpSocket& socket, size_t size) {
    std::string text(size, '\0');
    std::error_code error;
    text.resize(asio::read(socket, asio::buffer(text), error));
    return text;
  }
  static bool stays_silent(TcpSocket& socket) {
    pollfd descriptor{socket.native_handle(), POLLIN};
    return ::poll(&descriptor, 1, 100) == 0;
  }

  TestCluster cluster_;
  asio::io_context context_;
  TcpAcceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  TcpSocket client_{context_};
  TcpSocket server_{context_};
  std::unique_ptr<LinkProxy> proxy_;
};

TEST_F(LinkProxyTest, KeepsTheOrderOfAStreamLargerThanItsBuffer) {
  accept_connection();
  set_forward_condition({.delay = 50ms});
  std::string text(80 * kMebibyte, '\0');
  for (size_t index = 0; index < text.size(); index += 97) text[index] = static_cast<char>(index % 251);
  const std::jthread writer([&] {
    write_text(client_, text);
    client_.close();
  });
  EXPECT_TRUE(read_text(server_, text.size() + 1) == text);
}

TEST_F(LinkProxyTest, NeverDeliversEarlierThanTheDelayOrTheBandwidthAllows) {
  accept_connection();
  set_forward_condition({.delay = 30ms});
  const auto start_time = Clock::now();
  write_text(client_, "delayed");
  EXPECT_EQ(read_text(server_, 7), "delayed");
  EXPECT_GE(Clock::now() - start_time, 30ms);
  set_forward_condition({.bandwidth = 500000});
  write_text(client_, std::string(50000, 'x'));
  EXPECT_EQ(read_text(server_, 50000).size(), 50000);
  EXPECT_GE(Clock::now() - start_time, 129ms);
}

TEST_F(LinkProxyTest, AppliesANewDelayToWaitingBytes) {
  accept_connection();
  set_forward_condition({.delay = 24h});
  write_text(client_, "late");
  EXPECT_TRUE(stays_silent(server_));
  set_forward_condition({});
  EXPECT_EQ(read_text(server_, 4), "late");
}

TEST_F(LinkProxyTest, AOneWayCutHoldsBytesAndTheEndOfTheStream) {
  accept_connection();
  set_forward_condition({.is_cut = true});
  write_text(client_, "held");
  write_text(server_, "passes");
  EXPECT_EQ(read_text(client_, 6), "passes");
  client_.close();
  EXPECT_TRUE(stays_silent(server_));
  set_forward_condition({});
  EXPECT_EQ(read_text(server_, 5), "held");
}

TEST_F(LinkProxyTest, ReportsADeadTargetOnlyWhenTheLinkIsUp) {
  acceptor_.close();
  set_forward_condition({.is_cut = true});
  write_text(client_, "x");
  EXPECT_TRUE(stays_silent(client_));
  set_forward_condition({});
  EXPECT_EQ(read_text(client_, 1), "");
}

}  // namespace
}  // namespace redoguard
