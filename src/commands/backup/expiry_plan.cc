#include "commands/backup/expiry_plan.h"

#include "commands/backup/clock_evidence.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

// The end of a base backup or, with base_index == bases.size(), of a series.
struct TimelinePoint {
  BaseIndex index;
  Scn scn;
  WallTime primary_time{};
};

const Series* find_last_kept_series(const Catalog& catalog) {
  const auto found = std::find_if(catalog.series.rbegin(), catalog.series.rend(), [](const Series& series) {
    return series.state != SeriesState::kAbandoned;
  });
  return found == catalog.series.rend() ? nullptr : &*found;
}

// A series that could not adopt the epoch of the last one may belong to another history.
std::optional<BaseIndex> find_newest_current_base(const Catalog& catalog) {
  for (size_t index = catalog.series.size(); index-- > 0;) {
    const Series& series = catalog.series[index];
    if (series.is_restorable_by_default() &&
        series.decode_record().get_epoch_id() ==
            find_last_kept_series(catalog)->decode_record().get_epoch_id())
      return BaseIndex{index, static_cast<size_t>(series.find_base(series.last_scn) - series.bases.data())};
  }
  return std::nullopt;
}

// Oldest first, without abandoned series.
std::vector<TimelinePoint> list_timeline_points(const Catalog& catalog) {
  std::vector<TimelinePoint> points;
  for (size_t series_index = 0; series_index < catalog.series.size(); ++series_index) {
    const Series& series = catalog.series[series_index];
    if (!series.is_restorable_by_default()) continue;
    for (size_t base_index = 0; base_index < series.bases.size(); ++base_index) {
      if (const BaseBackup& base = series.bases[base_index]; series.is_restorable(base))
        points.push_back({{series_index, base_index}, base.get_first_scn(), base.end_time});
    }
    points.push_back({{series_index, series.bases.size()}, series.last_scn, series.last_time});
  }
  return points;
}

// The last files that were written for the point. Shared files tell only the time of an earlier point.
std::vector<uint64_t> list_last_files(const Series& series, size_t base_index) {
  std::vector<uint64_t> file_numbers;
  if (base_index < series.bases.size()) {
    const FileSizes files = list_base_files(series.bases[base_index]);
    if (!files.empty()) file_numbers.push_back(files.rbegin()->first);
    return file_numbers;
  }
  for (const ArchivedStream& stream : series.streams) {
    if (!stream.files.empty()) file_numbers.push_back(stream.files.back().file.number);
  }
  return file_numbers;
}

// The newest point that is at least `age` old according to both clocks. All earlier points are older,
// whatever their recorded times are.
std::optional<TimelinePoint> find_cutoff_point(const Catalog& catalog, WallTime::duration age,
                                               const ExpiryClocks& clocks) {
  std::optional<TimelinePoint> cutoff;
  for (const TimelinePoint& point : list_timeline_points(catalog)) {
    // A time in the future is wrong, and must not postpone the expiry of later points until then.
    if (point.primary_time > clocks.primary_time) continue;
    const Series& series = catalog.series[point.index.series_index];
    // A restore to exactly the last time of a series still needs that series.
    const WallTime::duration min_age = point.index.base_index == series.bases.size() ? age + 1us : age;
    // No later point is older than this one, even if its recorded time is earlier.
    // A jump does not count, because both clocks may have stepped together.
    if (point.primary_time + sum_time_jumps(catalog, point.scn, point.primary_time) >
        clocks.primary_time - min_age)
      break;
    const auto is_file_old = [&](uint64_t number) {
      return clocks.get_file_time(number) <= clocks.host_time - min_age;
    };
    if (std::ranges::all_of(list_last_files(series, point.index.base_index), is_file_old)) cutoff = point;
  }
  return cutoff;
}

void remove_unneeded_redo(Series& series) {
  for (StreamIndex stream = 0; stream < series.streams.size(); ++stream) {
    std::erase_if(series.streams[stream].files, [&](const RedoFile& file) {
      return std::ranges::all_of(series.bases, [&](const BaseBackup& base) {
        return file.end.offset <= base.checkpoint.starts[stream].offset;
      });
    });
    const RedoOffset start = series.streams[stream].get_start().offset;
    std::erase_if(series.streams[stream].time_jumps.value,
                  [&](const TimeJump& jump) { return jump.start.offset < start; });
  }
  if (series.bases.empty()) return;
  std::erase_if(series.clock_conflicts.value, [&](const ClockConflict& conflict) {
    return conflict.last_scn < series.bases.front().checkpoint.scn;
  });
}

}  // namespace

WallTime get_last_frame_time(const Catalog& catalog) {
  const Series* series = find_last_kept_series(catalog);
  return series == nullptr ? WallTime{} : get_newest_time(series->get_tails());
}

ExpiryPlan plan_expiry(const Catalog& catalog, Duration age, const ExpiryClocks& clocks,
                       const std::set<BaseIndex>& defective_bases) {
  ExpiryPlan plan{std::vector<size_t>(catalog.series.size())};
  const std::optional<BaseIndex> newest_base = find_newest_current_base(catalog);
  const std::optional<TimelinePoint> cutoff =
      find_cutoff_point(catalog, std::chrono::ceil<WallTime::duration>(age), clocks);
  if (!newest_base || defective_bases.contains(*newest_base) || !cutoff) return plan;

  std::set<BaseIndex, std::greater<>> replacing_bases;
  for (size_t series_index = 0; series_index <= newest_base->series_index; ++series_index) {
    const Series& series = catalog.series[series_index];
    // An abandoned series is a branch of the timeline, so only its SCNs order it.
    const auto is_old = [&, point = *cutoff](size_t base_index, Scn scn) {
      return series.state == SeriesState::kAbandoned ? scn <= point.scn
                                                     : BaseIndex{series_index, base_index} <= point.index;
    };
    if (series_index < newest_base->series_index && is_old(series.bases.size(), series.last_scn) &&
        series.last_scn <= catalog.series[newest_base->series_index].last_scn) {
      plan.expired_base_counts[series_index] = series.bases.size();
      replacing_bases.insert(*newest_base);
      continue;
    }
    for (size_t base_index = series.bases.size(); base_index-- > 1;) {
      const BaseBackup& base = series.bases[base_index];
      const BaseIndex index{series_index, base_index};
      if (!series.is_restorable(base) || !is_old(base_index, base.get_first_scn()) ||
          defective_bases.contains(index))
        continue;
      plan.expired_base_counts[series_index] = base_index;
      replacing_bases.insert({*newest_base, index});
      break;
    }
  }
  plan.replacing_bases.assign(replacing_bases.begin(), replacing_bases.end());
  return plan;
}

void apply_expiry_plan(Catalog& catalog, const ExpiryPlan& plan) {
  for (size_t index = 0; index < catalog.series.size(); ++index) {
    std::vector<BaseBackup>& bases = catalog.series[index].bases;
    bases.erase(bases.begin(), bases.begin() + static_cast<ptrdiff_t>(plan.expired_base_counts[index]));
    remove_unneeded_redo(catalog.series[index]);
  }
  std::erase_if(catalog.series, [](const Series& series) { return series.bases.empty(); });
}

}  // namespace redoguard::backup
