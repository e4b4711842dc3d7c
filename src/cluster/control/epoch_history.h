#pragma once

// How the epoch history grows and is bounded, and what a site must do to follow it.

#include "cluster/control/site_status.h"

namespace redoguard {

// Returns `record` with its pending promotion turned into a new epoch. The target's tails are final.
// `is_store_new` means that the store has received the current epoch from a site, after losing its data.
[[nodiscard]] ClusterRecord begin_epoch(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                                        const SiteStatuses& statuses, bool is_store_new = false);
// Drops the oldest epochs beyond `max_epoch_count`, but none that `target` needs to adopt the new epoch of
// `record` and to apply the redo after its checkpoint.
void trim_history(ClusterRecord& record, const SiteStatus& target, size_t max_epoch_count);

// Returns 0 if the first epoch that both histories list differs, or if there is none.
[[nodiscard]] Epoch find_last_common_epoch(const ClusterRecord& record, const SiteStatus& status);

// What a site of an earlier epoch or another history must do before it adopts the current epoch.
struct FollowPlan {
  EpochCut limit;             // The redo that the site shares with the current history.
  bool needs_export = false;  // It drops transactions that were acknowledged, or that it made as the primary.
  bool needs_rewind = false;  // Its data files may hold changes of dropped transactions.
  bool restarts_applier = false;  // Its applier may have applied dropped transactions.
  // It needs only the export, and none of those transactions was acknowledged, so it needs no operator.
  bool is_export_automatic = false;
};

[[nodiscard]] Result<FollowPlan> plan_following(const ClusterRecord& record, const std::string& site,
                                                const SiteStatus& status);

// Whether the site needs no export, rewind or seed.
[[nodiscard]] bool can_adopt_epoch(const ClusterRecord& record, const std::string& site,
                                   const SiteStatus& status);
// Whether the site needs an export, and may make it without the operator.
[[nodiscard]] bool can_rejoin_automatically(const ClusterRecord& record, const std::string& site,
                                            const SiteStatus& status);
// The cuts of the forced promotions of `site` in the history of `record` that may void redo which it retains.
[[nodiscard]] std::vector<EpochCut> list_cuts_with_void_redo(const ClusterRecord& record,
                                                             const std::string& site,
                                                             const SiteStatus& status);
// Whether `cut` may keep a commit that follows one which it drops.
[[nodiscard]] bool has_partly_kept_range(const EpochCut& cut);
// The file in which `site` lists the commits of that range that its forced promotion to `epoch` has kept.
[[nodiscard]] std::string make_kept_file_name(const std::string& site, Epoch epoch);
// EpochRecord::describe_loss of `epoch`, which `record` lists, and which of the later commits are kept.
[[nodiscard]] std::string describe_epoch_loss(const ClusterRecord& record, Epoch epoch);

}  // namespace redoguard
