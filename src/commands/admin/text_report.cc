#include <fmt/ranges.h>

#include "cluster/control/maintenance_rules.h"
#include "cluster/control/protection_terms.h"
#include "cluster/control/role_rules.h"
#include "cluster/control/standby_selection.h"
#include "commands/admin/reports.h"
#include "common/base/wall_time.h"

namespace redoguard {
namespace {

constexpr Duration kMaxHealthyBackupLag = 60s;  // The threshold of the alert RedoGuardBackupLags.

// Heartbeats and clock ticks make every standby's streams differ by less than this.
constexpr Duration kNoticeableStreamSkew = 50ms;

template <typename T>
std::string format_figure(const std::optional<T>& value) {
  if (!value) return "-";
  if constexpr (std::is_same_v<T, Duration>) {
    return *value < 10s ? fmt::format("{:.1f} ms", *value / 1.0ms) : fmt::format("{} s", *value / 1s);
  } else {
    return fmt::format("{}", *value);
  }
}

bool is_standby(const SiteReport& site) { return site.role == "synchronous" || site.role == "asynchronous"; }

std::optional<Duration> get_transport_lag(const SiteReport& site) {
  const auto is_unknown = [](const StreamReport& stream) { return !stream.transport_lag; };
  if (site.streams.empty() || std::ranges::any_of(site.streams, is_unknown)) return std::nullopt;
  return std::ranges::max(site.streams, {}, &StreamReport::transport_lag).transport_lag;
}

std::string describe_protection(const ClusterStatus& status) {
  const ClusterConfiguration& configuration = status.state.record->configuration;
  const std::string_view mode = get_protection_mode_name(configuration.protection_mode);
  if (!configuration.requires_standby()) {
    return fmt::format("no: {}{}; commits do not wait for a standby", mode,
                       configuration.is_degraded ? " is degraded" : "");
  }
  if (status.actual_protection == mode) {
    return fmt::format("yes: {}; every acknowledged commit is on site {}", mode,
                       configuration.synchronous_site);
  }
  return fmt::format("{}: {}; no commit is acknowledged without site {}",
                     status.actual_protection.empty() ? "unknown" : status.actual_protection, mode,
                     configuration.synchronous_site);
}

std::string describe_commits(const ClusterStatus& status) {
  if (!status.accepts_commits.has_value()) return "state unknown: " + status.refusal;
  return *status.accepts_commits ? "accepting commits" : "NOT accepting commits: " + status.refusal;
}

std::string describe_failover(const ClusterStatus& status) {
  const auto site =
      std::ranges::find(status.sites, status.state.record->configuration.synchronous_site, &SiteReport::name);
  if (site == status.sites.end()) return "not ready: there is no synchronous standby";
  if (!site->is_failover_ready.has_value()) return "unknown: " + site->reasons.front();
  if (!*site->is_failover_ready) return "not ready: " + site->reasons.front();
  if (status.is_failover_automatic == true) return "ready: to site " + site->name;
  return fmt::format(
      "manual: automatic_failover is off; site {0} takes over after `redoguard failover --to {0}`",
      site->name);
}

std::string format_store_notes(const ClusterState& state) {
  std::string text = state.has_store_majority ? "" : "etcd has no reachable majority\n";
  for (const StoreMemberStatus& member : state.store_members) {
    if (!member.is_current_voter) text += describe_store_member(member) + "\n";
  }
  return text;
}

std::string describe_loss(const ClusterStatus& status) {
  std::vector<std::string> parts;
  for (const SiteReport& site : status.sites) {
    if (site.holds_all_commits) {
      parts.push_back(fmt::format("nothing with site {}", site.name));
    } else if (is_standby(site) && site.branch_loss) {
      parts.push_back(fmt::format("commits after SCN {} ({}) with site {}", site.branch_loss->scn,
                                  format_wall_time(site.branch_loss->time), site.name));
    } else if (is_standby(site)) {
      const std::optional<Duration> lag = get_transport_lag(site);
      parts.push_back(fmt::format("commits after SCN {} ({}) with site {}", format_figure(site.watermark_scn),
                                  lag ? "the last " + format_figure(lag) : "time unknown", site.name));
    }
  }
  return parts.empty() ? "unknown: no standby is reachable" : fmt::format("{}", fmt::join(parts, "; "));
}

std::string format_site_row(const SiteReport& site, const SiteStatus* status) {
  std::vector<InstanceId> instances;
  if (status != nullptr) {
    for (const Assignment& member : status->storage.view.members) instances.push_back(member.instance);
  }
  return fmt::format("{:<6} {:<13} {:<10} {:>8} {:>13} {:>13} {:>13} {:>11}\n", site.name, site.role,
                     instances.empty() ? "-" : fmt::format("{}", fmt::join(instances, ",")),
                     format_figure(site.receiver), format_figure(site.watermark_scn),
                     format_figure(site.published_scn),
                     format_figure(is_standby(site) ? get_transport_lag(site) : std::nullopt),
                     format_figure(site.apply_lag));
}

std::string format_site_notes(const SiteReport& site, const ClusterStatus& status) {
  const ClusterConfiguration& configuration = status.state.record->configuration;
  std::string text;
  // The first reason of these sites only repeats their role.
  const bool is_reason_implied = !site.reasons.empty() && site.name != configuration.synchronous_site &&
                                 (site.reasons.front().ends_with("is the primary") ||
                                  site.reasons.front().ends_with("is an asynchronous standby"));
  for (size_t index = is_reason_implied ? 1 : 0; index < site.reasons.size(); ++index) {
    text += fmt::format("{}: {}\n", site.name, site.reasons[index]);
  }
  if (!is_standby(site) || !site.limiting_stream) return text;
  const StreamReport& limiting = site.streams[*site.limiting_stream];
  const auto lowest_lag = std::ranges::min(site.streams, {}, &StreamReport::transport_lag).transport_lag;
  if (limiting.transport_lag && lowest_lag && *limiting.transport_lag - *lowest_lag > kNoticeableStreamSkew) {
    text += fmt::format("{}: thread {} holds back the merge: transport lag {}, shipper instance {}\n",
                        site.name, *site.limiting_stream + 1, format_figure(limiting.transport_lag),
                        format_figure(limiting.shipper));
  }
  // The further streams have no instance of their own.
  const auto primary = std::ranges::find(status.sites, configuration.primary_site, &SiteReport::name);
  const size_t owned_count = primary == status.sites.end() ? 0 : primary->instance_count;
  for (StreamIndex stream = 0; stream < std::min(owned_count, site.streams.size()); ++stream) {
    const std::optional<InstanceId>& shipper = site.streams[stream].shipper;
    if (shipper && get_own_stream(*shipper) != stream) {
      text += fmt::format("{}: thread {} is shipped by instance {}\n", site.name, stream + 1, *shipper);
    }
  }
  return text;
}

std::string format_commit_line(const std::optional<CommitFigures>& commits) {
  if (!commits) return {};
  const std::string text = fmt::format("Commits     {:.{}f}/s in the last {} s", commits->rate,
                                       commits->rate < 10 ? 1 : 0, kCommitWindowDuration / 1s);
  if (!commits->mean_latency) return text + "\n";
  return fmt::format("{}, mean {}, p99 {} {}\n", text, format_figure(commits->mean_latency),
                     commits->max_p99_latency ? "at most" : "above",
                     format_figure(std::optional(commits->max_p99_latency.value_or(kLatencyBounds.back()))));
}

std::string format_backup_lines(const ClusterStatus& status) {
  std::string text;
  for (const auto& [progress, lag, gap] : status.backups) {
    text += fmt::format(
        "Backup      {}: {} from site {}, archived up to SCN {}, lag {}{}{}{}\n", progress.directory,
        progress.is_followed ? "following" : "single run", progress.source_site, progress.archived_scn,
        format_figure(lag), progress.is_restorable ? "" : "; the base backup is unfinished",
        gap.empty() ? "" : "; GAP: " + gap, progress.failure.empty() ? "" : "; FAILING: " + progress.failure);
  }
  return text;
}

}  // namespace

std::string describe_standby_repair(const ClusterStatus& status) {
  if (status.actual_protection != "blocked" && status.actual_protection != "degraded") return {};
  const ClusterRecord& record = *status.state.record;
  const ClusterConfiguration& configuration = record.configuration;
  const std::string& lost_site = configuration.synchronous_site;
  std::string text = fmt::format("bring site {} back", lost_site);
  const auto substitute = std::ranges::find_if(status.sites, [&](const SiteReport& site) {
    return site.role == "asynchronous" &&
           is_current_standby_candidate(record, site.name, status.state.statuses);
  });
  if (substitute != status.sites.end()) {
    // The primary returns to the preceding sites of the list by itself.
    std::vector<std::string> sites = get_standby_sites(record);
    // The list may name a site that has been removed.
    std::erase_if(sites, [&](const std::string& site) {
      return std::ranges::count(status.sites, site, &SiteReport::name) == 0;
    });
    if (std::ranges::count(sites, substitute->name) == 0) sites.push_back(substitute->name);
    return fmt::format("{}, or run `redoguard set-protection {} --sync-standby {}`", text,
                       get_protection_mode_name(configuration.protection_mode), fmt::join(sites, ","));
  }
  if (configuration.is_degraded) return text;
  return text + ", or commit without protection after `redoguard set-protection maximum-availability`";
}

Result<> check_cluster_health(const ClusterStatus& status) {
  const ClusterConfiguration& configuration = status.state.record->configuration;
  if (status.accepts_commits != true) return make_error(ErrorCode::kConflict, "{}", describe_commits(status));
  if (!configuration.requires_standby() ||
      status.actual_protection != get_protection_mode_name(configuration.protection_mode)) {
    return make_error(ErrorCode::kConflict, "protected: {}", describe_protection(status));
  }
  if (std::ranges::none_of(status.sites,
                           [](const SiteReport& site) { return site.is_failover_ready == true; })) {
    return make_error(ErrorCode::kConflict, "failover: {}", describe_failover(status));
  }
  for (const auto& [progress, lag, gap] : status.backups) {
    if (!progress.is_followed || lag <= kMaxHealthyBackupLag) continue;
    return make_error(ErrorCode::kConflict, "backup: directory={} lags by {}{}{}", progress.directory,
                      format_figure(lag), progress.failure.empty() ? "" : ": ", progress.failure);
  }
  return {};
}

std::string format_status_text(const StatusReport& status) {
  if (!status.state.record) return {};
  const ClusterConfiguration& configuration = status.state.record->configuration;
  const std::string repair = describe_standby_repair(status);
  std::string text = fmt::format(
      "Primary     site {}, epoch {}, {}\nProtected   {}\nFailover    {}\nWould lose  {}\n{}{}{}\n",
      configuration.primary_site, configuration.epoch, describe_commits(status), describe_protection(status),
      describe_failover(status), describe_loss(status), repair.empty() ? "" : "Repair      " + repair + "\n",
      format_commit_line(status.commits), format_backup_lines(status));
  text += "SITE   ROLE          INSTANCES  RECEIVER     WATERMARK     PUBLISHED TRANSPORT LAG   APPLY LAG\n";
  std::string notes = format_store_notes(status.state);
  for (const SiteReport& site : status.sites) {
    const SiteStatus* site_status = find_site_status(status.state.statuses, site.name);
    text += format_site_row(site, site_status);
    if (const Result<> result = check_not_in_maintenance(*status.state.record, site.name); !result)
      notes += fmt::format("{}: {}\n", site.name, result.error().message);
    notes += format_site_notes(site, status);
    if (site_status != nullptr && !site_status->control.export_file.empty()) {
      notes += fmt::format("{}: exported unacknowledged transactions to {} on its storage host\n", site.name,
                           site_status->control.export_file);
    }
  }
  for (const std::string& difference : list_differences(status.processes)) notes += difference + "\n";
  return notes.empty() ? text : text + "\n" + notes;
}

std::string format_history_text(const StatusReport& status) {
  std::string text;
  for (size_t index = 0; status.state.record && index < status.state.record->history.size(); ++index) {
    const EpochRecord& epoch = status.state.record->history[index];
    const Promotion& promotion = epoch.promotion;
    const uint64_t number = status.state.record->get_first_epoch().value + index;
    if (promotion.reason == PromotionReason::kUnknown) {
      text += fmt::format(
          "epoch {}: restored from a fork by a later forced promotion, which reports the loss\n", number);
      continue;
    }
    text +=
        fmt::format("epoch {}: primary {}, {} at {}\n", number, promotion.target,
                    get_promotion_reason_name(promotion.reason), format_wall_time(promotion.requested_time));
    if (index == 0) continue;
    const EpochCut& cut = status.state.record->configuration.cuts[index - 1];
    const auto format_step = [&](WallTime time) {
      return format_figure(get_age(promotion.requested_time, time));
    };
    // The primary records the time half a lease after it opens.
    const bool is_current = index + 1 == status.state.record->history.size();
    const std::string opening = epoch.opened_time ? "opened after " + format_step(*epoch.opened_time)
                                : is_current      ? "opening not recorded yet"
                                                  : "ended before its opening was recorded";
    text +=
        fmt::format("  cut    SCN per thread {}\n  loss   {}\n  steps  fenced after {}, cut after {}, {}\n",
                    fmt::join(std::span(cut.kept.scns).first(cut.ends.size()), ", "),
                    describe_epoch_loss(*status.state.record, {number}), format_step(epoch.fenced_time),
                    format_step(epoch.cut_time), opening);
    if (!promotion.sites_off.empty())
      text += fmt::format("  off    {}\n", fmt::join(promotion.sites_off, ", "));
  }
  if (!status.state.record || list_protection_changes(*status.state.record).empty()) return text;
  text += "\nprotection changes\n";
  for (const ProtectionChange& change : list_protection_changes(*status.state.record)) {
    text += fmt::format("  {}  in epoch {}, {}{}, synchronous standby {}\n", format_wall_time(change.time),
                        change.epoch, get_protection_mode_name(change.mode),
                        change.is_degraded ? " (degraded)" : "",
                        change.synchronous_site.empty() ? "none" : change.synchronous_site);
  }
  return text;
}

}  // namespace redoguard
