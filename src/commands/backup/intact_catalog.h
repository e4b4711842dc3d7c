#pragma once

// What a directory with missing, truncated or damaged files can still restore.

#include "commands/backup/backup_directory.h"

namespace redoguard::backup {

// A description of the damage, by file number.
using DamagedFiles = std::map<uint64_t, std::string>;

// The referenced files that are missing or too short. Reads no content.
[[nodiscard]] DamagedFiles find_incomplete_files(const BackupDirectory& directory);

// The parts of `series` whose restores need only intact blocks of `damaged_files`, which it reads. A part
// ends before a damaged block of redo, and the next one begins with the first intact base backup after that
// block.
[[nodiscard]] std::vector<Series> list_intact_parts(const BackupDirectory& directory, const Series& series,
                                                    const DamagedFiles& damaged_files);
// Replaces each series with its intact parts. The result must not be stored.
[[nodiscard]] Catalog make_intact_catalog(const BackupDirectory& directory, Catalog catalog,
                                          const DamagedFiles& damaged_files);
// Reduces the catalog of `directory`, which must be a reader, to its intact parts and calls `restore`.
// Repeats that after each FileDamageError, which leads to an earlier base backup or to a refusal with the
// remaining ranges.
void run_on_intact_catalog(BackupDirectory& directory, const std::function<void()>& restore);

}  // namespace redoguard::backup
