#pragma once

// The output of `backup --list`. Whatever needs a missing or truncated part of a file is not restorable.

#include "commands/backup/backup_directory.h"

namespace redoguard::backup {

[[nodiscard]] std::string format_listing_text(const BackupDirectory& directory);
[[nodiscard]] std::string format_listing_json(const BackupDirectory& directory);

}  // namespace redoguard::backup
