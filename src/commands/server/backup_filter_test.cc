#include "commands/server/backup_filter.h"

#include <gtest/gtest.h>

#include "cluster/control/messages.h"
#include "commands/admin/process_control.h"
#include "common/protocol/checkpoint_messages.h"
#include "common/protocol/hold_client.h"
#include "platform/io/test_cluster.h"

namespace redoguard {
namespace {

template <typename Request>
bool is_permitted(const Request& request) {
  return is_backup_request({Request::kType, 1, encode_value(request, get_active_version())});
}

TEST(BackupFilterTest, PermitsReadsAndRefusesChanges) {
  EXPECT_TRUE(is_permitted(GetStorageStatus{}));
  EXPECT_TRUE(is_permitted(SourceRead<ReadPages>{}));
  EXPECT_FALSE(is_permitted(StartFailover{}));
  EXPECT_FALSE(is_permitted(UpdateSiteRecord{}));
  EXPECT_FALSE(is_permitted(BeginCopy{}));
  EXPECT_FALSE(is_permitted(WritePages{}));
  EXPECT_FALSE(is_permitted(JoinSite{}));
  EXPECT_FALSE(is_permitted(StopProcess{}));
}

TEST(BackupFilterTest, ProtectsTheHoldsOfTheSites) {
  EXPECT_TRUE(is_permitted(StoreHold{make_backup_hold({.backup_id = 7}, {}, {})}));
  EXPECT_TRUE(is_permitted(ReleaseHold{make_backup_hold_owner(7)}));
  EXPECT_FALSE(is_permitted(StoreHold{{make_backup_hold_owner(7), HoldPriority::kShipping}}));
  EXPECT_FALSE(is_permitted(ReleaseHold{kVoidExportHoldOwner}));
  for (const char* owner : kSiteHoldOwners) {
    EXPECT_FALSE(is_permitted(StoreHold{{owner}})) << owner;
    EXPECT_FALSE(is_permitted(ReleaseHold{owner})) << owner;
  }
}

TEST(BackupFilterTest, ProtectsTheHoldsOfSeedsAndExports) {
  for (const char* owner : {"copy/0000000000000007", "redo-reader/0000000000000007"}) {
    EXPECT_FALSE(is_permitted(StoreHold{{owner}})) << owner;
    EXPECT_FALSE(is_permitted(ReleaseHold{owner})) << owner;
  }
  EXPECT_TRUE(is_permitted(StoreHold{{"verify/0000000000000007"}}));
  EXPECT_FALSE(is_permitted(ReleaseHold{"verify/0000000000000007"}));
}

TEST(BackupFilterTest, ProtectsTheHoldsOfVerifyAndRejoin) {
  for (const std::string_view name : {kVerificationReaderName, kRewindReaderName})
    EXPECT_FALSE(is_permitted(StoreHold{{fmt::format("{}/0000000000000007", name)}})) << name;
}

TEST(BackupFilterTest, ServerAppliesTheFilterOnlyToTheBackupCredentials) {
  TestCluster cluster;
  Config& config = cluster.get_config();
  config.tls_on_loopback = true;
  Config backup_config = config;
  backup_config.credentials = make_credential_files(config.credentials.directory / "backup");
  ASSERT_TRUE(create_backup_credentials(config.credentials, backup_config.credentials.directory));
  const auto runtime = IoRuntime::create_for_process(config, {"a"}).value();
  runtime->set_backup_filter(is_backup_request);
  RpcServer server(runtime->create_loop("storage"), Service::kStorage);
  server.handle_request<ReleaseHold>(
      [&](const ReleaseHold&, auto responder) { server.send_response(responder, EmptyResponse{}); });
  runtime->start_threads();

  const auto backup = BlockingClient::create_client(backup_config).value();
  const auto refusal = backup->send_request({"a"}, ReleaseHold{kStandbyHoldOwner}, 60s);
  EXPECT_EQ(refusal ? "" : refusal.error().message,
            "the backup credentials do not permit this request: type=161");
  EXPECT_TRUE(backup->send_request({"a"}, ReleaseHold{make_backup_hold_owner(7)}, 60s));
  EXPECT_TRUE(BlockingClient::create_client(config).value()->send_request(
      {"a"}, ReleaseHold{kStandbyHoldOwner}, 60s));
  runtime->stop_threads();
}

}  // namespace
}  // namespace redoguard
