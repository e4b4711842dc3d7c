#include "commands/server/component_settings.h"

#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

TEST(ComponentSettingsTest, SnapshotSurvivesWithTheSmallestCacheAndTheMostApplyThreads) {
  constexpr uint64_t kPageCount = 300;
  Config config;
  config.cache_size = 4 * kMebibyte;
  config.apply_threads = 64;
  TestSite site(SiteRole::kStandby, make_instance_settings(config).applier);
  std::set<uint64_t> page_ids;
  while (page_ids.size() < kPageCount) page_ids.insert(page_ids.size());
  const Scn snapshot_scn = site.commit_pages(0, page_ids);
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_checkpointed(snapshot_scn));
  ASSERT_TRUE(site.call_applier(
      SubscribeCommitPoints{site.view.applier.token, site.get_epoch(), true, false, {snapshot_scn}}));
  site.commit_pages(0, page_ids, page_ids);
  site.commit_pages(0, page_ids);
  site.commit_pages(0, page_ids, page_ids);
  site.append_heartbeats();
  ASSERT_TRUE(site.wait_until_published(site.last_scn));
  EXPECT_EQ(site.compare_pages(kPageCount, snapshot_scn), 0);
}

}  // namespace
}  // namespace redoguard
