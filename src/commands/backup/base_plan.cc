#include "commands/backup/base_plan.h"

#include "cluster/operator/segment_transfer.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

constexpr size_t kMaxLayerCount = 32;

// Disjoint ranges of the streams.
class RangeSet {
 public:
  void add_ranges(const std::vector<StreamRange>& ranges) {
    for (const StreamRange& range : ranges) {
      if (range.start < range.end) starts_[{range.stream, range.end}] = range.start;
    }
  }

  // Returns the removed parts.
  std::vector<StreamRange> remove_ranges(const std::vector<StreamRange>& ranges) {
    std::vector<StreamRange> removed;
    for (const auto& [stream, start, end] : ranges) {
      while (true) {
        const auto entry = starts_.upper_bound({stream, start});
        if (entry == starts_.end() || entry->first.stream != stream || entry->second >= end) break;
        const StreamRange own{stream, entry->second, entry->first.offset};
        starts_.erase(entry);
        add_ranges({{stream, own.start, start}, {stream, end, own.end}});
        removed.push_back({stream, std::max(own.start, start), std::min(own.end, end)});
      }
    }
    return removed;
  }

  [[nodiscard]] std::vector<StreamRange> list_ranges() const {
    std::vector<StreamRange> ranges;
    ranges.reserve(starts_.size());
    for (const auto& [end, start] : starts_) ranges.push_back({end.stream, start, end.offset});
    return ranges;
  }

 private:
  std::map<ValuePosition, RedoOffset> starts_;  // By the end of the range.
};

// The series of the newest copied base backup in the history of `record`. In another history, the same SCN or
// offset may have other content.
const Series* find_parent_series(const Catalog& catalog, const ClusterRecord& record) {
  const auto found = std::find_if(catalog.series.rbegin(), catalog.series.rend(), [&](const Series& series) {
    return series.is_restorable() && series.decode_record().get_epoch_id() == record.get_epoch_id();
  });
  return found == catalog.series.rend() ? nullptr : &*found;
}

// Layers that replace much of the first one keep its outdated pages from expiring.
bool may_add_layer(const std::vector<PageLayer>& layers) {
  uint64_t total_size = 0;
  for (const PageLayer& layer : layers) total_size += get_layer_size(layer);
  return layers.size() < kMaxLayerCount && total_size < 2 * get_layer_size(layers.front());
}

}  // namespace

void begin_base(Catalog& catalog, const ClusterRecord& record, const StorageStatus& source, bool is_full) {
  const Checkpoint& checkpoint = source.checkpoint;
  BaseBackup base{.checkpoint = checkpoint, .page_limit = source.page_limit, .reuses_values = !is_full};
  if (const Series* series = find_parent_series(catalog, record); series != nullptr && !is_full) {
    const BaseBackup& parent = *series->find_base(series->last_scn);
    if (parent.checkpoint.scn <= checkpoint.scn && may_add_layer(parent.page_layers)) {
      base.page_layers = parent.page_layers;
      base.unchanged_scn = parent.checkpoint.scn;
      // The parent may have copied a newer version of an unchanged page from another site.
      base.checkpoint.page_scn_limit = std::max(checkpoint.page_scn_limit, parent.get_first_scn());
    }
  }
  base.page_layers.emplace_back();
  if (catalog.find_open_series() == nullptr) {
    Series series{++catalog.last_series_number, SeriesState::kOpen, encode_control_value(record)};
    for (const StreamPosition& start : checkpoint.starts) series.streams.push_back({{}, start});
    series.last_scn = checkpoint.scn;
    series.last_time = get_oldest_time(checkpoint.starts);
    catalog.series.push_back(std::move(series));
  }
  catalog.series.back().bases.push_back(std::move(base));
}

std::vector<StreamRange> reuse_values(Catalog& catalog, const std::vector<StreamRange>& ranges) {
  BaseBackup& base = catalog.series.back().bases.back();
  RangeSet missing;
  missing.add_ranges(ranges);
  for (const StreamFile& entry : base.value_files) missing.remove_ranges(entry.ranges);
  const Series* series = find_parent_series(catalog, catalog.series.back().decode_record());
  if (series == nullptr || !base.reuses_values) return missing.list_ranges();
  // Earlier redo files may be the damaged ones that a full base backup has replaced.
  const BaseBackup& parent = *series->find_base(series->last_scn);
  // PageScnChecker reads only the redo of the open series, so it would miss damage in that of another.
  std::vector<StreamFile> redo_files;
  if (series == &catalog.series.back()) redo_files = series->list_redo_files(parent.checkpoint);
  for (const std::vector<StreamFile>& entries : {parent.value_files, redo_files}) {
    for (const StreamFile& entry : entries) {
      const std::vector<StreamRange> used_ranges = missing.remove_ranges(entry.ranges);
      // A small part is copied again, or it would keep the whole file from expiring.
      if (2 * get_total_size(used_ranges) < entry.file.size) {
        missing.add_ranges(used_ranges);
        continue;
      }
      base.value_files.push_back({entry.file});
      for (const StreamRange& range : used_ranges) append_stream_range(base.value_files.back().ranges, range);
    }
  }
  return missing.list_ranges();
}

void append_stream_range(std::vector<StreamRange>& ranges, const StreamRange& range) {
  if (ranges.empty() || ranges.back().stream != range.stream || ranges.back().end != range.start)
    return ranges.push_back(range);
  ranges.back().end = range.end;
}

}  // namespace redoguard::backup
