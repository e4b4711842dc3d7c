#include "cluster/apply/redo_merger.h"

#include <gmock/gmock.h>

#include "cluster/apply/test_redo.h"

namespace redoguard {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RedoMergerTest : public testing::Test {
 protected:
  void create_merger(Scn merged_scn = {}) { merger_.emplace(configuration_, tails_, merged_scn); }

  static Bytes make_records(StreamIndex stream, const std::vector<uint64_t>& scns,
                            ScnVector dependencies = {}) {
    Bytes records;
    for (const uint64_t scn : scns) {
      dependencies[stream] = {scn};
      records += RecordBuilder({scn}, dependencies).add_change({scn}, std::nullopt, {}).get_bytes();
    }
    return records;
  }

  Result<> add_frame(StreamIndex stream, const Bytes& records, uint64_t last_scn, uint64_t epoch = 1) {
    return merger_->add_frames(
        stream, remove_frame_values(make_test_frame(stream, tails_[stream], records, {last_scn}, {epoch})));
  }

  // Void records are negative.
  std::vector<int64_t> take_records(Scn limit = kMaxScn) {
    std::vector<int64_t> scns;
    while (const auto record = merger_->take_next_record(limit))
      scns.push_back(record->is_void ? -record->scn.value : record->scn.value);
    return scns;
  }

  ClusterConfiguration configuration_{.database_id = kTestDatabaseId, .stream_count = 2, .epoch = {1}};
  std::vector<StreamPosition> tails_{2};
  std::optional<RedoMerger> merger_;
};

TEST_F(RedoMergerTest, MergesInScnOrderUpToWatermark) {
  create_merger();
  ASSERT_TRUE(add_frame(0, make_records(0, {1, 4, 7}), 8));
  EXPECT_THAT(take_records(), IsEmpty());
  ASSERT_TRUE(add_frame(1, make_records(1, {2, 3}), 5));
  EXPECT_THAT(take_records(), ElementsAre(1, 2, 3, 4));
  EXPECT_EQ(merger_->get_merged_scn(), Scn{5});
  EXPECT_THAT(merger_->get_merged_positions(), ElementsAre(StreamPosition{}, tails_[1]));
  merger_->finish_stream(1);
  EXPECT_THAT(take_records(), ElementsAre(7));
  EXPECT_EQ(merger_->get_merged_positions(), tails_);
}

TEST_F(RedoMergerTest, HonoursStartAndLimitInsideFrame) {
  create_merger({2});
  ASSERT_TRUE(add_frame(0, make_records(0, {1, 2, 3, 4}), 4));
  ASSERT_TRUE(add_frame(1, {}, 9));
  EXPECT_THAT(take_records({3}), ElementsAre(3));
  EXPECT_THAT(take_records(), ElementsAre(4));
}

TEST_F(RedoMergerTest, MarksRecordsThatCutDoesNotKeep) {
  configuration_.epoch = {2};
  configuration_.cuts.push_back({.epoch = {1}, .kept = {{Scn{5}, Scn{1}}}});
  create_merger();
  ASSERT_TRUE(add_frame(0, make_records(0, {3}, {{Scn{}, Scn{2}}}) + make_records(0, {5}), 5));
  ASSERT_TRUE(add_frame(0, make_records(0, {6}), 6, 2));
  ASSERT_TRUE(add_frame(1, make_records(1, {1}), 1));
  ASSERT_TRUE(add_frame(1, {}, 6, 2));
  EXPECT_THAT(take_records(), ElementsAre(1, -3, 5, 6));
}

TEST_F(RedoMergerTest, CountsValuesInPositionsButNotInQueuedSize) {
  RedoMerger merger({.database_id = kTestDatabaseId}, {StreamPosition{}}, {});
  Bytes frame = Bytes(sizeof(FrameHeader), '\0') + RecordBuilder({8}, {}).get_bytes();
  const size_t expected_size = frame.size() + sizeof(uint32_t);
  const Bytes values(kMebibyte, 'v');
  const StreamPosition end =
      seal_frame(frame, {.database_id = kTestDatabaseId, .last_scn = {16}}, {}, std::array{ByteSpan(values)});
  ASSERT_TRUE(merger.add_frames(0, remove_frame_values(SharedBytes(frame))));
  EXPECT_EQ(merger.get_queued_size(0), expected_size);
  EXPECT_EQ(merger.take_next_record().value().scn, Scn{8});
  EXPECT_FALSE(merger.take_next_record());
  EXPECT_EQ(merger.get_queued_size(0), 0);
  EXPECT_EQ(merger.get_merged_positions(), std::vector{end});
}

TEST_F(RedoMergerTest, RejectsFrameOfLaterEpoch) {
  create_merger();
  EXPECT_EQ(add_frame(0, {}, 1, 2).error().code, ErrorCode::kConflict);
  EXPECT_EQ(merger_->get_queue_end(0), StreamPosition{});
}

TEST_F(RedoMergerTest, RejectsMalformedRecord) {
  create_merger();
  EXPECT_EQ(add_frame(0, make_records(0, {1}) + "x", 1).error().code, ErrorCode::kCorruption);
}

TEST_F(RedoMergerTest, RejectsRecordOutsideScnRangeOfItsFrame) {
  create_merger();
  EXPECT_EQ(add_frame(0, make_records(0, {3}), 2).error().code, ErrorCode::kCorruption);
  ASSERT_TRUE(add_frame(1, {}, 5));
  EXPECT_EQ(add_frame(1, make_records(1, {5}), 6).error().code, ErrorCode::kCorruption);
}

TEST_F(RedoMergerTest, RejectsFrameAfterGap) {
  create_merger();
  make_test_frame(0, tails_[0], {}, {1});
  EXPECT_EQ(add_frame(0, {}, 2).error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace redoguard
