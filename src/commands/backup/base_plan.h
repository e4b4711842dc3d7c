#pragma once

// What a base backup shares with earlier ones.

#include "commands/backup/catalog.h"

namespace redoguard::backup {

// Adds a base backup at the checkpoint of `source` to the open series, or to a new one. Unless `is_full`, it
// builds on the previous one.
void begin_base(Catalog& catalog, const ClusterRecord& record, const StorageStatus& source, bool is_full);

// Lets the newest base backup reference those of the ascending `ranges` that the directory already holds, and
// returns the rest.
[[nodiscard]] std::vector<StreamRange> reuse_values(Catalog& catalog, const std::vector<StreamRange>& ranges);

// Extends the last of `ranges` if `range` continues it.
void append_stream_range(std::vector<StreamRange>& ranges, const StreamRange& range);

}  // namespace redoguard::backup
