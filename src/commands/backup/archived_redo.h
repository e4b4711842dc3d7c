#pragma once

// Lets the tools' redo reader work on a backup directory.

#include "commands/backup/backup_directory.h"
#include "commands/changes/redo_dump.h"

namespace redoguard::backup {

// The restorable series with `number` or, if that is 0, all that are not abandoned. Newest first.
[[nodiscard]] std::vector<const Series*> select_series(const Catalog& catalog, uint64_t number);

// Calls read_merged_redo for `series`, and throws its error.
void read_archived_redo(const BackupDirectory& directory, const Series& series,
                        std::vector<StreamExtent> ranges, const RecordVisitor& visitor);

[[nodiscard]] Result<> dump_archived_redo(const std::filesystem::path& path, uint64_t series_number,
                                          RedoSelection selection, std::ostream& output);

}  // namespace redoguard::backup
