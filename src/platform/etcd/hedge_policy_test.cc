#include "platform/etcd/hedge_policy.h"

#include <gtest/gtest.h>

namespace redoguard {
namespace {

TEST(HedgePolicyTest, SlowStoreGetsCopiesOnlyForTrials) {
  HedgePolicy policy;
  const TimePoint now{1h};
  for (int index = 0; index < 4; ++index) policy.record_latency(700ms);
  policy.record_hedge(now);
  EXPECT_GT(policy.get_extra_delay(now + 2s), 600ms);
  EXPECT_EQ(policy.get_extra_delay(now + 3s), 200ms);
}

TEST(HedgePolicyTest, PromptAnswersRestoreTheDelayAfterAnOutage) {
  HedgePolicy policy;
  const TimePoint now{1h};
  for (int index = 0; index < 8; ++index) policy.record_latency(3s);
  for (int index = 0; index < 8; ++index) policy.record_latency(5ms);
  policy.record_hedge(now);
  EXPECT_LT(policy.get_extra_delay(now), 120ms);
}

}  // namespace
}  // namespace redoguard
