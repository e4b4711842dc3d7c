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

}  // namespace
}  // namespace redoguard
