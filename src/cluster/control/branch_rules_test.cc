#include "cluster/control/branch_rules.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace redoguard {
namespace {

using BranchKey = std::pair<uint32_t, uint64_t>;

// Sites are promoted from whatever record they last saw. They lose their disks, and get new names.
TEST(BranchRulesTest, NoTwoLossyPromotionsGetTheSameBranch) {
  for (uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<SiteTopology> sites{{"x"}, {"y"}, {"z"}};
    BranchRecord stored;
    update_branch(stored, sites, true);
    std::map<std::string, BranchRecord> site_records{{"x", stored}, {"y", stored}, {"z", stored}};
    std::set<BranchKey> branches{{0, 0}};
    for (int step = 0; step < 14; ++step) {
      SiteTopology& site = sites[random() % sites.size()];
      BranchRecord& record = site_records[site.name];
      begin_branch(record, sites, site.name);
      ASSERT_TRUE(branches.emplace(record.generation, record.path).second) << "seed=" << seed;
      if (random() % 2 == 0) continue;
      // The branch reaches the store. Another site is replaced without having reported its own branch.
      supersede_branch(record, stored);
      SiteTopology& replaced = sites[(&site - sites.data() + 1) % sites.size()];
      if (random() % 2 == 0) replaced.name = "new" + std::to_string(step);
      update_branch(record, sites, true);
      site_records[replaced.name] = stored = record;
    }
  }
}

TEST(BranchRulesTest, SiteThatRejoinsItsParentBranchGetsANewOne) {
  const std::vector<SiteTopology> sites{{"a"}, {"b"}};
  BranchRecord parent;
  BranchRecord abandoned = parent;
  begin_branch(abandoned, sites, "b");
  supersede_branch(parent, abandoned);
  update_branch(parent, sites, true);
  begin_branch(parent, sites, "b");
  EXPECT_GT(parent.generation, abandoned.generation);
}

TEST(BranchRulesTest, LongPathOverflowsUntilTheNextGeneration) {
  const std::vector<SiteTopology> sites{{"a"}};
  BranchRecord record;
  for (int count = 0; count < 16; ++count) begin_branch(record, sites, "a");
  EXPECT_EQ(record.path, 0x1111'1111'1111'1111U);
  begin_branch(record, sites, "a");
  EXPECT_EQ(record.path, HistoryBranch::kOverflowPath);
  update_branch(record, sites, true);
  begin_branch(record, sites, "a");
  EXPECT_EQ(BranchKey(record.generation, record.path), BranchKey(2, 1));
}

TEST(BranchRulesTest, NewStoreIssuesNoGenerationOfTheLostOne) {
  const std::vector<SiteTopology> sites{{"a"}, {"c"}};
  BranchRecord city;
  BranchRecord survivor = city;
  std::set<BranchKey> branches;
  const auto promote_repeatedly = [&](BranchRecord& record) {
    for (int count = 0; count < 40; ++count) {
      update_branch(record, sites, true);
      begin_branch(record, sites, "a");
      ASSERT_NE(record.path, HistoryBranch::kOverflowPath);
      ASSERT_TRUE(branches.emplace(record.generation, record.path).second) << "count=" << count;
    }
  };
  promote_repeatedly(city);
  begin_branch(survivor, sites, "c");
  survivor.last_generation = kUnknownGeneration;
  promote_repeatedly(survivor);
}

TEST(BranchRulesTest, RestoreKeepsTheBranchOfAForcedPromotionThatPrecedesItsTarget) {
  ClusterRecord original;
  original.configuration = {.database_id = {0x7'0000'0005}, .epoch = {2}};
  original.history = {{{.is_lossless = true}}, {{.is_lossless = false}, Scn{100}}};
  begin_branch(original.branch, {{"a"}}, "a");
  ClusterRecord restored;
  restored.configuration.database_id = make_restored_database_id(original, 9);
  EXPECT_NE(restored.configuration.database_id, original.configuration.database_id);
  restored.branch = get_restored_branch(original, {101});
  EXPECT_EQ(get_history_branch(restored), get_history_branch(original));
  EXPECT_EQ(get_restored_branch(original, {100}), BranchRecord{});
}

TEST(BranchRulesTest, RestoreKeepsABranchThatNoPromotionBegan) {
  ClusterRecord original;
  original.configuration.epoch = {1};
  original.history = {{{.target = "a", .is_lossless = true}}};
  begin_branch(original.branch, {{"a"}}, "a");
  EXPECT_EQ(get_restored_branch(original, {100}), original.branch);
}

TEST(BranchRulesTest, RestoreTakesTheBranchOfItsTargetOnlyIfTheHistoryDeterminesIt) {
  const std::vector<SiteTopology> sites{{"a"}, {"b"}};
  ClusterRecord original;
  original.history = {{{.target = "a", .is_lossless = true}}};
  const auto force_promotion = [&](const std::string& site, Scn complete_scn) {
    original.history.push_back({{.target = site, .reason = PromotionReason::kManualFailover}, complete_scn});
    original.configuration.epoch = {original.history.size()};
    begin_branch(original.branch, sites, site);
    update_branch(original.branch, sites, true);
    return original.branch;
  };
  const BranchRecord first_branch = force_promotion("b", {100});
  const BranchRecord second_branch = force_promotion("a", {200});
  EXPECT_EQ(get_restored_branch(original, {200}), first_branch);
  EXPECT_EQ(get_restored_branch(original, {201}), second_branch);

  // The history does not show which promotion has skipped a generation.
  original.branch.child_generation = ++original.branch.last_generation;
  const BranchRecord third_branch = force_promotion("b", {300});
  EXPECT_EQ(get_restored_branch(original, {200}), third_branch);
}

}  // namespace
}  // namespace redoguard
