#include "cluster/operator/backup_status.h"

#include "cluster/control/role_rules.h"

namespace redoguard {
namespace {

constexpr Duration kGapReportDuration = 24h;

std::string describe_gap(const ClusterState& state, const BackupClaim& claim, WallTime now) {
  const SiteStatus* primary =
      state.record ? find_site_status(state.statuses, state.record->configuration.primary_site) : nullptr;
  // The redo of a site that needs a seed ends before the primary's, so another site must have the rest.
  const auto is_continued = [&](const SiteStatus& status) {
    return primary == nullptr || std::ranges::any_of(state.statuses, [&](const auto& other) {
             return !other.second.is_empty() && !has_redo_gap(other.second, status) &&
                    !has_redo_gap(*primary, other.second);
           });
  };
  const auto retains_redo = [&](const auto& entry) {
    return retains_claimed_redo(entry.second, claim) && is_continued(entry.second);
  };
  if (std::ranges::none_of(state.statuses, retains_redo)) {
    return fmt::format("no reachable site retains the redo after SCN {}", claim.archived_scn);
  }
  if (!claim.last_gap || now - claim.last_gap->detection_time > kGapReportDuration) return {};
  return fmt::format("redo after SCN {} was recycled before it was archived, detected at {}",
                     claim.last_gap->start_scn, format_wall_time(claim.last_gap->detection_time));
}

}  // namespace

bool retains_claimed_redo(const SiteStatus& status, const BackupClaim& claim) {
  if (status.is_empty() || status.storage.streams.size() != claim.offsets.size()) return false;
  for (StreamIndex stream = 0; stream < claim.offsets.size(); ++stream) {
    if (status.storage.streams[stream].start.offset >
        claim.get_needed_offset(status.get_configuration(), stream))
      return false;
  }
  return true;
}

std::vector<BackupReport> summarize_backups(const ClusterState& state, WallTime now) {
  std::map<uint64_t, BackupClaim> newest_claims;
  for (const auto& [site, status] : state.statuses) {
    for (const BackupClaim& claim : status.storage.backup_claims) {
      BackupClaim& newest = newest_claims.try_emplace(claim.backup_id, claim).first->second;
      if (claim.report_time > newest.report_time) newest = claim;
    }
  }
  std::vector<BackupReport> reports;
  reports.reserve(newest_claims.size());
  for (const auto& [backup_id, claim] : newest_claims) {
    reports.push_back(
        {claim, std::max<Duration>(now - claim.archived_time, {}), describe_gap(state, claim, now)});
  }
  std::ranges::stable_sort(reports, {}, [](const BackupReport& report) { return report.claim.directory; });
  return reports;
}

}  // namespace redoguard
