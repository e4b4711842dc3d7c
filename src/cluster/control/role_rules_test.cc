#include "cluster/control/role_rules.h"

#include <gmock/gmock.h>

#include "cluster/control/branch_rules.h"
#include "cluster/control/fence_rules.h"
#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

TEST_F(RoleRulesTest, OnlyTheSynchronousStandbyIsEligible) {
  EXPECT_EQ(get_ineligibility("b"), "accepted");
  EXPECT_THAT(get_ineligibility("a"), HasSubstr("is the primary"));
  EXPECT_THAT(get_ineligibility("c"), HasSubstr("asynchronous"));
}

TEST_F(RoleRulesTest, StandbyIsIneligibleFromDowngradeUntilItPassesTheNextBarrier) {
  ClusterRecord next = *plan_protection_change(record_, sites_, ProtectionMode::kMaximumAvailability, "");
  store_record(next);
  EXPECT_EQ(get_ineligibility("b"), "accepted");
  next.configuration.is_degraded = true;
  store_record(next);
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("degraded"));
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, ""));
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("has not caught up"));
  adopt_record("b");
  EXPECT_EQ(get_ineligibility("b"), "accepted");
}

TEST_F(RoleRulesTest, StandbyWithACorruptPageIsEligibleIfAnotherStandbyIsIntact) {
  const CorruptionList page{{{CorruptionKind::kSkippedChange, "page_id=3"}}};
  statuses_["b"].storage.corruptions = page;
  EXPECT_EQ(get_ineligibility("b"), "accepted");
  statuses_["b"].storage.corruptions.add_corruption({CorruptionKind::kLostSegments});
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("is damaged"));
  statuses_["b"].storage.corruptions = statuses_["c"].storage.corruptions = page;
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("is damaged"));
  statuses_.erase("c");
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("is damaged"));
}

TEST_F(RoleRulesTest, RestartedStandbyIsEligibleOnlyIfThePrimaryHasTheOldDisk) {
  restart_storage("a");
  restart_storage("b");
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("restarted"));
  set_tails("a", 10, 8);
  EXPECT_EQ(get_ineligibility("b"), "accepted");
  statuses_["a"].control = {};
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("restarted"));
}

TEST_F(RoleRulesTest, InconsistentCopyIsNeverPromoted) {
  statuses_["c"].storage.checkpoint.page_scn_limit = {11};
  EXPECT_THAT(get_refusal(plan_failover(record_, sites_, "c", statuses_, {true}, true)),
              HasSubstr("not consistent"));
}

TEST_F(RoleRulesTest, RestartedPrimaryOpensOnlyAfterComparingWithTheSynchronousStandby) {
  restart_storage("a");
  EXPECT_EQ(get_verification_refusal(), "accepted");
  set_tails("c", 11, 10);
  EXPECT_THAT(get_verification_refusal(), HasSubstr("site c holds more of thread 1"));
  set_tails("c", 9, 9);
  statuses_["b"].storage.streams[1].tail.checksum ^= 1;
  EXPECT_THAT(get_verification_refusal(), HasSubstr("site b holds more of thread 2"));
  statuses_.erase("b");
  EXPECT_THAT(get_verification_refusal(), HasSubstr("cannot be compared with site b"));
}

TEST_F(RoleRulesTest, SynchronousStandbyIsCutAtItsDurableVector) {
  set_tails("b", 12, 15);
  promote_site("b");
  const EpochCut& cut = record_.configuration.cuts.back();
  EXPECT_EQ(cut.kept, statuses_["b"].get_durable_vector());
  EXPECT_EQ(cut.ends, statuses_["b"].get_tails());
  EXPECT_TRUE(record_.history.back().promotion.is_lossless);
  EXPECT_EQ(record_.configuration.synchronous_site, "c");
  EXPECT_EQ(record_.configuration.protection_term, record_.configuration.version);
}

TEST_F(RoleRulesTest, AsynchronousStandbyNeedsAcceptedLossAndIsCutAtItsWatermark) {
  set_tails("c", 7, 9);
  EXPECT_THAT(get_refusal(plan_failover(record_, sites_, "c", statuses_, {}, true)),
              HasSubstr("commits after SCN 7 may be lost"));
  promote_site("c", {true});
  EXPECT_EQ(record_.configuration.cuts.back().kept, ScnVector::make_uniform({7}, kStreamCount));
  EXPECT_EQ(record_.history.back().describe_loss(),
            "commits after SCN 7 (1970-01-01T00:00:00.007000Z) are lost");
}

// The cut at the watermark voided commits that the target itself had acknowledged, and no site exported them.
TEST_F(RoleRulesTest, ForcedPromotionKeepsAnEarlierEpochThatTheTargetHoldsCompletely) {
  for (const char* site : {"a", "b"}) set_tails(site, 12, 15);
  promote_site("b");
  adopt_record("a");
  promote_site("a", {true});
  EXPECT_EQ(record_.configuration.cuts.front().kept, statuses_["a"].get_durable_vector());
  EXPECT_EQ(record_.history.back().complete_scn, Scn{15});
  statuses_["b"].storage.checkpoint.page_scn_limit = {14};
  EXPECT_TRUE(get_follow_plan("b").needs_rewind);
}

TEST_F(RoleRulesTest, ForcedPromotionKeepsWhatTheStandbyOfARestartedPrimaryHolds) {
  set_tails("a", 20, 20);
  set_tails("b", 12, 15);
  record_.promotion = Promotion{1, "a", PromotionReason::kRestart, true, true};
  store_record(begin_epoch(record_, sites_, statuses_));
  adopt_record("b");
  restart_storage("b");
  statuses_["b"].control.verified_term = 0;
  promote_site("b", {true});
  EXPECT_EQ(record_.configuration.cuts.front().kept, statuses_["b"].get_durable_vector());
  EXPECT_THAT(record_.history.back().describe_loss(), HasSubstr("may be lost"));
}

TEST_F(RoleRulesTest, PromotionWithoutStoreNeedsEveryMissingSiteDeclaredOff) {
  const auto get_outcome = [&](std::vector<std::string> sites_off) {
    return get_refusal(plan_failover(record_, sites_, "c", statuses_, {true, std::move(sites_off)}, false));
  };
  EXPECT_THAT(get_outcome({"a", "b"}), HasSubstr("site a, which is running"));
  statuses_.erase("a");
  statuses_.erase("b");
  EXPECT_THAT(get_outcome({}), HasSubstr("site a may still accept writes"));
  EXPECT_THAT(get_outcome({"a"}), HasSubstr("site b may still accept writes"));
  EXPECT_EQ(get_outcome({"a", "b"}), "accepted");
}

TEST_F(RoleRulesTest, PromotionWithoutStoreNeedsAnUnseenThirdSiteDeclaredOff) {
  statuses_.erase("a");
  statuses_.erase("c");
  FailoverOptions options{.accepts_data_loss = true, .sites_off = {"a"}, .possible_primaries = {"a", "c"}};
  EXPECT_THAT(get_refusal(plan_failover(record_, sites_, "b", statuses_, options, false)),
              HasSubstr("site c may still accept writes"));
  options.possible_primaries = {"a"};
  EXPECT_TRUE(plan_failover(record_, sites_, "b", statuses_, options, false).value().is_detached);
}

TEST_F(RoleRulesTest, RestartedCityOpensOnlyWithTheThirdSiteOrTheOperatorsStatement) {
  for (const SiteTopology& site : sites_) restart_storage(site.name);
  EXPECT_TRUE(check_record_current(record_, sites_, statuses_, {}));
  statuses_.erase("c");
  EXPECT_THAT(get_refusal(check_record_current(record_, sites_, statuses_, {{"a", "b"}, true})),
              HasSubstr("site c is unreachable"));
  EXPECT_TRUE(check_record_current(record_, sites_, statuses_, {{"c"}}));
  EXPECT_FALSE(check_record_current(record_, sites_, statuses_, {{"c"}, true, {"c"}}));

  EXPECT_THAT(describe_forced_promotion(record_, "a", sites_, statuses_, true),
              HasSubstr("`redoguard failover --to a --accept-data-loss --sites-off c`"));
  FailoverOptions options{.accepts_data_loss = true, .possible_primaries = {"a", "c"}};
  EXPECT_THAT(get_refusal(plan_failover(record_, sites_, "a", statuses_, options, true)),
              HasSubstr("site c may still accept writes"));
  options.sites_off = {"c"};
  EXPECT_FALSE(plan_failover(record_, sites_, "a", statuses_, options, true).value().is_detached);
}

TEST_F(RoleRulesTest, RunningStandbyVouchesForTheRecordOnlyWithTheStoreOrTheThirdSite) {
  statuses_.erase("a");
  EXPECT_TRUE(check_record_current(record_, sites_, statuses_, {}));
  restart_storage("c");
  EXPECT_FALSE(check_record_current(record_, sites_, statuses_, {}));
  statuses_.erase("c");
  EXPECT_FALSE(check_record_current(record_, sites_, statuses_, {}));
  EXPECT_TRUE(check_record_current(record_, sites_, statuses_, {.is_store_continuous = true}));
}

TEST_F(RoleRulesTest, RestartedStandbyIsIneligibleIfAnySiteHoldsMore) {
  restart_storage("a");
  restart_storage("b");
  set_tails("a", 20, 20);
  set_tails("c", 21, 21);
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("site a holds more"));
  set_tails("a", 5, 20);
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("site a holds more of thread 2"));
  set_tails("a", 5, 5);
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("site c holds more"));
  set_tails("c", 5, 5);
  statuses_["c"].storage.checkpoint.page_scn_limit = {20};
  EXPECT_THAT(get_ineligibility("b"), HasSubstr("site c has applied SCN 20"));
}

TEST_F(RoleRulesTest, RestartedPrimaryNeedsTheReplacedStandbyUntilTheNewOneHasPassedItsBarrier) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c"));
  restart_storage("a");
  EXPECT_EQ(get_verification_refusal(), "accepted");
  statuses_.erase("b");
  EXPECT_THAT(get_verification_refusal(), HasSubstr("cannot be compared with site b"));
  adopt_record("c");
  EXPECT_EQ(get_verification_refusal(), "accepted");
}

TEST_F(RoleRulesTest, StandbyAheadOfALosslessCutFollowsWithoutExport) {
  set_tails("a", 14, 14);
  set_tails("c", 13, 13);
  promote_site("b");
  EXPECT_FALSE(get_follow_plan("c").needs_export);
  EXPECT_FALSE(get_follow_plan("c").restarts_applier);
  EXPECT_TRUE(get_follow_plan("a").needs_export);
  EXPECT_TRUE(get_follow_plan("a").restarts_applier);
  EXPECT_FALSE(get_follow_plan("a").needs_rewind);
}

TEST_F(RoleRulesTest, StandbyAheadOfALossyCutExportsAndRewinds) {
  set_tails("c", 5, 6);
  promote_site("c", {true});
  EXPECT_TRUE(get_follow_plan("b").needs_export);
  EXPECT_FALSE(get_follow_plan("b").needs_rewind);
  statuses_["b"].storage.checkpoint.page_scn_limit = {6};
  EXPECT_TRUE(get_follow_plan("b").needs_rewind);
}

TEST_F(RoleRulesTest, PromotingASiteThatIsBehindAnEarlierCutShortensThatCut) {
  set_tails("c", 4, 6);
  promote_site("b");
  adopt_record("c");
  restart_storage("c");
  statuses_["c"].control.verified_term = 0;
  promote_site("c", {true});
  const EpochCut& first_cut = record_.configuration.cuts.front();
  EXPECT_EQ(first_cut.kept, ScnVector::make_uniform({4}, kStreamCount));
  EXPECT_EQ(first_cut.ends, statuses_["c"].get_tails());
  EXPECT_EQ(get_follow_plan("a").limit.ends, first_cut.ends);
}

TEST_F(RoleRulesTest, SeparatelyPromotedSiteFollowsFromTheLastCommonEpoch) {
  const ClusterRecord common_record = record_;
  set_tails("b", 8, 12);
  promote_site("b");
  record_ = common_record;
  promote_site("c", {true});
  const FollowPlan plan = get_follow_plan("b");
  EXPECT_TRUE(plan.needs_export);
  EXPECT_EQ(plan.limit.ends, (std::vector{make_position(8), make_position(10)}));
}

TEST_F(RoleRulesTest, DetachedPrimaryIsDormantOnlyAfterItsStorageRestarts) {
  store_record(*plan_failover(record_, sites_, "c", {{"c", statuses_["c"]}}, {true, {"a", "b"}}, false));
  store_record(begin_epoch(record_, sites_, statuses_));
  adopt_record("c");
  statuses_["c"].storage.view.verification = {};
  EXPECT_FALSE(is_unverified_detached_site(statuses_["c"]));
  ++statuses_["c"].storage.view.storage_start_id;
  EXPECT_TRUE(is_unverified_detached_site(statuses_["c"]));
  EXPECT_TRUE(has_other_open_primary(record_, statuses_));
  restart_storage("a");
  EXPECT_FALSE(has_other_open_primary(record_, statuses_));
}

TEST_F(RoleRulesTest, RestartKeepsThePrimarysRedoAndProtectsOnlyWhatTheStandbyHolds) {
  set_tails("a", 14, 15);
  set_tails("b", 12, 13);
  record_.promotion = Promotion{200, "a", PromotionReason::kRestart, true, true};
  store_record(begin_epoch(record_, sites_, statuses_));
  EXPECT_EQ(record_.configuration.get_epoch_base_scn(), Scn{15});
  EXPECT_EQ(record_.configuration.get_protected_base_scn(), Scn{12});
  EXPECT_EQ(record_.configuration.synchronous_site, "b");
  EXPECT_FALSE(get_follow_plan("b").needs_export);
  set_tails("c", 16, 16);
  EXPECT_TRUE(get_follow_plan("c").needs_export);
}

TEST_F(RoleRulesTest, DeposedSiteIsPromotedOnlyWhenThePrimaryIsGone) {
  set_tails("c", 5, 6);
  statuses_["a"].storage.checkpoint.page_scn_limit = {9};
  promote_site("c", {true});
  EXPECT_THAT(get_refusal(plan_failover(record_, sites_, "a", statuses_, {true}, true)),
              HasSubstr("rejoin a"));
  restart_storage("c");
  EXPECT_THAT(get_refusal(plan_failover(record_, sites_, "a", statuses_, {}, true)),
              HasSubstr("--accept-data-loss"));
  promote_site("a", {true});
  ASSERT_TRUE(is_record_valid(record_));
  EXPECT_EQ(record_.configuration.epoch, Epoch{3});
  EXPECT_EQ(record_.configuration.cuts.front().ends, statuses_["a"].get_tails());
  EXPECT_EQ(record_.history.back().complete_scn, Scn{5});
  EXPECT_FALSE(get_follow_plan("b").needs_export);
  EXPECT_TRUE(get_follow_plan("c").needs_export);
  EXPECT_EQ(get_follow_plan("c").limit.kept, ScnVector::make_uniform({5}, kStreamCount));
}

class EpochHistoryTest : public RoleRulesTest {
 protected:
  static constexpr size_t kMaxEpochCount = 4;

  EpochHistoryTest() { max_epoch_count_ = kMaxEpochCount; }

  // Sites a and b take turns while site c is away. Epoch n ends at SCN 10 * (n + 1).
  void change_roles(int count, bool writes_checkpoints = true) {
    for (int index = 0; index < count; ++index) {
      const uint64_t scn = 10 * (record_.configuration.epoch.value + 1);
      for (const char* site : {"a", "b"}) {
        set_tails(site, scn, scn);
        if (writes_checkpoints) statuses_[site].storage.checkpoint.scn = {scn};
      }
      promote_site(record_.configuration.primary_site == "a" ? "b" : "a", {true});
      ASSERT_TRUE(is_record_valid(record_));
      for (const char* site : {"a", "b"}) adopt_record(site);
    }
  }
  void update_absent_site() {
    statuses_["c"] = statuses_[record_.configuration.primary_site == "a" ? "b" : "a"];
  }
  std::string get_follow_refusal() { return get_refusal(plan_following(record_, "c", statuses_["c"])); }
};

TEST_F(EpochHistoryTest, KeepsTheCutsAfterThePrimarysCheckpoint) {
  change_roles(1000);
  EXPECT_EQ(record_.get_first_epoch(), Epoch{998});
  change_roles(10, false);
  EXPECT_EQ(record_.get_first_epoch(), Epoch{1000});
  change_roles(1);
  EXPECT_EQ(record_.history.size(), kMaxEpochCount);
}

TEST_F(EpochHistoryTest, AbsentSiteTruncatesAtTheFirstCutThatItMissed) {
  change_roles(9);
  update_absent_site();
  set_tails("c", 500, 500);
  change_roles(2);
  EXPECT_EQ(get_follow_plan("c").limit.epoch, Epoch{10});
  EXPECT_EQ(get_follow_plan("c").limit.kept, ScnVector::make_uniform({110}, kStreamCount));
}

TEST_F(EpochHistoryTest, SiteThatNeedsADroppedCutMustBeSeeded) {
  change_roles(9);
  update_absent_site();
  change_roles(2);
  statuses_["c"].storage.checkpoint.scn = {95};
  EXPECT_THAT(get_follow_refusal(), HasSubstr("seed c --discard-data"));
  statuses_["c"].storage.checkpoint.scn = {500};
  EXPECT_EQ(get_follow_refusal(), "accepted");
  change_roles(2);
  EXPECT_THAT(get_follow_refusal(), HasSubstr("seed c --discard-data"));
  statuses_.erase(record_.configuration.primary_site);
  EXPECT_THAT(get_refusal(plan_failover(record_, sites_, "c", statuses_, {true}, true)),
              HasSubstr("has not followed"));
}

TEST_F(EpochHistoryTest, DeposedSiteBringsBackItsOwnCuts) {
  change_roles(9);
  update_absent_site();
  set_tails("c", 115, 115);
  statuses_["c"].storage.checkpoint.page_scn_limit = {115};
  change_roles(2);
  restart_storage(record_.configuration.primary_site);
  max_epoch_count_ = SIZE_MAX;
  promote_site("c", {true});
  ASSERT_TRUE(is_record_valid(record_));
  EXPECT_EQ(record_.get_first_epoch(), Epoch{7});
  EXPECT_EQ(record_.configuration.epoch, Epoch{13});
  EXPECT_EQ(get_follow_plan("a").limit.kept, ScnVector::make_uniform({110}, kStreamCount));
  EXPECT_TRUE(get_follow_plan("a").needs_export);
}

// The epochs that it missed become empty, so its checkpoint has passed all their cuts.
TEST_F(EpochHistoryTest, DeposedSiteOfTheOldestListedEpochCanAdoptItsPromotion) {
  change_roles(9);
  update_absent_site();
  set_tails("c", 115, 115);
  statuses_["c"].storage.checkpoint.scn = statuses_["c"].storage.checkpoint.page_scn_limit = {115};
  change_roles(3);
  ASSERT_EQ(record_.get_first_epoch(), Epoch{10});
  restart_storage(record_.configuration.primary_site);
  promote_site("c", {true});
  EXPECT_EQ(record_.get_first_epoch(), Epoch{10});
}

TEST_F(RoleRulesTest, StandbyWithAnotherDatabaseIsNoFence) {
  statuses_.erase("a");
  record_.promotion = {.target = "c"};
  EXPECT_TRUE(check_fence_possible(record_, statuses_));
  ++statuses_.at("b").storage.view.record.configuration.database_id.value;
  EXPECT_FALSE(check_fence_possible(record_, statuses_));
}

TEST_F(RoleRulesTest, SiteThatLostItsDiskDoesNotRepeatTheBranchOfAnUnnoticedPromotion) {
  BranchRecord unnoticed = record_.branch;
  begin_branch(unnoticed, sites_, "c");
  statuses_["c"].control = {};
  promote_site("b");
  update_branch(record_.branch, sites_, true);
  begin_branch(record_.branch, sites_, "c");
  EXPECT_GT(record_.branch.generation, unnoticed.generation);
}

TEST_F(RoleRulesTest, SwitchoverBesideAnEmptySiteUsesNoGeneration) {
  statuses_["c"].control = {};
  record_.promotion =
      Promotion{.id = 99, .target = "b", .reason = PromotionReason::kSwitchover, .is_lossless = true};
  EXPECT_EQ(begin_epoch(record_, sites_, statuses_).branch, record_.branch);
}

// The record does not show that the site has stayed empty.
TEST_F(RoleRulesTest, SecondEpochBesideAnEmptySiteUsesNoGeneration) {
  statuses_["c"].control = {};
  promote_site("b");
  update_branch(record_.branch, sites_, true);
  record_.promotion =
      Promotion{.id = 99, .target = "b", .reason = PromotionReason::kRestart, .is_lossless = true};
  ASSERT_EQ(begin_epoch(record_, sites_, statuses_).branch.child_generation, 0) << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: the epoch uses a generation";
}

TEST_F(RoleRulesTest, RestartWithoutASiteDoesNotRepeatTheBranchOfItsUnnoticedPromotion) {
  statuses_.erase("c");
  record_.promotion =
      Promotion{.id = 99, .target = "a", .reason = PromotionReason::kManualFailover, .is_lossless = true};
  EXPECT_EQ(begin_epoch(record_, sites_, statuses_).branch, record_.branch);
  record_.promotion->sites_off = {"c"};
  EXPECT_EQ(begin_epoch(record_, sites_, statuses_).branch.child_generation, 0);
}

TEST_F(RoleRulesTest, ForcedPromotionAfterTheLossOfTwoSitesDistrustsTheGenerationsOfTheStore) {
  record_.promotion = Promotion{.id = 99, .target = "c", .reason = PromotionReason::kManualFailover};
  statuses_["a"].control = {};
  EXPECT_NE(begin_epoch(record_, sites_, statuses_).branch.last_generation, kUnknownGeneration);
  statuses_["b"].control = {};
  EXPECT_EQ(begin_epoch(record_, sites_, statuses_).branch.last_generation, kUnknownGeneration);
  statuses_.erase("b");
  EXPECT_EQ(begin_epoch(record_, sites_, statuses_).branch.last_generation, kUnknownGeneration);
  statuses_.erase("a");
  EXPECT_NE(begin_epoch(record_, sites_, statuses_).branch.last_generation, kUnknownGeneration);
  EXPECT_EQ(begin_epoch(record_, sites_, statuses_, /*is_store_new=*/true).branch.last_generation,
            kUnknownGeneration);
}

TEST_F(RoleRulesTest, SuccessorMayBeLostUnlessTheGrantorOrEverySiteHasKeptItsState) {
  record_.grantor_start_id = statuses_["b"].storage.view.storage_start_id + 1;
  EXPECT_FALSE(may_have_lost_successor(record_, sites_, statuses_));
  statuses_["c"].storage.view.verification = {};
  statuses_["c"].control.verified_term = 0;
  EXPECT_TRUE(may_have_lost_successor(record_, sites_, statuses_));
  record_.grantor_start_id = statuses_["b"].storage.view.storage_start_id;
  EXPECT_FALSE(may_have_lost_successor(record_, sites_, statuses_));
  statuses_["b"].control = {};
  EXPECT_TRUE(may_have_lost_successor(record_, sites_, statuses_));
}

// A new version of the record would be a fork of the successor's, and could supersede it.
TEST_F(RoleRulesTest, NewStoreGetsTheUnchangedRecordWhileASiteIsUnreachable) {
  statuses_["b"].control = {};
  statuses_.erase("c");
  EXPECT_FALSE(may_have_lost_successor(record_, sites_, statuses_));
  statuses_.erase("b");
  EXPECT_FALSE(may_have_lost_successor(record_, sites_, statuses_));
}

TEST_F(RoleRulesTest, ForeignDatabaseIsRefused) {
  statuses_["c"].storage.view.record.configuration.database_id = {8};
  statuses_["c"].control.epoch_ids = {55};
  EXPECT_THAT(get_refusal(plan_following(record_, "c", statuses_["c"])), HasSubstr("another database"));
  EXPECT_THAT(get_ineligibility("c"), HasSubstr("another database"));
}

TEST_F(RoleRulesTest, SwitchoverWaitsForALaggingTarget) {
  EXPECT_EQ(get_refusal(check_switchover(record_, "c", statuses_)), "accepted");
  set_tails("a", 10, 2010);
  EXPECT_THAT(get_refusal(check_switchover(record_, "c", statuses_)), HasSubstr("2000 ms behind"));
  EXPECT_EQ(check_switchover(record_, "c", statuses_).error().code, ErrorCode::kUnavailable);
  statuses_["b"].storage.view.verification = {};
  EXPECT_THAT(get_refusal(check_switchover(record_, "b", statuses_)), HasSubstr("has not caught up"));
  EXPECT_EQ(check_switchover(record_, "b", statuses_).error().code, ErrorCode::kUnavailable);
}

TEST_F(RoleRulesTest, SwitchoverDistinguishesAnUnreachablePrimaryFromAClosedOne) {
  statuses_["a"].storage.view.members.clear();
  EXPECT_THAT(get_refusal(check_switchover(record_, "b", statuses_)), HasSubstr("is not open"));
  statuses_.erase("a");
  EXPECT_THAT(get_refusal(check_switchover(record_, "b", statuses_)), HasSubstr("does not answer"));
}

TEST_F(RoleRulesTest, NewSynchronousStandbyMustBeAbleToStoreRedo) {
  const auto get_unsuitability = [&] {
    return get_refusal(check_new_synchronous_standby(record_, "c", statuses_));
  };
  EXPECT_EQ(get_unsuitability(), "accepted");
  statuses_["c"].storage.corruptions = {{{CorruptionKind::kInvalidPage, "wrong checksum"}}};
  EXPECT_THAT(get_unsuitability(), HasSubstr("is damaged"));
  statuses_["c"].storage.view.members.clear();
  EXPECT_THAT(get_unsuitability(), HasSubstr("no instance"));
  statuses_["c"].control.epoch_ids.clear();
  EXPECT_THAT(get_unsuitability(), HasSubstr("redoguard seed c"));
  statuses_.erase("c");
  EXPECT_THAT(get_unsuitability(), HasSubstr("unreachable"));
}

TEST_F(RoleRulesTest, SiteWithAFullDiskGetsNoRole) {
  statuses_["c"].storage.view.is_disk_full = true;
  EXPECT_EQ(get_refusal(check_switchover(record_, "c", statuses_)), "the disk of site c is full");
  EXPECT_EQ(get_refusal(check_new_synchronous_standby(record_, "c", statuses_)),
            "the disk of site c is full");
}

TEST_F(RoleRulesTest, PrimaryCannotBeItsOwnSynchronousStandby) {
  EXPECT_THAT(get_refusal(plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "a")),
              HasSubstr("not a standby site"));
}

TEST_F(RoleRulesTest, DamagedRecordIsRejected) {
  Bytes encoded = encode_control_value(record_);
  EXPECT_EQ(get_refusal(decode_cluster_record(encoded)), "accepted");
  encoded[3] ^= 1;
  EXPECT_THAT(get_refusal(decode_cluster_record(encoded)), HasSubstr("checksum"));
  record_.history.clear();
  EXPECT_THAT(get_refusal(decode_cluster_record(encode_control_value(record_))), HasSubstr("inconsistent"));
}

}  // namespace
}  // namespace redoguard
