#pragma once

#include <ostream>

#include "platform/io/blocking_client.h"

namespace redoguard {

// Compares every page of `sites`, then runs verify_values, and reports to `output`. Fails if a page differs
// or is damaged, or if a range of pages cannot be compared within `timeout`. If a site is unreachable or not
// in the newest epoch, it compares the others and then fails.
[[nodiscard]] Result<> verify_pages(BlockingClient& client, const std::vector<SiteTopology>& sites,
                                    Duration timeout, std::ostream& output);

}  // namespace redoguard
