#include "query/tree/snapshot_page_access.h"

#include <gtest/gtest.h>

#include "common/base/checksum.h"
#include "query/tree/testing/memory_pages.h"

namespace redoguard {
namespace {

class ValueAccessTest : public testing::Test {
 protected:
  ValueReference append_value(const Bytes& value) {
    return {pages_.append_values(1, SharedBytes(value)), static_cast<uint32_t>(value.size()),
            compute_crc32c(value)};
  }

  std::vector<SharedBytes> fetch_values(std::span<const ValueReference> references) {
    ++fetch_count_;
    std::vector<SharedBytes> values;
    for (const ValueReference& reference : references) {
      values.push_back(are_values_missing_ ? SharedBytes() : pages_.get_stored_value(reference));
    }
    return values;
  }

  MemoryPages pages_{{.missing_probability = 1}};
  SnapshotPageAccess snapshot_{{}, 4, 1, std::bind_front(&ValueAccessTest::fetch_values, this)};
  size_t fetch_count_ = 0;
  bool are_values_missing_ = false;
};

TEST_F(ValueAccessTest, RunIsRepeatedUntilItHasItsRequestValues) {
  std::optional<ByteSpan> value;
  const auto read_second_value = [&] {
    ValuePosition position = pages_.get_context().request_values.value();
    position.offset.value += 5;
    value = pages_.get_context().values.read_value({position, 6, compute_crc32c("second")});
  };
  pages_.run_transaction(0, read_second_value, append_value("firstsecond").position);
  EXPECT_EQ(value, "second");
  EXPECT_EQ(pages_.get_execution_count(), 2);
}

TEST_F(ValueAccessTest, SnapshotFetchesPrefetchedValuesTogether) {
  const std::array references{append_value("first"), append_value("second")};
  snapshot_.prefetch_values(references);
  EXPECT_EQ(snapshot_.read_value(references[0]), "first");
  EXPECT_EQ(snapshot_.read_value(references[1]), "second");
  EXPECT_EQ(fetch_count_, 1);
  EXPECT_FALSE(snapshot_.is_incomplete());
}

TEST_F(ValueAccessTest, ReadAheadWaitsOnlyAtTheFirstUse) {
  const std::array references{append_value("first"), append_value("second")};
  snapshot_.enable_read_ahead({},
                              [&](auto /*references*/) { return [&] { return fetch_values(references); }; });
  snapshot_.prefetch_values(references);
  EXPECT_EQ(fetch_count_, 0);
  EXPECT_EQ(snapshot_.read_value(references[1]), "second");
  EXPECT_EQ(snapshot_.read_value(references[0]), "first");
  EXPECT_EQ(fetch_count_, 1);
}

TEST_F(ValueAccessTest, ValueIsFetchedAloneAfterItsReadAheadHasFailed) {
  const std::array references{append_value("first"), append_value("second")};
  snapshot_.enable_read_ahead({},
                              [](auto /*references*/) { return [] { return std::vector<SharedBytes>(); }; });
  snapshot_.prefetch_values(references);
  EXPECT_EQ(snapshot_.read_value(references[0]), "first");
}

TEST(ReadAheadTest, ForgetsTheOldestFetchBeyondItsSize) {
  using NumberReadAhead = ReadAhead<int, int>;
  NumberReadAhead read_ahead;
  read_ahead.set_starter(
      [](std::span<const int> keys) { return [key = keys[0]] { return std::vector{-key}; }; });
  for (const int key : {1, 2, 3}) read_ahead.start_fetch({key}, NumberReadAhead::kMaxSize / 2);
  EXPECT_EQ(read_ahead.take_value(1), std::nullopt);
  EXPECT_EQ(read_ahead.take_value(3), -3);
  EXPECT_EQ(read_ahead.take_value(2), -2);
}

TEST_F(ValueAccessTest, MissingValueMakesSnapshotRunIncomplete) {
  are_values_missing_ = true;
  const ValueReference reference = append_value("value");
  EXPECT_EQ(snapshot_.read_value(reference), std::nullopt);
  EXPECT_TRUE(snapshot_.is_incomplete());
  EXPECT_EQ(snapshot_.get_missing_values(), std::vector{reference});
}

TEST_F(ValueAccessTest, SnapshotKeepsTwoGenerationsOfValues) {
  const Bytes value(SnapshotPageAccess::kGenerationValueSize, 'v');
  const std::array references{append_value(value), append_value(value)};
  for (const ValueReference& reference : references) {
    EXPECT_FALSE(snapshot_.release_memory());
    EXPECT_TRUE(snapshot_.read_value(reference));
    EXPECT_TRUE(snapshot_.release_memory());
  }
  EXPECT_TRUE(snapshot_.read_value(references[1]));
  EXPECT_EQ(fetch_count_, 2);
  EXPECT_TRUE(snapshot_.read_value(references[0]));
  EXPECT_EQ(fetch_count_, 3);
}

}  // namespace
}  // namespace redoguard
