#pragma once

#include <absl/container/btree_set.h>

#include "cluster/operator/operator_context.h"

namespace redoguard {

// The redo of a site above the SCN up to which a cut keeps every record.
struct DroppedRedo {
  absl::btree_set<PageId> page_ids;    // The pages that it changes.
  std::vector<StreamPosition> starts;  // Per stream, the last frame boundary before it.
};

// Per stream, a retained position before that redo. Fails with kNotFound if there is none.
[[nodiscard]] Result<std::vector<StreamPosition>> find_common_starts(const std::string& site,
                                                                     const StorageStatus& storage,
                                                                     const EpochCut& limit);

// Reads the redo of `site` from `starts` to the tails in `storage`. Fails with kNotFound if some is recycled.
Task<Result<DroppedRedo>> scan_dropped_redo(OperatorContext& context, const std::string& site,
                                            const StorageStatus& storage, const EpochCut& limit,
                                            const std::vector<StreamPosition>& starts,
                                            std::string_view reader_name);

}  // namespace redoguard
