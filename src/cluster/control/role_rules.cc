#include "cluster/control/role_rules.h"

#include <fmt/ranges.h>

#include "cluster/control/early_shipping_rules.h"
#include "common/base/mutation.h"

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

// The last protection term whose barrier the site has passed, also before a restart of its storage.
uint64_t get_verified_term(const SiteStatus& status) {
  return std::max(status.control.verified_term, status.storage.view.verification.protection_term);
}

// Returns the first stream in which `positions` has redo that `status` lacks.
std::optional<StreamIndex> find_missing_stream(const SiteStatus& status,
                                               const std::vector<StreamPosition>& positions) {
  for (StreamIndex stream = 0; stream < positions.size(); ++stream) {
    const StreamPosition& tail = status.storage.streams[stream].tail;
    const StreamPosition& position = positions[stream];
    if (position.offset > tail.offset || position.scn > tail.scn ||
        (position.offset == tail.offset && position.checksum != tail.checksum)) {
      return stream;
    }
  }
  return std::nullopt;
}

// Fails if a reachable site holds redo of the current epoch, or has applied a commit, that `site` lacks.
// Frames that a primary may have shipped early do not count; it copies them.
Result<> check_disk_current(const ClusterRecord& record, const std::string& site,
                            const SiteStatuses& statuses) {
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus& candidate = statuses.at(site);
  if (!configuration.cuts.empty()) {
    if (const auto stream = find_missing_stream(candidate, configuration.cuts.back().ends)) {
      return make_refusal("site {} has an old disk: thread {} ends before the start of epoch {}", site,
                          *stream + 1, configuration.epoch);
    }
  }
  for (const auto& [other, status] : statuses) {
    if (!status.is_in_epoch_of(record)) continue;
    // An unfinished seed or rewind may still have the redo of another history.
    if (status.is_empty()) continue;
    std::vector<StreamPosition> tails = status.get_tails();
    if (site == configuration.primary_site && may_hold_unflushed_frames(record, other, status, candidate) &&
        !is_mutation_enabled(Mutation::kStandbyAheadIsEligible)) {
      for (StreamIndex stream = 0; stream < tails.size(); ++stream)
        tails[stream] = std::ranges::min(tails[stream], candidate.storage.streams[stream].tail, {},
                                         &StreamPosition::offset);
    }
    if (const auto stream = find_missing_stream(candidate, tails)) {
      return make_refusal("site {} has an old disk: site {} holds more of thread {}", site, other,
                          *stream + 1);
    }
    // The pages of a seeded site can be newer than its redo.
    if (status.storage.checkpoint.page_scn_limit > candidate.get_durable_vector().get_maximum() &&
        status.storage.checkpoint.page_scn_limit > candidate.storage.checkpoint.page_scn_limit) {
      return make_refusal("site {} has an old disk: site {} has applied SCN {}", site, other,
                          status.storage.checkpoint.page_scn_limit);
    }
  }
  return {};
}

// A promotion without the store needs every site to be off or informed, so storage that has run since the
// current epoch verified it rules one out.
bool has_verified_site(const ClusterRecord& record, const SiteStatuses& statuses) {
  return std::ranges::any_of(statuses, [&](const auto& entry) {
    return entry.second.is_verified() && entry.second.is_in_epoch_of(record);
  });
}

std::vector<std::string> list_unreachable_sites(const std::vector<SiteTopology>& sites,
                                                const SiteStatuses& statuses) {
  std::vector<std::string> names;
  for (const SiteTopology& site : sites) {
    if (!statuses.contains(site.name)) names.push_back(site.name);
  }
  return names;
}

// Whether an acknowledged commit of the current epoch may be missing on the synchronous standby. In the first
// protection term of an epoch every commit has waited for it; in a later one only its barrier shows that.
bool may_standby_lack_commits(const ClusterConfiguration& configuration, const SiteStatuses& statuses) {
  if (!configuration.requires_standby()) return true;
  if (configuration.protection_term == configuration.get_start_scn().value + 1) return false;
  const SiteStatus* standby = find_site_status(statuses, configuration.synchronous_site);
  return standby == nullptr || !has_passed_barrier(configuration, configuration.synchronous_site, *standby);
}

// Why the write leases do not exclude a second primary, if they do not.
std::optional<std::string_view> find_sites_off_cause(const ClusterRecord& record,
                                                     const SiteStatuses& statuses, bool has_store_majority) {
  if (record.is_detached) return "the last promotion was made without etcd";
  if (!has_store_majority) return "etcd has no majority";
  if (!has_verified_site(record, statuses)) return "every reachable site has restarted";
  return std::nullopt;
}

Result<> check_sites_off(const ClusterRecord& record, const std::string& site, const SiteStatuses& statuses,
                         const FailoverOptions& options, bool has_store_majority) {
  for (const std::string& other : options.sites_off) {
    if (statuses.contains(other)) return make_refusal("--sites-off names site {}, which is running", other);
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

Result<> check_undamaged(const std::string& site, const SiteStatus& status) {
  if (status.storage.damage.empty()) return {};
  return make_refusal("the storage of site {} is damaged: {}", site, status.storage.damage);
}

Result<> check_storage_writable(const std::string& site, const SiteStatus& status) {
  if (Result<> health = check_undamaged(site, status); !health) return health;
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
  return !can_follow_unaided(record, site, statuses.at(site));
}

Result<> check_eligibility(const ClusterRecord& record, const std::string& site,
                           const SiteStatuses& statuses) {
  if (Result<> promotable = check_promotable(record, site, statuses); !promotable) return promotable;
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus& status = statuses.at(site);
  if (site == configuration.primary_site) return make_refusal("site {} is the primary", site);
  if (site != configuration.synchronous_site) return make_refusal("site {} is an asynchronous standby", site);
  if (!configuration.requires_standby()) {
    return make_refusal("the primary acknowledges commits without site {}: {}", site,
                        configuration.is_degraded ? "maximum-availability is degraded"
                                                  : "the protection mode is maximum-performance");
  }
  if (Result<> health = check_undamaged(site, status); !health) return health;
  if (status.storage.view.verification.protection_term == configuration.protection_term) return {};
  if (!has_passed_barrier(configuration, site, status)) {
    return make_refusal("site {} has not caught up since it became the synchronous standby", site);
  }
  // Both sites restarted, and the comparison shows that the primary's disk is old. This one may be too.
  const SiteStatus* primary = find_site_status(statuses, configuration.primary_site);
  if (primary != nullptr && !primary->is_empty() && !primary->is_foreign_to(record) &&
      !primary->is_verified() && !check_primary_disk(record, statuses)) {
    return check_disk_current(record, site, statuses);
  }
  return make_refusal(
      "the storage of site {} restarted, possibly with an old disk, and has not caught up with the primary",
      site);
}

std::string find_previous_standby(const ClusterRecord& record) {
  const ClusterConfiguration& configuration = record.configuration;
  const std::vector<ReplacedStandby> standbys = record.list_replaced_standbys();
  if (!configuration.requires_standby() || configuration.synchronous_site != record.preferred_standby ||
      standbys.empty()) {
    return {};
  }
  const ReplacedStandby& standby = standbys.back();
  if (standby.end_term != configuration.protection_term || standby.site == configuration.synchronous_site)
    return {};
  return standby.site;
}

bool has_passed_barrier(const ClusterConfiguration& configuration, const std::string& site,
                        const SiteStatus& status) {
  return configuration.synchronous_site == site && configuration.requires_standby() &&
         (status.storage.view.verification.protection_term == configuration.protection_term ||
          status.control.verified_term == configuration.protection_term);
}

// Verification is kept in memory, so neither disk has been replaced since the previous term. That term's
// commits and all earlier ones are therefore on the previous standby, and those of the current term needed
// `site`.
Result<> check_returning_standby(const ClusterRecord& record, const std::string& site,
                                 const SiteStatuses& statuses) {
  const std::string previous_site = find_previous_standby(record);
  if (previous_site.empty() || site != record.configuration.synchronous_site ||
      has_passed_barrier(record.configuration, site, statuses.at(site))) {
    return make_refusal("site {} is not returning as the synchronous standby", site);
  }
  for (const std::string& standby : {site, previous_site}) {
    if (Result<> promotable = check_promotable(record, standby, statuses); !promotable) return promotable;
    if (Result<> health = check_undamaged(standby, statuses.at(standby)); !health) return health;
    if (statuses.at(standby).storage.view.verification.protection_term < record.previous_protection_term) {
      return make_refusal("site {} has not caught up with the primary", standby);
    }
  }
  if (has_redo_gap(statuses.at(previous_site), statuses.at(site))) {
    return make_refusal("site {} has recycled redo that site {} needs", previous_site, site);
  }
  return {};
}

Result<> check_takeover(const ClusterRecord& record, const std::string& site, const SiteStatuses& statuses) {
  if (statuses.contains(site) && check_returning_standby(record, site, statuses)) return {};
  return check_eligibility(record, site, statuses);
}

Result<> check_primary_disk(const ClusterRecord& record, const SiteStatuses& statuses) {
  return check_disk_current(record, record.configuration.primary_site, statuses);
}

Result<> check_primary_verification(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                                    const SiteStatuses& statuses) {
  if (Result<> disk = check_primary_disk(record, statuses); !disk) return disk;
  const ClusterConfiguration& configuration = record.configuration;
  // The record still names a standby after the last one was removed from the configuration file.
  if (sites.size() == 1 && !configuration.requires_standby()) return {};
  std::vector<std::string> compared_sites;
  uint64_t verified_term = 0;
  for (const auto& [site, status] : statuses) {
    if (site == configuration.primary_site || status.is_empty() || status.is_foreign_to(record)) continue;
    compared_sites.push_back(site);
    if (!status.is_in_epoch_of(record)) continue;
    verified_term = std::max(verified_term, get_verified_term(status));
  }
  std::vector<std::string> required_sites;
  if (configuration.requires_standby() ||
      (compared_sites.empty() && !configuration.synchronous_site.empty())) {
    required_sites.push_back(configuration.synchronous_site);
  }
  // Until another site has passed a later barrier, a replaced standby has the only second copy of its
  // commits.
  for (const ReplacedStandby& standby : record.list_replaced_standbys()) {
    if (verified_term < standby.end_term) required_sites.push_back(standby.site);
  }
  // Any standby may then have the only second copy of a commit.
  if (may_standby_lack_commits(configuration, statuses))
    std::ranges::copy(list_unreachable_sites(sites, statuses), std::back_inserter(required_sites));
  for (const std::string& site : required_sites) {
    if (is_listed(compared_sites, site)) continue;
    return make_refusal(
        "the storage of site {} restarted, possibly with an old disk, and cannot be compared with site {}",
        configuration.primary_site, site);
  }
  return {};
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
  if (sites_off.empty() || !find_sites_off_cause(record, statuses, has_store_majority)) {
    return fmt::format("`redoguard failover --to {0} --accept-data-loss` opens site {0} regardless", site);
  }
  return fmt::format(
      "if every process of {1} is off, `redoguard failover --to {0} --accept-data-loss --sites-off {2}` "
      "opens "
      "site {0} regardless",
      site, fmt::join(sites_off, " and "), fmt::join(sites_off, ","));
}

Result<ClusterRecord> plan_failover(const ClusterRecord& record, const std::string& site,
                                    const SiteStatuses& statuses, const FailoverOptions& options,
                                    bool has_store_majority) {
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
                                   : check_takeover(record, site, statuses);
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
  // Commits have waited for such a site, so it may hold acknowledged ones above its watermark. The barrier of
  // a later term is above all of them.
  const auto is_replaced_since_barrier = [&](const ReplacedStandby& standby) {
    return standby.site == site && get_verified_term(status) < standby.end_term;
  };
  const bool has_protected_commits =
      site == configuration.primary_site || has_passed_barrier(configuration, site, status) ||
      std::ranges::any_of(record.list_replaced_standbys(), is_replaced_since_barrier);
  next.promotion =
      Promotion{.target = site,
                .reason = PromotionReason::kManualFailover,
                .is_lossless = eligibility && !next.is_detached,
                .keeps_durable_vector = abandons_epochs || eligibility || has_protected_commits,
                .storage_start_id = status.storage.view.storage_start_id,
                .protection_mode = options.protection_mode.value_or(configuration.protection_mode),
                .sites_off = options.sites_off,
                .abandons_epochs = abandons_epochs};
  return next;
}

Result<> check_switchover(const ClusterRecord& record, const std::string& site,
                          const SiteStatuses& statuses) {
  if (Result<> promotable = check_promotable(record, site, statuses); !promotable) return promotable;
  if (record.promotion) return make_refusal("site {} is being promoted", record.promotion->target);
  if (record.is_detached) {
    return make_error(ErrorCode::kUnavailable, "etcd does not hold the configuration record yet");
  }
  const SiteStatus& target = statuses.at(site);
  const SiteStatus* primary = find_site_status(statuses, record.configuration.primary_site);
  if (primary == nullptr || !primary->is_open_primary_of(record) || primary->storage.view.members.empty()) {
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

Duration get_transport_lag(const SiteStatus& primary, const SiteStatus& standby) {
  Duration lag{};
  const size_t stream_count = std::min(primary.storage.streams.size(), standby.storage.streams.size());
  for (StreamIndex stream = 0; stream < stream_count; ++stream) {
    lag = std::max<Duration>(
        lag, primary.storage.streams[stream].tail.time - standby.storage.streams[stream].tail.time);
  }
  return lag;
}

Result<> check_transport_lag(const std::string& site, Duration lag) {
  if (lag <= kMaxRoleChangeLag) return {};
  return make_error(ErrorCode::kUnavailable, "site {} is {} ms behind; the limit for a role change is {} ms",
                    site, lag / 1ms, kMaxRoleChangeLag / 1ms);
}

Result<ClusterRecord> plan_protection_change(const ClusterRecord& record,
                                             const std::vector<SiteTopology>& sites, ProtectionMode mode,
                                             const std::string& synchronous_site) {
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
    configuration.synchronous_site = synchronous_site;
    next.is_standby_provisional = false;
    next.preferred_standby.clear();
  }
  configuration.protection_mode = mode;
  if (mode != ProtectionMode::kMaximumAvailability) configuration.is_degraded = false;
  if (configuration.requires_standby() && configuration.synchronous_site.empty()) {
    return make_refusal("{} needs a synchronous standby; name one with --sync-standby",
                        get_protection_mode_name(mode));
  }
  return next;
}

bool is_dormant_detached_site(const SiteStatus& status) {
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
