// Random backups, kills, damage, gaps, cuts and expiries. After each, whatever is reported as restorable must
// restore to the state of a model database. The steps use the real catalog, plans and files, but no cluster.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "cluster/apply/redo_merger.h"
#include "cluster/apply/test_redo.h"
#include "cluster/control/epoch_history.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/base_plan.h"
#include "commands/backup/expirer.h"
#include "commands/backup/file_checker.h"
#include "commands/backup/intact_catalog.h"
#include "commands/backup/maintenance.h"
#include "commands/backup/redo_copier.h"
#include "commands/backup/restore_plan.h"
#include "commands/backup/test_file_store.h"

namespace redoguard::backup {
namespace {

constexpr StreamIndex kModelStreamCount = 2;
constexpr size_t kModelPageCount = 6;
constexpr int kModelStepCount = 80;

// The database after one commit. Each commit adds a frame to each stream, and its time in seconds is its SCN.
struct ModelState {
  Scn scn;
  Scn previous_scn;
  std::array<Scn, kModelPageCount> page_scns{};  // 0 for a page that is all zero.
  std::vector<StreamPosition> ends;
  std::vector<SharedBytes> frames;
  std::set<Scn> value_scns;  // Rows reference the frames of these commits in stream 0.
};

class RestorabilityModelTest : public testing::TestWithParam<int> {
 protected:
  RestorabilityModelTest() {
    spdlog::set_level(spdlog::level::off);
    record_.configuration = {
        .version = 1, .database_id = kTestDatabaseId, .stream_count = kModelStreamCount, .epoch = {1}};
    record_.history.push_back({{.id = 1}});
    states_[{}].ends.resize(kModelStreamCount);
    add_commit();
    restart_writer();
    writer_->commit_changes();
  }
  ~RestorabilityModelTest() override { spdlog::set_level(log_level_); }

  void run_random_step() {
    for (size_t count = draw_number(3); count > 0; --count) add_commit();
    const size_t choice = draw_number(100);
    if (choice < 65) {
      run_backup_step();
      writer_->commit_changes();
    } else if (choice < 73) {
      run_backup_step();
      restart_writer();
    } else if (choice < 79) {
      damage_file();
    } else if (choice < 82) {
      if (get_catalog().find_open_series() != nullptr) close_series(get_catalog());
      commit_structure();
    } else if (choice < 88) {
      cut_history();
    } else {
      check_expiry();
    }
  }

  void check_reported_ranges() {
    const BackupDirectory directory = open_directory(Access::kRead);
    const Catalog intact_catalog = find_intact_catalog(directory);
    if (!has_damage_ && std::ranges::any_of(intact_catalog.series, &Series::is_restorable_by_default)) {
      EXPECT_NO_THROW(std::ignore = verify_directory(directory));
      EXPECT_NO_THROW(verify_page_scns(directory));
    }
    for (const Series& series : intact_catalog.series) {
      const uint64_t first_scn = series.bases.front().get_first_scn().value;
      const uint64_t last_scn = series.last_scn.value;
      for (const uint64_t scn : {first_scn, first_scn + draw_number(last_scn - first_scn + 1), last_scn})
        check_restore(series, {scn});
    }
  }

  size_t restore_count_ = 0;

 private:
  size_t draw_number(size_t limit) { return random_() % limit; }
  Catalog& get_catalog() { return writer_->get_catalog(); }
  BackupDirectory open_directory(Access access) {
    return {"memory", std::make_unique<MemoryFileStore>(files_), access, nullptr};
  }
  void restart_writer() {
    writer_.reset();
    writer_.emplace(open_directory(Access::kCreate));
  }
  void commit_structure() {
    writer_->commit_changes();
    writer_->delete_unreferenced_data();
  }

  // The last state up to `scn` in the history that ends at `last_scn`.
  const ModelState& find_state(Scn scn, Scn last_scn) {
    while (last_scn > scn) last_scn = states_.at(last_scn).previous_scn;
    return states_.at(last_scn);
  }
  StreamRange get_frame_range(Scn scn, StreamIndex stream) {
    const ModelState& state = states_.at(scn);
    return {stream, states_.at(state.previous_scn).ends[stream].offset, state.ends[stream].offset};
  }

  void add_commit() {
    ModelState state = states_.at(current_scn_);
    state.previous_scn = current_scn_;
    state.scn = current_scn_ = {states_.rbegin()->first.value + 1};
    const PageId page_id{draw_number(kModelPageCount)};
    const Scn page_scn = std::exchange(state.page_scns[page_id.value], state.scn);
    RecordBuilder builder(state.scn, ScnVector::make_uniform(state.scn, kModelStreamCount));
    builder.add_change(page_id, page_scn == Scn{} ? std::nullopt : std::optional(page_scn), {});
    const size_t record_stream = draw_number(kModelStreamCount);
    state.frames.clear();
    for (StreamIndex stream = 0; stream < kModelStreamCount; ++stream) {
      state.frames.push_back(make_test_frame(
          stream, state.ends[stream], stream == record_stream ? builder.get_bytes() : Bytes(), state.scn,
          record_.configuration.epoch, WallTime(std::chrono::seconds(state.scn.value))));
    }
    std::erase_if(state.value_scns, [&](Scn /*scn*/) { return draw_number(20) == 0; });
    if (draw_number(2) == 0) state.value_scns.insert(state.scn);
    states_[state.scn] = std::move(state);
  }

  void run_backup_step() {
    Series* series = get_catalog().find_open_series();
    if (series == nullptr || (series->is_restorable(series->bases.back()) && draw_number(3) == 0)) {
      const ModelState& state = states_.at(current_scn_);
      begin_base(get_catalog(), record_,
                 {.checkpoint = {state.scn, state.ends, state.scn}, .page_limit = {kModelPageCount}},
                 draw_number(4) == 0);
      commit_structure();
      series = get_catalog().find_open_series();
    }
    copy_redo(*series);
    BaseBackup& base = series->bases.back();
    if (base.is_copied) return;
    if (base.next_page_id < base.page_limit) copy_pages(base);
    if (base.next_page_id == base.page_limit) copy_values(base);
  }

  void copy_redo(Series& series) {
    for (StreamIndex stream = 0; stream < kModelStreamCount; ++stream) {
      const StreamPosition& tail = series.streams[stream].tail;
      Bytes frames;
      for (Scn scn = current_scn_; scn > tail.scn; scn = states_.at(scn).previous_scn)
        frames.insert(0, states_.at(scn).frames[stream].get_span());
      if (!frames.empty()) append_frames(*writer_, stream, frames, states_.at(current_scn_).ends[stream]);
    }
    series.last_scn = current_scn_;
    series.last_time = series.streams.front().tail.time;
  }

  // The pages change between the steps.
  void copy_pages(BaseBackup& base) {
    BlockHeader header;
    Bytes pages;
    const PageId end{std::min(kModelPageCount, base.next_page_id.value + 2 + draw_number(kModelPageCount))};
    for (PageId& page_id = base.next_page_id; page_id < end; ++page_id.value) {
      const Page page{.header = {.scn = states_.at(current_scn_).page_scns[page_id.value]}};
      if (page.header.scn == Scn{}) continue;
      if (page.header.scn <= base.unchanged_scn) {
        header.unchanged_pages.push_back({page_id, {page_id.value + 1}});
      } else {
        header.page_ids.push_back(page_id);
        pages += get_object_bytes(page);
      }
    }
    if (header.get_page_end() != PageId{})
      writer_->append_block(base.page_layers.back(), header, pages).end = header.get_page_end();
    base.checkpoint.page_scn_limit = current_scn_;
  }

  void copy_values(BaseBackup& base) {
    std::vector<StreamRange> ranges;
    std::map<RedoOffset, Scn> scns;
    for (const Scn scn : states_.at(current_scn_).value_scns) {
      if (scn <= base.checkpoint.scn) scns[ranges.emplace_back(get_frame_range(scn, 0)).start] = scn;
    }
    std::vector<StreamFile> files;
    for (const StreamRange& range : reuse_values(get_catalog(), ranges)) {
      const SharedBytes& frame = states_.at(scns.at(range.start)).frames[0];
      append_stream_range(writer_->append_block(files, {range}, frame.get_span()).ranges, range);
    }
    std::ranges::copy(files, std::back_inserter(base.value_files));
    base.checkpoint.page_scn_limit = current_scn_;
    base.end_time = states_.at(current_scn_).ends.front().time;
    base.is_copied = true;
  }

  void damage_file() {
    auto& [name, content] = *std::next(files_.begin(), static_cast<int>(draw_number(files_.size())));
    if (content.empty() || name == kCatalogNames[0]) return;
    has_damage_ = true;
    if (draw_number(4) == 0) return content.resize(draw_number(content.size()));
    char& byte =
        content[draw_number(draw_number(2) == 0 ? content.size() : std::min<size_t>(content.size(), 64))];
    byte = static_cast<char>(byte ^ (1 << draw_number(8)));
  }

  void cut_history() {
    const Scn max_scn{current_scn_.value - std::min<uint64_t>(draw_number(8), current_scn_.value - 1)};
    const ModelState& state = find_state(max_scn, current_scn_);
    ClusterConfiguration& configuration = record_.configuration;
    const EpochCut cut{configuration.epoch, state.ends,
                       ScnVector::make_uniform(state.scn, kModelStreamCount)};
    for (EpochCut& earlier_cut : configuration.cuts) clamp_cut(earlier_cut, cut);
    configuration.cuts.push_back(cut);
    record_.history.push_back({{.id = ++configuration.epoch.value, .target = "b"}});
    current_scn_ = state.scn;
    adopt_record(get_catalog(), record_);
    commit_structure();
  }

  // As --verify finds it.
  static Catalog find_intact_catalog(const BackupDirectory& directory) {
    DamagedFiles damaged_files;
    for (const auto& [number, size] : list_referenced_files(directory.get_catalog())) {
      if (const auto damage = find_file_damage(directory, {number, size})) damaged_files[number] = *damage;
    }
    return make_intact_catalog(directory, directory.get_catalog(), damaged_files);
  }

  std::set<Scn> list_restorable_scns() {
    std::set<Scn> scns;
    for (const Series& series : find_intact_catalog(open_directory(Access::kRead)).series) {
      if (!series.is_restorable_by_default()) continue;
      for (Scn scn = series.bases.front().get_first_scn(); scn <= series.last_scn; ++scn.value)
        scns.insert(scn);
    }
    return scns;
  }

  void check_expiry() {
    const std::set<Scn> initial_scns = list_restorable_scns();
    const std::chrono::seconds age(draw_number(30));
    const WallTime primary_time = get_last_frame_time(get_catalog());
    // Every file is old by the clock of the host.
    std::ignore = Expirer(*writer_, age).continue_expiry(primary_time, WallTime(std::chrono::years(200)));
    const std::set<Scn> scns = list_restorable_scns();
    for (const Scn scn : initial_scns) {
      const bool is_needed =
          WallTime(std::chrono::seconds(scn.value)) >= primary_time - age || scn == *initial_scns.rbegin();
      EXPECT_TRUE(!is_needed || scns.contains(scn)) << "scn=" << scn.value << " has expired";
    }
  }

  void check_restore(const Series& series, Scn scn) {
    SCOPED_TRACE(fmt::format("series={} scn={}", series.number, scn));
    const bool is_abandoned = series.state == SeriesState::kAbandoned;
    const ModelState& expected = find_state(scn, is_abandoned ? series.last_scn : current_scn_);
    BackupDirectory directory = open_directory(Access::kRead);
    const RestoreTarget target{.scn = scn, .series_number = is_abandoned ? series.number : 0};
    run_on_intact_catalog(directory, [&] {
      const RestorePlan plan = plan_restore(directory, target);
      const std::array<Scn, kModelPageCount> page_scns = restore_pages(directory, plan);
      EXPECT_TRUE(page_scns == expected.page_scns);
      RangeReader values(directory, plan.base.value_files);
      RangeReader redo(directory, plan.series.list_redo_files());
      for (const Scn value_scn : expected.value_scns) {
        const ValuePosition position{0, get_frame_range(value_scn, 0).start};
        RangeReader& reader = position.offset < plan.base.checkpoint.starts[0].offset ? values : redo;
        const SharedBytes bytes = reader.read_bytes(position);
        EXPECT_TRUE(bytes.get_span().starts_with(states_.at(value_scn).frames[0].get_span()));
      }
    });
    ++restore_count_;
  }

  static std::array<Scn, kModelPageCount> restore_pages(const BackupDirectory& directory,
                                                        const RestorePlan& plan) {
    std::array<Scn, kModelPageCount> page_scns{};
    PageReader pages(directory, plan.base);
    for (PageId page_id; page_id.value < kModelPageCount; ++page_id.value) {
      if (const ByteSpan page = pages.read_page(page_id); !page.empty())
        page_scns[page_id.value] = load_unaligned<PageHeader>(page.data()).scn;
    }
    const Checkpoint& checkpoint = plan.base.checkpoint;
    RedoMerger merger(plan.series.decode_record().configuration, checkpoint.starts, checkpoint.scn);
    RangeReader redo(directory, plan.series.list_redo_files());
    for (StreamIndex stream = 0; stream < kModelStreamCount; ++stream) {
      while (merger.get_queue_end(stream).scn < plan.scn) {
        const SharedBytes frames = redo.read_frames({stream, merger.get_queue_end(stream).offset});
        get_value(merger.add_frames(stream, remove_frame_values(frames)));
      }
    }
    while (std::optional<MergedRecord> record = merger.take_next_record(plan.scn)) {
      ByteSpan changes = take_record(record->bytes).changes;
      const PageChangeHeader change = take_page_change(changes).header;
      Scn& page_scn = page_scns[change.page_id.value];
      if (record->is_void || page_scn >= record->scn) continue;
      EXPECT_EQ(std::exchange(page_scn, record->scn).value, change.previous_scn.value);
    }
    return page_scns;
  }

  const spdlog::level::level_enum log_level_ = spdlog::get_level();
  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  std::map<Scn, ModelState> states_;  // Of all histories.
  Scn current_scn_;
  ClusterRecord record_;
  MemoryFiles files_;
  std::optional<BackupDirectory> writer_;
  bool has_damage_ = false;
};

TEST_P(RestorabilityModelTest, WhateverIsReportedAsRestorableRestores) {
  for (int step = 0; step < kModelStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    run_random_step();
    check_reported_ranges();
  }
  EXPECT_GT(restore_count_, 0);
}

int get_model_seed_count() {
  const char* count = std::getenv("REDOGUARD_BACKUP_SEED_COUNT");
  return count == nullptr ? 8 : std::stoi(count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RestorabilityModelTest, testing::Range(0, get_model_seed_count()));

}  // namespace
}  // namespace redoguard::backup
