#pragma once

// Fixtures that build a backup directory without a cluster.

#include <gmock/gmock.h>

#include "cluster/apply/test_redo.h"
#include "commands/backup/backup_directory.h"
#include "commands/backup/base_plan.h"
#include "commands/backup/expiry_plan.h"

namespace redoguard::backup {

inline constexpr uint64_t kBlockSize = kFrameAlignment;

// Frame n of the only stream has one block, SCN 10 × n and the time n seconds.
inline StreamPosition make_position(uint64_t frame_count) {
  return {{frame_count * kBlockSize}, {10 * frame_count}, 0, WallTime(std::chrono::seconds(frame_count))};
}

inline StreamRange make_range(uint64_t start, uint64_t end) {
  return {0, {start * kBlockSize}, {end * kBlockSize}};
}

inline std::filesystem::path create_test_directory() {
  std::string name = std::filesystem::temp_directory_path() / "redoguard-backup-XXXXXX";
  return mkdtemp(name.data());
}

class BackupTest : public testing::Test {
 protected:
  BackupTest() {
    record.configuration = {.version = 1, .database_id = {5}, .stream_count = 1, .epoch = {1}};
    record.history.push_back({{.id = 1}});
    directory.commit_changes();
  }
  ~BackupTest() override { std::filesystem::remove_all(path); }

  Series& get_series() { return catalog.series.back(); }
  BaseBackup& get_base() { return get_series().bases.back(); }

  // Adds a base backup that needs `value_ranges`, and returns those that it had to copy.
  std::vector<StreamRange> add_base(uint64_t frame_count, const std::vector<StreamRange>& value_ranges = {}) {
    const StreamPosition start = make_position(frame_count);
    begin_base(catalog, record, {.checkpoint = {start.scn, {start}, start.scn}}, false);
    std::vector<StreamRange> missing_ranges = reuse_values(catalog, value_ranges);
    std::vector<StreamFile> files;
    for (const StreamRange& range : missing_ranges)
      directory.append_block(files, {range}, Bytes(range.end.value - range.start.value, 'v'))
          .ranges.push_back(range);
    std::ranges::copy(files, std::back_inserter(get_base().value_files));
    get_base().is_copied = true;
    get_base().end_time = start.time;
    return missing_ranges;
  }
  void add_pages(const std::vector<PageId>& page_ids, char content,
                 const std::vector<PageRange>& unchanged_pages = {}) {
    const BlockHeader header{{}, page_ids, unchanged_pages};
    directory.append_block(get_base().page_layers.back(), header, Bytes(page_ids.size() * kPageSize, content))
        .end = header.get_page_end();
  }
  // Adds one file.
  void add_redo(uint64_t frame_count, char content = 'r') {
    auto& [files, tail, time_jumps] = get_series().streams[0];
    const StreamPosition end = make_position(frame_count);
    RedoFile& file = directory.append_block(files, {{0, tail.offset, end.offset}},
                                            Bytes(end.offset.value - tail.offset.value, content));
    file.start = tail;
    file.end = tail = end;
    get_series().last_scn = end.scn;
    get_series().last_time = end.time;
    commit_and_delete();
  }
  void expire_backups(WallTime cutoff_time) {
    const ExpiryClocks clocks{cutoff_time + 1h, cutoff_time + 1h, [](uint64_t) { return WallTime{}; }};
    apply_expiry_plan(catalog, plan_expiry(catalog, 1h, clocks));
  }
  bool commit_and_delete() {
    directory.commit_changes();
    return directory.delete_unreferenced_data();
  }
  void add_epoch(uint64_t frame_count) {
    const StreamPosition end = make_position(frame_count);
    record.configuration.cuts.push_back(
        {record.configuration.epoch, {end}, ScnVector::make_uniform(end.scn, 1)});
    record.history.push_back({{.id = ++record.configuration.epoch.value, .target = "b"}});
    EXPECT_TRUE(adopt_record(catalog, record));
  }

  const std::filesystem::path path = create_test_directory();
  BackupDirectory directory{path, Access::kCreate};
  Catalog& catalog = directory.get_catalog();
  ClusterRecord record;
};

// The base backup has the checkpoint SCN 10, and page 1 with SCN 5.
class PageChangeTest : public BackupTest {
 protected:
  PageChangeTest() {
    record.configuration.database_id = kTestDatabaseId;
    add_base(1);
    add_page({5});
  }

  void add_page(Scn scn) {
    const Page page{.header = {.scn = scn}};
    directory.append_block(get_base().page_layers.back(), {{}, {{1}}}, get_object_bytes(page)).end = {2};
  }
  // Adds a change of page 1 whose SCN is 10 above the last one.
  void add_change(std::optional<Scn> previous_scn) {
    auto& [files, tail, time_jumps] = get_series().streams[0];
    const StreamPosition start = tail;
    const Scn scn{tail.scn.value + 10};
    RecordBuilder builder(scn, ScnVector::make_uniform(scn, 1));
    const SharedBytes frame = make_test_frame(0, tail, builder.add_change({1}, previous_scn, {}).get_bytes(),
                                              scn, Epoch{1}, start.time + 1s);
    RedoFile& file = directory.append_block(files, {{0, start.offset, tail.offset}}, frame.get_span());
    file.start = start;
    file.end = tail;
    get_series().last_scn = scn;
    commit_and_delete();
  }
};

}  // namespace redoguard::backup
