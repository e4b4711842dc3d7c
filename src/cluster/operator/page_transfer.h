#pragma once

#include "cluster/operator/operator_context.h"

namespace redoguard {

struct PageTransfer {
  std::string source_site;
  DatabaseId database_id;
  bool skips_unused_pages = false;  // The target has no pages yet.
  Scn unchanged_scn;                // See ReadPages.
  // Called for a damaged page. If it returns true, the page counts as a hole instead of failing the transfer.
  std::function<bool(PageId)> may_skip_page;
};

// Stores valid pages.
using PageSink = std::function<Future<Result<EmptyResponse>>(PageImages)>;

[[nodiscard]] WritePages make_page_write(PageImages images, FencingToken token, bool is_rewind);
// Writes to the storage of `site`, whose role is kEmpty.
[[nodiscard]] PageSink make_site_page_sink(OperatorContext& context, std::string site, FencingToken token,
                                           bool is_rewind);

// Returns the next pages of `site` before `limit` that are not holes, at most copy_progress_page_count, and
// advances `next_page_id` past them.
Task<Result<std::vector<PageId>>> list_stored_pages(OperatorContext& context, const std::string& site,
                                                    PageId& next_page_id, PageId limit);
// Passes the pages to `sink` in the order of `page_ids`.
Task<Result<>> transfer_pages(OperatorContext& context, const PageTransfer& transfer,
                              const std::vector<PageId>& page_ids, const PageSink& sink);
// Reads the pages from `site`, and fails with kUnavailable if its disk has lost the write of one.
Task<Result<>> check_transferred_pages(OperatorContext& context, const std::string& site,
                                       DatabaseId database_id, const std::vector<PageId>& page_ids);

}  // namespace redoguard
