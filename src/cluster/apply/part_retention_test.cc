#include "cluster/apply/part_retention.h"

#include <gtest/gtest.h>

#include "cluster/apply/test_site.h"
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

TEST_F(PartRetentionTest, NextTransactionOfTheStreamReleasesPartsWithoutAFinalRecord) {
  retention_.add_record(1, {301}, {PartMarker::Kind::kFinal, {201}}, {});
  EXPECT_EQ(get_start_offset(301), kFirstPartOffset);
  retention_.add_record(0, {400}, {PartMarker::Kind::kPart, {400}}, {.offset = {3 * kFirstPartOffset}});
  EXPECT_EQ(get_start_offset(400), 3 * kFirstPartOffset);
}

Scn append_marked_record(TestSite& site, PartMarker::Kind kind, std::optional<Scn> first_scn = {}) {
  const Scn scn{++site.last_scn.value};
  constexpr uint32_t kAnnotationSize = PartMarker::kSize + 1;  // An empty part would mean a rollback.
  Bytes record(
      get_object_bytes(RecordHeader{sizeof(RecordHeader) + kAnnotationSize, kAnnotationSize, scn, {{scn}}}));
  append_part_marker({kind, first_scn.value_or(scn)}, record);
  record.push_back('x');
  site.append_frame(0, record);
  return scn;
}

void check_successor_retains_parts(bool uses_handoff_log) {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.checkpoint_redo_size = settings.handoff_log_size = kMebibyte;
  settings.checkpoint_interval = 60s;
  settings.idle_checkpoint_interval = 5s;
  TestSite site(SiteRole::kPrimary, settings);
  const auto advance_checkpoint = [&] {
    EXPECT_TRUE(site.wait_until_checkpointed(site.commit_random_records(5, 10)));
    return site.storage.checkpoint.starts[0].offset;
  };
  advance_checkpoint();
  site.commit_random_records(5, 10);
  const RedoOffset part_offset = site.storage.tails[0].offset;
  const Scn first_scn = append_marked_record(site, PartMarker::Kind::kPart);
  if (uses_handoff_log) {
    ASSERT_TRUE(site.wait_until([&](const ApplierStatus&) {
      site.commit_random_records(1, 10);
      return site.storage.handoff_scn > first_scn;
    }));
    ASSERT_LT(site.storage.checkpoint.scn, first_scn);
  } else {
    ASSERT_LE(advance_checkpoint(), part_offset);
    site.simulate_storage_crash();
  }
  site.assign_applier({2});
  EXPECT_LE(advance_checkpoint(), part_offset);
  append_marked_record(site, PartMarker::Kind::kFinal, first_scn);
  EXPECT_GT(advance_checkpoint(), part_offset);
}

TEST(PartRollbackTest, CheckpointPassesThePartsAfterARollbackPart) {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.idle_checkpoint_interval = 1s;
  TestSite site(SiteRole::kPrimary, settings);
  const RedoOffset part_offset = site.storage.tails[0].offset;
  const Scn first_scn = append_marked_record(site, PartMarker::Kind::kPart);
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(5, 10)));
  EXPECT_EQ(site.storage.checkpoint.starts[0].offset, part_offset);
  Bytes record;
  append_rollback_part(0, {++site.last_scn.value}, first_scn, record);
  site.append_frame(0, record);
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(5, 10)));
  EXPECT_GT(site.storage.checkpoint.starts[0].offset, part_offset);
}

// The successor writes checkpoints while it skips the redo between the two parts.
TEST(PartHandoffTest, SuccessorRetainsAnOldPartUntilItHasReadItsRenewal) {
  ApplierSettings settings = TestSite::make_small_settings();
  settings.redo_read_size = 1;
  TestSite site(SiteRole::kPrimary, settings);
  const RedoOffset part_offset = site.storage.tails[0].offset;
  const Scn first_scn = append_marked_record(site, PartMarker::Kind::kPart);
  for (int frame_count = 0; frame_count < 5000; ++frame_count) site.commit_pages(0, {1});
  site.last_scn.value += kReferenceHorizon / 2;
  append_marked_record(site, PartMarker::Kind::kPart, first_scn);
  site.last_scn.value += kReferenceHorizon / 2;
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(5, 10)));
  ASSERT_EQ(site.storage.checkpoint.starts[0].offset, part_offset);
  site.simulate_storage_crash();
  site.assign_applier({2});
  ASSERT_TRUE(site.wait_until_checkpointed(site.commit_random_records(5, 10)));
  EXPECT_EQ(site.storage.checkpoint.starts[0].offset, part_offset);
}

TEST(PartHandoffTest, SuccessorRetainsPartsBeforeTheCheckpoint) { check_successor_retains_parts(false); }

TEST(PartHandoffTest, SuccessorRetainsPartsThatTheHandoffLogCovers) { check_successor_retains_parts(true); }

}  // namespace
}  // namespace redoguard
