#include "commands/backup/archived_redo.h"

#include <spdlog/spdlog.h>

#include "commands/backup/backup_readers.h"
#include "commands/backup/intact_catalog.h"
#include "commands/changes/table_definitions.h"
#include "common/base/checksum.h"
#include "common/base/wall_time.h"

namespace redoguard::backup {
namespace {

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

// The SCN before the first frame of `file` that is dated at or after `time`, if it has one.
std::optional<Scn> find_time_in_file(const BackupDirectory& directory, StreamIndex stream,
                                     const RedoFile& file, WallTime time) {
  StreamPosition position = file.start;
  try {
    RangeReader reader(directory, {{file.file, {{stream, file.start.offset, file.end.offset}}}});
    while (position.offset < file.end.offset) {
      const SharedBytes block = reader.read_frames({stream, position.offset});
      for (ByteSpan frames = block.get_span(); !frames.empty();) {
        const StreamPosition end = take_frame(frames).header.get_end_position();
        if (end.time >= time) return position.scn;
        position = end;
      }
    }
  } catch (const FileDamageError&) {
    // A dump that needs the block reports it.
    if (file.end.time >= time) return position.scn;
  }
  return std::nullopt;
}

// The redo up to the result is dated before `time`. After a backward clock step, the times in the catalog do
// not show that. A file that was written before `time` is not read.
Scn find_scn_before_time(const BackupDirectory& directory, const std::vector<const Series*>& candidates,
                         WallTime time) {
  Scn scn = kMaxScn;
  for (auto entry = candidates.rbegin(); entry != candidates.rend(); ++entry) {
    const Series* series = *entry;
    for (StreamIndex stream = 0; stream < series->streams.size(); ++stream) {
      for (const RedoFile& file : series->streams[stream].files) {
        if (file.start.scn >= scn || file.start.time >= time ||
            directory.get_modification_time(file.file.number) < time - kMaxClockSkew)
          continue;
        scn = std::min(scn, find_time_in_file(directory, stream, file, time).value_or(kMaxScn));
      }
    }
  }
  return scn;
}

struct DumpStart {
  const RedoSelection& selection;
  Scn scn_before_time = kMaxScn;

  // Whether the redo after the checkpoint of `base` includes the start.
  [[nodiscard]] bool follows_checkpoint(const BaseBackup& base) const {
    return std::ranges::all_of(base.checkpoint.starts, [&](const StreamPosition& start) {
      return (selection.first_scn == Scn{} || start.scn < selection.first_scn) &&
             start.time < selection.first_time.value_or(WallTime::max()) && start.scn <= scn_before_time;
    });
  }
};

bool has_intact_definitions(const BackupDirectory& directory, const Series& series,
                            const BaseBackup& base) try {
  for (const auto& [number, size] : list_base_files(base)) directory.check_file_size({number, size});
  std::ignore = read_stored_definitions(ArchivedRedo(directory, series, base).get_source());
  return true;
} catch (const BackupError& error) {
  spdlog::warn("{}; using an earlier base backup", error.what());
  return false;
}

// A later base backup may lack the definition of a table that the selected transactions drop.
const BaseBackup& select_base(const BackupDirectory& directory, const Series& series,
                              const DumpStart& start) {
  auto base = std::prev(
      std::find_if_not(series.bases.begin() + 1, series.bases.end(), [&](const BaseBackup& candidate) {
        return series.is_restorable(candidate) && start.follows_checkpoint(candidate) &&
               candidate.get_first_scn() <= start.scn_before_time &&
               (candidate.get_first_scn() < start.selection.first_scn ||
                candidate.end_time < start.selection.first_time);
      }));
  while (base != series.bases.begin() && !has_intact_definitions(directory, series, *base)) --base;
  return *base;
}

// A dump reads ahead, and must not fail on redo that is missing only after `last_scn`.
Series omit_missing_suffix(const BackupDirectory& directory, Series series, const BaseBackup& base,
                           Scn last_scn) {
  series.bases = {base};
  const std::vector<Series> parts = list_intact_parts(directory, series, find_incomplete_files(directory));
  return !parts.empty() && parts.front().last_scn >= last_scn ? parts.front() : series;
}

}  // namespace

std::vector<const Series*> select_series(const Catalog& catalog, uint64_t number) {
  std::vector<const Series*> selected;
  for (const Series& series : catalog.series) {
    if (number == 0 ? series.is_restorable_by_default() : series.is_restorable() && series.number == number)
      selected.insert(selected.begin(), &series);
  }
  if (!selected.empty()) return selected;
  if (number == 0) throw BackupError(ErrorCode::kNotFound, "{}", describe_coverage(catalog));
  throw BackupError(ErrorCode::kNotFound,
                    "the backup has no restorable series {}; see `redoguard backup DIR --list`", number);
}

void read_archived_redo(const BackupDirectory& directory, const Series& series,
                        std::vector<StreamExtent> ranges, const RecordVisitor& visitor) {
  const ArchivedRedo redo(directory, series, series.bases.front());
  get_value(read_merged_redo(redo.get_source(), std::move(ranges), visitor));
}

Result<> dump_archived_redo(const std::filesystem::path& path, uint64_t series_number,
                            RedoSelection selection, std::ostream& output) {
  const BackupDirectory directory(path, Access::kRead);
  const std::vector<const Series*> candidates = select_series(directory.get_catalog(), series_number);
  DumpStart start{selection};
  if (selection.first_time && selection.first_scn == Scn{})
    start.scn_before_time = find_scn_before_time(directory, candidates, *selection.first_time);
  const Series& series =
      **std::find_if(candidates.begin(), candidates.end() - 1, [&](const Series* candidate) {
        const BaseBackup& base = candidate->bases.front();
        return start.follows_checkpoint(base) && base.checkpoint.scn < selection.last_scn;
      });
  const bool precedes_gap = &series != candidates.front();
  if (precedes_gap && (selection.first_scn > series.last_scn ||
                       (selection.first_time > series.last_time && start.scn_before_time >= series.last_scn)))
    return make_error(ErrorCode::kNotFound, "the selection starts in a gap; {}",
                      describe_coverage(directory.get_catalog()));
  if (precedes_gap && selection.last_scn > series.last_scn) {
    return make_error(ErrorCode::kNotFound,
                      "a gap follows SCN {0}; add `--to-scn {0}`, start after the gap, or select a later "
                      "series with --series",
                      series.last_scn);
  }
  if (selection.first_scn == Scn{} && !selection.first_time && &series != candidates.back())
    spdlog::warn("the dump starts after a gap, with series {}; --series selects an earlier one",
                 series.number);
  selection.last_scn = std::min(selection.last_scn, series.last_scn);
  const BaseBackup& base = select_base(directory, series, start);
  const ArchivedRedo redo(directory, omit_missing_suffix(directory, series, base, selection.last_scn), base);
  return dump_redo(redo.get_source(), {ScnVector::make_uniform(series.last_scn, kMaxStreamCount)}, selection,
                   output)
      .map([](std::optional<Scn>) {});
}

}  // namespace redoguard::backup
