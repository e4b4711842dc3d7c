#include "cluster/storage/test_fixture.h"
#include "common/protocol/applier_messages.h"
#include "common/protocol/probe_messages.h"

namespace redoguard::storage {
namespace {

// Two sites with version 1 of pages 1 and 2, and the checkpoint SCN 1.
class PageRepairTest : public StandbyTest {
 protected:
  void SetUp() override {
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
      standby->site.settings.sites = {"a", "b"};
      standby->start_standby();
      ASSERT_TRUE(standby->site.send_request(standby->make_page_write({{1}, {2}}, 1)));
      ASSERT_TRUE(store_checkpoint(*standby, {1}, {1}));
    }
  }
  static Result<EmptyResponse> store_checkpoint(TestStandby& standby, Scn scn, Scn page_scn_limit) {
    return standby.site.send_request(
        WriteCheckpoint{standby.view.applier.token, {scn, {{}, {}}, page_scn_limit}});
  }
  static void corrupt_page(TestStandby& standby) {
    standby.site.disk.flip_bit("data-000000", kPageSize + 100);
  }
  Bytes read_for_applier() {
    return Bytes(site.send_request(ReadPages{{{1}}, view.applier.token}).value().pages.get_span());
  }
  // Its version of each page is that of the requested SCN, up to `newest_version`; 0 is a hole.
  void start_peer_applier(uint8_t newest_version) {
    EventLoop& loop = peer.site.create_instance_loop({1});
    loop.post_task([=, this, &loop] {
      applier.emplace(loop, Service::kApplier);
      applier->handle_request<GetPagesAsOf>([=, this](const GetPagesAsOf& request, auto responder) {
        Bytes pages;
        for (const auto& [page_id, scn] : request.pages)
          pages += newest_version == 0
                       ? Bytes(kPageSize, '\0')
                       : make_test_page(page_id, std::min<uint64_t>(scn.value, newest_version));
        on_applier_request();
        applier->send_response(
            responder,
            DescribedVersions{std::vector<VersionDescription>(request.pages.size()), SharedBytes(pages)});
      });
    });
  }
  // The applier receives page 1 as invalid, and skips its change at SCN 3.
  void skip_change() {
    corrupt_page(*this);
    ASSERT_TRUE(peer.site.send_request(peer.make_page_write({{1}}, 9)));
    ASSERT_NE(read_for_applier(), make_test_page({1}, 1));
    ASSERT_TRUE(site.send_request(RecordSkippedChanges{view.applier.token, {{{1}, {3}}}}));
    ASSERT_TRUE(store_checkpoint(*this, {4}, {5}));
  }
  // Stores version 1 of further pages on both sites, and corrupts them on this one.
  std::vector<PageId> create_corrupt_pages(uint64_t page_count) {
    std::vector<PageId> page_ids;
    while (page_ids.size() < page_count) {
      std::vector<PageId> batch(16);
      for (PageId& page_id : batch) page_id = page_ids.emplace_back(page_ids.size() + 3);
      for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
        WritePages write = standby->make_page_write(batch, 1);
        write.is_urgent = true;
        EXPECT_TRUE(standby->site.send_request(write));
      }
    }
    EXPECT_TRUE(store_checkpoint(*this, {2}, {2}));
    for (const PageId page_id : page_ids) {
      const uint64_t offset = page_id.value * kPageSize;
      const uint64_t file_size = site.settings.data_file_size;
      site.disk.flip_bit(fmt::format("data-{:06}", offset / file_size), offset % file_size + 100);
    }
    return page_ids;
  }
  void limit_peer_link(uint64_t bandwidth) {
    const auto bottleneck = std::make_shared<Bottleneck>(Bottleneck{bandwidth});
    for (const Host& source : {Host{"b"}, Host{"b", {1}}})
      site.environment->get_network().get_link(source, {"a"}).bottleneck = bottleneck;
  }
  bool is_corrupt() { return !site.get_status().corruptions.is_empty(); }

  TestStandby peer{TestSite(site, "b")};
  std::optional<RpcServer> applier;
  std::optional<RpcServer> own_applier;
  std::function<void()> on_applier_request = [] {};
};

TEST_F(PageRepairTest, ReadWaitsForTheSameVersionFromAnotherSite) {
  corrupt_page(*this);
  EXPECT_EQ(read_for_applier(), make_test_page({1}, 1));
  EXPECT_FALSE(is_corrupt());
  EXPECT_EQ(site.get_status().repaired_page_count, 1U);
  EXPECT_EQ(site.get_status().view.applier.token, view.applier.token);
  peer.site.crash_storage();
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
}

TEST_F(PageRepairTest, RestoresALostDataFile) {
  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  image.erase("data-000000");
  image.erase("double-write");
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  EXPECT_EQ(read_page({2}), make_test_page({2}, 1));
}

TEST_F(PageRepairTest, RepairsOnceTheOtherSiteReturns) {
  peer.site.crash_storage();
  corrupt_page(*this);
  EXPECT_NE(read_page({1}), make_test_page({1}, 1));
  EXPECT_TRUE(is_corrupt());
  ASSERT_TRUE(peer.site.start_storage());
  site.scheduler.run_for(2s);
  EXPECT_FALSE(is_corrupt());
  EXPECT_EQ(site.get_status().view.applier.token, view.applier.token);
}

TEST_F(PageRepairTest, RepairsManyPagesOverASlowLinkWithoutReportingAStalledDisk) {
  const std::vector<PageId> page_ids = create_corrupt_pages(1024);
  peer.site.crash_storage();
  ASSERT_TRUE(site.send_request(ReadPages{page_ids}));
  limit_peer_link(kMebibyte);
  ASSERT_TRUE(peer.site.start_storage());
  for (int second = 0; second < 12; ++second) {
    site.scheduler.run_for(1s);
    EXPECT_TRUE(site.send_request(ProbeDataFiles{})) << "second=" << second;
  }
  EXPECT_FALSE(is_corrupt());
}

TEST_F(PageRepairTest, RepairsSkippedChangesOverASlowLinkBetweenFrequentCheckpoints) {
  const std::vector<PageId> page_ids = create_corrupt_pages(256);
  peer.site.crash_storage();
  ASSERT_TRUE(site.send_request(ReadPages{page_ids, view.applier.token}));
  RecordSkippedChanges skipped{view.applier.token};
  for (const PageId page_id : page_ids) skipped.changes.push_back({page_id, {3}});
  ASSERT_TRUE(site.send_request(skipped));
  limit_peer_link(kMebibyte);
  ASSERT_TRUE(peer.site.start_storage());
  peer.join_and_open();
  start_peer_applier(9);
  for (Scn scn{4}; scn.value < 120 && is_corrupt(); ++scn.value) {
    view = site.get_status().view;
    std::ignore = store_checkpoint(*this, scn, scn);
    site.scheduler.run_for(1s);
  }
  EXPECT_FALSE(is_corrupt());
}

TEST_F(PageRepairTest, TakesNoCorruptPageAndNoneOfAnotherEpoch) {
  corrupt_page(*this);
  corrupt_page(peer);
  EXPECT_NE(read_page({1}), make_test_page({1}, 1));
  ASSERT_TRUE(peer.site.set_role(SiteRole::kStandby, {2}));
  corrupt_page(peer);
  EXPECT_NE(read_page({1}), make_test_page({1}, 1));
  EXPECT_EQ(site.get_status().repaired_page_count, 0U);
}

TEST_F(PageRepairTest, NeverOverwritesAConcurrentWrite) {
  for (uint8_t version = 2; version < 80; version += 2) {
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer})
      ASSERT_TRUE(standby->site.send_request(standby->make_page_write({{1}}, version)));
    corrupt_page(*this);
    const auto read = site.start_request(ReadPages{{{1}}}, 1);
    site.scheduler.run_for(version * 100us);
    WritePages write = make_page_write({{1}}, version + 1);
    write.is_urgent = true;
    ASSERT_TRUE(site.send_request(write));
    ASSERT_TRUE(site.wait_for_response(read));
    ASSERT_EQ(read_page({1}), make_test_page({1}, version + 1));
  }
  EXPECT_GT(site.get_status().repaired_page_count, 0U);
}

TEST_F(PageRepairTest, SkippedChangeNeedsANewerVersionAndANewApplier) {
  skip_change();
  start_peer_applier(9);
  site.scheduler.run_for(2s);
  EXPECT_FALSE(is_corrupt());
  EXPECT_EQ(get_error_code(store_checkpoint(*this, {6}, {6})), ErrorCode::kFenced);
  restart_and_open();
  EXPECT_EQ(read_page({1}), make_test_page({1}, 5));
}

TEST_F(PageRepairTest, StoredVersionReplacesAPageThatTheApplierHasReceivedAsInvalid) {
  peer.site.crash_storage();
  corrupt_page(*this);
  ASSERT_NE(read_for_applier(), make_test_page({1}, 1));
  ASSERT_TRUE(peer.site.start_storage());
  site.scheduler.run_for(3s);
  EXPECT_FALSE(is_corrupt());
  EXPECT_NE(site.get_status().view.applier.token, view.applier.token);
  EXPECT_EQ(read_page({1}), make_test_page({1}, 1));
}

TEST_F(PageRepairTest, UnlistedPageThatTheApplierHasReceivedNeedsANewApplier) {
  constexpr uint64_t kPageCount = 8200;
  for (uint64_t start = 3; start < kPageCount; start += 16) {
    std::vector<PageId> page_ids(16);
    for (uint64_t index = 0; index < page_ids.size(); ++index) page_ids[index] = {start + index};
    for (TestStandby* standby : {static_cast<TestStandby*>(this), &peer}) {
      WritePages write = standby->make_page_write(page_ids, 1);
      write.is_urgent = true;
      ASSERT_TRUE(standby->site.send_request(write));
    }
  }
  ASSERT_TRUE(store_checkpoint(*this, {2}, {2}));
  peer.site.crash_storage();
  std::vector<PageId> page_ids;
  for (uint64_t index = 3; page_ids.size() < 8192; ++index) {
    const uint64_t offset = index * kPageSize;
    const uint64_t file_size = site.settings.data_file_size;
    site.disk.flip_bit(fmt::format("data-{:06}", offset / file_size), offset % file_size + 100);
    page_ids.push_back({index});
  }
  ASSERT_TRUE(site.send_request(ReadPages{page_ids}));
  corrupt_page(*this);
  ASSERT_NE(read_for_applier(), make_test_page({1}, 1));
  ASSERT_TRUE(site.get_status().corruptions.has_corruption(CorruptionKind::kUnlistedPages));
  ASSERT_TRUE(peer.site.start_storage());
  site.scheduler.run_for(60s);
  EXPECT_FALSE(is_corrupt());
  EXPECT_NE(site.get_status().view.applier.token, view.applier.token);
}

TEST_F(PageRepairTest, PageThatTheSourceHasDeletedBecomesAHoleOnceNothingNeedsIt) {
  ASSERT_TRUE(store_checkpoint(peer, {5}, {5}));
  ASSERT_TRUE(peer.site.send_request(make_standby_hold({}, {5})));
  ReleaseValues release{peer.view.applier.token, {1}, {5}, {}, peer.view.record.revision};
  release.unused_pages = {{{1}, {2}}};
  ASSERT_TRUE(peer.site.send_request(release));
  site.scheduler.run_for(2s);
  ASSERT_EQ(peer.read_page({1}), Bytes(kPageSize, '\0'));
  start_peer_applier(0);
  Scn oldest_snapshot_scn = kMaxScn;
  EventLoop& loop = site.create_instance_loop({1});
  loop.post_task([&] {
    own_applier.emplace(loop, Service::kApplier);
    own_applier->handle_request<GetApplierStatus>([&](GetApplierStatus, auto responder) {
      own_applier->send_response(responder, ApplierStatus{.progress = {.published_scn = {6}},
                                                          .oldest_snapshot_scn = oldest_snapshot_scn});
    });
  });
  corrupt_page(*this);
  read_page({1});
  site.scheduler.run_for(3s);
  EXPECT_TRUE(is_corrupt()) << "the checkpoint precedes the deletion";
  oldest_snapshot_scn = {4};
  ASSERT_TRUE(store_checkpoint(*this, {6}, {6}));
  site.scheduler.run_for(3s);
  EXPECT_TRUE(is_corrupt()) << "a snapshot precedes the deletion";
  oldest_snapshot_scn = kMaxScn;
  site.scheduler.run_for(3s);
  EXPECT_FALSE(is_corrupt());
  EXPECT_EQ(read_page({1}), Bytes(kPageSize, '\0'));
  EXPECT_EQ(site.get_status().page_deletion_scn, Scn{5});
}

TEST_F(PageRepairTest, TellsTheApplierOfALostWriteAboveTheCheckpoint) {
  const SimulatedDisk::Image old_image = site.disk.copy_image();
  ASSERT_TRUE(site.send_request(make_page_write({{1}}, 5)));
  ASSERT_TRUE(site.send_request(make_page_write({{3}}, 5)));
  ASSERT_TRUE(store_checkpoint(*this, {3}, {5}));
  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  image["data-000000"] = old_image.at("data-000000");
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  join_and_open();
  const PageImages images = site.send_request(ReadPages{{{1}, {2}}, view.applier.token}).value();
  EXPECT_THAT(images.outdated_page_ids.value, testing::ElementsAre(PageId{1}));
}

TEST_F(PageRepairTest, TakesNoVersionThatLacksTheSkippedChange) {
  skip_change();
  start_peer_applier(2);
  site.scheduler.run_for(2s);
  EXPECT_TRUE(is_corrupt());
}

TEST_F(PageRepairTest, TakesNoVersionThatTheCheckpointHasPassed) {
  skip_change();
  bool has_advanced = false;
  on_applier_request = [&] {
    if (std::exchange(has_advanced, true)) return;
    std::ignore = site.start_request(WriteCheckpoint{view.applier.token, {{7}, {{}, {}}, {8}}});
  };
  start_peer_applier(9);
  site.scheduler.run_for(3s);
  const StorageStatus status = site.get_status();
  EXPECT_EQ(read_page({1}), make_test_page({1}, status.checkpoint.page_scn_limit.value));
}

}  // namespace
}  // namespace redoguard::storage
