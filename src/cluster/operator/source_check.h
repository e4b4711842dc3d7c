#pragma once

// Checks that a site can deliver what a copy needs. The site reads the bytes, and sends only the outcome.

#include <absl/container/btree_set.h>

#include "cluster/operator/operator_context.h"

namespace redoguard {

// The checks that need the tables of a site. They may block the loop.
struct TableChecks {
  // Has the site verify and repair each value that a row references. Without it, only frames are verified.
  std::function<Result<>(const std::string& site)> check_values;
  // Returns an SCN at which all these pages are unused, or nothing if one is in use. Without it, all count as
  // used.
  std::function<Result<std::optional<Scn>>(const std::string& site, const std::vector<PageId>&)>
      find_unused_scn;
};

// Damaged pages that a copy leaves out because nothing uses them.
struct SkippedPages {
  absl::btree_set<PageId> page_ids;
  Scn unused_scn;  // The copy is consistent only from this SCN on.
};

// Adds the damaged ones of the ascending `page_ids` to `skipped`. Fails with kCorruption if one is in use.
Task<Result<>> check_stored_pages(OperatorContext& context, const std::string& site, DatabaseId database_id,
                                  const std::vector<PageId>& page_ids, const TableChecks& checks,
                                  SkippedPages& skipped);
// Fails with kCorruption if the redo of `site` from the starts of `checkpoint` changes a page of `skipped`.
Task<Result<>> check_skipped_pages(OperatorContext& context, const std::string& site,
                                   const Checkpoint& checkpoint, const SkippedPages& skipped);
// Has `site` verify and repair its frames from `starts` up to `ends` or its tails. Fails like ReadFrames.
Task<Result<>> check_stored_frames(OperatorContext& context, const std::string& site,
                                   const std::vector<StreamPosition>& starts,
                                   const std::vector<StreamPosition>& ends);

}  // namespace redoguard
