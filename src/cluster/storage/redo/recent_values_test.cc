#include "cluster/storage/redo/recent_values.h"

#include <gtest/gtest.h>

#include "common/base/checksum.h"

namespace redoguard::storage {
namespace {

class RecentValuesTest : public testing::Test {
 protected:
  bool has_value(uint64_t offset, ByteSpan expected_value) {
    Bytes actual_value(expected_value.size(), '\0');
    const ValueReference reference{
        {0, {offset}}, static_cast<uint32_t>(expected_value.size()), compute_crc32c(expected_value)};
    const bool is_copied = values_.copy_value({reference, actual_value.data()});
    EXPECT_TRUE(!is_copied || actual_value == expected_value);
    return is_copied;
  }

  RecentValues values_{10};
};

TEST_F(RecentValuesTest, KeepsTheNewestBytesFromTheFirstReadOn) {
  values_.append_frames({0}, "abcd");
  EXPECT_FALSE(has_value(0, "abcd"));
  values_.append_frames({4}, "efghijkl");
  EXPECT_FALSE(has_value(3, "de"));
  EXPECT_TRUE(has_value(4, "efghijkl"));
  EXPECT_FALSE(has_value(11, "lm"));
  values_.append_frames({12}, "mnop");
  EXPECT_FALSE(has_value(5, "fg"));
  EXPECT_TRUE(has_value(6, "ghijklmnop"));
}

TEST_F(RecentValuesTest, StopsCopyingWithoutReads) {
  EXPECT_FALSE(has_value(0, "a"));
  for (uint64_t offset = 0; offset < 20; offset += 4) values_.append_frames({offset}, "abcd");
  EXPECT_FALSE(has_value(16, "abcd"));
}

TEST_F(RecentValuesTest, DropsTruncatedBytes) {
  EXPECT_FALSE(has_value(0, "a"));
  values_.append_frames({0}, "abcdef");
  values_.append_frames({2}, "xy");
  EXPECT_FALSE(has_value(2, "cd"));
  EXPECT_FALSE(has_value(4, "ef"));
  EXPECT_TRUE(has_value(2, "xy"));
}

}  // namespace
}  // namespace redoguard::storage
