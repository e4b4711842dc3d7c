#include "cluster/apply/page_writer.h"

#include "cluster/apply/test_site.h"

namespace redoguard {
namespace {

TEST(PageWriterTest, DueEntriesThatAreNotDrainedStayWithinTheCacheCapacity) {
  Environment environment(1);
  EventLoop& loop = environment.create_process({"a", {1}}).create_loop("worker");
  const ShardContext context{.settings = TestSite::make_small_settings(), .site = "a", .stream_count = 1};
  VersionHistory history(kMebibyte, context.stream_count);
  PageCache cache(context.settings.cache_size, history);
  VersionStore store(loop, context, 0);
  VersionArchiver archiver(loop, context, cache, history, store, {}, {});
  PageWriter writer(loop, context, cache, archiver, {}, {});
  for (uint64_t index = 0; index < 10'000; ++index) {
    writer.add_due_page({index});
    writer.add_due_group({index * kGroupPageCount});
  }
  EXPECT_EQ(writer.get_due_entry_count(), 2 * cache.get_capacity());
}

}  // namespace
}  // namespace redoguard
