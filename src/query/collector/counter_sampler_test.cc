#include "query/collector/counter_sampler.h"

#include <gmock/gmock.h>

#include <random>

#include "query/program/test_client.h"

namespace redoguard {
namespace {

using testing::HasSubstr;
using testing::Optional;

class CounterSamplerTest : public testing::Test, public TestClient {
 protected:
  static constexpr size_t kTableCount = 10;
  static constexpr size_t kRowCount = 40;

  CounterSamplerTest() {
    std::minstd_rand random(kRowCount);  // NOLINT(cert-msc32-c,cert-msc51-cpp): equal in every run.
    std::string text(8000, '\0');
    for (size_t table = 0; table < kTableCount; ++table) {
      database.run_query(fmt::format("CREATE TABLE t{} (id int PRIMARY KEY, content text)", table));
      for (size_t id = 0; id < kRowCount; ++id) {
        std::ranges::generate(text, [&] { return static_cast<char>('A' + random() % 26); });
        EXPECT_EQ(commit_query(fmt::format("INSERT INTO t{} VALUES ({}, '{}')", table, id, text)), "");
      }
    }
    window = read_value_usage(database.pages.get_context());
  }

  // Repeats the sample until it has covered all rows.
  std::optional<std::string> sample_all_rows() {
    std::optional<std::string> inconsistency;
    for (size_t count = 0; count < kTableCount * kRowCount / 16 && !inconsistency; ++count)
      inconsistency = sample_rows(32);
    return inconsistency;
  }

  std::optional<std::string> sample_rows(size_t row_count) {
    return sampler.find_inconsistency(database.pages.get_context(), window, {}, row_count);
  }

  UsageWindow window;
  CounterSampler sampler;
};

TEST_F(CounterSamplerTest, FindsAnAbsentCounterUntilItIsCorrected) {
  EXPECT_EQ(sample_all_rows(), std::nullopt);
  const auto counter = *window.usage.rbegin();
  window.usage.erase(counter.first);
  EXPECT_THAT(sample_all_rows(), Optional(HasSubstr("reference more than the live size")));
  EXPECT_TRUE(sample_rows(0));
  EXPECT_TRUE(sample_rows(32));
  window.usage.insert(counter);
  EXPECT_EQ(sample_rows(0), std::nullopt);
}

TEST_F(CounterSamplerTest, IgnoresGranulesOutsideTheWindow) {
  window.end = window.usage.rbegin()->first.granule_start;
  window.usage.erase(window.usage.lower_bound({window.end}), window.usage.end());
  EXPECT_EQ(sample_all_rows(), std::nullopt);
}

TEST_F(CounterSamplerTest, FindsANegativeSumWithoutRows) {
  window.usage.begin()->second = -1;
  EXPECT_THAT(sample_rows(0), Optional(HasSubstr("negative live size")));
}

// One sample precedes each release.
TEST_F(CounterSamplerTest, FindsAnAbsentCounterInTheFirstSample) {
  window.usage.erase(std::prev(window.usage.end()));
  ASSERT_EQ(sample_rows(32), std::nullopt) << "the known issue is fixed";
  ASSERT_TRUE(sample_all_rows());
  GTEST_SKIP() << "expected failure: only a later sample reads the rows of that counter";
}

}  // namespace
}  // namespace redoguard
