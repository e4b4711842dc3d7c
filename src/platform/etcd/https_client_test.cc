#include "platform/etcd/https_client.h"

#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <future>

namespace {

std::atomic<bool> is_name_server_silent = true;

}  // namespace

// Replaces the C library's resolver in this test program, so that no request leaves the machine.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* /*host*/, const char* /*service*/, const addrinfo* /*hints*/,
                           addrinfo** /*results*/) {
  is_name_server_silent.wait(true);
  return EAI_AGAIN;
}

namespace redoguard {
namespace {

TEST(HttpsClientTest, TimesOutWhileNameResolutionHangs) {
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

}  // namespace
}  // namespace redoguard
