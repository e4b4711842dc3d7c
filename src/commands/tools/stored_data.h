#pragma once

// Has a site read its files, because its applier answers from a cache.

#include "common/protocol/applier_messages.h"
#include "common/protocol/value_messages.h"
#include "platform/io/blocking_client.h"

namespace redoguard {

// Corrects the applier's `digests` of the ascending `page_ids`: a page becomes damaged if its stored version
// is invalid or lacks a change from before the checkpoint. The latter also get their stored SCN. Returns the
// indexes of those of them that are holes, as a deleted page is.
[[nodiscard]] Result<std::vector<size_t>> mark_damaged_pages(BlockingClient& client, const std::string& site,
                                                             const std::vector<PageId>& page_ids,
                                                             std::vector<PageDigest>& digests,
                                                             Duration timeout);

// Verifies and repairs the redo that a recovery of `site` would read.
[[nodiscard]] Result<> verify_recovery_redo(BlockingClient& client, const std::string& site,
                                            Duration timeout);

}  // namespace redoguard
