#include "cluster/control/branch_rules.h"

namespace redoguard {
namespace {

// After the loss of the store, the path grows to this many slots before generations are issued again.
constexpr int kMaxSlotCountWithoutGenerations = 4;
constexpr uint32_t kSkippedGenerationCount = 1024;

void assign_site_slots(BranchRecord& branch, const std::vector<SiteTopology>& sites) {
  const auto assigned_count = std::ssize(branch.site_slots);
  for (const SiteTopology& site : sites) {
    if (std::ranges::count(branch.site_slots, site.name) == 0) branch.site_slots.push_back(site.name);
  }
  std::sort(branch.site_slots.begin() + assigned_count, branch.site_slots.end());
}

// Whether forced promotion n of `record` has begun generation n, with the slot that its site has now. Each
// one through the store takes a higher generation, so this holds if the last generation equals their count.
bool has_consecutive_generations(const ClusterRecord& record) {
  const BranchRecord& branch = record.branch;
  uint32_t forced_count = 0;
  for (const EpochRecord& epoch : record.history) {
    const Promotion& promotion = epoch.promotion;
    if (!promotion.sites_off.empty() || promotion.abandons_epochs ||
        std::ranges::count(branch.site_slots, promotion.target) == 0) {
      return false;
    }
    if (promotion.is_lossless) continue;
    if (!promotion.is_failover()) return false;
    ++forced_count;
  }
  return record.get_first_epoch() == Epoch{1} && branch.generation == forced_count &&
         branch.path < HistoryBranch::kSlotMask;
}

uint64_t get_site_slot(const BranchRecord& branch, const std::string& site) {
  return std::ranges::find(branch.site_slots, site) - branch.site_slots.begin() + 1;
}

}  // namespace

HistoryBranch get_history_branch(const ClusterRecord& record) {
  return {static_cast<uint32_t>(record.configuration.database_id.value), record.branch.generation,
          record.branch.path};
}

DatabaseId make_restored_database_id(const ClusterRecord& original, uint64_t random_bits) {
  return {random_bits << 32 | get_history_branch(original).database_tag};
}

BranchRecord get_restored_branch(const ClusterRecord& original, Scn scn) {
  const auto may_precede_scn = [scn](const EpochRecord& epoch) {
    return !epoch.promotion.is_lossless && epoch.complete_scn < scn;
  };
  const auto is_lossless = [](const EpochRecord& epoch) { return epoch.promotion.is_lossless; };
  // No epoch dates the branch of a primary that has outlived the store.
  const bool may_follow_loss =
      original.get_first_epoch() > Epoch{1} || std::ranges::any_of(original.history, may_precede_scn) ||
      (original.branch.path != 0 && std::ranges::all_of(original.history, is_lossless));
  if (!may_follow_loss) return {};
  // The record has only its newest branch, which repeats no value of an earlier one.
  BranchRecord branch = original.branch;
  if (!has_consecutive_generations(original)) return branch;
  uint32_t generation = 0;
  for (const EpochRecord& epoch : original.history) {
    if (!epoch.promotion.is_lossless) ++generation;
    if (!may_precede_scn(epoch)) continue;
    if (generation == original.branch.generation) return original.branch;
    branch.generation = generation;
    branch.path = get_site_slot(branch, epoch.promotion.target);
  }
  branch.child_generation = branch.last_generation = branch.generation + 1;
  return branch;
}

void begin_branch(BranchRecord& branch, const std::vector<SiteTopology>& sites, const std::string& site) {
  assign_site_slots(branch, sites);
  const uint64_t slot = get_site_slot(branch, site);
  if (branch.child_generation != 0) {
    branch.generation = std::exchange(branch.child_generation, 0);
    branch.path = 0;
  }
  const bool fits =
      slot < HistoryBranch::kSlotMask && branch.path >> (64 - HistoryBranch::kSlotBitCount) == 0;
  branch.path = fits ? branch.path << HistoryBranch::kSlotBitCount | slot : HistoryBranch::kOverflowPath;
  // Only the children of one branch must agree on the slots, so removed sites free theirs here.
  branch.site_slots.clear();
  assign_site_slots(branch, sites);
}

bool may_have_lost_successor(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                             const SiteStatuses& statuses) {
  const ClusterConfiguration& configuration = record.configuration;
  // A detached record has had a forced promotion. An unreachable site may hold the successor's record, of
  // which `record` must remain an ancestor.
  if (record.is_detached || !list_unreachable_sites(sites, statuses).empty()) return false;
  // Every promotion is stored by the grantor first.
  const SiteStatus* standby = find_site_status(statuses, configuration.synchronous_site);
  if (standby != nullptr && !standby->is_empty() && standby->is_verified() &&
      standby->storage.view.storage_start_id == record.grantor_start_id) {
    return false;
  }
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    const auto& [site, status] = entry;
    return site != configuration.primary_site && (status.is_empty() || status.get_verified_term() == 0);
  });
}

void update_branch(BranchRecord& branch, const std::vector<SiteTopology>& sites, bool is_written_to_store) {
  assign_site_slots(branch, sites);
  if (!is_written_to_store || branch.child_generation != 0) return;
  if (branch.last_generation == kUnknownGeneration) {
    if (branch.path >> ((kMaxSlotCountWithoutGenerations - 1) * HistoryBranch::kSlotBitCount) == 0) return;
    branch.last_generation = branch.generation + kSkippedGenerationCount;
  }
  branch.child_generation = ++branch.last_generation;
}

bool needs_branch_update(const ClusterRecord& record, const std::vector<SiteTopology>& sites) {
  BranchRecord updated = record.branch;
  update_branch(updated, sites, !record.is_detached);
  return updated != record.branch;
}

void supersede_branch(BranchRecord& branch, const BranchRecord& fork) {
  const auto [lower, higher] = std::minmax({branch.last_generation, fork.last_generation});
  branch.last_generation = lower == kUnknownGeneration ? lower : higher;
  // The fork may be a child of this branch, whose site could otherwise get the same value again.
  if (fork.generation != branch.generation || fork.path != branch.path) branch.child_generation = 0;
}

}  // namespace redoguard
