#include <fmt/ranges.h>

#include "commands/admin/reports.h"

namespace redoguard {
namespace {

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
  if (site.streams.empty()) return std::nullopt;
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
      parts.push_back(fmt::format("commits after SCN {} (the last {}) with site {}",
                                  format_figure(site.watermark_scn), format_figure(get_transport_lag(site)),
                                  site.name));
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

std::string format_site_notes(const SiteReport& site, const ClusterConfiguration& configuration) {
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
  for (StreamIndex stream = 0; stream < site.streams.size(); ++stream) {
    const std::optional<InstanceId>& shipper = site.streams[stream].shipper;
    if (shipper && get_own_stream(*shipper) != stream) {
      text += fmt::format("{}: thread {} is shipped by instance {}\n", site.name, stream + 1, *shipper);
    }
  }
  return text;
}

std::string format_backup_lines(const ClusterStatus& status) {
  std::string text;
  for (const auto& [claim, lag, gap] : status.backups) {
    text += fmt::format(
        "Backup      {}: {} from site {}, archived up to SCN {}, lag {}{}{}{}\n", claim.directory,
        claim.is_followed ? "following" : "single run", claim.source_site, claim.archived_scn,
        format_figure(std::optional(lag)), claim.is_restorable ? "" : "; the base backup is unfinished",
        gap.empty() ? "" : "; GAP: " + gap, claim.failure.empty() ? "" : "; FAILING: " + claim.failure);
  }
  return text;
}

}  // namespace

std::string format_status_text(const ClusterStatus& status) {
  if (!status.state.record) return {};
  const ClusterConfiguration& configuration = status.state.record->configuration;
  std::string text = fmt::format(
      "Primary     site {}, epoch {}, {}\nProtected   {}\nFailover    {}\nWould lose  {}\n{}\n",
      configuration.primary_site, configuration.epoch, describe_commits(status), describe_protection(status),
      describe_failover(status), describe_loss(status), format_backup_lines(status));
  text += "SITE   ROLE          INSTANCES  RECEIVER     WATERMARK     PUBLISHED TRANSPORT LAG   APPLY LAG\n";
  std::string notes = format_store_notes(status.state);
  for (const SiteReport& site : status.sites) {
    const SiteStatus* site_status = find_site_status(status.state.statuses, site.name);
    text += format_site_row(site, site_status);
    notes += format_site_notes(site, configuration);
    if (site_status != nullptr && !site_status->control.export_file.empty()) {
      notes += fmt::format("{}: exported unacknowledged transactions to {} on its storage host\n", site.name,
                           site_status->control.export_file);
    }
  }
  for (const std::string& difference : list_differences(status.processes)) notes += difference + "\n";
  return notes.empty() ? text : text + "\n" + notes;
}

std::string format_history_text(const ClusterStatus& status) {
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
      return format_figure(std::optional<Duration>(time - promotion.requested_time));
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
  if (!status.state.record || status.state.record->protection_changes.empty()) return text;
  text += "\nprotection changes\n";
  for (const ProtectionChange& change : status.state.record->protection_changes) {
    text += fmt::format("  {}  in epoch {}, {}{}, synchronous standby {}\n", format_wall_time(change.time),
                        change.epoch, get_protection_mode_name(change.mode),
                        change.is_degraded ? " (degraded)" : "",
                        change.synchronous_site.empty() ? "none" : change.synchronous_site);
  }
  return text;
}

}  // namespace redoguard
