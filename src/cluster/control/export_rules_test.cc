#include "cluster/control/export_rules.h"

#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

class ExportRulesTest : public RoleRulesTest {
 protected:
  std::optional<ExportPlan> plan_site_export(const std::string& site, ErasureScope scope,
                                             const PrimaryComparison& comparison = {}) {
    return plan_export(record_, site, statuses_[site], scope, comparison);
  }
};

TEST_F(ExportRulesTest, RecordedExportCountsOnlyForItsEpoch) {
  set_tails("a", 20, 10);
  promote_site("b");
  EXPECT_FALSE(plan_site_export("c", ErasureScope::kDatabase));
  EXPECT_TRUE(is_automatic_export_due(record_, "a", statuses_["a"]));
  statuses_["a"].control.exported_epoch_id = record_.get_epoch_id();
  EXPECT_TRUE(plan_site_export("a", ErasureScope::kDatabase).value().is_recorded);
  EXPECT_FALSE(is_export_pending(record_, "a", statuses_["a"]));
  adopt_record("c");
  restart_storage("c");
  statuses_["c"].control.verified_term = 0;
  promote_site("c", {.accepts_data_loss = true});
  EXPECT_TRUE(is_export_pending(record_, "a", statuses_["a"]));
  EXPECT_FALSE(is_automatic_export_due(record_, "a", statuses_["a"]));
}

TEST_F(ExportRulesTest, UnfinishedRewindKeepsRedoButUnfinishedSeedHasNone) {
  set_tails("b", 20, 20);
  CopyProgress& progress =
      statuses_["b"].control.copy.emplace(CopyProgress{.is_rewind = true, .are_pages_copied = true});
  EXPECT_FALSE(plan_site_export("b", ErasureScope::kDatabase, {&statuses_["a"]}));
  promote_site("c", {.accepts_data_loss = true});
  for (const ErasureScope scope : {ErasureScope::kDroppedTail, ErasureScope::kDatabase})
    EXPECT_TRUE(plan_site_export("b", scope).value().limit);
  progress.is_rewind = false;
  EXPECT_FALSE(plan_site_export("b", ErasureScope::kDatabase));
}

TEST_F(ExportRulesTest, OnlyASeedErasesACommitThatThePrimaryLost) {
  EXPECT_FALSE(plan_site_export("c", ErasureScope::kDatabase, {&statuses_["a"]}));
  EXPECT_FALSE(plan_site_export("c", ErasureScope::kDroppedTail, {&statuses_["a"], true}));
  EXPECT_FALSE(plan_site_export("c", ErasureScope::kDatabase, {&statuses_["a"], true}).value().limit);
  set_tails("c", 20, 10);
  EXPECT_EQ(plan_site_export("c", ErasureScope::kDatabase, {&statuses_["a"]}).value().limit.value().kept[0],
            Scn{10});
}

TEST_F(ExportRulesTest, SeedExportsEverythingUntilTheSiteHasTheUncheckedPagesOfThePrimary) {
  statuses_["c"].storage.unchecked_pages_id = 6;
  EXPECT_FALSE(plan_site_export("c", ErasureScope::kDatabase, {&statuses_["a"]}));
  statuses_["a"].storage.unchecked_pages_id = 7;
  for (const std::string site : {"b", "c"})
    EXPECT_FALSE(plan_site_export(site, ErasureScope::kDatabase, {&statuses_["a"]}).value().limit);
  statuses_["c"].storage.unchecked_pages_id = 7;
  EXPECT_FALSE(plan_site_export("c", ErasureScope::kDatabase, {&statuses_["a"]}));
}

}  // namespace
}  // namespace redoguard
