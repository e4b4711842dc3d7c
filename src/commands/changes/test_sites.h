#pragma once

#include <gmock/gmock.h>

#include "cluster/storage/storage_service.h"
#include "commands/changes/redo_reader.h"
#include "common/protocol/applier_messages.h"
#include "common/protocol/snapshot_hold_messages.h"
#include "platform/disk/uring_disk.h"
#include "platform/io/test_cluster.h"

namespace redoguard {

inline constexpr DatabaseId kDatabaseId{5};
inline constexpr StreamIndex kSiteStreamCount = 2;
inline constexpr uint64_t kPageCount = 10000;

// A real storage service, and an applier that serves `digests` as of any SCN from `oldest_scn`. Its first
// status has at most `initial_scn`.
struct SiteProcesses {
  SiteProcesses(const Config& config, const std::string& site, std::map<PageId, PageDigest> changed_digests,
                Scn published_scn, Scn oldest_scn, Scn initial_scn,
                const std::function<void()>& on_digest_request)
      : storage_runtime(IoRuntime::create_for_process(config, {site}).value()),
        disk(open_uring_disk(config.credentials.directory.parent_path() / site).value()),
        storage(*storage_runtime, *disk,
                [] {
                  StorageSettings settings = StorageSettings::make_small();
                  settings.eviction_timeout = 1h;
                  return settings;
                }()),
        applier_runtime(IoRuntime::create_for_process(config, {site, {1}}).value()),
        applier(applier_runtime->create_loop("applier"), Service::kApplier) {
    applier.handle_request<GetApplierStatus>([=, this](GetApplierStatus, auto responder) {
      const Scn scn =
          std::exchange(has_sent_status, true) ? published_scn : std::min(published_scn, initial_scn);
      applier.send_response(responder, ApplierStatus{{.published_scn = scn}});
    });
    applier.handle_request<GetPageDigests>([=, this](GetPageDigests request, auto responder) {
      if (on_digest_request) on_digest_request();
      if (request.scn < oldest_scn && request.ranges.front().start != PageId{}) {
        return applier.send_response(responder, make_error(ErrorCode::kSnapshotTooOld, "expired"));
      }
      PageDigests response{{}, {kPageCount}};
      for (const PageRange& range : request.ranges) {
        for (PageId page_id = range.start; page_id < range.end; ++page_id.value) {
          const PageDigest digest = page_id.value < kPageCount ? PageDigest{request.scn, 7} : PageDigest{};
          response.digests.push_back(changed_digests.contains(page_id) ? changed_digests.at(page_id)
                                                                       : digest);
        }
      }
      applier.send_response(responder, response);
    });
    applier.handle_request<GetPagesAsOf>([this](const GetPagesAsOf& request, auto responder) {
      const size_t page_count = request.pages.size();
      applier.send_response(responder, DescribedVersions{std::vector<VersionDescription>(page_count),
                                                         SharedBytes(Bytes(page_count * kPageSize, '\0'))});
    });
    const auto acknowledge_request = [this](auto /*request*/, auto responder) {
      applier.send_response(responder, EmptyResponse{});
    };
    applier.handle_request<HoldSnapshot>(acknowledge_request);
    applier.handle_request<ReleaseSnapshot>(acknowledge_request);
    storage_runtime->start_threads();
    applier_runtime->start_threads();
  }
  ~SiteProcesses() {
    storage_runtime->stop_threads();
    applier_runtime->stop_threads();
  }

  std::unique_ptr<IoRuntime> storage_runtime;
  std::unique_ptr<Disk> disk;
  StorageService storage;
  std::unique_ptr<IoRuntime> applier_runtime;
  RpcServer applier;
  bool has_sent_status = false;
};

class SiteTest : public testing::Test {
 protected:
  SiteTest() {
    config.sites.push_back(
        {"b", {"127.0.0.1", cluster.reserve_port()}, {{"127.0.0.1", cluster.reserve_port()}}});
    client = BlockingClient::create_client(config).value();
  }

  template <typename Request>
  auto send_request(const std::string& site, const Request& request) {
    return client->send_request({site}, request, kToolRequestTimeout);
  }
  SiteView start_site(const std::string& site, std::map<PageId, PageDigest> changed_digests = {},
                      Scn published_scn = {10}, Scn oldest_scn = {}, Scn initial_scn = {10}) {
    sites.emplace_back(config, site, std::move(changed_digests), published_scn, oldest_scn, initial_scn,
                       on_digest_request);
    const auto deadline = std::chrono::steady_clock::now() + kToolRequestTimeout;
    while (!send_request(site, GetStorageStatus{}) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(5ms);
    }
    SiteRecord record{.role = SiteRole::kStandby, .configuration = {1, kDatabaseId, kSiteStreamCount, {1}}};
    record.configuration.cuts = cuts;
    record.configuration.epoch.value += cuts.size();
    EXPECT_TRUE(send_request(site, UpdateSiteRecord{record}));
    return send_request(site, JoinSite{{1}}).value().view;
  }

  TestCluster cluster;
  Config& config = cluster.get_config();
  std::deque<SiteProcesses> sites;
  std::unique_ptr<BlockingClient> client;
  std::stringstream output;
  std::vector<EpochCut> cuts;
  std::function<void()> on_digest_request;  // Of the sites that start later, on their threads.
};

}  // namespace redoguard
