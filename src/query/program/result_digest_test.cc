#include "query/program/result_digest.h"

#include <gtest/gtest.h>

#include "query/sql/types/work_meter.h"

namespace redoguard {
namespace {

class ResultDigestTest : public testing::Test, sql::WorkMeter {
 protected:
  size_t report_count_ = 0;

 private:
  void report_work(size_t /*unit_count*/) override { ++report_count_; }
};

TEST_F(ResultDigestTest, WideRowIsHashedInMeteredChunks) {
  const Bytes row = "first" + Bytes(8 * kMebibyte, 'x') + "last";
  ResultDigest expected_digest;
  expected_digest.add_row(row);
  EXPECT_EQ(report_count_, 0);
  ResultDigest digest;
  digest.add_metered_row(row);
  EXPECT_GE(report_count_, 8);
  EXPECT_EQ(digest.compute_digest(1), expected_digest.compute_digest(1));
}

}  // namespace
}  // namespace redoguard
