#include "cluster/log/receipts.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(ReceiptsTest, ReceiptHoldsALargeOutput) {
  const Bytes output(kMebibyte, 'x');
  Bytes block;
  ASSERT_EQ(encode_receipts({{.id = {InstanceId{2}, 7}, .scn = {9}, .size = kMebibyte}}, SharedBytes(output),
                            InstanceId{1}, block),
            1);
  Receipt receipt;
  Decoder(block).read_value(receipt);
  EXPECT_EQ(receipt.scn, Scn{9});
  EXPECT_TRUE(receipt.output == output);
}

}  // namespace
}  // namespace redoguard
