#include "cluster/control/role_rules.h"

#include <fmt/ranges.h>

#include "cluster/control/fence_rules.h"
#include "cluster/control/maintenance_rules.h"
#include "common/base/wall_time.h"

namespace redoguard {
namespace {

constexpr Duration kMaxRoleChangeLag = 1s;

template <typename... Arguments>
tl::unexpected<Error> make_refusal(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kConflict, format, std::forward<Arguments>(arguments)...);
}

bool is_listed(const std::vector<std::string>& sites, const std::string& site) {
  return std::ranges::find(sites, site) != sites.end();
}

// A promotion without the store needs every site to be off or informed, so storage that has run since the
// current epoch verified it rules one out.
bool has_verified_site(const ClusterRecord& record, const SiteStatuses& statuses) {
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    return entry.second.is_verified() && entry.second.is_in_epoch_of(record);
  });
}

// Why the write leases do not exclude a second primary, if they do not.
std::optional<std::string_view> find_sites_off_cause(const ClusterRecord& record,
                                                     const SiteStatuses& statuses, bool has_store_majority) {
  if (record.is_detached) return "the last promotion was made without etcd";
  if (!has_store_majority) return "etcd has no majority or no configuration record";
  if (!has_verified_site(record, statuses)) return "every reachable site has restarted";
  return std::nullopt;
}

Result<> check_sites_off(const ClusterRecord& record, const std::string& site, const SiteStatuses& statuses,
                         const FailoverOptions& options, bool has_store_majority) {
  for (const std::string& other : options.sites_off) {
    if (statuses.contains(other)) return make_refusal("--sites-off names site {}, which is running", other);
  }
  for (const std::string& other : options.storage_off_sites) {
    if (statuses.contains(other))
      return make_refusal("--storage-off names site {}, whose storage is running", other);
  }
  const std::optional<std::string_view> cause = find_sites_off_cause(record, statuses, has_store_majority);
  if (!cause) return {};
  const bool is_detached = record.is_detached || !has_store_majority;
  const std::string& primary = record.configuration.primary_site;
  std::vector<std::string> others = options.possible_primaries;
  if (is_detached) others.insert(others.begin(), {primary, record.configuration.synchronous_site});
  for (const std::string& other : others) {
    const bool must_be_off = (is_detached && other == primary) || !statuses.contains(other);
    if (!other.empty() && other != site && must_be_off && !is_listed(options.sites_off, other)) {
      return make_refusal("{}, so site {} may still accept writes; switch it off and name it in --sites-off",
                          *cause, other);
    }
  }
  if (!is_detached) return {};
  if (options.sites_off.empty() && !record.is_detached) {
    return make_refusal("{}; name the missing sites in --sites-off", *cause);
  }
  if (!options.accepts_data_loss) {
    return make_refusal("{}, so site {} cannot prove that it holds every commit; add --accept-data-loss",
                        *cause, site);
  }
  return {};
}

}  // namespace

Result<> check_no_corruption(const std::string& site, const SiteStatus& status) {
  if (status.storage.corruptions.is_empty()) return {};
  return make_refusal("the storage of site {} is damaged: {}", site,
                      status.storage.corruptions.get_description());
}

Result<> check_storage_writable(const std::string& site, const SiteStatus& status) {
  if (Result<> health = check_no_corruption(site, status); !health) return health;
  if (status.storage.view.is_disk_full) return make_refusal("the disk of site {} is full", site);
  return {};
}

Result<> check_complete_copy(const ClusterRecord& record, const std::string& site,
                             const SiteStatuses& statuses) {
  const SiteStatus* status = find_site_status(statuses, site);
  if (status == nullptr) return make_refusal("the storage of site {} is unreachable", site);
  if (status->is_foreign_to(record)) {
    return make_refusal("site {} holds another database: database_id={} expected_database_id={}", site,
                        status->get_configuration().database_id, record.configuration.database_id);
  }
  if (status->is_empty()) {
    const bool is_rewind = status->control.copy && status->control.copy->is_rewind;
    return make_refusal("site {0} has no complete copy of the database; run `redoguard {1} {0}`", site,
                        is_rewind ? "rejoin" : "seed");
  }

  if (status->get_watermark() < status->storage.checkpoint.page_scn_limit) {
    return make_refusal("the copy on site {} is not consistent yet: watermark_scn={} required_scn={}", site,
                        status->get_watermark(), status->storage.checkpoint.page_scn_limit);
  }
  if (status->storage.view.members.empty()) return make_refusal("no instance of site {} is running", site);
  return {};
}

Result<> check_promotable(const ClusterRecord& record, const std::string& site,
                          const SiteStatuses& statuses) {
  if (Result<> copy = check_complete_copy(record, site, statuses); !copy) return copy;
  if (statuses.at(site).is_in_epoch_of(record)) return {};
  return make_refusal("site {} has not followed epoch {}", site, record.configuration.epoch);
}

bool is_deposed(const ClusterRecord& record, const std::string& site, const SiteStatuses& statuses) {
  if (!check_complete_copy(record, site, statuses) || statuses.at(site).is_in_epoch_of(record)) return false;
  // Its promotion would have to list all the epochs that it missed, and the record cannot hold them.
  if (statuses.at(site).get_configuration().epoch < record.get_first_epoch()) return false;
  return !can_adopt_epoch(record, site, statuses.at(site));
}

Result<> check_record_current(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                              const SiteStatuses& statuses, const RecordConfirmations& confirmations) {
  const ClusterConfiguration& configuration = record.configuration;
  const auto has_kept_running = [&](const std::string& site) {
    const SiteStatus* status = find_site_status(statuses, site);
    return status != nullptr && status->is_verified() && !status->is_foreign_to(record);
  };
  const bool has_current_standby = configuration.requires_standby()
                                       ? has_kept_running(configuration.synchronous_site)
                                       : has_verified_site(record, statuses);
  std::vector<std::string> missing_sites = list_unreachable_sites(sites, statuses);
  // Instances know their site's record, but not whether its disk holds redo that two old disks lack.
  std::erase_if(missing_sites, [&](const std::string& site) {
    return is_listed(confirmations.sites, site) &&
           (has_current_standby || !is_listed(confirmations.sites_in_epoch, site));
  });
  if (missing_sites.empty() || (has_current_standby && confirmations.is_store_continuous)) return {};
  // A standby stores a record before it protects a commit under it.
  if (std::ranges::all_of(sites, [&](const SiteTopology& site) {
        return site.name == configuration.primary_site || has_kept_running(site.name);
      })) {
    return {};
  }
  return make_error(confirmations.has_outstanding_answer ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                    "site {} is unreachable, and may have been promoted or hold newer commits",
                    missing_sites.back());
}

std::optional<std::string> find_newest_site(const ClusterRecord& record, const SiteStatuses& statuses) {
  std::optional<std::tuple<bool, bool, Scn, std::string>> best;
  for (const auto& [site, status] : statuses) {
    const bool is_promotable = check_promotable(record, site, statuses).has_value();
    if (!is_promotable && !is_deposed(record, site, statuses)) continue;
    const bool holds_all_redo = is_promotable && check_disk_current(record, site, statuses);
    best = std::max(best,
                    std::optional(std::tuple(is_promotable, holds_all_redo, status.get_watermark(), site)));
  }
  return best ? std::optional(std::get<std::string>(*best)) : std::nullopt;
}

std::string describe_forced_promotion(const ClusterRecord& record, const std::string& site,
                                      const std::vector<SiteTopology>& sites, const SiteStatuses& statuses,
                                      bool has_store_majority) {
  const std::vector<std::string> sites_off = list_unreachable_sites(sites, statuses);
  ClusterRecord pending = cancel_role_change(record);
  pending.promotion = {.target = site};
  if (sites_off.empty() || (!find_sites_off_cause(record, statuses, has_store_majority) &&
                            check_fence_possible(pending, statuses))) {
    return fmt::format("`redoguard failover --to {0} --accept-data-loss` opens site {0} regardless", site);
  }
  return fmt::format(
      "if every process of {1} is off, `redoguard failover --to {0} --accept-data-loss --sites-off {2}` "
      "opens "
      "site {0} regardless",
      site, fmt::join(sites_off, " and "), fmt::join(sites_off, ","));
}

Result<ClusterRecord> plan_failover(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                                    const std::string& site, const SiteStatuses& statuses,
                                    const FailoverOptions& options, bool has_store_majority) {
  const bool abandons_epochs = is_deposed(record, site, statuses);
  if (Result<> promotable = check_promotable(record, site, statuses); !promotable && !abandons_epochs) {
    return tl::unexpected(promotable.error());
  }
  const SiteStatus* primary = find_site_status(statuses, record.configuration.primary_site);
  if (abandons_epochs && primary != nullptr && primary->is_open_primary_of(record)) {
    return make_refusal(
        "site {0} lacks all commits of the open primary, site {1}; run `redoguard rejoin {0}`", site,
        record.configuration.primary_site);
  }
  if (Result<> off = check_sites_off(record, site, statuses, options, has_store_majority); !off) {
    return tl::unexpected(off.error());
  }
  ClusterRecord next = record;
  next.is_detached = record.is_detached || !has_store_majority;
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus& status = statuses.at(site);
  const Result<> eligibility = site == configuration.primary_site
                                   ? make_refusal("site {} is not verified to hold every commit", site)
                                   : plan_recovery(record, sites, statuses, site).completeness;
  if (abandons_epochs && !options.accepts_data_loss) {
    return make_refusal(
        "site {} has not followed epoch {}; all commits after its own epoch {} would be lost, so the "
        "promotion needs --accept-data-loss",
        site, configuration.epoch, status.get_configuration().epoch);
  }
  if (!eligibility && !options.accepts_data_loss) {
    return make_refusal("{}; commits after SCN {} may be lost, so the promotion needs --accept-data-loss",
                        eligibility.error().message, status.get_watermark());
  }
  next.promotion =
      Promotion{.target = site,
                .reason = PromotionReason::kManualFailover,
                .is_lossless = eligibility && !next.is_detached,
                .storage_start_id = status.storage.view.storage_start_id,
                .protection_mode = options.protection_mode.value_or(configuration.protection_mode),
                .sites_off = options.sites_off,
                .abandons_epochs = abandons_epochs};
  next.storage_off_sites = options.storage_off_sites;
  if (Result<> fence = check_fence_possible(next, statuses); !fence) return tl::unexpected(fence.error());
  return next;
}

Result<> check_switchover(const ClusterRecord& record, const std::string& site,
                          const SiteStatuses& statuses) {
  if (Result<> promotable = check_promotable(record, site, statuses); !promotable) return promotable;
  if (Result<> result = check_not_in_maintenance(record, site); !result) return result;
  if (record.promotion) return make_refusal("site {} is being promoted", record.promotion->target);
  if (record.is_detached) {
    return make_error(ErrorCode::kUnavailable, "etcd does not hold the configuration record yet");
  }
  const SiteStatus& target = statuses.at(site);
  const SiteStatus* primary = find_site_status(statuses, record.configuration.primary_site);
  if (primary == nullptr) {
    return make_refusal(
        "the primary, site {}, does not answer; if `redoguard status` shows that it is down, use `redoguard "
        "failover`",
        record.configuration.primary_site);
  }
  if (!primary->is_open_primary_of(record) || primary->storage.view.members.empty()) {
    return make_refusal("the primary, site {}, is not open; use `redoguard failover`",
                        record.configuration.primary_site);
  }
  if (Result<> health = check_storage_writable(site, target); !health) return health;
  // The command retries, because every standby is unverified for a moment after a role change.
  if (!target.is_verified())
    return make_error(ErrorCode::kUnavailable, "site {} has not caught up with the primary", site);
  return check_transport_lag(site, get_transport_lag(*primary, target));
}

Result<> check_new_synchronous_standby(const ClusterRecord& record, const std::string& site,
                                       const SiteStatuses& statuses) {
  if (Result<> promotable = check_promotable(record, site, statuses); !promotable) return promotable;
  return check_standby_candidate(record, site, statuses);
}

bool is_current_standby_candidate(const ClusterRecord& record, const std::string& site,
                                  const SiteStatuses& statuses) {
  const SiteStatus* primary = find_site_status(statuses, record.configuration.primary_site);
  return primary != nullptr && check_new_synchronous_standby(record, site, statuses) &&
         check_transport_lag(site, get_transport_lag(*primary, statuses.at(site)));
}

Duration get_transport_lag(const SiteStatus& primary, const SiteStatus& standby) {
  Duration lag{};
  const size_t stream_count = std::min(primary.storage.streams.size(), standby.storage.streams.size());
  for (StreamIndex stream = 0; stream < stream_count; ++stream) {
    const StreamPosition& primary_tail = primary.storage.streams[stream].tail;
    const StreamPosition& standby_tail = standby.storage.streams[stream].tail;
    if (standby_tail.offset < primary_tail.offset && standby_tail.time > primary_tail.time + kMaxClockSkew)
      return kUnknownLag;
    lag = std::max<Duration>(lag, primary_tail.time - standby_tail.time);
  }
  return lag;
}

std::string describe_transport_lag(const std::string& site, Duration lag) {
  if (lag == kUnknownLag)
    return fmt::format("site {} lacks the redo since a step of the primary's clock", site);
  return fmt::format("site {} is {} ms behind", site, lag / 1ms);
}

Result<> check_transport_lag(const std::string& site, Duration lag) {
  if (lag <= kMaxRoleChangeLag) return {};
  return make_error(ErrorCode::kUnavailable, "{}; the limit for a role change is {} ms",
                    describe_transport_lag(site, lag), kMaxRoleChangeLag / 1ms);
}

Result<ClusterRecord> plan_protection_change(const ClusterRecord& record,
                                             const std::vector<SiteTopology>& sites, ProtectionMode mode,
                                             const std::string& synchronous_site,
                                             std::vector<std::string> standby_sites) {
  ClusterRecord next = record;
  ClusterConfiguration& configuration = next.configuration;
  if (record.promotion || !configuration.switchover_target.empty()) {
    return make_error(ErrorCode::kUnavailable, "a role change is in progress");
  }
  if (mode > ProtectionMode::kMaximumPerformance) {
    return make_error(ErrorCode::kInvalidArgument, "unknown protection mode={}", static_cast<int>(mode));
  }
  if (!synchronous_site.empty()) {
    if (synchronous_site == configuration.primary_site ||
        std::ranges::find(sites, synchronous_site, &SiteTopology::name) == sites.end()) {
      return make_refusal("--sync-standby names {}, which is not a standby site", synchronous_site);
    }
    if (standby_sites.empty()) standby_sites = {synchronous_site};
    if (!is_listed(standby_sites, synchronous_site))
      return make_error(ErrorCode::kInvalidArgument, "the list of standbys lacks site {}", synchronous_site);
    for (const std::string& site : standby_sites) {
      if (std::ranges::find(sites, site, &SiteTopology::name) == sites.end())
        return make_refusal("--sync-standby names {}, which is not a standby site", site);
      if (std::ranges::count(standby_sites, site) > 1)
        return make_refusal("--sync-standby names {} twice", site);
    }
    if (!is_listed(standby_sites, configuration.primary_site))
      standby_sites.insert(standby_sites.begin(), configuration.primary_site);
    next.standby_sites = std::move(standby_sites);
    configuration.synchronous_site = synchronous_site;
    next.allows_unlisted_standby = false;
  }
  configuration.protection_mode = mode;
  if (const std::string& standby = configuration.synchronous_site;
      is_awaited_standby(next, standby) && !is_awaited_standby(record, standby)) {
    if (Result<> result = check_not_in_maintenance(record, standby); !result)
      return tl::unexpected(result.error());
  }
  if (mode != ProtectionMode::kMaximumAvailability) configuration.is_degraded = false;
  if (configuration.requires_standby() && configuration.synchronous_site.empty()) {
    return make_refusal("{} needs a synchronous standby; name one with --sync-standby",
                        get_protection_mode_name(mode));
  }
  return next;
}

bool is_unverified_detached_site(const SiteStatus& status) {
  const std::optional<ClusterRecord>& record = status.control.newest_record;
  return record && record->is_detached && !status.is_verified() &&
         record->promotion.value_or(record->history.back().promotion).storage_start_id !=
             status.storage.view.storage_start_id;
}

bool has_other_open_primary(const ClusterRecord& record, const SiteStatuses& statuses) {
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    const SiteStatus& status = entry.second;
    return status.get_role() == SiteRole::kPrimary && status.is_verified() && !status.is_foreign_to(record) &&
           !status.is_in_epoch_of(record) && !status.storage.view.members.empty();
  });
}

bool has_redo_gap(const SiteStatus& primary, const SiteStatus& standby) {
  const size_t stream_count = std::min(primary.storage.streams.size(), standby.storage.streams.size());
  for (StreamIndex stream = 0; stream < stream_count; ++stream) {
    if (standby.storage.streams[stream].tail.offset < primary.storage.streams[stream].start.offset)
      return true;
  }
  return false;
}

}  // namespace redoguard
