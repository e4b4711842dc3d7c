#include "commands/backup/catalog.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "cluster/control/epoch_history.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

void remove_unrestorable_series(Catalog& catalog) {
  for (Series& series : catalog.series) {
    if (series.state == SeriesState::kOpen) continue;
    std::erase_if(series.bases, [&](const BaseBackup& base) { return !series.is_restorable(base); });
  }
  std::erase_if(catalog.series, [](const Series& series) { return series.bases.empty(); });
}

// The redo that `series` shares with the history of `record`, judged as for a site.
Result<EpochCut> find_shared_redo(const Series& series, const ClusterRecord& own_record,
                                  const ClusterRecord& record) {
  SiteStatus status;
  status.storage.view.record.configuration = own_record.configuration;
  status.storage.checkpoint.scn = series.last_scn;
  status.control.epoch_ids = own_record.get_epoch_ids();
  status.control.newest_record = own_record;
  for (const ArchivedStream& stream : series.streams)
    status.storage.streams.push_back({stream.get_start(), stream.tail});
  return plan_following(record, "", status).map([](const FollowPlan& plan) { return plan.limit; });
}

void clamp_position(StreamPosition& position, const StreamPosition& end) {
  if (position.offset > end.offset) position = end;
}

void truncate_series(Series& series, const EpochCut& limit, Scn kept_scn) {
  std::erase_if(series.bases, [&](const BaseBackup& base) { return base.get_first_scn() > kept_scn; });
  series.last_scn = std::min(series.last_scn, kept_scn);
  for (StreamIndex stream = 0; stream < series.streams.size(); ++stream) {
    const StreamPosition& end = limit.ends[stream];
    auto& [files, tail, time_jumps] = series.streams[stream];
    std::erase_if(files, [&](const RedoFile& file) { return file.start.offset >= end.offset; });
    if (!files.empty()) clamp_position(files.back().end, end);
    clamp_position(tail, end);
    std::erase_if(time_jumps.value, [&](const TimeJump& jump) { return jump.start.offset >= end.offset; });
    series.last_time = std::min(series.last_time, tail.time);
    // A checkpoint may have skipped heartbeats after the cut.
    for (BaseBackup& base : series.bases) clamp_position(base.checkpoint.starts[stream], end);
  }
  for (BaseBackup& base : series.bases) {
    for (StreamFile& file : base.value_files) {
      for (StreamRange& range : file.ranges) range.end = std::min(range.end, limit.ends[range.stream].offset);
      std::erase_if(file.ranges, [](const StreamRange& range) { return range.end <= range.start; });
    }
  }
}

// The cluster forgets its oldest epochs, whose cuts the archived redo may still need.
ClusterRecord add_older_epochs(ClusterRecord record, const ClusterRecord& older_record) {
  while (record.get_first_epoch() > older_record.get_first_epoch()) {
    const Epoch epoch{record.get_first_epoch().value - 1};
    std::vector<EpochCut>& cuts = record.configuration.cuts;
    cuts.insert(cuts.begin(), *older_record.configuration.find_cut(epoch));
    record.history.insert(record.history.begin(), older_record.get_epoch(epoch));
  }
  return record;
}

template <typename Entry>
void add_files(FileSizes& sizes, const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    uint64_t& size = sizes[entry.file.number];
    size = std::max(size, entry.file.size);
  }
}

void add_base_files(FileSizes& sizes, const BaseBackup& base) {
  for (const PageLayer& layer : base.page_layers) add_files(sizes, layer);
  add_files(sizes, base.value_files);
}

}  // namespace

WallTime Series::get_last_time() const { return std::min(last_time, get_oldest_time(get_tails())); }

const BaseBackup* Series::find_base(Scn scn) const {
  const auto base = std::find_if(bases.rbegin(), bases.rend(), [&](const BaseBackup& candidate) {
    return candidate.is_copied && candidate.get_first_scn() <= scn;
  });
  return base == bases.rend() || scn > last_scn ? nullptr : &*base;
}

std::vector<StreamFile> Series::list_redo_files() const {
  std::vector<StreamFile> files;
  for (StreamIndex stream = 0; stream < streams.size(); ++stream) {
    for (const auto& [file, start, end] : streams[stream].files)
      files.push_back({file, {{stream, start.offset, end.offset}}});
  }
  return files;
}

std::vector<StreamFile> Series::list_redo_files(const Checkpoint& checkpoint) const {
  std::vector<StreamFile> files = list_redo_files();
  std::erase_if(files, [&](const StreamFile& file) {
    return file.ranges.front().end <= checkpoint.starts[file.ranges.front().stream].offset;
  });
  return files;
}

std::vector<StreamPosition> Series::get_tails() const {
  std::vector<StreamPosition> tails(streams.size());
  std::ranges::transform(streams, tails.begin(), &ArchivedStream::tail);
  return tails;
}

uint64_t get_layer_size(const PageLayer& layer) {
  uint64_t size = 0;
  for (const PageFile& entry : layer) size += entry.file.size;
  return size;
}

FileSizes list_referenced_files(const Catalog& catalog) {
  FileSizes sizes;
  for (const Series& series : catalog.series) {
    for (const ArchivedStream& stream : series.streams) add_files(sizes, stream.files);
    for (const BaseBackup& base : series.bases) add_base_files(sizes, base);
  }
  return sizes;
}

FileSizes list_base_files(const BaseBackup& base) {
  FileSizes sizes;
  add_base_files(sizes, base);
  return sizes;
}

FileSizes list_required_files(const Series& series, const BaseBackup& base) {
  FileSizes sizes = list_base_files(base);
  add_files(sizes, series.list_redo_files(base.checkpoint));
  return sizes;
}

uint64_t get_referenced_size(const Catalog& catalog) {
  uint64_t total_size = 0;
  for (const auto& [number, size] : list_referenced_files(catalog)) total_size += size;
  return total_size;
}

std::string describe_range(const Series& series) {
  const BaseBackup& base = series.bases.front();
  return fmt::format("SCN {} ({}) to SCN {} ({})", base.get_first_scn(),
                     format_wall_time(series.get_first_time()), series.last_scn,
                     format_wall_time(series.get_last_time()));
}

std::string describe_coverage(const Catalog& catalog) {
  std::vector<std::string> ranges;
  for (const Series& series : catalog.series) {
    if (series.is_restorable_by_default()) ranges.push_back(describe_range(series));
  }
  if (ranges.empty()) return "the directory holds no complete backup";
  return fmt::format("the backup covers {}", fmt::join(ranges, " and, after a gap, "));
}

void close_series(Catalog& catalog) {
  catalog.series.back().state = SeriesState::kClosed;
  remove_unrestorable_series(catalog);
}

void split_series(Catalog& catalog, size_t base_count, Scn last_scn, WallTime last_time) {
  Series later = catalog.series.back();
  later.number = ++catalog.last_series_number;
  later.bases.erase(later.bases.begin(), later.bases.begin() + static_cast<ptrdiff_t>(base_count));
  Series& earlier = catalog.series.back();
  earlier.bases.resize(base_count);
  earlier.last_scn = last_scn;
  earlier.last_time = std::min(earlier.last_time, last_time);
  close_series(catalog);
  catalog.series.push_back(std::move(later));
}

bool adopt_record(Catalog& catalog, const ClusterRecord& record) {
  bool has_changed = false;
  for (size_t index = 0; index < catalog.series.size(); ++index) {
    const Series& series = catalog.series[index];
    const ClusterRecord own_record = series.decode_record();
    if (series.state == SeriesState::kAbandoned || own_record.get_epoch_id() == record.get_epoch_id())
      continue;
    if (std::ranges::count(own_record.get_epoch_ids(), record.get_epoch_id()) != 0) {
      throw SiteError(ErrorCode::kUnavailable,
                      "the reachable sites are in epoch {}, but the backup is in epoch {}",
                      record.configuration.epoch, own_record.configuration.epoch);
    }
    const Result<EpochCut> limit = find_shared_redo(series, own_record, record);
    if (!limit) continue;
    const Scn kept_scn = get_kept_scn(*limit);
    if (series.last_scn > kept_scn && series.is_restorable()) {
      Series copy = series;
      copy.number = ++catalog.last_series_number;
      copy.state = SeriesState::kAbandoned;
      spdlog::warn(
          "a promotion has dropped the archived commits after SCN {} up to SCN {}; only `--series {}` "
          "restores them",
          kept_scn, copy.last_scn, copy.number);
      catalog.series.insert(catalog.series.begin() + static_cast<ptrdiff_t>(index++), std::move(copy));
    }
    truncate_series(catalog.series[index], *limit, kept_scn);
    catalog.series[index].encoded_record = encode_control_value(add_older_epochs(record, own_record));
    has_changed = true;
  }
  remove_unrestorable_series(catalog);
  return has_changed;
}

}  // namespace redoguard::backup
