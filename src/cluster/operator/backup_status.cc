#include "cluster/operator/backup_status.h"

#include "cluster/control/role_rules.h"
#include "common/base/wall_time.h"

namespace redoguard {
namespace {

constexpr Duration kGapReportDuration = 24h;
// A command that ends may have stored its last hold on only some sites.
constexpr Duration kMaxHoldInterval = 5s;

std::string describe_gap(const ClusterState& state, const RetentionHold& hold, WallTime now) {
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
    return retains_held_redo(entry.second, hold) && is_continued(entry.second);
  };
  if (std::ranges::none_of(state.statuses, retains_redo)) {
    return fmt::format("no reachable site retains the redo after SCN {}", hold.backup->archived_scn);
  }
  if (!hold.backup->last_gap || now - hold.backup->last_gap->detection_time > kGapReportDuration) return {};
  return fmt::format("redo after SCN {} was recycled before it was archived, detected at {}",
                     hold.backup->last_gap->start_scn,
                     format_wall_time(hold.backup->last_gap->detection_time));
}

// `holds` are those of one directory on all sites. A site whose clock was right shows a wrong
// `archived_time`, even after `now` has passed it.
std::optional<Duration> get_lag(const std::vector<RetentionHold>& holds, WallTime archived_time,
                                WallTime now) {
  const bool is_dated_ahead = std::ranges::any_of(holds, [&](const RetentionHold& hold) {
    return std::chrono::abs(hold.backup->archived_time - archived_time) <= kMaxHoldInterval &&
           hold.backup->archived_time > hold.backup->report_time + kMaxClockSkew;
  });
  return is_dated_ahead ? std::nullopt : get_age(archived_time, now);
}

}  // namespace

bool retains_held_redo(const SiteStatus& status, const RetentionHold& hold) {
  if (status.is_empty() || status.storage.streams.size() != hold.offsets.size()) return false;
  for (StreamIndex stream = 0; stream < hold.offsets.size(); ++stream) {
    if (status.storage.streams[stream].start.offset >
        hold.get_needed_offset(status.get_configuration(), stream))
      return false;
  }
  return true;
}

std::vector<BackupReport> summarize_backups(const ClusterState& state, WallTime now) {
  std::map<std::string, std::vector<RetentionHold>> holds_by_owner;
  for (const auto& [site, status] : state.statuses) {
    for (const RetentionHold& hold : status.storage.holds) {
      if (hold.backup) holds_by_owner[hold.owner].push_back(hold);
    }
  }
  std::vector<BackupReport> reports;
  reports.reserve(holds_by_owner.size());
  for (const auto& [owner, holds] : holds_by_owner) {
    // The sites' clocks order only holds with the same progress.
    const RetentionHold& newest = *std::ranges::max_element(holds, {}, [](const RetentionHold& hold) {
      return std::tie(hold.epoch, hold.offsets, hold.backup->archived_scn, hold.backup->report_time);
    });
    reports.push_back({*newest.backup, get_lag(holds, newest.backup->archived_time, now),
                       describe_gap(state, newest, now)});
  }
  std::ranges::stable_sort(reports, {}, [](const BackupReport& report) { return report.progress.directory; });
  return reports;
}

}  // namespace redoguard
