#pragma once

#include <filesystem>

#include "common/protocol/cluster.h"

namespace redoguard {

// Forks can reuse the epoch number that names the export files in `directory`. So this durably stores
// `epoch_id` beside them, after it has renamed the files of another identifier. Files without one count as
// those of `epoch_id`.
[[nodiscard]] Result<> claim_export_epoch(const std::filesystem::path& directory, Epoch epoch,
                                          uint64_t epoch_id);

}  // namespace redoguard
