#include "query/sql/catalog/sequence_state.h"

#include <gtest/gtest.h>

#include "query/sql/types/record_codec.h"
#include "query/tree/testing/memory_pages.h"

namespace redoguard::sql {
namespace {

class SequenceStateTest : public testing::Test {
 protected:
  SequenceRange reserve_values(const HistoryBranch& branch, uint64_t max_count = 10) {
    SequenceRange range;
    pages_.run_transaction(0, [&] {
      TreeStore store(pages_.get_context());
      try {
        range = reserve_sequence_values(store, sequence_, max_count, branch);
      } catch (const SqlError& error) {
        EXPECT_EQ(error.code, sqlstate::kSequenceGeneratorLimitExceeded);
      }
    });
    return range;
  }

  void skip_values(int64_t value, const HistoryBranch& branch) {
    pages_.run_transaction(0, [&] {
      TreeStore store(pages_.get_context());
      skip_sequence_values(store, {sequence_, {}}, true, value, true, branch);
    });
  }

  // Each call has a state of its own, like a site that has lost all reservations.
  std::vector<SequenceRange> exhaust_sequence(const HistoryBranch& branch) {
    ++sequence_.id;
    std::vector<SequenceRange> ranges;
    do ranges.push_back(reserve_values(branch, UINT64_MAX));
    while (ranges.back().count > 0);
    ranges.pop_back();
    return ranges;
  }

  MemoryPages pages_{{}};
  SequenceDefinition sequence_{.id = 1, .maximum = INT32_MAX, .initial_limit = INT32_MAX};
};

TEST_F(SequenceStateTest, BranchesShareNoValueHoweverManyTheyUse) {
  const std::vector<HistoryBranch> branches{{0, 2, 0x3}, {0, 2, 0x31}, {0, 2, 0x311}, {0, 2, 0x32},
                                            {0, 3, 0x1}, {0, 3, 0x13}, {0, 3, 0x3},   {0, 3, 0x4},
                                            {0, 4, 0x1}, {0, 9, 0x2}};
  for (const int64_t increment : {1, 7, -3}) {
    const int64_t direction = increment > 0 ? 1 : -1;
    sequence_ = {.id = sequence_.id,
                 .increment = increment,
                 .minimum = -INT32_MAX,
                 .maximum = INT32_MAX,
                 .root_branch = branches[0],
                 .initial_limit = INT32_MAX * direction,
                 .initial_increment = increment};
    int64_t previous_value = 1 - increment;
    for (const HistoryBranch& branch : branches) {
      const std::vector<SequenceRange> ranges = exhaust_sequence(branch);
      ASSERT_FALSE(ranges.empty());
      EXPECT_GT(ranges[0].first_value * direction, previous_value * direction);
      EXPECT_EQ((ranges[0].first_value - 1) % increment, 0);
      previous_value = ranges.back().get_value(ranges.back().count - 1);
    }
  }
  EXPECT_TRUE(exhaust_sequence({0, 2, 0x21}).empty());
  EXPECT_TRUE(exhaust_sequence({0, 1, 0x3}).empty());
  EXPECT_TRUE(exhaust_sequence({0, 3, HistoryBranch::kOverflowPath}).empty());
}

TEST_F(SequenceStateTest, RaisedLimitsOfTwoBranchesShareNoValue) {
  sequence_.maximum = int64_t{1} << 36;
  const std::vector<SequenceRange> root_ranges = exhaust_sequence({});
  sequence_.maximum = 10'000'000'000;
  const std::vector<SequenceRange> child_ranges = exhaust_sequence({0, 1, 1});
  EXPECT_GT(child_ranges.back().first_value, INT32_MAX);
  for (const SequenceRange& child : child_ranges) {
    ASSERT_TRUE(std::ranges::all_of(root_ranges, [&child](const SequenceRange& root) {
      return root.get_value(root.count) <= child.first_value ||
             child.get_value(child.count) <= root.first_value;
    }));
  }
}

TEST_F(SequenceStateTest, SmallRangeBelongsToTheRoot) {
  sequence_.maximum = sequence_.initial_limit = 100;
  EXPECT_EQ(exhaust_sequence({}).back().first_value, 100);
  EXPECT_TRUE(exhaust_sequence({0, 1, 1}).empty());
  sequence_.is_cyclic = true;
  EXPECT_EQ(reserve_values({0, 1, 1}).first_value, 1);
}

TEST_F(SequenceStateTest, RestoredDatabaseContinuesAndDividesTheRest) {
  EXPECT_EQ(reserve_values({}).first_value, 1);
  EXPECT_EQ(reserve_values({}).first_value, 11);
  const int64_t promoted_value = reserve_values({0, 1, 1}).first_value;
  EXPECT_GT(promoted_value, INT32_MAX / 4 * 3);
  EXPECT_EQ(reserve_values({5, 0, 0}).first_value, promoted_value + 10);
  EXPECT_GT(reserve_values({5, 1, 1}).first_value, promoted_value + (INT32_MAX - promoted_value) / 4 * 3);
}

TEST_F(SequenceStateTest, SkipBeyondTheShareDividesTheRest) {
  constexpr int64_t kValue = 2'000'000'000;
  skip_values(kValue, {});
  EXPECT_EQ(reserve_values({}).first_value, kValue + 1);
  EXPECT_GT(reserve_values({0, 1, 1}).first_value, kValue + (INT32_MAX - kValue) / 4 * 3);
}

TEST_F(SequenceStateTest, SkipLeavesAPromotedBranchAShare) {
  const HistoryBranch branch{0, 1, 1};
  const int64_t first_value = reserve_values(branch).first_value;
  skip_values(INT32_MAX - 100, branch);
  EXPECT_EQ(reserve_values(branch).first_value, first_value + 10);
  skip_values(2'100'000'000, branch);
  EXPECT_GT(reserve_values(branch).first_value, 2'100'000'000);
}

struct OlderRecord {
  std::vector<std::string> names;
};
struct NewerRecord {
  std::vector<std::string> names;
  int32_t number = 7;
};

TEST(RecordCodecTest, AddedFieldsGetDefaultsAndUnknownFieldsAreRefused) {
  const auto records =
      decode_record<std::vector<NewerRecord>>(encode_record(std::vector<OlderRecord>{{{"a"}}, {}}));
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].names, std::vector<std::string>{"a"});
  EXPECT_EQ(records[1].number, 7);
  EXPECT_THROW(std::ignore = decode_record<OlderRecord>(encode_record(records[0])), SqlError);
}

}  // namespace
}  // namespace redoguard::sql
