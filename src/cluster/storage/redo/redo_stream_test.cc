#include "cluster/storage/test_fixture.h"
#include "common/protocol/durability_messages.h"
#include "common/protocol/early_shipping_messages.h"

namespace redoguard::storage {
namespace {

using RedoTest = StandbyTest;
using testing::HasSubstr;

TEST_F(RedoTest, KeepsFramesThatSpanSegmentsAcrossRestart) {
  append_frames(3);
  append_frames(1, 3 * kMebibyte);
  const StreamPosition tail = append_frames(20, 0);
  restart_and_open();
  EXPECT_EQ(tails[0], tail);
  EXPECT_EQ(site.read_stream(0).value(), expected_frames);
}

TEST_F(RedoTest, GroupsPipelinedAppendsAndAnswersInOrder) {
  size_t write_count = 0;
  site.on_disk_request = [&](const DiskRequest& request) {
    if (request.file_name.starts_with("redo-") && !request.data.empty()) ++write_count;
  };
  site.disk.set_extra_latency(5ms);
  std::vector<TestSite::PendingResponse<AppendFrames>> responses;
  for (int index = 0; index < 40; ++index) {
    Bytes frame;
    append_test_frame(frame, 0, tails[0], 100);
    responses.push_back(
        site.start_request(AppendFrames{0, view.stream_writers[0].token, SharedBytes(frame)}));
  }
  EXPECT_EQ(site.wait_for_response(responses.back()).value(), tails[0]);
  for (const auto& response : responses) EXPECT_TRUE(response->has_value() && response->value());
  EXPECT_LT(write_count, 9 + site.settings.max_redo_write_count);
}

TEST_F(RedoTest, DurableWriteAfterALostOneIsNeitherAcknowledgedNorRecovered) {
  const StreamPosition tail = append_frames(1);
  std::array<Bytes, 2> frames;
  std::vector<TestSite::PendingResponse<AppendFrames>> responses;
  site.stalled_files.insert(kFirstContainer);
  for (Bytes& frame : frames) {
    append_test_frame(frame, 0, tails[0], 100);
    responses.push_back(
        site.start_request(AppendFrames{0, view.stream_writers[0].token, SharedBytes(frame)}));
    site.scheduler.run_for(50ms);
    site.stalled_files.clear();
  }
  Bytes stored(tails[0].offset.value, '\0');
  site.disk.copy_image().at(kFirstContainer).read_range(0, stored);
  ASSERT_TRUE(stored.ends_with(frames[1]));
  for (const auto& response : responses) EXPECT_FALSE(response->has_value());
  restart_and_open();
  EXPECT_EQ(tails[0], tail);
  // The second frame would continue the checksum chain of the repeated first one.
  const StreamPosition repeated_tail = send_frames(frames[0]).value();
  restart_and_open();
  EXPECT_EQ(tails[0], repeated_tail);
}

TEST_F(RedoTest, RefusesInvalidFramesUntilReopened) {
  const StreamPosition tail = append_frames(1);
  const auto make_frame = [](StreamPosition start, StreamIndex stream = 0, Epoch epoch = {1}) {
    Bytes frame;
    append_test_frame(frame, stream, start, 500, epoch);
    return frame;
  };
  Bytes flipped = make_frame(tail);
  flipped[300] ^= 1;
  Bytes foreign(sizeof(FrameHeader), '\0');
  seal_frame(foreign, {.database_id = {78}, .epoch = {1}, .last_scn = tail.scn}, tail);
  for (const Bytes& frame : {flipped, foreign, make_frame(tail).substr(0, 1000), make_frame({}),
                             make_frame({tail.offset, tail.scn, tail.checksum + 1}), make_frame(tail, 1),
                             make_frame(tail, 0, {2})}) {
    EXPECT_FALSE(send_frames(frame));
    EXPECT_EQ(get_error_code(send_frames(make_frame(tail))), ErrorCode::kFenced);
    EXPECT_EQ(site.send_request(OpenStream{0, view.stream_writers[0].token}).value(), tail);
  }
}

TEST_F(RedoTest, FencesOtherConnectionsAndEvictedWriters) {
  Bytes frame;
  append_test_frame(frame, 0, tails[0], 10);
  EXPECT_EQ(get_error_code(send_frames(frame, 0, 5)), ErrorCode::kFenced);
  site.close_connection(1);
  EXPECT_EQ(get_error_code(send_frames(frame)), ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(write_checkpoint({})), ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(site.send_request(make_page_write({{1}}, 1))), ErrorCode::kFenced);
  EXPECT_EQ(site.get_status().streams[0].tail, StreamPosition{});
}

TEST_F(RedoTest, RoleChangeReturnsFinalTails) {
  site.disk.set_extra_latency(20ms);
  Bytes frames;
  append_test_frame(frames, 0, tails[0], 200000);
  const auto append = site.start_request(AppendFrames{0, view.stream_writers[0].token, SharedBytes(frames)});
  bool is_writing = false;
  site.on_disk_request = [&](const DiskRequest& request) {
    is_writing = is_writing || (request.file_name == kFirstContainer && !request.data.empty());
  };
  ASSERT_TRUE(site.scheduler.run_until([&] { return is_writing; }, 5s));
  ASSERT_FALSE(append->has_value());
  const StreamPosition closed_tail = site.set_role(SiteRole::kClosed, {2})->streams[0].tail;
  EXPECT_EQ(site.wait_for_response(append).value(), closed_tail);
  site.scheduler.run_for(1s);
  EXPECT_EQ(site.get_status().streams[0].tail, closed_tail);
}

TEST_F(RedoTest, ReportsFlippedBitInsteadOfEndingStream) {
  const StreamPosition tail = append_frames(4);
  site.scheduler.run_for(200ms);
  // Each is the last acknowledged frame: its checksum, offset, size and records.
  for (const uint64_t offset : {0, 25, 59, 5000}) {
    site.crash_storage();
    site.disk.flip_bit(kFirstContainer, 3 * 8192 + offset);
    ASSERT_TRUE(site.start_storage());
    EXPECT_EQ(site.get_status().streams[0].tail, tail);
    EXPECT_EQ(site.send_request(ReadFrames{0, {}, kMebibyte})->frames.size(), 3 * 8192);
    EXPECT_EQ(get_error_code(site.read_stream(0)), ErrorCode::kCorruption);
    EXPECT_THAT(site.get_status().corruptions.get_description(), HasSubstr("thread=1 offset=24576"));
    site.disk.flip_bit(kFirstContainer, 3 * 8192 + offset);
  }
}

TEST_F(RedoTest, ReportsMissingContainerFile) {
  const StreamPosition tail = append_frames(20);
  site.scheduler.run_for(200ms);
  site.crash_storage();
  SimulatedDisk::Image image = site.disk.copy_image();
  image.erase(kFirstContainer);
  site.disk.restore_image(image);
  ASSERT_TRUE(site.start_storage());
  EXPECT_EQ(site.get_status().streams[0].tail, tail);
  EXPECT_EQ(get_error_code(site.read_stream(0)), ErrorCode::kCorruption);
}

TEST_F(RedoTest, OffsetInsideFrameIsNotCorruption) {
  append_frames(3);
  for (const uint64_t offset : {1, 4096, 12288}) {
    EXPECT_EQ(get_error_code(site.send_request(ReadFrames{0, {offset}, 1})), ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(RedoTest, OffsetFromBeforeATruncationIsNotCorruption) {
  const StreamPosition end = append_frames(1);
  std::vector<RedoOffset> old_offsets;
  while (old_offsets.size() < 20) old_offsets.push_back(append_frames(1).offset);
  ASSERT_TRUE(
      site.send_request(TruncateStreams{site.set_role(SiteRole::kClosed)->view.record.revision, {end, {}}}));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  join_and_open();
  append_frames(1, 200 * kKibibyte);
  for (const RedoOffset offset : old_offsets) {
    for (const FrameLayout layout : {FrameLayout::kStored, FrameLayout::kWithoutValues})
      EXPECT_EQ(get_error_code(site.send_request(ReadFrames{0, offset, 1, layout})),
                ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(site.get_status().corruptions.get_description(), "");
}

TEST_F(RedoTest, RepeatedReadsOfALargeFrameShareOneDiskRead) {
  append_frames(1, kMebibyte);
  uint64_t read_size = 0;
  site.on_disk_request = [&](const DiskRequest& request) {
    if (request.operation == DiskOperation::kRead) read_size += request.size;
  };
  site.disk.set_extra_latency(5ms);
  std::vector<TestSite::PendingResponse<ReadFrames>> reads;
  while (reads.size() < 8) reads.push_back(site.start_request(ReadFrames{0, {}, 1}));
  for (const auto& read : reads)
    EXPECT_EQ(site.wait_for_response(read).value().frames.get_span(), expected_frames);
  EXPECT_LT(read_size, 2 * kMebibyte);
}

TEST_F(RedoTest, FrameAfterTornFrameDoesNotComeBack) {
  append_frames(1);
  site.scheduler.run_for(200ms);
  const SimulatedDisk::Image old_image = site.disk.copy_image();
  append_frames(2);
  site.crash_storage();
  SimulatedDisk::Image image = old_image;
  image[kFirstContainer] = site.disk.copy_image()[kFirstContainer];
  site.disk.restore_image(image);
  site.disk.flip_bit(kFirstContainer, 8192 + 100);
  ASSERT_TRUE(site.start_storage());
  join_and_open();
  EXPECT_EQ(tails[0].offset.value, 8192);
  const StreamPosition tail = append_frames(1);
  restart_and_open();
  EXPECT_EQ(tails[0], tail);
}

TEST_F(RedoTest, TruncatedFramesDoNotComeBack) {
  const StreamPosition end = append_frames(3);
  append_frames(30);
  const uint64_t open_revision = site.get_status().view.record.revision;
  EXPECT_EQ(get_error_code(site.send_request(TruncateStreams{open_revision, {end, {}}})),
            ErrorCode::kConflict);
  const uint64_t revision = site.set_role(SiteRole::kClosed)->view.record.revision;
  const StreamPosition foreign_end{end.offset, end.scn, end.checksum + 1};
  EXPECT_EQ(get_error_code(site.send_request(TruncateStreams{revision, {foreign_end, {}}})),
            ErrorCode::kCorruption);
  ASSERT_TRUE(site.send_request(TruncateStreams{revision, {end, end}}));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  restart_and_open();
  EXPECT_EQ(tails[0], end);
  EXPECT_EQ(tails[1], StreamPosition{});
}

TEST_F(RedoTest, ReadsAheadAndForgetsTruncatedFrames) {
  constexpr uint64_t kReadSize = 2 * kDiskBlockSize;
  const StreamPosition end = append_frames(1, 2 * kReadSize);
  append_frames(30);
  size_t read_count = 0;
  site.on_disk_request = [&](const DiskRequest& request) {
    read_count += request.operation == DiskOperation::kRead && request.offset >= end.offset.value / 2 ? 1 : 0;
  };
  ASSERT_EQ(site.send_request(ReadFrames{0, {}, kReadSize})->frames.size(), end.offset.value);
  site.scheduler.run_for(10ms);
  EXPECT_EQ(read_count, 1);
  site.on_disk_request = {};
  ASSERT_TRUE(
      site.send_request(TruncateStreams{site.set_role(SiteRole::kClosed)->view.record.revision, {end, {}}}));
  view = site.set_role(SiteRole::kStandby)->view;
  tails[0] = site.send_request(OpenStream{0, view.stream_writers[0].token}).value();
  expected_frames.clear();
  append_frames(1, 77);
  EXPECT_EQ(site.send_request(ReadFrames{0, end.offset, kReadSize})->frames.get_span(), expected_frames);
}

TEST_F(RedoTest, ReleasesAnUnusedReadAhead) {
  append_frames(1, 100);
  append_frames(1, 5 * kDiskBlockSize);
  ASSERT_TRUE(site.send_request(ReadFrames{0, {}, kDiskBlockSize}));
  site.scheduler.run_for(50ms);
  EXPECT_FALSE(site.last_read_buffer.expired());
  site.scheduler.run_for(1s);
  EXPECT_TRUE(site.last_read_buffer.expired());
}

TEST_F(RedoTest, DoesNotReadAheadAtTheTail) {
  append_frames(1);
  EXPECT_EQ(site.send_request(ReadFrames{0, {}, 0})->frames.get_span(), expected_frames);
}

TEST_F(RedoTest, RefusesTruncationBelowCheckpointedRecords) {
  const StreamPosition end = append_frames(1);
  ASSERT_TRUE(write_checkpoint(append_frames(1)));
  const uint64_t revision = site.set_role(SiteRole::kClosed)->view.record.revision;
  EXPECT_EQ(get_error_code(site.send_request(TruncateStreams{revision, {end, {}}})), ErrorCode::kConflict);
}

TEST_F(RedoTest, RecyclesOnlyCheckpointedAndReleasedRedo) {
  const StreamPosition released = append_frames(16);
  const StreamPosition checkpoint = append_frames(16);
  append_frames(16);
  const auto get_start = [&] {
    site.scheduler.run_for(200ms);
    return site.get_status().streams[0].start;
  };
  ASSERT_TRUE(write_checkpoint(checkpoint));
  EXPECT_EQ(get_start(), StreamPosition{});
  ASSERT_TRUE(site.send_request(make_standby_hold(released.offset)));
  EXPECT_EQ(get_start(), released);
  ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset)));
  EXPECT_EQ(get_start(), checkpoint);
  EXPECT_EQ(get_error_code(site.read_stream(0)), ErrorCode::kNotFound);

  const uint64_t container_size = get_container_size();
  const StreamPosition tail = append_frames(25);
  EXPECT_EQ(get_container_size(), container_size);
  restart_and_open();
  EXPECT_EQ(tails[0], tail);
  EXPECT_EQ(site.read_stream(0, checkpoint.offset).value(), expected_frames.substr(checkpoint.offset.value));
}

TEST_F(RedoTest, RecyclesUnreleasedRedoAboveRetentionLimit) {
  site.settings.max_retained_redo_size = 2 * site.settings.segment_size;
  restart_and_open();
  ASSERT_TRUE(write_checkpoint(append_frames(80)));
  site.scheduler.run_for(200ms);
  // Of 10 segments, the limit keeps 2, and one more for each of the 2 streams.
  EXPECT_EQ(site.get_status().streams[0].start.offset.value, 6 * site.settings.segment_size);
}

TEST_F(RedoTest, RetentionLimitExcludesRedoThatPartsHoldBack) {
  site.settings.max_retained_redo_size = 2 * site.settings.segment_size;
  restart_and_open();
  const StreamPosition first_part = append_frames(16);
  const Scn scn = append_frames(64).scn;
  ASSERT_TRUE(site.send_request(WriteCheckpoint{view.applier.token, {scn, {first_part, {}}, scn}}));
  site.scheduler.run_for(200ms);
  // Only the 2 segments before `first_part` are retained for a lagging site.
  EXPECT_EQ(site.get_status().streams[0].start.offset.value, 0);
}

TEST_F(RedoTest, RetentionLimitSparesRedoThatIsInTransit) {
  const uint64_t segment_size = site.settings.segment_size;
  site.settings.max_retained_redo_size = 2 * segment_size;
  restart_and_open();
  ASSERT_TRUE(
      site.send_request(StoreHold{{kShippingHoldOwner, HoldPriority::kShipping, {{3 * segment_size}, {}}}}));
  ASSERT_TRUE(write_checkpoint(append_frames(80)));
  site.scheduler.run_for(200ms);
  EXPECT_EQ(site.get_status().streams[0].start.offset.value, 3 * segment_size);
}

TEST_F(RedoTest, RecyclesUnreleasedRedoBeforeDiskIsFull) {
  site.disk.set_capacity(site.disk.get_used_size() + 4 * kMebibyte);
  // Each round writes 64 KiB of redo and one new page, and no other site releases anything.
  for (uint64_t round = 0; round < 100; ++round) {
    ASSERT_TRUE(site.send_request(make_page_write({{round}}, 1)));
    ASSERT_TRUE(write_checkpoint(append_frames(8)));
    site.scheduler.run_for(50ms);
    const StorageStatus status = site.get_status();
    ASSERT_FALSE(status.view.is_disk_full) << "round=" << round;
    ASSERT_TRUE(round > 20 || status.streams[0].start == StreamPosition{}) << "round=" << round;
  }
  EXPECT_GT(tails[0].offset.value - site.get_status().streams[0].start.offset.value, 768 * kKibibyte);
}

TEST_F(RedoTest, ClosedSiteRecyclesNothing) {
  ASSERT_TRUE(write_checkpoint(append_frames(80)));
  ASSERT_TRUE(site.set_role(SiteRole::kClosed));
  ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset)));
  site.disk.set_capacity(site.disk.get_used_size());
  site.scheduler.run_for(200ms);
  EXPECT_EQ(site.get_status().streams[0].start, StreamPosition{});
}

// The cut keeps the durable vector, which voids the records of stream 0 that depend on stream 1.
TEST_F(RedoTest, RedoAboveTheLowestKeptScnOfACutIsRetainedUntilItsRelease) {
  const StreamPosition end = append_frames(80);
  SiteRecord record = site.get_status().view.record;
  record.configuration.epoch = {2};
  EpochCut& cut = record.configuration.cuts.emplace_back(EpochCut{{1}, {end, {}}});
  cut.kept[0] = end.scn;
  ASSERT_TRUE(site.send_request(UpdateSiteRecord{record}));
  restart_and_open();
  ASSERT_TRUE(write_checkpoint(end));
  site.scheduler.run_for(200ms);
  ASSERT_TRUE(site.send_request(make_standby_hold(end.offset)));
  site.disk.set_capacity(site.disk.get_used_size());
  site.scheduler.run_for(200ms);
  ASSERT_EQ(site.get_status().streams[0].start, StreamPosition{});

  // After the export, a site that has not received that redo must not keep this disk full.
  ASSERT_TRUE(site.send_request(make_standby_hold({})));
  ASSERT_TRUE(site.send_request(StoreHold{{kShippingHoldOwner, HoldPriority::kShipping, {{}, {}}}}));
  EXPECT_EQ(get_error_code(site.send_request(ReleaseHold{kVoidExportHoldOwner, record.revision})),
            ErrorCode::kConflict);
  ASSERT_TRUE(site.send_request(ReleaseHold{kVoidExportHoldOwner, record.revision + 1}));
  site.scheduler.run_for(200ms);
  EXPECT_GT(site.get_status().streams[0].start.offset, RedoOffset{});
}

TEST_F(RedoTest, RecyclesGraduallyAfterRestartWithMoreSegmentsThanControlRecordLists) {
  site.settings.max_retained_redo_size = UINT64_MAX;
  restart_and_open();
  const StreamPosition tail = append_frames(2500, 62000);
  ASSERT_TRUE(write_checkpoint(tail));
  site.settings.max_retained_redo_size = tail.offset.value - kMebibyte;
  restart_and_open();
  const uint64_t start_offset = site.get_status().streams[0].start.offset.value;
  EXPECT_GT(start_offset, 0);
  EXPECT_LE(start_offset, kMebibyte);
}

TEST_F(RedoTest, ResetDiscardsRedoAndPages) {
  const StreamPosition start = append_frames(3);
  append_frames(20);
  ASSERT_TRUE(site.send_request(make_page_write({{4}}, 1)));
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  ASSERT_TRUE(site.send_request(ResetStreams{revision, {start.scn, {start, {}}}, true}));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  restart_and_open();
  EXPECT_EQ(tails[0], start);
  EXPECT_EQ(site.get_status().streams[0].start, start);
  EXPECT_EQ(read_page({4}), Bytes(kPageSize, '\0'));
}

TEST_F(RedoTest, InterruptedResetKeepsOldExtent) {
  const StreamPosition tail = append_frames(3);
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  // The control write never lands, while tail records continue.
  site.stalled_files = {"control-0", "control-1"};
  site.start_request(ResetStreams{revision, {{9}, {{{kMebibyte}, {9}}, {}}}});
  site.scheduler.run_for(300ms);
  site.stalled_files.clear();
  ASSERT_TRUE(site.restart_storage());
  EXPECT_EQ(site.get_status().streams[0].tail, tail);
}

TEST_F(RedoTest, FullDiskRefusesAppendsAndResumes) {
  const StreamPosition tail = append_frames(1);
  site.disk.set_capacity(site.disk.get_used_size());
  site.scheduler.run_for(200ms);
  EXPECT_TRUE(site.get_status().view.is_disk_full);
  Bytes frames;
  append_test_frame(frames, 0, tails[0], 200000);
  EXPECT_EQ(get_error_code(send_frames(frames)), ErrorCode::kDiskFull);
  restart_and_open();
  EXPECT_EQ(tails[0], tail);
  site.disk.set_capacity(kGibibyte);
  EXPECT_TRUE(send_frames(frames));
  site.scheduler.run_for(200ms);
  EXPECT_FALSE(site.get_status().view.is_disk_full);
}

TEST_F(RedoTest, FailedWriteEndsProcessWithoutAcknowledgement) {
  append_frames(1);
  site.disk.set_failure_percent(100);
  Bytes frame;
  append_test_frame(frame, 0, tails[0], 10);
  EXPECT_EQ(get_error_code(send_frames(frame)), ErrorCode::kUnavailable);
  EXPECT_THAT(site.process->get_termination_reason(), HasSubstr("disk operation failed"));
}

TEST_F(RedoTest, SurvivesCorruptionOfOneControlCopyButNotBoth) {
  const StreamPosition start = append_frames(1);
  ASSERT_TRUE(write_checkpoint(start));
  for (const char* name : {"control-0", "control-1", "tails-0", "tails-1"}) {
    site.crash_storage();
    site.disk.flip_bit(name, 40);
    ASSERT_TRUE(site.start_storage());
    EXPECT_EQ(site.get_status().checkpoint.scn, start.scn);
  }
  site.crash_storage();
  for (const char* name : {"control-0", "control-1"}) site.disk.flip_bit(name, 40);
  EXPECT_FALSE(site.start_storage());
  EXPECT_THAT(site.process->get_termination_reason(), HasSubstr("both copies are damaged"));
}

TEST_F(RedoTest, SurvivesCorruptionOfOneSlotTableCopyButNotBoth) {
  ASSERT_TRUE(write_checkpoint(append_frames(20)));
  for (const char* name : {"slots-0", "slots-1"}) {
    site.crash_storage();
    site.disk.flip_bit(name, 48);
    ASSERT_TRUE(site.start_storage());
    site.crash_storage();
    SimulatedDisk::Image image = site.disk.copy_image();
    image.erase(name);
    site.disk.restore_image(image);
    ASSERT_TRUE(site.start_storage());
    EXPECT_EQ(site.read_stream(0).value(), expected_frames);
  }
  site.crash_storage();
  for (const char* name : {"slots-0", "slots-1"}) site.disk.flip_bit(name, 48);
  EXPECT_FALSE(site.start_storage());
  EXPECT_THAT(site.process->get_termination_reason(), HasSubstr("files=slots-0,slots-1 slot=1"));
}

TEST_F(RedoTest, ReportsAcceptanceBeforeDurabilityAndKeepsAcceptedFramesOfFencedWriter) {
  std::vector<StreamPosition> accepted_ends;
  std::optional<DurableVector> durable;
  RpcClient& client = site.get_client(0);
  client.handle_notification<FramesAccepted>(
      [&](FramesAccepted message) { accepted_ends.push_back(message.end); });
  client.handle_notification<DurableVector>([&](DurableVector message) { durable = message; });
  const StreamPosition first_tail = append_frames(1);
  ASSERT_TRUE(site.send_request(OpenStream{1, view.stream_writers[1].token, true}));
  site.disk.set_hanging(true, "redo-");
  Bytes frame;
  append_test_frame(frame, 0, tails[0], 100);
  const auto append =
      site.start_request(AppendFrames{0, view.stream_writers[0].token, SharedBytes(frame), true});
  site.scheduler.run_for(20ms);
  EXPECT_THAT(accepted_ends, testing::ElementsAre(tails[0]));
  EXPECT_FALSE(append->has_value());
  EXPECT_EQ(durable.value().scns[0], first_tail.scn);

  site.close_connection(1);
  view = site.join_site(2).value().view;
  const auto adoption = site.start_request(OpenStream{0, view.stream_writers[0].token}, 2);
  site.scheduler.run_for(20ms);
  site.disk.set_hanging(false);
  EXPECT_EQ(site.wait_for_response(adoption).value(), tails[0]);
  site.scheduler.run_for(20ms);
  EXPECT_EQ(durable->scns[0], tails[0].scn);
}

TEST_F(RedoTest, HoldsDurabilityReportsUntilTheNextAcceptanceOrTheirDelay) {
  std::optional<DurableVector> durable;
  RpcClient& client = site.get_client(0);
  client.handle_notification<DurableVector>([&](DurableVector message) { durable = message; });
  ASSERT_TRUE(site.send_request(OpenStream{0, view.stream_writers[0].token, true}));
  client.send_notification(SetDurabilityReportDelay{500ms});
  const auto start_append = [this] {
    Bytes frame;
    append_test_frame(frame, 0, tails[0], 100);
    const auto append =
        site.start_request(AppendFrames{0, view.stream_writers[0].token, SharedBytes(frame), true});
    site.scheduler.run_for(100ms);
    return append;
  };
  const auto first_append = start_append();
  const StreamPosition first_tail = tails[0];
  EXPECT_FALSE(first_append->has_value());
  EXPECT_LT(durable.value().scns[0], first_tail.scn);

  const auto second_append = start_append();
  EXPECT_TRUE(first_append->has_value());
  EXPECT_FALSE(second_append->has_value());
  EXPECT_EQ(durable->scns[0], first_tail.scn);

  site.scheduler.run_for(500ms);
  EXPECT_TRUE(second_append->has_value());
  EXPECT_EQ(durable->scns[0], tails[0].scn);
}

TEST_F(RedoTest, CopiedFramesAreAcceptedOnlyBetweenClosingAndTruncation) {
  Bytes frame;
  append_test_frame(frame, 0, tails[0], 100);
  const auto make_request = [&] {
    const SiteView current = site.get_status().view;
    return ExtendStream{current.storage_start_id, current.record.revision, 0, SharedBytes(frame)};
  };
  const ExtendStream outdated_request = make_request();
  EXPECT_EQ(get_error_code(site.send_request(outdated_request)), ErrorCode::kConflict);
  ASSERT_TRUE(site.set_role(SiteRole::kClosed));
  EXPECT_EQ(get_error_code(site.send_request(outdated_request)), ErrorCode::kConflict);
  const StreamPosition tail = site.send_request(make_request()).value();
  EXPECT_EQ(tail, tails[0]);
  EXPECT_EQ(get_error_code(site.send_request(make_request())), ErrorCode::kCorruption);

  frame.clear();
  append_test_frame(frame, 0, tails[0], 100);
  const ExtendStream late_request = make_request();
  ASSERT_TRUE(site.send_request(TruncateStreams{late_request.record_revision, {tail, tails[1]}}));
  EXPECT_EQ(get_error_code(site.send_request(late_request)), ErrorCode::kConflict);
  ASSERT_TRUE(site.restart_storage());
  EXPECT_EQ(get_error_code(site.send_request(late_request)), ErrorCode::kConflict);
  EXPECT_EQ(site.get_status().streams[0].tail, tail);
}

TEST_F(RedoTest, AsynchronousStandbyWritesSmallAppendsTogether) {
  site.is_synchronous = false;
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  append_frames(1, 0);
  size_t write_count = 0;
  site.on_disk_request = [&](const DiskRequest& request) {
    write_count += request.operation == DiskOperation::kWriteGrouped ? 1 : 0;
  };
  TestSite::PendingResponse<AppendFrames> append;
  for (int index = 0; index < 4; ++index) {
    Bytes frame;
    append_test_frame(frame, 0, tails[0], 100);
    append = site.start_request(AppendFrames{0, view.stream_writers[0].token, SharedBytes(frame)});
    site.scheduler.run_for(site.settings.lazy_flush_delay / 8);
  }
  EXPECT_EQ(site.wait_for_response(append).value(), tails[0]);
  EXPECT_EQ(write_count, 1);
}

TEST_F(RedoTest, RecycledFramesDoNotComeBackAfterReset) {
  ASSERT_TRUE(write_checkpoint(append_frames(8)));
  ASSERT_TRUE(site.send_request(make_standby_hold(tails[0].offset)));
  site.scheduler.run_for(200ms);
  ASSERT_EQ(site.get_status().streams[0].start, tails[0]);
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  ASSERT_TRUE(site.send_request(ResetStreams{revision, {{}, {{}, {}}}}));
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  join_and_open();
  // The frame is the same as before, so the former second one would continue it.
  const StreamPosition tail = append_frames(1);
  restart_and_open();
  EXPECT_EQ(tails[0], tail);
}

TEST_F(RedoTest, RefusesRedoWithoutControlRecord) {
  append_frames(1);
  site.crash_storage();
  site.disk.restore_image({{kFirstContainer, site.disk.copy_image()[kFirstContainer]}});
  EXPECT_FALSE(site.start_storage());
  EXPECT_THAT(site.process->get_termination_reason(), HasSubstr("control record is missing"));
}

}  // namespace
}  // namespace redoguard::storage
