#pragma once

// The stored description of a backup directory, and the decisions about it that need no I/O.

#include <map>

#include "cluster/control/cluster_record.h"
#include "commands/backup/backup_error.h"

namespace redoguard::backup {

// The first `size` bytes of a file. Files only grow, so those bytes never change.
struct FileReference {
  uint64_t number = 0;
  uint64_t size = 0;
};

// The largest referenced size of each file, by number.
using FileSizes = std::map<uint64_t, uint64_t>;

struct PageFile {
  FileReference file;
  PageId end;  // The file describes the pages from the end of the previous one up to this one.
};

using PageLayer = std::vector<PageFile>;

struct StreamFile {
  FileReference file;
  std::vector<StreamRange> ranges;  // Those that the owner uses; the file may hold more.
};

struct RedoFile {
  FileReference file;
  StreamPosition start;
  StreamPosition end;  // Frames after it were dropped by a cut.
};

// A copy of the pages, and of the bytes of the streams before `checkpoint.starts`.
struct BaseBackup {
  Checkpoint checkpoint;
  Scn unchanged_scn;  // Its own layer omits the pages that are not newer.
  Scn deletion_scn;   // Of the source, after the copy.
  WallTime end_time{};
  PageId next_page_id;
  PageId page_limit;
  bool reuses_values = false;
  bool is_copied = false;
  std::vector<PageLayer> page_layers;  // Its own is the last. Each omits the pages that the previous one has.
  std::vector<StreamFile> value_files;

  // The lowest SCN to which it can be restored.
  [[nodiscard]] Scn get_first_scn() const { return checkpoint.page_scn_limit; }
};

// Consecutive frames whose times are far apart, after an outage or a step of the clock.
struct TimeJump {
  StreamPosition start;
  WallTime end_time{};
};

// A period in which the primary's clock differed from that of the machine that archived its redo.
struct ClockConflict {
  Scn first_scn;
  Scn last_scn;
  WallTime min_time{};  // Both are of the primary's clock.
  WallTime max_time{};
  WallTime::duration offset{};  // By how much that was ahead, at the end.
};

struct ArchivedStream {
  std::vector<RedoFile> files;
  StreamPosition tail;
  Since<7, std::vector<TimeJump>> time_jumps;

  [[nodiscard]] const StreamPosition& get_start() const { return files.empty() ? tail : files.front().start; }
};

enum class SeriesState : uint8_t {
  kOpen,
  kClosed,     // A gap follows it.
  kAbandoned,  // It ends with commits that a forced promotion has dropped.
};

// Redo without a gap, and the base backups whose checkpoints lie in it.
struct Series {
  uint64_t number = 0;
  SeriesState state = SeriesState::kOpen;
  Bytes encoded_record;  // Has the cuts of all epochs of the redo.
  std::vector<ArchivedStream> streams;
  Scn last_scn;  // All commits up to it are archived, and were protected.
  WallTime last_time{};
  std::vector<BaseBackup> bases;  // Ascending by checkpoint.
  Since<7, std::vector<ClockConflict>> clock_conflicts;

  [[nodiscard]] ClusterRecord decode_record() const {
    return get_value(decode_cluster_record(encoded_record));
  }
  [[nodiscard]] bool is_restorable(const BaseBackup& base) const {
    return base.is_copied && base.get_first_scn() <= last_scn;
  }
  [[nodiscard]] bool is_restorable() const { return !bases.empty() && is_restorable(bases.front()); }
  // Whether `restore` can use it without `--series`.
  [[nodiscard]] bool is_restorable_by_default() const {
    return is_restorable() && state != SeriesState::kAbandoned;
  }
  // `last_time`, unless the clock has stepped back since.
  [[nodiscard]] WallTime get_last_time() const;
  [[nodiscard]] WallTime get_first_time() const { return std::min(bases.front().end_time, get_last_time()); }
  // The newest base backup from which `scn` can be restored, if there is one.
  [[nodiscard]] const BaseBackup* find_base(Scn scn) const;
  [[nodiscard]] std::vector<StreamFile> list_redo_files() const;
  // Only those that a restore from `checkpoint` reads.
  [[nodiscard]] std::vector<StreamFile> list_redo_files(const Checkpoint& checkpoint) const;
  [[nodiscard]] std::vector<StreamPosition> get_tails() const;
};

struct Catalog {
  uint64_t sequence = 0;
  uint64_t backup_id = 0;  // Random.
  DatabaseId database_id;
  uint64_t last_file_number = 0;
  uint64_t last_series_number = 0;
  bool is_followed = false;
  std::optional<BackupGap> last_gap;
  std::vector<Series> series;  // Oldest first. Only the last can be open.
  // That of a source of the newest base backup's pages, unless it is 0 on all. See StorageStatus.
  Since<7, uint64_t> unchecked_pages_id;

  [[nodiscard]] Series* find_open_series() {
    return series.empty() || series.back().state != SeriesState::kOpen ? nullptr : &series.back();
  }
};

[[nodiscard]] uint64_t get_layer_size(const PageLayer& layer);
[[nodiscard]] FileSizes list_referenced_files(const Catalog& catalog);
// The pages and values of `base`.
[[nodiscard]] FileSizes list_base_files(const BaseBackup& base);
// The pages, values and redo that a restore from `base` to the end of `series` can read.
[[nodiscard]] FileSizes list_required_files(const Series& series, const BaseBackup& base);
[[nodiscard]] uint64_t get_referenced_size(const Catalog& catalog);
// Requires that `series` is restorable.
[[nodiscard]] std::string describe_range(const Series& series);
[[nodiscard]] std::string describe_coverage(const Catalog& catalog);

// Closes the open series, and removes whatever can then never be restored.
void close_series(Catalog& catalog);
// Moves the first `base_count` base backups of the open series to a closed one that ends at `last_scn` and
// `last_time`. The caller closes the open series, or adds a base backup, if none remains.
void split_series(Catalog& catalog, size_t base_count, Scn last_scn, WallTime last_time);
// Applies the cuts of `record` to each series, and returns whether one has changed. A series that loses
// restorable commits leaves an abandoned copy. Throws SiteError if `record` is of an earlier epoch.
bool adopt_record(Catalog& catalog, const ClusterRecord& record);

}  // namespace redoguard::backup
