#pragma once

#include "commands/changes/redo_reader.h"

namespace redoguard {

// Describes a page change that `site` holds and the page of `primary_site` lacks, although it belongs to
// their common history, which `limit` ends. Returns an empty string if it finds none. It needs no applier,
// and both sites read all pages that `site` stores.
[[nodiscard]] Result<std::string> find_lost_commit(BlockingClient& client, const std::string& site,
                                                   const std::string& primary_site,
                                                   const std::optional<EpochCut>& limit);

}  // namespace redoguard
