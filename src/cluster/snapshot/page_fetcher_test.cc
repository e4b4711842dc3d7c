#include "cluster/snapshot/page_fetcher.h"

#include <gtest/gtest.h>

#include "testing/simulated_environment/environment.h"

namespace redoguard {
namespace {

constexpr PageId kPageId{7};

// Fetches a page as of SCN 5 from an applier that knows of no later change, while the listed SCN moves from
// 10 to 20.
class PageFetcherTest : public testing::Test {
 protected:
  PageFetcherTest() {
    applier_.handle_request<GetPagesAsOf>(
        [this](const GetPagesAsOf&, Responder<GetPagesAsOf> responder) { responder_ = responder; });
    cache_.set_listed_scn({10});
    fetcher_.set_route(PageFetcher::Route{&client_});
  }

  void start_fetch(Scn route_scn) {
    fetcher_.set_route_scn(route_scn);
    fetcher_.fetch_pages({kPageId}, {5}, [this](const auto& pages) { is_fetched_ = pages.has_value(); });
    ASSERT_TRUE(environment_.get_scheduler().run_until([this] { return responder_.has_value(); }, 1s));
  }

  // Returns the highest SCN for which the cache has the page.
  uint64_t finish_fetch() {
    cache_.set_listed_scn({20});
    applier_.send_response(*responder_, DescribedVersions{{{}}, SharedBytes(Bytes(kPageSize, '\0'))});
    EXPECT_TRUE(environment_.get_scheduler().run_until([this] { return is_fetched_; }, 1s));
    uint64_t scn = 0;
    while (cache_.find_version(kPageId, {scn + 1}) != nullptr) ++scn;
    return scn;
  }

  Environment environment_{1};
  RpcServer applier_{environment_.create_process({"a", {1}}).create_loop("apply"), Service::kApplier};
  EventLoop& loop_ = environment_.create_process({"a", {2}}).create_loop("snapshot");
  RpcClient client_{loop_, {"a", {1}, Service::kApplier}};
  SnapshotSettings settings_;
  VersionCache cache_{kMebibyte};
  PageFetcher fetcher_{loop_, settings_, cache_};
  std::optional<Responder<GetPagesAsOf>> responder_;
  bool is_fetched_ = false;
};

TEST_F(PageFetcherTest, UnchangedPageStaysOpen) {
  start_fetch({10});
  EXPECT_EQ(finish_fetch(), 20);
}

TEST_F(PageFetcherTest, ChangeDuringFetchEndsRange) {
  start_fetch({10});
  fetcher_.record_change(kPageId, {15});
  EXPECT_EQ(finish_fetch(), 14);
}

TEST_F(PageFetcherTest, GapDuringFetchEndsRangeAtSnapshot) {
  start_fetch({10});
  fetcher_.record_gap();
  EXPECT_EQ(finish_fetch(), 5);
}

TEST_F(PageFetcherTest, ApplierBehindListedScnEndsRangeAtSnapshot) {
  start_fetch({7});
  EXPECT_EQ(finish_fetch(), 5);
}

}  // namespace
}  // namespace redoguard
