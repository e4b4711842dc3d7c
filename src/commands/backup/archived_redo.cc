#include "commands/backup/archived_redo.h"

#include "commands/backup/backup_readers.h"
#include "common/base/checksum.h"

namespace redoguard::backup {
namespace {

// Frames that are this much later than a time have passed the SCN of every earlier transaction.
constexpr auto kTimeMargin = 10s;

// The redo of a series from the checkpoint of one base backup on.
class ArchivedRedo {
 public:
  ArchivedRedo(const BackupDirectory& directory, const Series& series, const BaseBackup& base)
      : redo_(directory, series.list_redo_files()),
        values_(directory, base.value_files),
        pages_(directory, base) {
    source_.name = "directory=" + directory.get_path().string();
    source_.status.view.record.configuration = series.decode_record().configuration;
    source_.status.checkpoint = base.checkpoint;
    for (StreamIndex stream = 0; stream < series.streams.size(); ++stream)
      source_.status.streams.push_back({base.checkpoint.starts[stream], series.streams[stream].tail});
    source_.read_frames = [this](StreamIndex stream, RedoOffset offset) {
      return std::async(std::launch::deferred, [=, this]() -> Result<FrameRange> {
        return FrameRange{{}, remove_frame_values(redo_.read_bytes({stream, offset}))};
      });
    };
    source_.read_page = [this](PageId page_id) {
      const ByteSpan page = pages_.read_page(page_id);
      return page.empty() ? Page{} : load_unaligned<Page>(page.data());
    };
    source_.read_values = std::bind_front(&ArchivedRedo::read_values, this);
  }
  ArchivedRedo(const ArchivedRedo&) = delete;
  ArchivedRedo& operator=(const ArchivedRedo&) = delete;

  [[nodiscard]] const RedoSource& get_source() const { return source_; }

 private:
  Result<StreamBytes> read_values(const ReadValues& request) {
    Bytes bytes;
    for (const ValueReference& reference : request.references) {
      const size_t start = bytes.size();
      for (ValuePosition position = reference.position; bytes.size() < start + reference.size;) {
        SharedBytes part = values_.read_bytes(position);
        // An earlier redo file may be the damaged one that a full base backup has replaced.
        if (part.empty()) part = redo_.read_bytes(position);
        if (part.empty())
          return make_error(ErrorCode::kNotFound, "the backup lacks a value: offset={}", position.offset);
        bytes += part.get_span().substr(0, start + reference.size - bytes.size());
        position.offset.value += part.size();
      }
      if (compute_crc32c(ByteSpan(bytes).substr(start)) != reference.checksum)
        return make_error(ErrorCode::kCorruption, "value checksum mismatch: offset={}",
                          reference.position.offset);
    }
    return StreamBytes{SharedBytes(std::move(bytes))};
  }

  RangeReader redo_;
  RangeReader values_;
  PageReader pages_;
  RedoSource source_;
};

// Whether the redo after the checkpoint of `base` includes the start of `selection`.
bool precedes_selection(const BaseBackup& base, const RedoSelection& selection) {
  return std::ranges::all_of(base.checkpoint.starts, [&](const StreamPosition& start) {
    return (selection.first_scn == Scn{} || start.scn < selection.first_scn) &&
           start.time < selection.first_time.value_or(WallTime::max());
  });
}

// A later base backup may lack the definition of a table that the selected transactions drop.
const BaseBackup& select_base(const Series& series, const RedoSelection& selection) {
  const auto base =
      std::find_if(series.bases.rbegin(), series.bases.rend(), [&](const BaseBackup& candidate) {
        return series.is_restorable(candidate) && precedes_selection(candidate, selection) &&
               (candidate.get_first_scn() < selection.first_scn || candidate.end_time < selection.first_time);
      });
  return base == series.bases.rend() ? series.bases.front() : *base;
}

}  // namespace

std::vector<const Series*> select_series(const Catalog& catalog, uint64_t number) {
  std::vector<const Series*> selected;
  for (const Series& series : catalog.series) {
    if (series.is_restorable() &&
        (number == 0 ? series.state != SeriesState::kAbandoned : series.number == number))
      selected.insert(selected.begin(), &series);
  }
  if (!selected.empty()) return selected;
  if (number == 0) throw BackupError(ErrorCode::kNotFound, "{}", describe_coverage(catalog));
  throw BackupError(ErrorCode::kNotFound,
                    "the backup has no restorable series {}; see `redoguard backup DIR --list`", number);
}

std::optional<Scn> find_scn_at_time(const BackupDirectory& directory, const Series& series, WallTime time) {
  const BaseBackup& base = series.bases.front();
  if (time < series.get_first_time() || time > series.last_time) return std::nullopt;
  const ArchivedRedo redo(directory, series, base);
  std::vector<StreamExtent> ranges = redo.get_source().status.streams;
  // The result is the lowest suitable SCN, so that it does not change as more redo is archived.
  Scn scn = base.get_first_scn();
  Scn max_scn = series.last_scn;
  for (StreamIndex stream = 0; stream < ranges.size(); ++stream) {
    auto& [start, tail] = ranges[stream];
    if (start.time > time) return std::nullopt;
    for (const RedoFile& file : series.streams[stream].files) {
      if (file.end.offset <= start.offset) continue;
      if (file.start.offset <= start.offset && file.end.time < time) start = file.end;
      if (file.end.time > time + kTimeMargin && file.end.offset < tail.offset) tail = file.end;
    }
    scn = std::max(scn, start.scn);
    max_scn = std::min(max_scn, tail.scn);
  }
  get_value(
      read_merged_redo(redo.get_source(), std::move(ranges), [&](const MergedRecord& record) -> Result<bool> {
        if (!record.is_void && record.frame->time > time)
          max_scn = std::min(max_scn, Scn{record.scn.value - 1});
        if (!record.is_void && record.scn <= max_scn) scn = std::max(scn, record.scn);
        return record.scn <= max_scn;
      }));
  if (max_scn < base.get_first_scn()) return std::nullopt;
  return std::min(scn, max_scn);
}

Result<> dump_archived_redo(const std::filesystem::path& path, uint64_t series_number,
                            RedoSelection selection, std::ostream& output) {
  const BackupDirectory directory(path, Access::kRead);
  const std::vector<const Series*> candidates = select_series(directory.get_catalog(), series_number);
  const Series& series = **std::find_if(
      candidates.begin(), candidates.end() - 1,
      [&](const Series* candidate) { return precedes_selection(candidate->bases.front(), selection); });
  const bool precedes_gap = &series != candidates.front();
  if (precedes_gap && (selection.first_scn > series.last_scn || selection.first_time > series.last_time))
    return make_error(ErrorCode::kNotFound, "the selection starts in a gap; {}",
                      describe_coverage(directory.get_catalog()));
  if (precedes_gap && selection.last_scn > series.last_scn) {
    return make_error(ErrorCode::kNotFound,
                      "a gap follows SCN {0}; add `--to-scn {0}`, or start after the gap", series.last_scn);
  }
  selection.last_scn = std::min(selection.last_scn, series.last_scn);
  return dump_redo(ArchivedRedo(directory, series, select_base(series, selection)).get_source(), selection,
                   output);
}

}  // namespace redoguard::backup
