#pragma once

#include "platform/io/blocking_client.h"

namespace redoguard {

// Returns the commit point of `site` if no tree uses any of `page_ids` there, and otherwise nothing.
[[nodiscard]] Result<std::optional<Scn>> find_unused_scn(BlockingClient& client, const std::string& site,
                                                         const std::vector<PageId>& page_ids,
                                                         Duration timeout);

}  // namespace redoguard
