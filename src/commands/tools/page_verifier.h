#pragma once

#include <filesystem>
#include <ostream>

#include "platform/io/blocking_client.h"

namespace redoguard {

// Compares every page of `sites`, then runs verify_values, and reports to `output`. Fails if a page differs
// or is damaged, or if a range of pages cannot be compared within `timeout`. If a site is unreachable or not
// in the newest epoch, it compares the others and then fails. It continues from `progress_file`, keeps that
// current, and removes it after a success.
[[nodiscard]] Result<> verify_pages(BlockingClient& client, const std::vector<SiteTopology>& sites,
                                    Duration timeout, std::ostream& output,
                                    const std::filesystem::path& progress_file = {});

}  // namespace redoguard
