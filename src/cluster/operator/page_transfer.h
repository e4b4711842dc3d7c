#pragma once

#include "cluster/operator/operator_context.h"

namespace redoguard {

// Copies pages between the storage services of two sites.
struct PageTransfer {
  std::string source_site;
  std::string target_site;
  DatabaseId database_id;
  FencingToken target_token;
  bool skips_unused_pages = false;  // The target has no pages yet.
};

// Returns the next pages of `site` before `limit` that are not holes, at most copy_progress_page_count, and
// advances `next_page_id` past them.
Task<Result<std::vector<PageId>>> list_stored_pages(OperatorContext& context, const std::string& site,
                                                    PageId& next_page_id, PageId limit);
Task<Result<>> transfer_pages(OperatorContext& context, const PageTransfer& transfer,
                              const std::vector<PageId>& page_ids);
// Reads the pages from the target, and fails with kUnavailable if its disk has lost the write of one.
Task<Result<>> check_transferred_pages(OperatorContext& context, const PageTransfer& transfer,
                                       const std::vector<PageId>& page_ids);

}  // namespace redoguard
