#pragma once

// Each function returns the text for the operator, or throws BackupError.

#include "commands/admin/progress_bar.h"
#include "commands/backup/backup_directory.h"
#include "platform/config/config.h"

namespace redoguard::backup {

// Reads every referenced byte. The error names each damaged or missing file, and what is restorable
// nevertheless.
[[nodiscard]] std::string verify_directory(const BackupDirectory& directory,
                                           const ProgressCallback& on_progress = {});
// Compares the redo with the pages. The error names each base backup from which a restore would stop.
void verify_page_scns(const BackupDirectory& directory);
// Removes the claim of the directory `path`, which need not exist any more, from all sites. A
// `backup_id` other than 0 selects one of several claims with that path.
[[nodiscard]] std::string release_claim(const Config& config, const std::filesystem::path& path,
                                        uint64_t backup_id);

}  // namespace redoguard::backup
