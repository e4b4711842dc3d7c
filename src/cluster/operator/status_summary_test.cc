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

}  // namespace
}  // namespace redoguard
