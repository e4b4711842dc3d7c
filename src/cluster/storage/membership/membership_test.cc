#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::ElementsAre;

class MembershipTest : public testing::Test {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    site.stream_count = 4;
    ASSERT_TRUE(site.start_storage());
  }
  FencingToken open_primary() {
    EXPECT_TRUE(site.set_role(SiteRole::kPrimary));
    const FencingToken incarnation = site.join_site(1)->incarnation;
    EXPECT_TRUE(site.send_request(SetSiteVerification{incarnation, {1, {}}}));
    return incarnation;
  }
  SiteView get_view() { return site.get_status().view; }
  std::vector<uint32_t> get_writer_instances() {
    std::vector<uint32_t> instances;
    for (const Assignment& writer : get_view().stream_writers) instances.push_back(writer.instance.value);
    return instances;
  }
  void renew_for(FencingToken incarnation, Duration duration) {
    for (const Duration end = site.scheduler.get_time() + duration; site.scheduler.get_time() < end;) {
      const auto renewal = site.start_request(RenewMembership{incarnation}, 1);
      site.scheduler.run_for(50ms);
      ASSERT_TRUE(renewal->has_value() && renewal->value());
    }
  }

  TestSite site;
};

TEST_F(MembershipTest, AssignsNothingWhileEmptyAndNoWritersUntilVerified) {
  const FencingToken incarnation = site.join_site(1)->incarnation;
  EXPECT_EQ(get_view().applier, Assignment{});
  ASSERT_TRUE(site.set_role(SiteRole::kPrimary));
  EXPECT_EQ(get_view().applier.instance.value, 1);
  EXPECT_THAT(get_writer_instances(), ElementsAre());
  EXPECT_EQ(get_error_code(site.send_request(SetSiteVerification{{5}, {1, {}}})), ErrorCode::kFenced);
  ASSERT_TRUE(site.send_request(SetSiteVerification{incarnation, {1, {}}}));
  EXPECT_THAT(get_writer_instances(), ElementsAre(1, 1, 1, 1));
}

TEST_F(MembershipTest, SpreadsAdoptedStreamsAndKeepsOwnTokens) {
  open_primary();
  const SiteView first_view = get_view();
  ASSERT_TRUE(site.join_site(2));
  EXPECT_THAT(get_writer_instances(), ElementsAre(1, 2, 2, 1));
  ASSERT_TRUE(site.join_site(3));
  EXPECT_THAT(get_writer_instances(), ElementsAre(1, 2, 3, 1));
  site.close_connection(2);
  EXPECT_THAT(get_writer_instances(), ElementsAre(1, 3, 3, 1));
  EXPECT_EQ(get_view().stream_writers[0], first_view.stream_writers[0]);
  EXPECT_EQ(get_view().applier, first_view.applier);
  EXPECT_NE(get_view().membership_id, first_view.membership_id);
}

TEST_F(MembershipTest, MovesApplierAndStandbyStreamsToHighestMember) {
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  for (const uint32_t instance : {1, 3, 2}) ASSERT_TRUE(site.join_site(instance));
  std::optional<ViewChanged> notification;
  site.get_client(2).handle_notification<ViewChanged>([&](ViewChanged change) { notification = change; });
  site.close_connection(1);
  EXPECT_THAT(get_writer_instances(), ElementsAre(3, 3, 3, 3));
  ASSERT_TRUE(notification);
  EXPECT_EQ(notification->view.applier.instance.value, 3);
}

TEST_F(MembershipTest, RejoiningFencesEarlierIncarnationAndReportsItsLease) {
  site.scheduler.run_for(1s);
  const MembershipResponse first = *site.join_site(1);
  EXPECT_EQ(first.evicted_lease_remaining, 0ms);
  EXPECT_GT(site.join_site(1)->evicted_lease_remaining, first.lease_duration - 10ms);
  EXPECT_EQ(get_error_code(site.send_request(RenewMembership{first.incarnation})), ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(site.join_site(9)), ErrorCode::kInvalidArgument);
}

TEST_F(MembershipTest, WaitOnAFastClockOutlastsAnEvictedLeaseOnASlowClock) {
  site.scheduler.run_for(1s);
  const Duration request_time = site.scheduler.get_time();
  const auto lease_end_time = request_time + site.join_site(1)->lease_duration / (1 - 0.083);
  const auto wait_time = site.join_site(1)->evicted_lease_remaining / (1 + 0.083);
  EXPECT_GE(site.scheduler.get_time() + wait_time, lease_end_time);
}

TEST_F(MembershipTest, LeavingReleasesLease) {
  site.scheduler.run_for(1s);
  ASSERT_TRUE(site.send_request(LeaveSite{site.join_site(1)->incarnation}));
  EXPECT_EQ(site.join_site(2)->evicted_lease_remaining, 0ms);
  EXPECT_EQ(get_view().members.size(), 1);
}

TEST_F(MembershipTest, RestartCoversEarlierLeasesAndClearsVerification) {
  const FencingToken incarnation = open_primary();
  renew_for(incarnation, 1s);
  const Duration lease_deadline = site.scheduler.get_time() + site.settings.lease_duration;
  ASSERT_TRUE(site.restart_storage());
  const MembershipResponse response = *site.join_site(2);
  EXPECT_GE(site.scheduler.get_time() + response.evicted_lease_remaining, lease_deadline);
  EXPECT_EQ(response.view.verification.protection_term, 0);
  EXPECT_EQ(response.view.record.role, SiteRole::kPrimary);
}

TEST_F(MembershipTest, PromotionKeepsVerificationAndDemotionClearsIt) {
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  const FencingToken token = site.join_site(1)->view.stream_writers[0].token;
  ASSERT_TRUE(site.send_request(SetSiteVerification{token, {3, {9}}}));
  EXPECT_TRUE(site.set_role(SiteRole::kClosed, {2})->view.stream_writers.empty());
  EXPECT_EQ(site.set_role(SiteRole::kPrimary, {2})->view.verification.protection_term, 3);
  EXPECT_EQ(site.set_role(SiteRole::kClosed, {2})->view.verification.protection_term, 0);
}

TEST_F(MembershipTest, EvictsOnlySilentMember) {
  const FencingToken incarnation = open_primary();
  ASSERT_TRUE(site.join_site(2));
  renew_for(incarnation, 500ms);
  EXPECT_EQ(get_view().members.size(), 2);
  renew_for(incarnation, 400ms);
  EXPECT_THAT(get_view().members, ElementsAre(Assignment{{1}, incarnation}));
}

TEST_F(MembershipTest, EvictsNobodyAfterOwnPause) {
  const FencingToken incarnation = open_primary();
  site.process->pause_process();
  site.scheduler.run_for(5s);
  site.process->resume_process();
  site.scheduler.run_for(100ms);
  EXPECT_TRUE(site.send_request(RenewMembership{incarnation}, 1));
}

TEST_F(MembershipTest, WithholdsRenewalsWhileIdleDiskHangs) {
  const FencingToken incarnation = open_primary();
  site.disk.set_hanging(true);
  renew_for(incarnation, 500ms);
  site.scheduler.run_for(350ms);
  const auto renewal = site.start_request(RenewMembership{incarnation}, 1);
  site.scheduler.run_for(3s);
  EXPECT_FALSE(renewal->has_value());
  site.disk.set_hanging(false);
  EXPECT_TRUE(site.wait_for_response(renewal));
}

TEST_F(MembershipTest, RenewsWhileDiskIsSlow) {
  const FencingToken incarnation = open_primary();
  site.disk.set_extra_latency(500ms);
  renew_for(incarnation, 5s);
}

TEST_F(MembershipTest, RefusesOutdatedOrForeignRecord) {
  const SiteRecord record = site.set_role(SiteRole::kStandby, {2})->view.record;
  const std::vector<std::function<void(SiteRecord&)>> defects = {
      [](SiteRecord& changed) { --changed.revision; },
      [](SiteRecord& changed) { --changed.configuration.version; },
      [](SiteRecord& changed) { --changed.configuration.epoch.value; },
      [](SiteRecord& changed) { ++changed.configuration.database_id.value; },
  };
  for (const auto& add_defect : defects) {
    SiteRecord changed = record;
    add_defect(changed);
    EXPECT_EQ(get_error_code(site.send_request(UpdateSiteRecord{changed})), ErrorCode::kConflict);
  }
  EXPECT_EQ(site.send_request(UpdateSiteRecord{record})->view.record.revision, record.revision + 1);
}

}  // namespace
}  // namespace redoguard::storage
