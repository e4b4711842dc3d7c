#pragma once

// Scans of a site's data files that need no tree. They throw TreeError.

#include "commands/changes/redo_reader.h"

namespace redoguard {

// Passes the pages that are not holes, merged with the ascending `extra_page_ids`, to `visitor` in ascending
// batches, until it returns false.
void visit_stored_page_ids(BlockingClient& client, const std::string& site,
                           std::span<const PageId> extra_page_ids,
                           const std::function<bool(std::span<const PageId>)>& visitor);
// One SCN for each of the ascending `page_ids`; 0 for a hole or a damaged page.
[[nodiscard]] std::vector<Scn> read_page_scns(BlockingClient& client, const std::string& site,
                                              std::span<const PageId> page_ids);

}  // namespace redoguard
