#include "commands/backup/time_search.h"

#include "commands/backup/archived_redo.h"
#include "commands/backup/backup_readers.h"
#include "commands/backup/clock_evidence.h"
#include "commands/backup/time_crossings.h"
#include "common/base/wall_time.h"

namespace redoguard::backup {
namespace {

class TimeSearch {
 public:
  TimeSearch(const BackupDirectory& directory, const Series& series, WallTime time)
      : directory_(directory), series_(series), time_(time), reader_(directory, series.list_redo_files()) {}

  std::optional<TimeSearchResult> find_scn() {
    for (StreamIndex stream = 0; stream < series_.streams.size(); ++stream) {
      const TimeCrossingFinder finder = scan_stream(stream);
      if (crossings_.emplace_back(list_crossings(stream, finder)).empty()) return std::nullopt;
      if (const auto& range = uncertain_ranges_.emplace_back(finder.find_uncertain_range())) {
        start_scn_ = std::min(start_scn_, range->start_scn);
        end_scn_ = std::max(end_scn_, range->end_scn);
      } else if (crossings_.back().size() == 1 && crossings_.back().front().is_continuous()) {
        reliable_crossing_ = crossings_.back().front();
      }
      for (const TimeCrossing& crossing : crossings_.back()) {
        start_scn_ = std::min(start_scn_, crossing.start.scn);
        end_scn_ = std::max(end_scn_, crossing.end.scn);
        earlier_scn_ = std::max(earlier_scn_, crossing.earlier_scn);
        if (crossing.is_continuous())
          continuous_scn_ = std::min(continuous_scn_.value_or(kMaxScn), crossing.start.scn);
      }
    }
    const Scn first_scn = series_.bases.front().get_first_scn();
    const std::vector<StreamExtent> ranges = select_ranges();
    Scn scn = first_scn;
    for (const StreamExtent& range : ranges) scn = std::max(scn, std::min(range.start.scn, series_.last_scn));
    read_archived_redo(directory_, series_, ranges, [&](const MergedRecord& record) -> Result<bool> {
      if (record.is_void) return true;
      const bool is_included = precedes_time(record);
      scn = is_included ? std::max(scn, record.scn) : std::min(scn, Scn{record.scn.value - 1});
      return is_included;
    });
    if (scn < first_scn || scn > series_.last_scn) return std::nullopt;
    check_clock_conflicts(series_, time_, scn);
    return TimeSearchResult{scn, continuous_scn_.has_value()};
  }

 private:
  [[nodiscard]] const StreamPosition& get_start(StreamIndex stream) const {
    return series_.bases.front().checkpoint.starts[stream];
  }

  // Reads all files, because the correction of a clock that was wrong at the time can be inside any of them.
  TimeCrossingFinder scan_stream(StreamIndex stream) {
    StreamPosition position = get_start(stream);
    TimeCrossingFinder finder(time_, position);
    while (position.offset < series_.streams[stream].tail.offset) {
      const SharedBytes block = reader_.read_frames({stream, position.offset});
      for (ByteSpan frames = block.get_span(); !frames.empty();) {
        position = take_frame(frames).header.get_end_position();
        finder.add_frame(position);
      }
    }
    return finder;
  }

  [[nodiscard]] std::vector<TimeCrossing> list_crossings(StreamIndex stream,
                                                         const TimeCrossingFinder& finder) const {
    const auto& [files, tail, time_jumps] = series_.streams[stream];
    std::vector<TimeCrossing> crossings = finder.list_crossings();
    if (tail.time == time_) crossings.push_back({tail, tail});
    if (!crossings.empty() && !crossings.back().is_continuous() &&
        tail.time - kMaxFrameInterval > directory_.get_modification_time(files.back().file.number)) {
      throw BackupError(ErrorCode::kNotFound,
                        "cannot restore to {}: the clock of thread {} stepped forward after SCN {}, and the "
                        "backup ends at SCN {}, before its correction; use --to-scn",
                        format_wall_time(time_), stream + 1, crossings.back().start.scn, series_.last_scn);
    }
    return crossings;
  }

  // Whole files that hold all records from `start_scn_` to `end_scn_`.
  [[nodiscard]] std::vector<StreamExtent> select_ranges() const {
    std::vector<StreamExtent> ranges;
    for (StreamIndex stream = 0; stream < series_.streams.size(); ++stream) {
      StreamExtent range{get_start(stream), series_.streams[stream].tail};
      for (const RedoFile& file : series_.streams[stream].files) {
        if (file.end.offset <= range.start.offset) continue;
        if (file.end.scn <= std::min(start_scn_, series_.last_scn) &&
            file.end.offset < series_.streams[stream].tail.offset)
          range.start = file.end;
        if (file.end.scn > end_scn_ && file.end.offset < range.tail.offset) range.tail = file.end;
      }
      ranges.push_back(range);
    }
    return ranges;
  }

  // Requires that all commits with lower SCNs precede the time.
  [[nodiscard]] bool precedes_time(const MergedRecord& record) const {
    const std::vector<TimeCrossing>& crossings = crossings_[record.stream];
    const bool has_wrong_time = std::ranges::any_of(crossings, [&](const TimeCrossing& crossing) {
      return crossing.has_wrong_times && crossing.start.scn < record.scn &&
             record.frame->get_end_position().offset < crossing.end.offset;
    });
    if (const auto& range = uncertain_ranges_[record.stream];
        range && !has_wrong_time && range->start_scn < record.scn && record.scn <= range->end_scn) {
      if (!reliable_crossing_) throw_ambiguity(record);
      const TimeCrossing& crossing = *reliable_crossing_;
      if (record.scn <= crossing.start.scn) return true;
      if (record.scn > crossing.end.scn || crossing.end.time - crossing.start.time <= kMaxClockSkew)
        return false;
      throw_ambiguity(record);
    }
    if (record.scn <= crossings.front().start.scn) return true;
    // The clock of another stream then dates the record.
    if (has_wrong_time ? record.scn <= continuous_scn_.value_or(Scn{})
                       : record.scn <= crossings.front().end.scn && record.frame->time <= time_)
      return true;
    if (record.scn > std::max(earlier_scn_, crossings.back().start.scn) &&
        (!has_wrong_time || continuous_scn_))
      return false;
    throw_ambiguity(record);
  }

  [[noreturn]] void throw_ambiguity(const MergedRecord& record) const {
    throw BackupError(ErrorCode::kConflict,
                      "the time {} is ambiguous, because the primary's clock has stepped or its instances' "
                      "clocks differ: the candidates are SCN {} to SCN {}; select one with `redoguard redo "
                      "dump --backup`, and use --to-scn",
                      format_wall_time(time_), record.scn.value - 1, std::min(end_scn_, series_.last_scn));
  }

  const BackupDirectory& directory_;
  const Series& series_;
  const WallTime time_;
  RangeReader reader_;
  std::vector<std::vector<TimeCrossing>> crossings_;             // By stream.
  std::vector<std::optional<UncertainRange>> uncertain_ranges_;  // By stream.
  std::optional<TimeCrossing> reliable_crossing_;  // Of a stream without a clock error at the time.
  Scn start_scn_ = kMaxScn;                        // The bounds of all crossings and uncertain ranges.
  Scn end_scn_;
  Scn earlier_scn_;                    // The highest of all crossings.
  std::optional<Scn> continuous_scn_;  // The start of the first continuous crossing.
};

}  // namespace

std::optional<TimeSearchResult> find_scn_at_time(const BackupDirectory& directory, const Series& series,
                                                 WallTime time) {
  if (time > series.get_last_time()) return std::nullopt;
  return TimeSearch(directory, series, time).find_scn();
}

}  // namespace redoguard::backup
