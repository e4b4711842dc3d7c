#include "cluster/storage/test_fixture.h"
#include "common/protocol/applier_messages.h"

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
  // Its version of each page is that of the requested SCN, up to `newest_version`.
  void start_peer_applier(uint8_t newest_version) {
    EventLoop& loop = peer.site.create_instance_loop({1});
    loop.post_task([=, this, &loop] {
      applier.emplace(loop, Service::kApplier);
      applier->handle_request<GetPagesAsOf>([=, this](const GetPagesAsOf& request, auto responder) {
        Bytes pages;
        for (const auto& [page_id, scn] : request.pages)
          pages += make_test_page(page_id, std::min<uint64_t>(scn.value, newest_version));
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
  bool is_corrupt() { return !site.get_status().corruptions.is_empty(); }

  TestStandby peer{TestSite(site, "b")};
  std::optional<RpcServer> applier;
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
