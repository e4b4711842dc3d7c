// Forced promotions of a site for which commits waited earlier.

#include "cluster/control/failover_plan.h"
#include "cluster/control/kept_file.h"
#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

// Site b has protected commits up to SCN 15, above its watermark.
class ReplacedStandbyTest : public RoleRulesTest {
 protected:
  ReplacedStandbyTest() {
    set_tails("a", 20, 20);
    set_tails("b", 12, 15);
  }

  void restart_primary() {
    ClusterRecord next = record_;
    next.promotion = Promotion{++last_promotion_id_, "a", PromotionReason::kRestart, true, true};
    next.promotion->protection_mode = record_.configuration.protection_mode;
    store_record(begin_epoch(next, sites_, statuses_));
    for (const SiteTopology& site : sites_) adopt_record(site.name);
  }
};

TEST_F(ReplacedStandbyTest, KeepsTheCommitsThatItProtectedInTheCurrentEpoch) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c"));
  promote_site("b", {true});
  EXPECT_EQ(record_.configuration.cuts.back().kept, statuses_["b"].get_durable_vector());
}

TEST_F(ReplacedStandbyTest, IsAdvisedUntilItsSuccessorHasPassedTheBarrier) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c"));
  statuses_.erase("a");
  set_tails("c", 13, 14);
  EXPECT_EQ(select_advised_site(record_, statuses_), "b");
  adopt_record("c");
  set_tails("c", 20, 20);
  EXPECT_EQ(select_advised_site(record_, statuses_), "c");
  restart_storage("c");
  EXPECT_EQ(select_advised_site(record_, statuses_), "c");
}

TEST_F(ReplacedStandbyTest, LosesExactlyATailAfterTheBarrierOfALaterTerm) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c"));
  adopt_record("b");
  set_tails("b", 17, 19);
  promote_site("b", {true});
  EXPECT_EQ(record_.configuration.cuts.back().kept, ScnVector::make_uniform({17}, kStreamCount));
  EXPECT_TRUE(describe_epoch_loss(record_, {2}).ends_with("are lost"));
}

TEST_F(ReplacedStandbyTest, LosesExactlyATailIfItsStreamsEndAtOneScn) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c"));
  set_tails("b", 15, 15);
  promote_site("b", {true});
  EXPECT_EQ(describe_epoch_loss(record_, {2}),
            "commits after SCN 15 (1970-01-01T00:00:00.015000Z) may be lost; none after SCN 15 is kept");
}

TEST_F(ReplacedStandbyTest, AbandonedEpochNamesNoKeptFile) {
  set_tails("a", 18, 20);
  promote_site("c", {true});
  statuses_.erase("c");
  promote_site("a", {true});
  EXPECT_EQ(describe_epoch_loss(record_, {2}).find("kept-"), std::string::npos);
  EXPECT_NE(describe_epoch_loss(record_, {3}).find("kept-a-epoch-3.jsonl"), std::string::npos);
}

TEST_F(ReplacedStandbyTest, ShortenedCutNamesNoKeptFile) {
  set_tails("c", 20, 20);
  statuses_.erase("a");
  promote_site("c", {true});
  ASSERT_EQ(find_kept_file_name(record_, {2}), std::nullopt);
  adopt_record("b");
  set_tails("b", 15, record_.configuration.get_start_scn().value + 1);
  statuses_.erase("c");
  restart_storage("b");
  promote_site("b", {true});
  EXPECT_EQ(find_kept_file_name(record_, {2}), std::nullopt);
  EXPECT_EQ(find_kept_file_name(record_, {3}), "kept-b-epoch-3.jsonl");
}

TEST_F(ReplacedStandbyTest, KeepsTheCommitsThatItProtectedInAnEarlierEpoch) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumPerformance, ""));
  restart_primary();
  promote_site("b", {true});
  EXPECT_EQ(record_.configuration.cuts.front().kept, statuses_["b"].get_durable_vector());
}

TEST_F(ReplacedStandbyTest, KeepsTheCommitsThatItProtectedBeforeASwitchover) {
  set_tails("c", 20, 20);
  ClusterRecord next = record_;
  next.promotion = Promotion{++last_promotion_id_, "c", PromotionReason::kSwitchover, true, true};
  store_record(begin_epoch(next, sites_, statuses_));
  adopt_record("b");
  promote_site("b", {true});
  EXPECT_EQ(record_.configuration.cuts.front().kept, statuses_["b"].get_durable_vector());
}

TEST_F(ReplacedStandbyTest, LosesExactlyATailOfAnEpochInWhichItWasAsynchronous) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumPerformance, ""));
  restart_primary();
  const uint64_t start_scn = record_.configuration.get_start_scn().value;
  set_tails("a", start_scn + 20, start_scn + 20);
  set_tails("b", start_scn + 12, start_scn + 15);
  restart_primary();
  promote_site("b", {true});
  EXPECT_EQ(record_.configuration.cuts.back().kept, ScnVector::make_uniform({start_scn + 12}, kStreamCount));
}

TEST_F(ReplacedStandbyTest, IsNotNeededForARestartInALaterEpoch) {
  store_record(*plan_protection_change(record_, sites_, ProtectionMode::kMaximumProtection, "c"));
  restart_primary();
  statuses_.erase("b");
  set_tails("c", 20, 20);
  statuses_["c"].control.verified_term = statuses_["c"].storage.view.verification.protection_term = 1;
  EXPECT_EQ(get_verification_refusal(), "accepted");
}

}  // namespace
}  // namespace redoguard
