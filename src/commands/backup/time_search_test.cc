#include <fstream>

#include "commands/backup/archived_redo.h"
#include "commands/backup/restore_plan.h"
#include "commands/backup/test_backup.h"

namespace redoguard::backup {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr WallTime kStartTime{1'700'000'000s};
constexpr std::array<std::chrono::seconds, 4> kOffsets{48h, -48h, 40s, -40s};

// The parameter is the number of seconds per redo file.
class TimeSearchTest : public BackupTest, public testing::WithParamInterface<int> {
 protected:
  TimeSearchTest() {
    record.configuration.stream_count = 2;
    catalog.database_id = record.configuration.database_id = kTestDatabaseId;
    start_series();
  }

  void start_series() {
    const StreamPosition start{.scn = scn, .time = now + offsets[0]};
    begin_base(catalog, record, {.checkpoint = {scn, {start, start}, scn}}, false);
    get_base().is_copied = true;
    get_base().end_time = start.time;
  }

  // Adds a frame to each stream, one second after the last. Returns a time between them and the next.
  WallTime add_frames(std::optional<StreamIndex> commit_stream = {}) {
    now += 1s;
    if (commit_stream) scn.value += 10;
    for (StreamIndex stream = 0; stream < 2; ++stream) {
      auto& [files, tail, time_jumps] = get_series().streams[stream];
      const StreamPosition start = tail;
      const Bytes records = stream == commit_stream ? RecordBuilder(scn, {}).get_bytes() : Bytes();
      const SharedBytes frame = make_test_frame(stream, tail, records, scn, {1}, now + offsets[stream]);
      const size_t file_count = files.size();
      RedoFile& file = directory.append_block(files, {{stream, start.offset, tail.offset}}, frame.get_span());
      if (files.size() != file_count) file.start = start;
      file.end = tail;
    }
    get_series().last_scn = scn;
    // As in a catalog of version 0.6.0.
    get_series().last_time = std::max(get_series().last_time, now + std::ranges::min(offsets));
    if ((now - kStartTime) / 1s % GetParam() == 0) commit_and_delete();
    return now + 700ms;
  }

  void add_heartbeats(int count) {
    for (int index = 0; index < count; ++index) add_frames();
  }

  uint64_t find_scn(WallTime time) {
    directory.commit_changes();
    return plan_restore(directory, {.time = time}).scn.value;
  }

  void expect_refusal(WallTime time, const std::string& expected_text) {
    EXPECT_THAT([&] { find_scn(time); }, ThrowsMessage<BackupError>(HasSubstr(expected_text)));
  }

  void expect_exact_scn_or_refusal(WallTime time, uint64_t expected_scn) {
    SCOPED_TRACE(fmt::format("second={}", (time - kStartTime) / 1s));
    try {
      EXPECT_EQ(find_scn(time), expected_scn);
    } catch (const BackupError& error) {
      const std::string message = error.what();
      ASSERT_THAT(message, HasSubstr("the candidates are SCN "));
      const uint64_t next_commit_scn = expected_scn + 10;
      EXPECT_LT(std::stoull(message.substr(message.find("SCN ") + 4)), next_commit_scn);
      EXPECT_GE(std::stoull(message.substr(message.rfind("SCN ") + 4)), expected_scn);
    }
  }

  // The output, or the error.
  std::string dump_from_time(WallTime time, uint64_t series_number = 0) {
    directory.commit_changes();
    std::ostringstream output;
    const Result<> outcome = dump_archived_redo(path, series_number, {.first_time = time}, output);
    return outcome ? output.str() : outcome.error().message;
  }

  void add_base_at_tails() {
    const std::vector<StreamPosition> tails = get_series().get_tails();
    begin_base(catalog, record, {.checkpoint = {scn, tails, scn}}, true);
    get_base().is_copied = true;
    get_base().end_time = tails.front().time;
  }

  WallTime now = kStartTime;
  Scn scn{10};
  std::array<std::chrono::seconds, 2> offsets{};  // Of the clock of each stream.
};

TEST_P(TimeSearchTest, CorrectedStepsDoNotAffectOtherTimes) {
  std::map<WallTime, Scn> expected_scns;
  for (const auto offset : kOffsets) {
    for (const auto second_offset : {offset, 0s}) {
      const WallTime time_before_step = add_frames(1);
      expected_scns[time_before_step] = scn;
      add_heartbeats(2);
      offsets = {offset, second_offset};
      add_frames(0);
      add_frames(0);
      offsets = {};
      expected_scns[add_frames()] = scn;
      add_heartbeats(50);
    }
  }
  for (const auto& [time, expected_scn] : expected_scns) EXPECT_EQ(find_scn(time), expected_scn.value);
  expect_refusal(now + 1h, fmt::format("to SCN {} ({})", scn, format_wall_time(now)));
}

TEST_P(TimeSearchTest, TimeDuringAStepNeedsAStreamWithARightClock) {
  for (const auto offset : kOffsets) {
    for (const auto second_offset : {offset, 0s}) {
      add_heartbeats(50);
      const uint64_t start_scn = scn.value;
      offsets = {offset, second_offset};
      const WallTime time = add_frames(0);
      add_frames(0);
      offsets = {};
      add_heartbeats(2);
      if (second_offset == 0s) {
        EXPECT_EQ(find_scn(time), start_scn + 10);
      } else {
        expect_refusal(time, fmt::format("the candidates are SCN {} to SCN {}", start_scn + 9, scn));
      }
    }
  }
}

TEST_P(TimeSearchTest, TimeDuringALongStepIsExactOrRefusedWithTheExactScnAsACandidate) {
  std::map<WallTime, uint64_t> expected_scns;
  const auto add_commits = [&](int count) {
    for (int index = 0; index < count; ++index) {
      const WallTime time = add_frames(index % 3 == 0 ? 1 : 0);
      if (index % 2 == 0) expected_scns[time] = scn.value;
    }
  };
  for (const auto& step : {std::array{9s, 9s}, {-9s, -9s}, {9s, 0s}, {-9s, 0s}, {2s, 2s}}) {
    add_commits(12);
    offsets = step;
    add_commits(40);
    offsets = {};
  }
  add_heartbeats(20);
  for (const auto& [time, expected_scn] : expected_scns) expect_exact_scn_or_refusal(time, expected_scn);
}

TEST_P(TimeSearchTest, OutageOfTheSizeOfAStepNeverGivesAWrongScn) {
  for (const auto offset : {20s, -20s}) {
    for (const int outage_index : {0, 1, 2}) {
      for (const int frame_count : {3, 12, 30}) {
        SCOPED_TRACE(
            fmt::format("offset={} outage_index={} frame_count={}", offset / 1s, outage_index, frame_count));
        catalog.series.clear();
        commit_and_delete();
        start_series();
        std::map<WallTime, uint64_t> expected_scns;
        const auto add_commits = [&] {
          for (int index = 0; index < frame_count; ++index) {
            const WallTime time = add_frames(index % 2);
            if (index % 3 == 0) expected_scns[time] = scn.value;
          }
        };
        // The outage precedes the step, interrupts it, or follows its correction.
        for (int phase = 0; phase < 3; ++phase) {
          offsets.fill(phase == 1 ? offset : 0s);
          add_commits();
          if (phase != outage_index) continue;
          for (const auto outage_time : {3s, 10s, 18s}) expected_scns[now + outage_time] = scn.value;
          now += 20s;
          add_commits();
        }
        add_heartbeats(25);
        for (const auto& [time, expected_scn] : expected_scns)
          expect_exact_scn_or_refusal(time, expected_scn);
      }
    }
  }
}

TEST_P(TimeSearchTest, DumpDoesNotStartAtABaseBackupFromABackwardStep) {
  add_heartbeats(30);
  const WallTime time = add_frames();
  add_frames(0);
  offsets.fill(-20s);
  add_frames(1);
  add_base_at_tails();
  add_heartbeats(30);
  add_frames(0);
  EXPECT_THAT(dump_from_time(time), testing::StartsWith(R"({"scn":20,)"));
  EXPECT_THAT(dump_from_time(now - 20s), testing::StartsWith(R"({"scn":40,)"));
}

TEST_P(TimeSearchTest, DumpDoesNotSkipASeriesForOneFromABackwardStep) {
  const WallTime time = add_frames();
  add_frames(0);
  close_series(catalog);
  commit_and_delete();
  offsets.fill(-20s);
  start_series();
  add_heartbeats(30);
  add_frames(1);
  EXPECT_THAT(dump_from_time(time), HasSubstr("a gap follows SCN 20"));
  EXPECT_THAT(dump_from_time(time, get_series().number), testing::StartsWith(R"({"scn":30,)"));
}

TEST_P(TimeSearchTest, DumpUsesAnEarlierBaseBackupIfTheNearestIsDamaged) {
  add_frames(0);
  add_base_at_tails();
  std::vector<PageId> page_ids(2 * kExtentPageCount);
  for (size_t index = 0; index < page_ids.size(); ++index) page_ids[index] = {index};
  add_pages(page_ids, 0);
  const auto file = path / fmt::format("blocks-{:010}", get_base().page_layers.back().back().file.number);
  const WallTime time = add_frames();
  add_frames(1);
  const std::string expected_output = dump_from_time(time);
  EXPECT_THAT(expected_output, testing::StartsWith(R"({"scn":30,)"));
  std::fstream(file).seekp(-1, std::ios::end).put('x');
  EXPECT_EQ(dump_from_time(time), expected_output);
  std::filesystem::remove(file);
  EXPECT_EQ(dump_from_time(time), expected_output);
}

TEST_P(TimeSearchTest, LongStepAffectsOnlyTimesWithinItsSizeOfACommit) {
  const WallTime time_before_step = add_frames(0);
  add_frames(1);
  offsets.fill(10s);
  add_heartbeats(30);
  const WallTime idle_time = add_frames();
  add_heartbeats(30);
  const WallTime ambiguous_time = add_frames(0);
  add_heartbeats(30);
  add_frames(0);
  offsets = {};
  add_heartbeats(30);
  const WallTime time_after_step = add_frames(0);
  add_frames(1);
  EXPECT_EQ(find_scn(time_before_step), 20);
  EXPECT_EQ(find_scn(idle_time), 30);
  expect_refusal(ambiguous_time, "the candidates are SCN 39 to SCN 40");
  EXPECT_EQ(find_scn(time_after_step), 60);
}

TEST_P(TimeSearchTest, CorrectionCountsIfItsStepPrecedesTheSeries) {
  add_frames(0);
  close_series(catalog);
  commit_and_delete();
  offsets.fill(10s);
  start_series();
  add_heartbeats(30);
  const WallTime time = add_frames(0);
  add_heartbeats(30);
  offsets = {};
  add_heartbeats(30);
  expect_refusal(time, "the candidates are SCN 29 to SCN 30");
}

TEST_P(TimeSearchTest, OutageAfterACorrectionDoesNotHideTheStep) {
  add_frames(0);
  offsets.fill(10s);
  add_heartbeats(30);
  const WallTime time = add_frames(0);
  add_heartbeats(30);
  offsets = {};
  add_heartbeats(2);
  now += 10s;
  add_heartbeats(2);
  expect_refusal(time, "the candidates are SCN 29 to SCN 30");
}

TEST_P(TimeSearchTest, RepeatedTimeIsAmbiguousOnlyWithACommitInBetween) {
  add_frames(0);
  const WallTime time = add_frames();
  add_heartbeats(5);
  offsets = {-6s, -6s};
  add_heartbeats(5);
  EXPECT_EQ(find_scn(time), 20);
  add_frames(1);
  offsets = {-12s, -12s};
  add_heartbeats(5);
  expect_refusal(time, "the candidates are SCN 29 to SCN 30");
}

TEST_P(TimeSearchTest, TimeDuringAnOutageIncludesTheCommitsBeforeIt) {
  const WallTime time = add_frames(0) + 1min;
  now += 1h;
  add_frames(1);
  EXPECT_EQ(find_scn(time), 20);
  EXPECT_EQ(find_scn(now), 30);
}

TEST_P(TimeSearchTest, BackupThatEndsDuringAForwardStepCoversOnlyEarlierTimes) {
  const WallTime time = add_frames(0);
  add_frames(1);
  offsets.fill(std::chrono::years(100));
  add_heartbeats(2);
  EXPECT_EQ(find_scn(time), 20);
  expect_refusal(now + 1h, "stepped forward after SCN 30");
}

TEST_P(TimeSearchTest, SeriesMayStartDuringAStep) {
  const WallTime first_time = add_frames(0);
  for (const auto offset : {48h, -48h}) {
    add_frames(0);
    close_series(catalog);
    commit_and_delete();
    offsets.fill(offset);
    start_series();
    add_heartbeats(2);
    offsets = {};
    const WallTime time = add_frames(1);
    add_frames(0);
    EXPECT_EQ(find_scn(time), scn.value - 10);
    EXPECT_EQ(find_scn(first_time), 20);
  }
}

TEST_P(TimeSearchTest, RefusesATimeAfterACommitBeyondTheLastScn) {
  add_frames(0);
  const WallTime time = add_frames(1);
  add_heartbeats(2);
  get_series().last_scn = {25};
  expect_refusal(time, "cannot restore to");
}

INSTANTIATE_TEST_SUITE_P(FileDurations, TimeSearchTest, testing::Values(1, 7, 100'000));

}  // namespace
}  // namespace redoguard::backup
