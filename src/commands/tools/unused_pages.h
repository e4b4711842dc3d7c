#pragma once

#include <set>

#include "platform/io/blocking_client.h"
#include "query/tree/tree_id.h"

namespace redoguard {

// The free pages in the extents of all tables, their indexes and the catalog. Throws TreeError or SqlError.
[[nodiscard]] std::set<PageId> list_free_tree_pages(const RunContext& run);

// Returns the commit point of `site` if no tree uses any of `page_ids` there, and otherwise nothing.
[[nodiscard]] Result<std::optional<Scn>> find_unused_scn(BlockingClient& client, const std::string& site,
                                                         const std::vector<PageId>& page_ids,
                                                         Duration timeout);

// The size of the granules that rows reference at the commit point of `site`.
[[nodiscard]] Result<uint64_t> measure_referenced_granules(BlockingClient& client, const std::string& site,
                                                           Duration timeout);

}  // namespace redoguard
