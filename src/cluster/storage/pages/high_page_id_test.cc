#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

// One writer takes only every eighth extent, so the page identifiers of 3 TB reach 3.2 * 10^9.
using HighPageIdTest = StandbyTest;

TEST_F(HighPageIdTest, PagesAndTheirScnsCross31And32Bits) {
  std::vector<PageId> page_ids{{0}, {1}};
  for (const uint64_t threshold : {uint64_t{1} << 31, uint64_t{1} << 32})
    page_ids.insert(page_ids.end(), {{threshold - 1}, {threshold}, {threshold + 1}});
  // The checkpoints fill the page SCN log, so that it is merged into the table.
  constexpr uint8_t kLastVersion = 12;
  for (uint8_t version = 1; version <= kLastVersion; ++version) {
    ASSERT_TRUE(site.send_request(make_page_write(page_ids, version)));
    ASSERT_TRUE(write_checkpoint({.scn = {version}}));
  }
  for (uint8_t version = kLastVersion + 1; version <= 2 * kLastVersion; ++version) {
    ASSERT_TRUE(site.send_request(make_page_write({{1}}, version)));
    ASSERT_TRUE(write_checkpoint({.scn = {version}}));
  }
  restart_and_open();
  EXPECT_GT(site.get_status().page_limit, page_ids.back());
  for (const PageId page_id : std::span(page_ids).subspan(2))
    EXPECT_TRUE(read_page(page_id) == make_test_page(page_id, kLastVersion)) << page_id.value;
  const PageId last = page_ids.back();
  const PageRanges stored =
      site.send_request(ListStoredPages{{{last.value - 100}, {last.value + 100}}}).value();
  ASSERT_EQ(stored.ranges.size(), 1);
  EXPECT_EQ(stored.ranges[0].start.value, last.value - 2);

  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  image.erase(fmt::format("data-{:06}", last.value * kPageSize / site.settings.data_file_size));
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  EXPECT_FALSE(validate_page(read_page(last), kTestDatabaseId, last)) << "the table reveals the lost page";
}

}  // namespace
}  // namespace redoguard::storage
