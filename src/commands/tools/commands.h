#pragma once

#include "commands/changes/redo_dump.h"
#include "platform/config/command.h"

namespace redoguard {

using BackupDumper = std::function<Result<>(const std::filesystem::path& directory, uint64_t series_number,
                                            const RedoSelection&, std::ostream&)>;

// Adds `verify` and `redo dump`.
void register_tools_commands(CLI::App& application, const BackupDumper& dump_backup);

}  // namespace redoguard
