#include "cluster/apply/part_retention.h"

#include <gtest/gtest.h>

#include "common/redo/value_reference.h"

namespace redoguard {
namespace {

constexpr uint64_t kFirstPartOffset = 4096;
constexpr uint64_t kMergedOffset = 65536;

class PartRetentionTest : public testing::Test {
 protected:
  PartRetentionTest() {
    retention_.add_record(0, {100}, {PartMarker::Kind::kPart, {100}}, {.offset = {kFirstPartOffset}});
    retention_.add_record(0, {200}, {PartMarker::Kind::kPart, {100}}, {.offset = {2 * kFirstPartOffset}});
  }

  uint64_t get_start_offset(uint64_t checkpoint_scn) {
    std::vector<StreamPosition> starts{{.offset = {kMergedOffset}}};
    retention_.clamp_starts({checkpoint_scn}, starts);
    return starts[0].offset.value;
  }

  PartRetention retention_;
};

TEST_F(PartRetentionTest, KeepsPartsUntilTheCheckpointCoversTheFinalRecord) {
  retention_.add_record(0, {300}, {PartMarker::Kind::kFinal, {100}}, {.offset = {3 * kFirstPartOffset}});
  EXPECT_EQ(get_start_offset(299), kFirstPartOffset);
  EXPECT_EQ(get_start_offset(300), kMergedOffset);
}

TEST_F(PartRetentionTest, ReleasesPartsWithoutAFinalRecordAfterTheHorizon) {
  EXPECT_EQ(get_start_offset(199 + kReferenceHorizon), kFirstPartOffset);
  EXPECT_EQ(get_start_offset(200 + kReferenceHorizon), kMergedOffset);
}

}  // namespace
}  // namespace redoguard
