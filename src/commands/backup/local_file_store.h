#pragma once

#include "commands/backup/file_store.h"

namespace redoguard::backup {

[[nodiscard]] std::unique_ptr<FileStore> make_local_file_store(std::filesystem::path directory);

}  // namespace redoguard::backup
