#include "commands/etcd_launcher/launcher_server.h"

#include <gtest/gtest.h>
#include <httplib.h>

#include "commands/etcd_launcher/member_client.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

TEST(EtcdLauncherServerTest, DelaysOnlyRaftStreams) {
  TestCluster cluster;
  const CredentialFiles& credentials = cluster.get_config().credentials;
  const uint16_t port = cluster.reserve_port();
  EtcdLauncherServer server(credentials, {.peers = {{"a"}, {"b"}}}, 1h);
  ASSERT_TRUE(server.start_listening({"127.0.0.1", port}));
  httplib::SSLClient client("127.0.0.1", port, credentials.certificate, credentials.key);
  client.set_ca_cert_path(credentials.authority_certificate.c_str());

  client.set_read_timeout(100ms);
  for (int index = 0; index < 16; ++index) EXPECT_FALSE(client.Get("/raft/stream/message/1"));
  // The server closes the connection of a client that stalls for kEtcdMemberRequestTimeout.
  client.set_read_timeout(10s);
  const auto get_status = [](const auto& send_request) {
    for (int attempt = 0; attempt < 10; ++attempt) {
      if (const httplib::Result response = send_request()) return response->status;
    }
    return 0;
  };
  EXPECT_EQ(get_status([&] { return client.Get(kLastEntryPath); }), 200);
  EXPECT_EQ(get_status([&] { return client.Post("/raft", "heartbeat", "application/protobuf"); }), 404);
}

}  // namespace
}  // namespace redoguard

// libcpp-httplib is not instrumented, so ThreadSanitizer does not see the guard of the static set of methods
// in Server::parse_request_line. Naming a frame of the worker threads would also hide races of the handlers.
// NOLINTNEXTLINE
extern "C" const char* __tsan_default_suppressions() { return "race_top:memcmp"; }
