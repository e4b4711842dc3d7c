#include "platform/io/handshake.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <asio/post.hpp>
#include <asio/read.hpp>
#include <list>

#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

// Both ends of each handshake run on one context.
class HandshakePriorityTest : public testing::Test {
 protected:
  HandshakePriorityTest() {
    cluster_.get_config().tls_on_loopback = true;
    authenticator_ = Authenticator::load_credentials(cluster_.get_config()).value();
  }

  // Returns when the first TLS step of one end is an idle task.
  void start_handshake(Service service) {
    const size_t task_count = idle_tasks_.size();
    SocketStream& client = clients_.emplace_back(TcpSocket(context_, asio::ip::tcp::v4()));
    client.socket.connect(acceptor_.local_endpoint());
    SocketStream& server = servers_.emplace_back(acceptor_.accept());
    authenticator_->authenticate_to_server(client, make_hello({"a", {1}}, service), idle_tasks_,
                                           [](const Result<>&) {});
    Hello hello;
    asio::read(server.socket, asio::buffer(&hello, sizeof(hello)));
    authenticator_->authenticate_client(server, hello, idle_tasks_, [this, service](const Result<>& result) {
      (result ? authenticated_services_ : failed_services_).push_back(service);
    });
    run_handlers_until([&] { return idle_tasks_.size() > task_count; });
  }

  void run_handlers_until(const std::function<bool()>& predicate) {
    while (!predicate()) ASSERT_EQ(context_.run_one_for(60s), 1);
  }

  void run_idle_task() {
    ASSERT_FALSE(idle_tasks_.empty());
    const std::function<void()> task = std::move(idle_tasks_.front());
    idle_tasks_.pop_front();
    task();
  }

  TestCluster cluster_;
  std::unique_ptr<Authenticator> authenticator_;
  asio::io_context context_;
  TcpAcceptor acceptor_{context_, {asio::ip::address_v4::loopback(), 0}};
  std::list<SocketStream> clients_;
  std::list<SocketStream> servers_;
  IdleTaskQueue idle_tasks_;
  std::vector<Service> authenticated_services_;
  std::vector<Service> failed_services_;
};

TEST_F(HandshakePriorityTest, RelayAndReceiverHandshakesRunLast) {
  for (const Service service : {Service::kLog, Service::kRelay, Service::kReceiver}) start_handshake(service);
  run_idle_task();
  run_handlers_until([&] { return !authenticated_services_.empty(); });
  ASSERT_THAT(authenticated_services_, ElementsAre(Service::kLog));

  std::function<void()> stop_when_complete = [&] {
    if (authenticated_services_.size() + failed_services_.size() == 3) return context_.stop();
    idle_tasks_.push_back(stop_when_complete);
  };
  idle_tasks_.push_back(stop_when_complete);
  start_context_thread(context_, "handshake", &idle_tasks_).join();
  EXPECT_THAT(authenticated_services_,
              UnorderedElementsAre(Service::kLog, Service::kRelay, Service::kReceiver));
}

TEST_F(HandshakePriorityTest, ServerCompletesTheNewestHandshakeFirst) {
  start_handshake(Service::kStorage);
  start_handshake(Service::kIngest);
  run_idle_task();
  run_handlers_until([&] { return !authenticated_services_.empty(); });
  EXPECT_THAT(authenticated_services_, ElementsAre(Service::kIngest));
  EXPECT_EQ(idle_tasks_.size(), 1);
}

TEST_F(HandshakePriorityTest, ServerSkipsAClientThatHasClosed) {
  start_handshake(Service::kStorage);
  clients_.back().socket.close();
  pollfd request{.fd = servers_.back().socket.native_handle(), .events = POLLRDHUP};
  ASSERT_EQ(::poll(&request, 1, 60'000), 1);
  run_idle_task();
  EXPECT_THAT(failed_services_, ElementsAre(Service::kStorage));
}

TEST(ContextThreadTest, RunsAllReadyHandlersBeforeEachIdleTask) {
  asio::io_context context;
  std::string order;
  const auto post_handlers = [&] {
    order += 'i';
    asio::post(context, [&] { asio::post(context, [&] { order += 'h'; }); });
  };
  IdleTaskQueue idle_tasks{post_handlers, post_handlers, [&] { context.stop(); }};
  start_context_thread(context, "test", &idle_tasks).join();
  EXPECT_EQ(order, "ihih");
}

}  // namespace
}  // namespace redoguard
