#include "commands/changes/protection_boundary.h"

#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

class ProtectionBoundaryTest : public RoleRulesTest {
 protected:
  ProtectionBoundaryTest() {
    set_tails("a", 20, 21);
    set_tails("b", 15, 25);
    set_tails("c", 20, 21);
    statuses_["c"].storage.checkpoint.page_scn_limit = {5};
  }
  void expect_vector(const std::string& site, uint64_t first_scn, uint64_t second_scn) {
    const ScnVector expected_vector{{Scn{first_scn}, Scn{second_scn}}};
    EXPECT_EQ(compute_protection_boundary(site, statuses_).protected_vector, expected_vector) << site;
  }
};

TEST_F(ProtectionBoundaryTest, RequiresThePrimaryAndTheSynchronousStandby) {
  for (const char* site : {"a", "b", "c"}) expect_vector(site, 15, 21);
  statuses_.erase("b");
  for (const char* site : {"a", "c"}) expect_vector(site, 5, 5);
}

TEST_F(ProtectionBoundaryTest, IgnoresAStandbyBeforeItsBarrier) {
  restart_storage("b");
  expect_vector("a", 15, 21);
  statuses_["b"].control.verified_term = 0;
  expect_vector("a", 5, 5);
}

TEST_F(ProtectionBoundaryTest, RequiresOnlyThePrimaryInMaximumPerformance) {
  record_.configuration.protection_mode = ProtectionMode::kMaximumPerformance;
  for (const SiteTopology& site : sites_) adopt_record(site.name);
  expect_vector("b", 20, 21);
}

TEST_F(ProtectionBoundaryTest, AppliesACutThatTheSiteHasNotAdopted) {
  promote_site("b");
  for (const char* site : {"a", "c"})
    EXPECT_EQ(compute_protection_boundary(site, statuses_).limit.value().kept[0], Scn{15});
  EXPECT_FALSE(compute_protection_boundary("b", statuses_).limit);
}

}  // namespace
}  // namespace redoguard
