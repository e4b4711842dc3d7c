#include "cluster/log/commit_outcomes.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(OutcomeRecordsTest, OutcomeRecordHoldsALargeOutput) {
  const Bytes output(kMebibyte, 'x');
  Bytes block;
  ASSERT_EQ(encode_outcome_records({{.id = {InstanceId{2}, 7}, .scn = {9}, .size = kMebibyte}},
                                   SharedBytes(output), InstanceId{1}, block),
            1);
  CommitOutcomeRecord outcome_record;
  Decoder(block).read_value(outcome_record);
  EXPECT_EQ(outcome_record.scn, Scn{9});
  EXPECT_TRUE(outcome_record.output == output);
}

}  // namespace
}  // namespace redoguard
