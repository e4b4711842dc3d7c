#include "query/program/lookup_policy.h"

#include <gtest/gtest.h>

#include <random>

namespace redoguard {
namespace {

constexpr int kLookupCount = 100'000;

double measure_attempt_fraction(LookupPolicy& policy, double hit_rate, bool has_fetched_values) {
  std::mt19937_64 random(1);
  int attempt_count = 0;
  for (int index = 0; index < kLookupCount; ++index) {
    if (!policy.should_try_cache()) continue;
    ++attempt_count;
    if (std::bernoulli_distribution(hit_rate)(random)) {
      policy.record_hit(has_fetched_values);
    } else {
      policy.record_miss();
    }
  }
  return static_cast<double>(attempt_count) / kLookupCount;
}

TEST(LookupPolicyTest, AttemptsFollowTheHitRate) {
  LookupPolicy policy;
  EXPECT_LT(measure_attempt_fraction(policy, 0.3, false), 0.2);
  EXPECT_GT(measure_attempt_fraction(policy, 0.7, false), 0.99);
}

TEST(LookupPolicyTest, LargeValuesNeedAHigherHitRate) {
  LookupPolicy policy;
  EXPECT_LT(measure_attempt_fraction(policy, 0.7, true), 0.2);
  EXPECT_GT(measure_attempt_fraction(policy, 0.97, true), 0.99);
}

}  // namespace
}  // namespace redoguard
