#include "platform/config/host_addresses.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

namespace {

std::mutex lookup_mutex;
std::condition_variable lookup_condition;
std::map<std::string, int> lookup_counts;

}  // namespace

// Replaces the C library's resolver in this test program. The first lookup of each name in .test fails, and
// later ones return the loopback address.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** results) {
  if (host != nullptr && std::string_view(host).ends_with(".test")) {
    const std::lock_guard lock(lookup_mutex);
    lookup_condition.notify_all();
    if (++lookup_counts[host] == 1) return EAI_AGAIN;
    host = "127.0.0.1";
  }
  const auto resolve_name = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  return resolve_name(host, service, hints, results);
}

namespace redoguard {
namespace {

TEST(HostAddressesTest, RepeatsAFailedFirstLookupWithoutAFurtherCall) {
  // The cache outlives a repetition of this test.
  static int run_count = 0;
  const std::string host = fmt::format("host-{}.test", ++run_count);
  EXPECT_FALSE(poll_host_addresses(host).has_value());
  std::unique_lock lock(lookup_mutex);
  ASSERT_TRUE(lookup_condition.wait_for(lock, 60s, [&] { return lookup_counts[host] == 2; }));
  lock.unlock();
  std::optional<Result<HostAddresses>> addresses;
  while (!(addresses = poll_host_addresses(host, 1h))) std::this_thread::yield();
  EXPECT_EQ(addresses->value(), HostAddresses{"127.0.0.1"});
}

}  // namespace
}  // namespace redoguard
