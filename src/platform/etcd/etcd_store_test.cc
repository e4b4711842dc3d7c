#include "platform/etcd/etcd_store.h"

#include <gtest/gtest.h>

#include <asio/read.hpp>
#include <asio/read_until.hpp>
#include <asio/ssl.hpp>
#include <asio/write.hpp>
#include <atomic>
#include <list>

#include "platform/io/io_runtime.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

// A client at site a, and mock members a and c that follow the unreachable member b and answer no
// transaction. The mocks run on the test's thread.
class EtcdStoreTest : public testing::Test {
 protected:
  struct HttpConnection {
    std::string member;
    asio::ssl::stream<TcpSocket> stream;
    std::string request;
  };

  EtcdStoreTest() {
    Config& config = cluster_.get_config();
    tls_context_.use_certificate_chain_file(config.credentials.certificate);
    tls_context_.use_private_key_file(config.credentials.key, asio::ssl::context::pem);
    for (const std::string name : {"a", "b", "c"}) {
      const uint16_t port = cluster_.reserve_port();
      config.etcd_members.push_back({name, "127.0.0.1", "127.0.0.1", port, port});
      const asio::ip::tcp::endpoint endpoint(asio::ip::address_v4::loopback(), port);
      if (name != "b") accept_connection(acceptors_.emplace_back(context_, endpoint), name);
    }
    store_ = make_etcd_store_factory(config, {"a", InstanceId{1}})(loop_);
    runtime_->start_threads();
  }
  ~EtcdStoreTest() override { runtime_->stop_threads(); }

  void accept_connection(TcpAcceptor& acceptor, const std::string& member) {
    acceptor.async_accept(context_, [this, &acceptor, member](std::error_code error, TcpSocket socket) {
      if (error) return;
      connections_.push_back({member, {std::move(socket), tls_context_}});
      HttpConnection& connection = connections_.back();
      connection.stream.async_handshake(asio::ssl::stream_base::server,
                                        [this, &connection](std::error_code handshake_error) {
                                          if (!handshake_error) read_request(connection);
                                        });
      accept_connection(acceptor, member);
    });
  }

  void read_request(HttpConnection& connection) {
    connection.request.clear();
    const std::function<void(std::error_code, size_t)> handle_body = [this, &connection](
                                                                         std::error_code error, size_t) {
      if (!error) handle_request(connection);
    };
    const auto read_body = [&connection, handle_body](std::error_code error, size_t header_size) {
      if (error) return;
      constexpr std::string_view kSizeHeader = "Content-Length: ";
      std::string& request = connection.request;
      const size_t body_size = std::stoul(request.substr(request.find(kSizeHeader) + kSizeHeader.size()));
      asio::async_read(connection.stream, asio::dynamic_buffer(request),
                       asio::transfer_exactly(header_size + body_size - request.size()), handle_body);
    };
    asio::async_read_until(connection.stream, asio::dynamic_buffer(connection.request), "\r\n\r\n",
                           read_body);
  }

  void handle_request(HttpConnection& connection) {
    const std::string& request = connection.request;
    if (request.starts_with("POST /v3/maintenance/status")) {
      if (!std::exchange(holds_next_status_, false)) return send_status(connection);
      held_connection_ = &connection;
    } else if (request.starts_with("POST /v3/maintenance/transfer")) {
      ++transfer_count_;
      send_status(connection);
    } else if (request.starts_with("POST /raft")) {
      election_terms_[connection.member] = static_cast<uint8_t>(request.back());
      if (!ignores_elections_) has_leader_ = false;
      send_status(connection);
    }
  }

  void send_status(HttpConnection& connection) {
    const std::string body =
        fmt::format(R"({{"header":{{"cluster_id":"9","member_id":"{}"}},"raftTerm":"5"{}}})",
                    connection.member == "a" ? 1 : 3, has_leader_ ? R"(,"leader":"2")" : "");
    const std::string response =
        fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
    std::error_code error;
    asio::write(connection.stream, asio::buffer(response), error);
    if (!error) read_request(connection);
  }

  void prefer_leader_site(const std::string& site) {
    loop_.post_task([this, site] { store_->prefer_leader_site(site, [this] { ++finished_count_; }); });
  }

  bool run_until(const std::function<bool()>& is_finished, Duration timeout = 60s) {
    const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
    while (!is_finished() && std::chrono::steady_clock::now() < deadline) context_.run_one_for(1ms);
    return is_finished();
  }

  TestCluster cluster_;
  asio::io_context context_;
  asio::ssl::context tls_context_{asio::ssl::context::tls_server};
  std::list<TcpAcceptor> acceptors_;
  std::list<HttpConnection> connections_;
  bool has_leader_ = true;
  bool holds_next_status_ = false;
  HttpConnection* held_connection_ = nullptr;
  bool ignores_elections_ = false;
  int transfer_count_ = 0;
  std::map<std::string, int> election_terms_;  // By member.
  std::atomic<int> finished_count_ = 0;
  std::unique_ptr<IoRuntime> runtime_ = IoRuntime::create_for_client(cluster_.get_config()).value();
  EventLoop& loop_ = runtime_->create_loop("agent");
  std::unique_ptr<ConfigurationStore> store_;
};

TEST_F(EtcdStoreTest, TargetRepeatsTheElectionThatTheNearestMemberHasLost) {
  // The coordinator also repeats its call, because a probe can time out on a busy machine.
  for (int attempt = 0; attempt < 30 && !election_terms_.contains("c"); ++attempt) {
    has_leader_ = true;
    prefer_leader_site("c");
    run_until([&] { return election_terms_.contains("c"); }, 2s);
  }
  EXPECT_EQ(election_terms_, (std::map<std::string, int>{{"a", 5}, {"c", 6}}));
}

// The coordinator's next call can be 3 s later. The mocks report term 5 throughout.
TEST_F(EtcdStoreTest, IgnoredElectionRequestIsRepeated) {
  ignores_elections_ = true;
  // A probe can time out on a busy machine, but no call of its own would request a later term.
  for (int attempt = 0; attempt < 30 && election_terms_["c"] != 7; ++attempt) {
    prefer_leader_site("c");
    run_until([&] { return election_terms_["c"] == 7; }, 2s);
  }
  EXPECT_EQ(election_terms_["c"], 7);
}

TEST_F(EtcdStoreTest, LateStatusOfAFormerTargetMovesNoLeader) {
  holds_next_status_ = true;
  prefer_leader_site("c");
  ASSERT_TRUE(run_until([&] { return held_connection_ != nullptr || finished_count_ == 1; }));
  prefer_leader_site("b");
  ASSERT_TRUE(run_until([&] { return finished_count_ >= 1; }));
  // On a busy machine, the handshake can time out.
  if (held_connection_ != nullptr) send_status(*held_connection_);
  ASSERT_TRUE(run_until([&] { return finished_count_ == 2; }));
  EXPECT_EQ(transfer_count_, 0);
}

}  // namespace
}  // namespace redoguard
