#include "platform/etcd/https_client.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "platform/config/host_addresses.h"
#include "platform/io/test_cluster.h"

namespace {

std::atomic<bool> is_name_server_silent = true;

}  // namespace

// Replaces the C library's resolver in this test program, so that no request leaves the machine.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* /*host*/, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  if (!is_name_server_silent) {
    const auto resolve_name = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
    return resolve_name("127.0.0.1", service, hints, results);
  }
  is_name_server_silent.wait(true);
  return EAI_AGAIN;
}

namespace redoguard {
namespace {

// Completes TCP handshakes, and sends nothing.
class SilentServer {
 public:
  SilentServer() {
    socklen_t address_size = sizeof(address_);
    EXPECT_EQ(bind(listener_, reinterpret_cast<sockaddr*>(&address_), address_size), 0);
    EXPECT_EQ(listen(listener_, SOMAXCONN), 0);
    EXPECT_EQ(getsockname(listener_, reinterpret_cast<sockaddr*>(&address_), &address_size), 0);
  }
  ~SilentServer() { close(listener_); }
  SilentServer(const SilentServer&) = delete;
  SilentServer& operator=(const SilentServer&) = delete;

  [[nodiscard]] uint16_t get_port() const { return ntohs(address_.sin_port); }
  [[nodiscard]] int accept_connection() const { return accept(listener_, nullptr, nullptr); }
  [[nodiscard]] bool wait_for_connection(Duration timeout) const {
    pollfd request{.fd = listener_, .events = POLLIN};
    return poll(&request, 1, static_cast<int>(timeout / 1ms)) == 1;
  }

 private:
  int listener_ = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address_{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

TEST(HttpsClientTest, TimesOutWhileNameResolutionHangs) {
  is_name_server_silent = true;
  std::promise<Result<std::string>> promise;
  std::future<Result<std::string>> response = promise.get_future();
  HttpsClient client({});
  client.post_json("https://member.invalid/v3/kv/txn", "{}", 50ms,
                   [&](Result<std::string> body) { promise.set_value(std::move(body)); });
  const std::future_status status = response.wait_for(60s);
  is_name_server_silent = false;
  is_name_server_silent.notify_all();
  ASSERT_EQ(status, std::future_status::ready);
  EXPECT_EQ(response.get().error().code, ErrorCode::kTimeout);
}

TEST(HttpsClientTest, ConnectsToTheLastAddressWhileNameResolutionHangs) {
  const SilentServer server;
  is_name_server_silent = false;
  while (!poll_host_addresses("member.test")) std::this_thread::yield();

  is_name_server_silent = true;
  HttpsClient client({});
  client.post_json(fmt::format("https://member.test:{}/", server.get_port()), "{}", 60s,
                   [](const Result<std::string>&) {});
  EXPECT_TRUE(server.wait_for_connection(30s));
  is_name_server_silent = false;
  is_name_server_silent.notify_all();
}

TEST(HttpsClientTest, RequestsWaitForThePendingHandshakeUntilTheirTimeout) {
  constexpr int kRequestCount = 8;
  is_name_server_silent = false;
  const SilentServer server;
  TestCluster cluster;
  std::array<std::promise<Result<std::string>>, kRequestCount> promises;
  HttpsClient client(cluster.get_config().credentials);
  const std::string url = fmt::format("https://127.0.0.1:{}/", server.get_port());
  client.post_json(url, "{}", 1h, [](const Result<std::string>&) {});
  ASSERT_TRUE(server.wait_for_connection(60s));
  const int connection = server.accept_connection();

  for (auto& promise : promises)
    client.post_json(url, "{}", 200ms, [&](Result<std::string> body) { promise.set_value(std::move(body)); });
  for (auto& promise : promises) EXPECT_EQ(promise.get_future().get().error().code, ErrorCode::kTimeout);
  EXPECT_FALSE(server.wait_for_connection(0s));
  close(connection);
}

}  // namespace
}  // namespace redoguard
