#include "cluster/operator/checkpoint_reader.h"

#include "cluster/operator/pending_writes.h"
#include "cluster/operator/segment_transfer.h"
#include "cluster/storage/test_fixture.h"

namespace redoguard::storage {
namespace {

using testing::ElementsAre;

// The checkpoint has pages 1 to 3, and one value in a frame of several batches.
class CheckpointReaderTest : public StandbyTest {
 protected:
  static constexpr Scn kUnusedScn{50};

  void SetUp() override {
    start_standby();
    ASSERT_TRUE(site.send_request(make_page_write({{1}, {2}, {3}}, 1, true)));
    ASSERT_TRUE(write_checkpoint(append_values(1, 5 * kPageSize)));
    checks.find_unused_scn = [this](const std::string& /*site*/, const std::vector<PageId>& page_ids) {
      return std::ranges::includes(unused_page_ids, page_ids) ? std::optional(kUnusedScn) : std::nullopt;
    };
    open_reader();
  }

  template <typename T>
  static Task<> store_result(Task<Result<T>> task, std::shared_ptr<std::optional<Result<T>>> result) {
    *result = co_await task;
  }
  template <typename T>
  auto start_task(Task<Result<T>> task) {
    auto result = std::make_shared<std::optional<Result<T>>>();
    const auto wrapper = std::make_shared<Task<>>(store_result(std::move(task), result));
    site.get_client_loop().post_task([this, wrapper] { tasks.start_task(std::move(*wrapper)); });
    return result;
  }
  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    return site.wait_for_response(start_task(std::move(task)));
  }

  void open_reader() {
    const StorageStatus status = site.get_status();
    reader.emplace(context, site.settings.site, status, checks);
    ASSERT_TRUE(run_task(reader->select_checkpoint(status.checkpoint)));
  }
  Task<Result<std::vector<uint64_t>>> read_pages() {
    std::vector<uint64_t> received_ids;
    const PageSink sink = [&](const PageImages& images) {
      for (const PageId page_id : images.page_ids) received_ids.push_back(page_id.value);
      return make_finished_write();
    };
    const PageReadOptions options{.omits_holes = true};
    const Result<> outcome = co_await reader->read_pages(stored_page_ids, options, sink);
    co_return outcome.map([&] { return received_ids; });
  }
  Result<Bytes> read_values(uint64_t max_partial_frame_size = kMebibyte) {
    const auto ranges = run_task(reader->list_value_ranges({}));
    if (!ranges) return tl::unexpected(ranges.error());
    reader->select_values(*ranges, {kPageSize, {}, max_partial_frame_size});
    for (Bytes bytes(expected_frames.size(), '\0');;) {
      const Result<ValueBatch> batch = run_task(reader->read_values());
      if (!batch) return tl::unexpected(batch.error());
      for (const SegmentPart& part : batch->parts)
        bytes.replace(part.position.offset.value, part.bytes.size(), part.bytes.get_span());
      if (batch->is_last) return bytes;
      const uint64_t final_size = batch->resume_position.value_or(ValuePosition{}).offset.value;
      EXPECT_TRUE(expected_frames.starts_with(bytes.substr(0, final_size)));
    }
  }
  Task<Result<StorageStatus>> confirm_source() { co_return co_await reader->confirm_source(); }
  void flip_page_bit(PageId page_id) { site.disk.flip_bit("data-000000", page_id.value * kPageSize + 5000); }
  void expect_refusal_of_every_read() {
    PageId next_page_id;
    const std::vector<StreamPosition> ends(tails.begin(), tails.end());
    EXPECT_EQ(get_error_code(run_task(reader->list_pages(next_page_id, {4}))), ErrorCode::kUnavailable);
    EXPECT_EQ(get_error_code(run_task(read_pages())), ErrorCode::kUnavailable);
    EXPECT_EQ(get_error_code(read_values()), ErrorCode::kUnavailable);
    EXPECT_EQ(get_error_code(run_task(reader->verify_frames({{}, {}}, ends))), ErrorCode::kUnavailable);
    EXPECT_EQ(get_error_code(run_task(confirm_source())), ErrorCode::kUnavailable);
  }

  const std::vector<PageId> stored_page_ids{{1}, {2}, {3}};
  std::vector<PageId> unused_page_ids;
  TableChecks checks;
  OperatorContext context{
      site.get_client_loop(), {}, [](EventLoop&) { return nullptr; }, {.copy_batch_page_count = 1}};
  std::optional<CheckpointReader> reader;
  TaskScope tasks;
};

TEST_F(CheckpointReaderTest, ContinuesAfterAChangeOfTheRecordInTheSameEpoch) {
  ASSERT_TRUE(site.set_role(SiteRole::kClosed));
  EXPECT_THAT(run_task(read_pages()).value(), ElementsAre(1, 2, 3));
  EXPECT_EQ(read_values().value(), expected_frames);
  EXPECT_TRUE(run_task(confirm_source()));
}

TEST_F(CheckpointReaderTest, TakesNoSegmentThatASeedErasedForADeletedOne) {
  reader->select_values(run_task(reader->list_value_ranges({})).value(), {kPageSize});
  const uint64_t revision = site.set_role(SiteRole::kEmpty)->view.record.revision;
  ASSERT_TRUE(site.send_request(ResetStreams{revision, site.get_status().checkpoint, true}));
  EXPECT_EQ(get_error_code(run_task(reader->read_values())), ErrorCode::kUnavailable);
  open_reader();
  expect_refusal_of_every_read();
  ASSERT_TRUE(site.set_role(SiteRole::kStandby));
  expect_refusal_of_every_read();
}

TEST_F(CheckpointReaderTest, IsRefusedAfterARewindAnEpochChangeOrARestart) {
  ASSERT_TRUE(site.set_role(SiteRole::kEmpty) && site.set_role(SiteRole::kStandby));
  expect_refusal_of_every_read();
  open_reader();
  ASSERT_TRUE(site.set_role(SiteRole::kStandby, {2}));
  expect_refusal_of_every_read();
  open_reader();
  ASSERT_TRUE(site.restart_storage());
  expect_refusal_of_every_read();
  open_reader();
  EXPECT_TRUE(run_task(read_pages()));
}

TEST_F(CheckpointReaderTest, MismatchFailsAPageReadInProgressButNoValueRead) {
  site.disk.set_hanging(true, "data-");
  const auto pages = start_task(read_pages());
  site.scheduler.run_for(100ms);
  ASSERT_TRUE(site.send_request(RecordPageMismatch{view.applier.token, {"mismatch", {9}}}));
  site.disk.set_hanging(false);
  EXPECT_EQ(get_error_code(site.wait_for_response(pages)), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(run_task(confirm_source())), ErrorCode::kCorruption);
  EXPECT_EQ(read_values().value(), expected_frames);
}

TEST_F(CheckpointReaderTest, GetsNoPagesForACheckpointThatTheSiteHasNotReached) {
  const StreamPosition end = append_values(1, 100);
  ASSERT_TRUE(run_task(reader->select_checkpoint({end.scn, {end, {}}})));
  EXPECT_EQ(get_error_code(run_task(read_pages())), ErrorCode::kUnavailable);
  ASSERT_TRUE(write_checkpoint(end));
  EXPECT_TRUE(run_task(read_pages()));
}

TEST_F(CheckpointReaderTest, SkipsACorruptPageOnlyIfItIsUnused) {
  flip_page_bit({2});
  EXPECT_EQ(get_error_code(run_task(read_pages())), ErrorCode::kCorruption);
  unused_page_ids.push_back({2});
  EXPECT_THAT(run_task(read_pages()).value(), ElementsAre(1, 3));
  EXPECT_EQ(reader->get_consistent_scn(), kUnusedScn);
}

// The page is unused until the final record, which need not change it.
TEST_F(CheckpointReaderTest, RefusesToSkipAPageOfAPartBelowTheCheckpoint) {
  const Checkpoint checkpoint{{3}, {tails[0], {}}, {3}};
  const RecordHeader part{sizeof(RecordHeader) + sizeof(PageChangeHeader), 0, {2}, {{Scn{2}}}};
  Bytes frame(sizeof(FrameHeader), '\0');
  frame += get_object_bytes(part);
  frame += get_object_bytes(PageChangeHeader{.page_id = {2}, .is_format = 1});
  tails[0] = seal_frame(frame, {.database_id = kTestDatabaseId, .epoch = {1}, .last_scn = {3}}, tails[0]);
  ASSERT_TRUE(send_frames(frame));
  unused_page_ids = stored_page_ids;
  const auto skip_page = [&](PageId page_id) {
    flip_page_bit(page_id);
    EXPECT_TRUE(run_task(reader->verify_pages(stored_page_ids)));
    return get_error_code(run_task(reader->select_checkpoint(checkpoint)));
  };
  EXPECT_EQ(skip_page({3}), std::nullopt);
  EXPECT_EQ(skip_page({2}), ErrorCode::kCorruption);
}

TEST_F(CheckpointReaderTest, ReturnsARepairedValueAndFailsWithoutARepair) {
  bool is_corrupt = false;
  bool can_repair = false;
  const auto flip_value_bit = [&] {
    site.disk.flip_bit(kFirstContainer, references[0].position.offset.value + 1);
    is_corrupt = !is_corrupt;
  };
  checks.check_values = [&](const std::string& /*site*/,
                            const std::vector<StreamRange>& /*ranges*/) -> Result<Scn> {
    if (is_corrupt && !can_repair) return make_error(ErrorCode::kCorruption, "no intact copy");
    if (is_corrupt) flip_value_bit();
    return kUnusedScn;
  };
  for (int variant = 0; variant < 8; ++variant) {
    SCOPED_TRACE(variant);
    can_repair = (variant & 1) != 0;
    const bool verifies_first = (variant & 2) != 0;
    const uint64_t max_partial_frame_size = (variant & 4) != 0 ? kPageSize : kMebibyte;
    if (is_corrupt) flip_value_bit();
    open_reader();
    ASSERT_TRUE(!verifies_first || run_task(reader->verify_database({4})));
    ASSERT_TRUE(run_task(reader->select_checkpoint(site.get_status().checkpoint)));
    flip_value_bit();
    const Result<Bytes> bytes = read_values(max_partial_frame_size);
    EXPECT_TRUE(can_repair ? bytes == expected_frames : get_error_code(bytes) == ErrorCode::kCorruption);
    EXPECT_EQ(reader->get_consistent_scn(), can_repair ? kUnusedScn : Scn{});
  }
}

TEST_F(CheckpointReaderTest, ChecksTheReferencesIntoValidFramesOfADroppedHistory) {
  std::vector<StreamRange> checked_ranges;
  checks.check_values = [&](const std::string& /*site*/,
                            const std::vector<StreamRange>& ranges) -> Result<Scn> {
    checked_ranges = ranges;
    if (ranges.empty()) return kUnusedScn;
    return make_error(ErrorCode::kCorruption, "no intact copy");
  };
  StorageStatus status = site.get_status();
  status.view.record.configuration.cuts.push_back({Epoch{1}, {{}, {}}, {}});
  for (const bool verifies_first : {false, true}) {
    reader.emplace(context, site.settings.site, status, checks);
    ASSERT_TRUE(!verifies_first || run_task(reader->verify_database({4})));
    ASSERT_TRUE(run_task(reader->select_checkpoint(status.checkpoint)));
    EXPECT_EQ(get_error_code(read_values()), ErrorCode::kCorruption);
    EXPECT_EQ(get_total_size(checked_ranges), expected_frames.size());
  }
}

TEST_F(CheckpointReaderTest, ChecksTheReferencesIntoFramesOfAForkWithTheSameEpochNumber) {
  checks.check_values = [](const std::string& /*site*/,
                           const std::vector<StreamRange>& /*ranges*/) -> Result<Scn> {
    return make_error(ErrorCode::kCorruption, "no intact copy");
  };
  StorageStatus status = site.get_status();
  status.view.record.configuration.cuts.push_back({Epoch{}, {{}, {}}, {}});
  for (const uint64_t version : {uint64_t{1}, kEpochScnGap}) {
    status.view.record.configuration.version = version;
    reader.emplace(context, site.settings.site, status, checks);
    ASSERT_TRUE(run_task(reader->select_checkpoint(status.checkpoint)));
    EXPECT_EQ(read_values().has_value(), version == 1);
  }
}

TEST_F(CheckpointReaderTest, ChecksTheReferencesIntoRangesThatTheSiteHasNotListed) {
  std::vector<StreamRange> checked_ranges;
  Result<Scn> outcome = make_error(ErrorCode::kCorruption, "missing");
  checks.check_values = [&](const std::string& /*site*/, const std::vector<StreamRange>& ranges) {
    checked_ranges = ranges;
    return outcome;
  };
  open_reader();
  std::vector<StreamRange> ranges = run_task(reader->list_value_ranges({})).value();
  EXPECT_TRUE(run_task(reader->verify_absent_values(ranges)));
  const std::vector<StreamRange> absent_ranges{ranges.front(), ranges[2], ranges.back()};
  std::erase_if(ranges, [&](const StreamRange& range) { return std::ranges::count(absent_ranges, range); });
  EXPECT_EQ(get_error_code(run_task(reader->verify_absent_values(ranges))), ErrorCode::kCorruption);
  EXPECT_EQ(checked_ranges, absent_ranges);
  outcome = kUnusedScn;  // As after a repair.
  EXPECT_EQ(get_error_code(run_task(reader->verify_absent_values(ranges))), ErrorCode::kUnavailable);
}

TEST_F(CheckpointReaderTest, EqualCopyDoesNotConfirmBytesWithoutAFrameHeader) {
  const uint64_t headless_size = expected_frames.size();
  ASSERT_TRUE(write_checkpoint(append_values(1, kPageSize)));
  site.disk.flip_bit(kFirstContainer, offsetof(FrameHeader, offset) + 2);
  std::vector<StreamRange> checked_ranges;
  checks.check_values = [&](const std::string& /*site*/,
                            const std::vector<StreamRange>& ranges) -> Result<Scn> {
    checked_ranges = ranges;
    return make_error(ErrorCode::kCorruption, "no intact copy");
  };
  open_reader();
  reader->select_values(run_task(reader->list_value_ranges({})).value(), {kMebibyte, {site.settings.site}});
  const ValueBatch batch = run_task(reader->read_values()).value();
  ASSERT_FALSE(batch.parts.empty());
  EXPECT_EQ(batch.parts.front().position.offset.value, headless_size);
  EXPECT_EQ(get_error_code(run_task(reader->read_values())), ErrorCode::kCorruption);
  EXPECT_EQ(get_total_size(checked_ranges), headless_size);
}

}  // namespace
}  // namespace redoguard::storage
