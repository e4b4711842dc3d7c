#include "commands/backup/base_checker.h"

namespace redoguard::backup {
namespace {

Series restrict_to_base(Series series, size_t base_index) {
  const BaseBackup base = series.bases[base_index];
  if (base_index + 1 < series.bases.size() && series.is_restorable(series.bases[base_index + 1]))
    series.last_scn = std::max(base.get_first_scn(), series.bases[base_index + 1].get_first_scn());
  series.bases = {base};
  for (ArchivedStream& stream : series.streams)
    std::erase_if(stream.files, [&](const RedoFile& file) { return file.start.scn > series.last_scn; });
  return series;
}

}  // namespace

BaseChecker::BaseChecker(const BackupDirectory& directory, const Series& series, size_t base_index)
    : series_(restrict_to_base(series, base_index)),
      files_(list_required_files(series_, series_.bases.front())),
      file_checker_(directory, files_),
      page_checker_(directory, {}) {}

std::optional<BaseDefect> BaseChecker::find_defect(TimePoint deadline) {
  if (const std::optional<FileDamage> damage = file_checker_.find_damage(files_, deadline))
    return BaseDefect{damage->description};
  if (file_checker_.has_unchecked_files(files_)) return std::nullopt;
  try {
    if (const std::optional<BaseMismatch> mismatch = page_checker_.find_mismatch(series_, deadline))
      return BaseDefect{.description = describe_mismatch(series_, *mismatch), .is_page_mismatch = true};
  } catch (const BackupError& error) {
    return BaseDefect{error.what()};
  }
  is_verified_ = page_checker_.get_checked_scn() == series_.last_scn;
  return std::nullopt;
}

}  // namespace redoguard::backup
