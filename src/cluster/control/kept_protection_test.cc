#include "cluster/control/test_roles.h"

namespace redoguard {
namespace {

class KeptProtectionTest : public RoleRulesTest {
 protected:
  [[nodiscard]] Scn get_protected_scn() const { return record_.configuration.get_protected_base_scn(); }
};

TEST_F(KeptProtectionTest, StreamThatIsLateOnTheStandbyHoldsBackNoOther) {
  statuses_.erase("a");
  set_tails("b", 12, 20);
  statuses_["b"].reported_primary_vector = ScnVector::make_uniform({18}, kStreamCount);
  promote_site("b");
  EXPECT_EQ(get_protected_scn(), Scn{18});
}

TEST_F(KeptProtectionTest, RedoOfTheThirdSiteCountsAsASecondCopy) {
  statuses_.erase("a");
  for (const char* site : {"b", "c"}) set_tails(site, 12, 20);
  promote_site("b");
  EXPECT_EQ(get_protected_scn(), Scn{20});
}

TEST_F(KeptProtectionTest, ForcedPrimaryHoldsBackWhatOnlyItHasFlushed) {
  statuses_.erase("b");
  set_tails("a", 20, 20);
  promote_site("a", {true});
  EXPECT_EQ(get_protected_scn(), Scn{10});
  promote_site("a", {true});
  EXPECT_EQ(get_protected_scn(), Scn{10});
}

}  // namespace
}  // namespace redoguard
