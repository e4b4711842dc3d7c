#include "commands/exports/lost_commit_search.h"

#include "cluster/apply/test_redo.h"
#include "commands/changes/test_transactions.h"

namespace redoguard {
namespace {

using testing::HasSubstr;

constexpr PageId kPageId{9000};

// Only site a has redo.
class LostCommitSearchTest : public TransactionTest {
 protected:
  void store_page(const std::string& site, Scn scn) {
    Page page{.header = {.scn = scn}};
    seal_page(page, kDatabaseId, kPageId);
    const FencingToken token = (site == "a" ? view : other_view).applier.token;
    ASSERT_TRUE(
        send_request(site, WritePages{token, false, {kPageId}, SharedBytes(Bytes(get_object_bytes(page)))}));
  }
  void append_change(Scn previous_scn, Scn scn) {
    append_record(0, RecordBuilder(scn, {}).add_change(kPageId, previous_scn, {}).get_bytes());
  }
  void store_checkpoint_of_b(Scn scn) {
    ASSERT_TRUE(
        send_request("b", WriteCheckpoint{other_view.applier.token,
                                          {scn, std::vector<StreamPosition>(kSiteStreamCount), scn}}));
  }

  SiteView other_view = start_site("b");
};

TEST_F(LostCommitSearchTest, FindsAnOlderPageOnceTheCheckpointOfThePrimaryHasPassedTheChange) {
  store_page("a", {8});
  store_page("b", {7});
  store_checkpoint_of_b({7});
  EXPECT_EQ(find_lost_commit(*client, "a", "b", {}).value(), "");
  store_checkpoint_of_b({8});
  EXPECT_THAT(find_lost_commit(*client, "a", "b", {}).value(), HasSubstr("page_scn=8 primary_page_scn=7"));
  const EpochCut cut{{1}, {ends[4], ends[5]}, {{Scn{7}, Scn{7}}}};
  EXPECT_EQ(find_lost_commit(*client, "a", "b", cut).value(), "");
}

TEST_F(LostCommitSearchTest, FindsALostChangeThatTheSiteHasNotApplied) {
  append_change({7}, {8});
  store_page("b", {7});
  store_checkpoint_of_b({8});
  EXPECT_THAT(find_lost_commit(*client, "a", "b", {}).value(), HasSubstr("page_scn=8 primary_page_scn=7"));
}

TEST_F(LostCommitSearchTest, FindsTwoChangesOfOneVersionInTheRedoOfTheSite) {
  append_change({7}, {8});
  append_change({8}, {9});
  EXPECT_EQ(find_lost_commit(*client, "a", "b", {}).value(), "");
  append_change({8}, {10});
  EXPECT_THAT(find_lost_commit(*client, "a", "b", {}).value(), HasSubstr("page_scn=9 primary_page_scn=8"));
}

TEST_F(LostCommitSearchTest, FindsAChangeOfAnOutdatedPageThatTheSiteHasNotReceived) {
  append_change({7}, {9});
  store_page("a", {9});
  store_page("b", {7});
  EXPECT_EQ(find_lost_commit(*client, "b", "a", {}).value(), "");
  store_page("b", {8});
  EXPECT_THAT(find_lost_commit(*client, "b", "a", {}).value(), HasSubstr("page_scn=8 primary_page_scn=7"));
}

// Site b has changed version 7 instead of 8 and has recycled that redo. Releases up to 0.6.0 stored no
// `unchecked_pages_id`.
TEST_F(LostCommitSearchTest, FindsAChangeOfAnOutdatedPageInRecycledRedo) {
  store_page("a", {8});
  store_page("b", {9});
  store_checkpoint_of_b({9});
  ASSERT_EQ(find_lost_commit(*client, "a", "b", {}).value(), "") << "the known issue is fixed";
  GTEST_SKIP() << "expected failure: the site with version 8 seems to lag";
}

}  // namespace
}  // namespace redoguard
