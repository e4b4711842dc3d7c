#include "commands/backup/intact_catalog.h"

#include <spdlog/spdlog.h>

#include "commands/backup/backup_readers.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

class IntactPartFinder {
 public:
  IntactPartFinder(const BackupDirectory& directory, const DamagedFiles& damaged_files)
      : directory_(directory), damaged_files_(damaged_files) {}

  // One series for each run of base backups whose intact redo has the same end.
  [[nodiscard]] std::vector<Series> list_parts(Series series) const {
    std::vector<Series> parts;
    for (BaseBackup& base : std::exchange(series.bases, {})) {
      if (!series.is_restorable(base) || !is_base_intact(base)) continue;
      Series part = series;
      for (StreamIndex stream = 0; stream < part.streams.size(); ++stream)
        truncate_at_damage(part, stream, base.checkpoint.starts[stream]);
      if (!part.is_restorable(base)) continue;
      if (parts.empty() || parts.back().get_tails() != part.get_tails()) parts.push_back(std::move(part));
      parts.back().bases.push_back(std::move(base));
    }
    return parts;
  }

 private:
  struct IntactPrefix {
    RedoOffset end;
    SharedBytes last_bytes;  // Up to `end`, from one block.
  };

  [[nodiscard]] IntactPrefix read_intact_prefix(const FileReference& file, const StreamRange& range) const {
    IntactPrefix prefix{range.start};
    RangeReader reader(directory_, {{file, {range}}});
    while (prefix.end < range.end) {
      try {
        prefix.last_bytes = reader.read_bytes({range.stream, prefix.end});
      } catch (const FileDamageError&) {
        break;
      }
      prefix.end.value += prefix.last_bytes.size();
    }
    return prefix;
  }

  [[nodiscard]] bool is_base_intact(const BaseBackup& base) const {
    const auto is_damaged = [&](const auto& entry) { return damaged_files_.contains(entry.file.number); };
    const auto lacks_pages = [&](const PageLayer& layer) { return std::ranges::any_of(layer, is_damaged); };
    const auto lacks_values = [&](const StreamFile& entry) {
      return is_damaged(entry) && std::ranges::any_of(entry.ranges, [&](const StreamRange& range) {
               return read_intact_prefix(entry.file, range).end < range.end;
             });
    };
    return std::ranges::none_of(base.page_layers, lacks_pages) &&
           std::ranges::none_of(base.value_files, lacks_values);
  }

  // Ends `stream` before its first damaged block after `start`, if it has one.
  void truncate_at_damage(Series& series, StreamIndex stream, const StreamPosition& start) const {
    auto& [files, tail, time_jumps] = series.streams[stream];
    for (auto file = files.begin(); file != files.end(); ++file) {
      if (file->end.offset <= start.offset || !damaged_files_.contains(file->file.number)) continue;
      const StreamPosition first = std::ranges::max(start, file->start, {}, &StreamPosition::offset);
      const IntactPrefix prefix = read_intact_prefix(file->file, {stream, first.offset, file->end.offset});
      if (prefix.end == file->end.offset) continue;
      tail = first;
      for (ByteSpan frames = prefix.last_bytes.get_span(); !frames.empty();)
        tail = take_frame(frames).header.get_end_position();
      file->end = tail;
      files.erase(file->start.offset == tail.offset ? file : std::next(file), files.end());
      series.last_scn = std::min(series.last_scn, tail.scn);
      // The first lost frame can have the same time as the last intact one.
      series.last_time = std::min(series.last_time, tail.time - 1us);
      return;
    }
  }

  const BackupDirectory& directory_;
  const DamagedFiles& damaged_files_;
};

}  // namespace

DamagedFiles find_incomplete_files(const BackupDirectory& directory) {
  DamagedFiles files;
  for (const auto& [number, size] : list_referenced_files(directory.get_catalog())) {
    try {
      directory.check_file_size({number, size});
    } catch (const BackupError& error) {
      files[number] = error.what();
    }
  }
  return files;
}

std::vector<Series> list_intact_parts(const BackupDirectory& directory, const Series& series,
                                      const DamagedFiles& damaged_files) {
  return IntactPartFinder(directory, damaged_files).list_parts(series);
}

Catalog make_intact_catalog(const BackupDirectory& directory, Catalog catalog,
                            const DamagedFiles& damaged_files) {
  for (const Series& series : std::exchange(catalog.series, {}))
    std::ranges::move(list_intact_parts(directory, series, damaged_files),
                      std::back_inserter(catalog.series));
  return catalog;
}

void run_on_intact_catalog(BackupDirectory& directory, const std::function<void()>& restore) {
  const Catalog stored_catalog = directory.get_catalog();
  DamagedFiles damaged_files = find_incomplete_files(directory);
  for (const auto& [number, description] : damaged_files) spdlog::warn("{}", description);
  while (true) {
    directory.get_catalog() = make_intact_catalog(directory, stored_catalog, damaged_files);
    try {
      return restore();
    } catch (const FileDamageError& error) {
      if (!damaged_files.emplace(error.get_file_number(), error.what()).second) throw;
      spdlog::warn("{}", error.what());
    }
  }
}

}  // namespace redoguard::backup
