#include "cluster/writer/page_writes.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(PageWritesTest, RepeatedWritesKeepTheRangeListBounded) {
  constexpr size_t kRowCount = 100;
  constexpr size_t kColumnSize = 8;
  PageWrites writes;
  for (int round = 0; round < 1000; ++round) {
    for (size_t row = 0; row < kRowCount; ++row) writes.add_range(row * 40, kColumnSize);
    ASSERT_LT(writes.get_range_count(), 4 * kRowCount);
  }
  EXPECT_EQ(writes.prepare_change(),
            sizeof(PageChangeHeader) + kRowCount * (sizeof(ByteRangeHeader) + kColumnSize));
}

}  // namespace
}  // namespace redoguard
