#pragma once

#include "cluster/operator/source_client.h"

namespace redoguard {

struct PageReadOptions {
  bool omits_holes = false;  // The target has no pages yet.
  Scn unchanged_scn;         // See ReadPages for both.
  bool trusts_page_scns = false;
};

struct PageTransfer {
  const SourceClient& source;
  PageReadOptions options;
  // Called for a corrupt page. If it returns true, the page counts as a hole instead of failing the transfer.
  std::function<bool(PageId)> may_skip_page;
};

// Stores valid pages.
using PageSink = std::function<Future<Result<EmptyResponse>>(PageImages)>;

[[nodiscard]] WritePages make_page_write(PageImages images, FencingToken token, bool is_rewind);
// Writes to the storage of `site`, whose role is kEmpty.
[[nodiscard]] PageSink make_site_page_sink(OperatorContext& context, std::string site, FencingToken token,
                                           bool is_rewind);

// Passes the pages to `sink` in the order of `page_ids`. If a corrupt page fails the transfer, sets
// `unread_page_ids` to those that `sink` has not stored.
Task<Result<>> transfer_pages(const PageTransfer& transfer, const std::vector<PageId>& page_ids,
                              const PageSink& sink, std::vector<PageId>& unread_page_ids);
// Reads the pages from `site`, and fails with kUnavailable if its disk has lost the write of one.
Task<Result<>> check_transferred_pages(OperatorContext& context, const std::string& site,
                                       DatabaseId database_id, const std::vector<PageId>& page_ids);

}  // namespace redoguard
