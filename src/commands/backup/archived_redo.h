#pragma once

// Lets the tools' redo reader work on a backup directory.

#include "commands/backup/backup_directory.h"
#include "commands/tools/redo_export.h"

namespace redoguard::backup {

// The restorable series with `number` or, if that is 0, all that are not abandoned. Newest first.
[[nodiscard]] std::vector<const Series*> select_series(const Catalog& catalog, uint64_t number);

// An SCN of `series` that precedes the first transaction after `time`, and includes all earlier ones. Empty
// if the series cannot be restored to such an SCN.
[[nodiscard]] std::optional<Scn> find_scn_at_time(const BackupDirectory& directory, const Series& series,
                                                  WallTime time);

[[nodiscard]] Result<> dump_archived_redo(const std::filesystem::path& path, uint64_t series_number,
                                          RedoSelection selection, std::ostream& output);

}  // namespace redoguard::backup
