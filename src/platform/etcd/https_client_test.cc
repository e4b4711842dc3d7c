#include "platform/etcd/https_client.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "platform/config/host_addresses.h"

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
  pollfd listener{.fd = socket(AF_INET, SOCK_STREAM, 0), .events = POLLIN};
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t address_size = sizeof(address);
  ASSERT_EQ(bind(listener.fd, reinterpret_cast<sockaddr*>(&address), address_size), 0);
  ASSERT_EQ(listen(listener.fd, 1), 0);
  ASSERT_EQ(getsockname(listener.fd, reinterpret_cast<sockaddr*>(&address), &address_size), 0);
  is_name_server_silent = false;
  while (!poll_host_addresses("member.test")) std::this_thread::yield();

  is_name_server_silent = true;
  HttpsClient client({});
  client.post_json(fmt::format("https://member.test:{}/", ntohs(address.sin_port)), "{}", 60s,
                   [](const Result<std::string>&) {});
  EXPECT_EQ(poll(&listener, 1, 30'000), 1);
  is_name_server_silent = false;
  is_name_server_silent.notify_all();
  close(listener.fd);
}

}  // namespace
}  // namespace redoguard
