#pragma once

// Gives each promotion that may lose commits a HistoryBranch that no other one has, without communication:
//
// - A branch gets a number for its children through the store, which issues no number twice. The children
//   have that generation, and differ in the slots of their sites.
// - Until then, a child extends the path of its parent by the slot of its site.
// - A new store cannot know the numbers that its lost predecessor has issued to other branches. So it issues
//   none until the path is long, and then skips more of them than there can have been forced promotions.
// - A primary that has outlived the store and another site may have been succeeded, so it begins a branch
// too.

#include "cluster/control/site_status.h"

namespace redoguard {

// The BranchRecord::last_generation of a branch whose store has been lost.
inline constexpr uint32_t kUnknownGeneration = 0;

[[nodiscard]] HistoryBranch get_history_branch(const ClusterRecord& record);
// A restored database continues the sequences as the original would have at `scn`. Their stored states do not
// suffice, because a forced promotion skips the values of lost commits only at the next reservation.
[[nodiscard]] DatabaseId make_restored_database_id(const ClusterRecord& original, uint64_t random_bits);
[[nodiscard]] BranchRecord get_restored_branch(const ClusterRecord& original, Scn scn);
// Called for the record with which `site` continues a history that may lack commits.
void begin_branch(BranchRecord& branch, const std::vector<SiteTopology>& sites, const std::string& site);
// Whether a new store must not get `record` as it is, because a successor of its primary may have been
// destroyed with the old store: every site answers, and one is empty or newly seeded. That passes no barrier
// before the primary has a lease again.
[[nodiscard]] bool may_have_lost_successor(const ClusterRecord& record,
                                           const std::vector<SiteTopology>& sites,
                                           const SiteStatuses& statuses);
// Called for each new record. `is_written_to_store` means that it exists only if the store accepts it.
void update_branch(BranchRecord& branch, const std::vector<SiteTopology>& sites, bool is_written_to_store);
// Whether update_branch would change `record`.
[[nodiscard]] bool needs_branch_update(const ClusterRecord& record, const std::vector<SiteTopology>& sites);
void supersede_branch(BranchRecord& branch, const BranchRecord& fork);

}  // namespace redoguard
