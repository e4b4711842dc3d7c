#pragma once

#include <set>

#include "cluster/operator/status_collector.h"

namespace redoguard::backup {

struct SourcePreferences {
  std::optional<RetentionHold> hold;  // The source must be able to continue this redo.
  std::set<std::string> failed_sites;
  std::string preferred_site;
};

// Whether the site has a complete database in the epoch of `record`.
[[nodiscard]] bool is_possible_source(const SiteStatus& status, const ClusterRecord& record);
// Returns the status of `site` in `state`. Throws SiteError if the bytes that were read from it since
// `initial_status` may be those of an old disk, of an unfinished seed, or of another history than that of
// `record`.
[[nodiscard]] const SiteStatus& get_unchanged_source(const ClusterState& state, const std::string& site,
                                                     const SiteStatus& initial_status,
                                                     const ClusterRecord& record);
// The latest frame time of the site with the highest SCN in the current epoch.
[[nodiscard]] WallTime get_newest_redo_time(const ClusterState& state);
// Prefers, in this order, a site that has not failed, does not lag, is undamaged, has an applier, is the
// preferred one, has not discarded its page SCNs or else has the pages of the primary, is not the primary,
// and is not the synchronous standby.
[[nodiscard]] std::optional<std::string> select_source(const ClusterState& state,
                                                       const SourcePreferences& preferences);
// Whether `source` is undamaged and has better pages than a site whose unchecked_pages_id was `pages_id`:
// checked ones, or those that the primary now serves.
[[nodiscard]] bool replaces_unchecked_pages(const ClusterState& state, const StorageStatus& source,
                                            uint64_t pages_id);
// Whether the primary is reachable and its unchecked_pages_id is `pages_id`.
[[nodiscard]] bool has_primary_pages(const ClusterState& state, uint64_t pages_id);
// Whether a reachable site has checked pages and a checkpoint at or after `checkpoint_scn`.
[[nodiscard]] bool has_checked_site(const ClusterState& state, Scn checkpoint_scn);
// Whether a reachable site has checked pages and an applier, so that its checkpoint can advance.
[[nodiscard]] bool has_applying_checked_site(const ClusterState& state);
// Whether every acknowledged commit is in the redo of a site that has answered. The primary of
// `leased_epoch_id` held the write lease after those commits, and before `state` was fetched.
[[nodiscard]] bool shows_all_acknowledged_commits(const ClusterState& state, uint64_t leased_epoch_id = 0);

}  // namespace redoguard::backup
