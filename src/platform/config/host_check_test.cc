#include "platform/config/host_check.h"

#include <gmock/gmock.h>

namespace redoguard {
namespace {

// No test sends a packet: the hosts are literal addresses or in the hosts file.
Result<> check_hosts(const std::string& storage_host, const std::string& instance_host) {
  Config config;
  config.sites.push_back({"a", {storage_host}, {{instance_host}}});
  return check_host_names(config);
}

TEST(HostCheckTest, RefusesLoopbackNameBesideRemoteHost) {
  const Result<> result = check_hosts("localhost", "192.0.2.1");
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("host=localhost resolves to a loopback address"));
  EXPECT_FALSE(check_hosts("2001:db8::1", "localhost"));
}

TEST(HostCheckTest, AcceptsOneMachineAndLiteralAddresses) {
  EXPECT_TRUE(check_hosts("localhost", "127.0.1.1"));
  EXPECT_TRUE(check_hosts("localhost", "::1"));
  EXPECT_TRUE(check_hosts("127.0.0.1", "192.0.2.1"));
}

}  // namespace
}  // namespace redoguard
