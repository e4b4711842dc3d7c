#include <gmock/gmock.h>

#include "cluster/control/test_roles.h"
#include "cluster/operator/status_collector.h"

namespace redoguard {
namespace {

TEST_F(RoleRulesTest, StatusCallsOnlyASiteDeposedThatCannotFollowUnaided) {
  const auto get_role_of_c = [&] {
    return summarize_cluster(sites_, {.record = record_, .statuses = statuses_},
                             {{"a", {}}, {"b", {}}, {"c", {}}})
        .sites.back()
        .role;
  };
  promote_site("b");
  statuses_["c"].storage.view.record.role = SiteRole::kClosed;
  EXPECT_EQ(get_role_of_c(), "synchronous");
  statuses_["c"].storage.checkpoint.page_scn_limit = {11};
  EXPECT_EQ(get_role_of_c(), "deposed");
}

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(RoleRulesTest, StatusNamesAnInstanceBeyondTheThreadCount) {
  std::vector<SiteTopology> sites = sites_;
  const uint32_t number = sites.back().instance_count = record_.configuration.stream_count + 1;
  const ClusterStatus status =
      summarize_cluster(sites, {.record = record_, .statuses = statuses_}, {{"a", {}}, {"b", {}}, {"c", {}}});
  EXPECT_THAT(status.sites.back().reasons,
              testing::Contains(HasSubstr(fmt::format("c.{} cannot serve", number))));
}

// A healthy cluster with one running instance per site.
class StatusSummaryTest : public RoleRulesTest {
 protected:
  static constexpr uint64_t kCurrentScn = 10000;  // One SCN is one millisecond.
  static constexpr InstanceId kInstance{1};

  StatusSummaryTest() {
    for (const SiteTopology& site : sites_) {
      SiteResponses& responses = responses_[site.name];
      responses.storage_time = responses.applier_time = make_position(kCurrentScn).time;
      responses.agents[kInstance].holds_write_lease = site.name == "a";
      responses.links[kInstance].is_coordinator = true;
      statuses_[site.name].storage.view.applier.instance = kInstance;
      set_tails(site.name, kCurrentScn, kCurrentScn);
      set_published_scn(site.name, kCurrentScn);
      members_.push_back({site.name, true, true});
    }
    responses_["a"].writers[kInstance].links = {{.site = "b", .is_protecting = true}};
  }

  void set_published_scn(const std::string& site, uint64_t scn) {
    responses_[site].appliers[kInstance].progress = {.published_scn = {scn},
                                                     .published_time = make_position(scn).time};
  }
  void hide_site(const std::string& site) {
    statuses_.erase(site);
    responses_[site] = {};
  }
  LinkReport& get_links(const std::string& site) { return responses_[site].links[kInstance]; }
  ClusterStatus get_status() {
    return summarize_cluster(sites_,
                             {.record = record_,
                              .has_store_majority = true,
                              .statuses = statuses_,
                              .store_members = members_,
                              .stored_record = record_},
                             responses_);
  }
  // Of site b.
  std::string get_readiness() {
    const SiteReport report = get_status().sites[1];
    if (report.is_failover_ready == true) return "ready";
    return (report.is_failover_ready.has_value() ? "not ready: " : "unknown: ") + report.reasons.front();
  }
  void expect_not_ready(const std::string& expected_reason) {
    EXPECT_THAT(get_readiness(),
                testing::AllOf(testing::StartsWith("not ready"), HasSubstr(expected_reason)));
  }

  ClusterResponses responses_;
  std::vector<StoreMemberStatus> members_;
};

TEST_F(StatusSummaryTest, NamesTheSuccessorOfAPrimaryWithAnOldDisk) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumPerformance, ""));
  set_tails("a", 10, 10);
  set_tails("c", 20, 20);
  const auto has_advice = testing::Contains(HasSubstr("failover --to b --accept-data-loss"));
  EXPECT_THAT(get_status().sites.front().reasons, testing::Not(has_advice));
  restart_storage("a");
  ++statuses_["a"].storage.view.storage_start_id;
  EXPECT_THAT(get_status().sites.front().reasons, has_advice);
}

TEST_F(StatusSummaryTest, HealthyClusterIsReadyAndAcceptsCommits) {
  EXPECT_EQ(get_readiness(), "ready");
  EXPECT_EQ(get_status().accepts_commits, true);
  EXPECT_EQ(get_status().sites[2].is_failover_ready, false);
}

TEST_F(StatusSummaryTest, ReadinessNeedsStoreMajorityWithoutPrimarySite) {
  members_[0] = {"a"};
  EXPECT_EQ(get_readiness(), "ready");
  members_[2] = {"c"};
  EXPECT_THAT(get_readiness(), testing::StartsWith("unknown"));
  get_links("b").unusable_store_members = {"c"};
  expect_not_ready("etcd member c is unreachable");
  EXPECT_TRUE(get_status().sites[1].holds_all_commits);
  members_[2] = {"c", true, false};
  expect_not_ready("etcd member c cannot vote");
  members_[2] = {"c", true, true};
  expect_not_ready("site b cannot reach etcd member c");
  members_.insert(members_.end(), {{"w1", true, true}, {"w2", true, true}});
  EXPECT_EQ(get_readiness(), "ready");
  get_links("b").store_downtime = 5s;
  expect_not_ready("site b cannot reach a majority of etcd");
}

TEST_F(StatusSummaryTest, SlowStoreMemberIsNoPartOfTheMajority) {
  get_links("b").slow_store_voters = {"c"};
  expect_not_ready("etcd member c is too slow");
  members_.insert(members_.end(), {{"w1", true, true}, {"w2", true, true}});
  EXPECT_EQ(get_readiness(), "ready");
}

TEST_F(StatusSummaryTest, OnlyMaximumProtectionNeedsReachableNextStandby) {
  get_links("b").unreachable_sites = {"c"};
  expect_not_ready("b.1 cannot reach site c");
  record_.configuration.protection_mode = ProtectionMode::kMaximumAvailability;
  expect_not_ready("confirm that the configuration record is current");
  get_links("b").is_store_continuous = true;
  EXPECT_EQ(get_readiness(), "ready");
}

TEST_F(StatusSummaryTest, ReadinessNeedsCurrentAndIntactNextStandby) {
  statuses_["c"].storage.view.is_disk_full = true;
  expect_not_ready("the disk of site c is full");
  statuses_["c"].storage.view.is_disk_full = false;
  set_tails("c", kCurrentScn, kCurrentScn - 5800);
  expect_not_ready("site c is 5800 ms behind");
  statuses_["b"].storage.streams[1].start = make_position(kCurrentScn - 1);
  expect_not_ready("seed");
  statuses_["c"].storage.corruptions = {{{CorruptionKind::kInvalidPage, "page_id=3"}}};
  expect_not_ready("site c is damaged");
}

TEST_F(StatusSummaryTest, ReadinessNeedsApplyOnBothStandbys) {
  for (const std::string site : {"b", "c"}) {
    set_published_scn(site, kCurrentScn - 3000);
    expect_not_ready("apply on site " + site + " is 3000 ms behind");
    responses_[site].appliers.clear();
    expect_not_ready("the applier of site " + site);
    set_published_scn(site, kCurrentScn - 500);
    EXPECT_EQ(get_readiness(), "ready");
  }
}

TEST_F(StatusSummaryTest, UnprotectedRedoIsNoApplyBacklog) {
  set_tails("c", kCurrentScn + 5000, kCurrentScn + 5000);
  EXPECT_EQ(get_readiness(), "ready");
}

TEST_F(StatusSummaryTest, SiteIsDownOnlyIfOtherSitesCannotReachIt) {
  for (const std::string site : {"c", "b"}) {
    hide_site(site);
    EXPECT_THAT(get_readiness(), testing::StartsWith("unknown"));
    for (auto& [source_site, responses] : responses_) {
      for (auto& [instance, links] : responses.links) links.unreachable_sites.push_back(site);
    }
    expect_not_ready("site " + site);
  }
}

TEST_F(StatusSummaryTest, CommitsAreUnknownIfNoSiteAnswers) {
  for (const SiteTopology& site : sites_) hide_site(site.name);
  EXPECT_EQ(get_status().accepts_commits, std::nullopt);
  EXPECT_EQ(get_status().actual_protection, "");
  EXPECT_THAT(get_readiness(), testing::StartsWith("unknown"));
  EXPECT_EQ(summarize_cluster(sites_, {}, responses_).accepts_commits, std::nullopt);
}

TEST_F(StatusSummaryTest, UnreachablePrimaryRefusesCommitsOnlyIfItsStandbyReceivesNothing) {
  hide_site("a");
  get_links("b").unreachable_sites = {"a"};
  EXPECT_EQ(get_status().accepts_commits, std::nullopt);
  responses_["b"].storage_time += 2s;
  EXPECT_EQ(get_status().accepts_commits, false);
  record_.configuration.protection_mode = ProtectionMode::kMaximumPerformance;
  EXPECT_EQ(get_status().accepts_commits, std::nullopt);
}

TEST_F(StatusSummaryTest, CommitsAreUnknownIfAPrimaryMemberDoesNotAnswer) {
  responses_["a"].agents[kInstance].holds_write_lease = false;
  EXPECT_EQ(get_status().accepts_commits, false);
  responses_["a"] = {};
  EXPECT_EQ(get_status().accepts_commits, std::nullopt);
  statuses_["a"].storage.view.members.clear();
  EXPECT_EQ(get_status().accepts_commits, false);
}

TEST_F(StatusSummaryTest, SilentSynchronousStandbyMeansNoCommits) {
  responses_["a"].writers[kInstance].links[0].silence = 2s;
  EXPECT_EQ(get_status().accepts_commits, false);
  EXPECT_EQ(get_status().actual_protection, "blocked");
}

TEST_F(StatusSummaryTest, NamesAWriterThatAloneRefusesCommits) {
  responses_["a"].writers[{2}].refusal = "storage is slow";
  EXPECT_EQ(get_status().accepts_commits, true);
  EXPECT_THAT(get_status().sites[0].reasons, testing::Contains("a.2 refuses commits: storage is slow"));
}

TEST_F(StatusSummaryTest, BlockedCoordinatorIsNotReady) {
  responses_["b"].agents[kInstance].failure = "the history has forked";
  expect_not_ready("the history has forked");
}

TEST_F(StatusSummaryTest, NamesStalledApplyAndInstanceFaults) {
  responses_["a"].writers[kInstance].links[0].apply_stall_time = 5s;
  expect_not_ready("apply on site b has stalled");
  responses_["a"].agents[{2}].instance_fault = "the writer loop is stalled";
  EXPECT_THAT(get_status().sites[0].reasons, testing::Contains("instance a.2: the writer loop is stalled"));
}

TEST_F(StatusSummaryTest, HangingDataFilesAreNotReady) {
  for (const std::string site : {"b", "c"}) {
    responses_[site].has_page_read_failed = true;
    expect_not_ready("apply on site " + site + " cannot read pages");
    responses_[site].has_page_read_failed = false;
  }
}

TEST_F(StatusSummaryTest, RestartedStandbyHoldsAllCommitsOnlyIfEverySiteIsCompared) {
  for (const char* site : {"a", "b"}) restart_storage(site);
  set_tails("a", 10, 10);
  statuses_["b"].storage.streams[0].start = make_position(20);
  EXPECT_TRUE(get_status().sites[1].holds_all_commits);
  hide_site("c");
  EXPECT_FALSE(get_status().sites[1].holds_all_commits);
}

TEST_F(StatusSummaryTest, NoSiteHoldsAllCommitsUnderADetachedRecord) {
  record_.is_detached = true;
  EXPECT_FALSE(get_status().sites[1].holds_all_commits);
}

TEST_F(StatusSummaryTest, NoSiteHoldsAllCommitsOfAForkedHistory) {
  const ClusterRecord common_record = record_;
  promote_site("c", {.accepts_data_loss = true});
  restart_storage("c");
  record_ = common_record;
  store_record(record_);
  EXPECT_FALSE(get_status().sites[1].holds_all_commits);
}

TEST_F(StatusSummaryTest, CommitsAreUnknownWhileThePrimaryCannotServePages) {
  const auto expect_unknown = [&](const std::string& expected_reason) {
    EXPECT_EQ(get_status().accepts_commits, std::nullopt);
    EXPECT_THAT(get_status().refusal, HasSubstr(expected_reason));
  };
  responses_["a"].appliers[kInstance].progress = {};
  expect_unknown("the applier of site a reports no commit point");
  responses_["a"].appliers.clear();
  expect_unknown("the applier of site a reports no commit point");
  set_published_scn("a", kCurrentScn);
  responses_["a"].has_page_read_failed = true;
  expect_unknown("the data files do not answer");
  responses_["a"].has_page_read_failed = false;
  responses_["a"].agents[kInstance].instance_fault = "its apply loop has stalled";
  expect_unknown("its apply loop has stalled");
}

TEST_F(StatusSummaryTest, EmptyStandbyProtectsNothing) {
  statuses_["b"].control.copy.emplace();
  EXPECT_EQ(get_status().actual_protection, "blocked");
}

TEST_F(StatusSummaryTest, DamagedPrimaryIsNotKnownToAcceptCommits) {
  statuses_["a"].storage.corruptions = {{{CorruptionKind::kInvalidPage, "page_id=2"}}};
  EXPECT_EQ(get_status().accepts_commits, std::nullopt);
  EXPECT_THAT(get_status().sites[0].reasons, testing::Contains(testing::StartsWith("switch over")));
}

TEST_F(StatusSummaryTest, AdviceToSeedNamesWhatThePrimaryLacks) {
  statuses_["c"].control = {};
  EXPECT_THAT(get_status().sites[2].reasons.front(), testing::EndsWith("`redoguard seed c`"));
  statuses_["a"].storage.corruptions = {{{CorruptionKind::kInvalidPage, "page_id=3"}}};
  EXPECT_THAT(get_status().sites[2].reasons.front(), testing::EndsWith("once the primary is undamaged"));
  restart_storage("a");
  EXPECT_THAT(get_status().sites[2].reasons.front(), testing::EndsWith("once a primary is open"));
  hide_site("a");
  get_links("b").unreachable_sites = {"a"};
  EXPECT_THAT(get_status().sites[2].reasons.front(), testing::EndsWith("`redoguard seed c`"));
  responses_["b"].storage_time += 2s;
  EXPECT_THAT(get_status().sites[2].reasons.front(), testing::EndsWith("once a primary is open"));
}

TEST_F(StatusSummaryTest, LossStartsWhereTheHistoryHasForked) {
  const ClusterRecord common_record = record_;
  promote_site("a", {.accepts_data_loss = true});
  record_ = common_record;
  promote_site("b");
  adopt_record("c");
  set_tails("c", 2 * kCurrentScn, 2 * kCurrentScn);
  EXPECT_EQ(get_status().sites[2].branch_loss.value().scn, Scn{kCurrentScn});
  hide_site("a");
  EXPECT_FALSE(get_status().sites[2].branch_loss);
}

TEST_F(StatusSummaryTest, NamesAFork) {
  const ClusterRecord common_record = record_;
  promote_site("c", {.accepts_data_loss = true});
  statuses_["c"].storage.view.record.role = SiteRole::kClosed;
  record_ = common_record;
  promote_site("b");
  EXPECT_THAT(get_status().sites[2].reasons, testing::Contains(HasSubstr("forked from that of site b")));
}

TEST(StatusDifferencesTest, GroupsProcessesByValue) {
  const ProcessDescription previous{"0.3.0", {{"cache_size", "8"}}};
  const ProcessDescription current{"0.4.0", {{"cache_size", "8"}, {"process b.3", "host:7"}}};
  EXPECT_THAT(list_differences({{"a.1", previous}, {"a.2", previous}}), ElementsAre());
  EXPECT_THAT(list_differences({{"a.1", previous}, {"a.2", previous}, {"b.3", current}}),
              ElementsAre("the configuration of process b.3 differs: absent in a.1, a.2; host:7 in b.3",
                          "the program version differs: 0.3.0 in a.1, a.2; 0.4.0 in b.3"));
}

}  // namespace
}  // namespace redoguard
