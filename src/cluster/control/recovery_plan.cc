#include "cluster/control/recovery_plan.h"

#include "cluster/control/early_shipping_rules.h"
#include "cluster/control/protection_terms.h"
#include "cluster/control/role_rules.h"
#include "common/base/mutation.h"

namespace redoguard {
namespace {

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

Result<> check_epoch_start(const ClusterConfiguration& configuration, const std::string& site,
                           const SiteStatus& status) {
  if (configuration.cuts.empty()) return {};
  const std::optional<StreamIndex> stream = find_missing_stream(status, configuration.cuts.back().ends);
  if (!stream) return {};
  return make_error(ErrorCode::kConflict,
                    "site {} has an old disk: thread {} ends before the start of epoch {}", site, *stream + 1,
                    configuration.epoch);
}

bool has_copy(const ClusterRecord& record, const SiteStatus* status) {
  return status != nullptr && !status->is_empty() && !status->is_foreign_to(record);
}

// A barrier covers all earlier terms. The standby of `term` holds whatever it has acknowledged unless its
// storage has restarted or was erased, and both end the verification.
bool holds_term(const ClusterRecord& record, const ProtectionTerm& term, const std::string& site,
                const SiteStatus& status) {
  if (site == record.configuration.primary_site || !has_copy(record, &status)) return false;
  if (site == term.get_standby() &&
      (status.is_verified() || is_mutation_enabled(Mutation::kRestartedStandbyHoldsTerm)))
    return true;
  return status.is_in_epoch_of(record) && status.get_verified_term() > term.id &&
         is_term_of_current_epoch(record.configuration, status.get_verified_term());
}

tl::unexpected<Error> make_barrier_refusal(const std::string& site) {
  return make_error(ErrorCode::kConflict, "site {} has not caught up since it became the synchronous standby",
                    site);
}

// Without a primary, the other standbys may never receive the redo that the repair of a page needs. They get
// it from `site` after its promotion, and until the repair only the transactions that use the page fail.
std::vector<std::string> list_repair_sources(const ClusterRecord& record, const std::string& site,
                                             const SiteStatuses& statuses) {
  const SiteStatus& target = statuses.at(site);
  const auto is_page_corruption = [](const Corruption& corruption) {
    return corruption.kind >= CorruptionKind::kLostPageScn && corruption.kind <= CorruptionKind::kInvalidPage;
  };
  const CorruptionList& corruptions = target.storage.corruptions;
  if (corruptions.is_empty() || !std::ranges::all_of(corruptions.entries, is_page_corruption)) return {};
  std::vector<std::string> sources;
  for (const auto& [other, status] : statuses) {
    if (other != record.configuration.primary_site && has_copy(record, &status) &&
        status.is_in_epoch_of(record) && status.storage.corruptions.is_empty() &&
        !has_redo_gap(target, status))
      sources.push_back(other);
  }
  return sources;
}

Result<> check_standby_target(const ClusterRecord& record, const std::string& site,
                              const SiteStatuses& statuses, RecoveryPlan& plan) {
  if (Result<> promotable = check_promotable(record, site, statuses); !promotable) return promotable;
  const ClusterConfiguration& configuration = record.configuration;
  if (site != configuration.synchronous_site)
    return make_error(ErrorCode::kConflict, "site {} is an asynchronous standby", site);
  if (!configuration.requires_standby()) {
    return make_error(ErrorCode::kConflict, "the primary acknowledges commits without site {}: {}", site,
                      configuration.is_degraded ? "maximum-availability is degraded"
                                                : "the protection mode is maximum-performance");
  }
  const SiteStatus& status = statuses.at(site);
  plan.repair_sources = list_repair_sources(record, site, statuses);
  if (Result<> health = check_no_corruption(site, status); !health && plan.repair_sources.empty())
    return health;
  if (is_mutation_enabled(Mutation::kIgnorePreviousCut)) return {};
  // Until then the primary may still be opening.
  if (!is_term_of_current_epoch(configuration, status.get_verified_term()) ||
      !check_epoch_start(configuration, site, status))
    return make_barrier_refusal(site);
  return {};
}

// For a term that no site is known to hold. Its commits were on the disks of the primary and its standby, and
// either may be old.
Result<> compare_disks(const ClusterRecord& record, const ProtectionTerm& term,
                       const std::vector<SiteTopology>& sites, const SiteStatuses& statuses,
                       const std::string& target) {
  const ClusterConfiguration& configuration = record.configuration;
  const std::string& primary_site = configuration.primary_site;
  if (target != primary_site) {
    if (!has_passed_barrier(configuration, target, statuses.at(target))) return make_barrier_refusal(target);
    // A restarted primary whose disk may be current opens by itself.
    const SiteStatus* primary = find_site_status(statuses, primary_site);
    if (!has_copy(record, primary) || primary->is_verified() ||
        check_disk_current(record, primary_site, statuses)) {
      return make_error(ErrorCode::kConflict,
                        "the storage of site {} restarted, possibly with an old disk, and has not caught up "
                        "with the primary",
                        target);
    }
    if (Result<> disk = check_disk_current(record, target, statuses); !disk) return disk;
  }
  std::vector<std::string> missing_sites = list_unreachable_sites(sites, statuses);
  const bool has_other_copy = std::ranges::any_of(
      statuses, [&](const auto& entry) { return entry.first != target && has_copy(record, &entry.second); });
  const std::string standby = has_other_copy ? term.get_standby() : configuration.synchronous_site;
  if (!standby.empty() && !has_copy(record, find_site_status(statuses, standby)))
    missing_sites.insert(missing_sites.begin(), standby);
  if (missing_sites.empty()) return {};
  return make_error(
      ErrorCode::kConflict,
      "the storage of site {} restarted, possibly with an old disk, and cannot be compared with site {}",
      target, missing_sites.front());
}

// Adds to `plan` what `target` needs for the commits of `term`.
Result<> plan_term_recovery(const ClusterRecord& record, const ProtectionTerm& term,
                            const std::vector<SiteTopology>& sites, const SiteStatuses& statuses,
                            const std::string& target, RecoveryPlan& plan) {
  if (holds_term(record, term, target, statuses.at(target))) return {};
  for (const auto& [site, status] : statuses) {
    if (!holds_term(record, term, site, status)) continue;
    // check_disk_current has shown that a primary lacks at most frames that it shipped early.
    if (target == record.configuration.primary_site) return {};
    // The other sites do not stay closed during a promotion.
    if (!is_live_standby(record, site) || !status.is_in_epoch_of(record)) continue;
    if (has_redo_gap(status, statuses.at(target)))
      return make_error(ErrorCode::kConflict, "site {} has recycled redo that site {} needs", site, target);
    if (std::ranges::count(plan.sources, site) == 0) plan.sources.push_back(site);
    return {};
  }
  plan.compares_all_sites = true;
  return compare_disks(record, term, sites, statuses, target);
}

}  // namespace

RecoveryPlan plan_recovery(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                           const SiteStatuses& statuses, const std::string& target) {
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus* status = find_site_status(statuses, target);
  if (status == nullptr) return {check_complete_copy(record, target, statuses)};
  const bool is_restart = target == configuration.primary_site;
  RecoveryPlan plan;
  plan.completeness = is_restart ? check_disk_current(record, target, statuses)
                                 : check_standby_target(record, target, statuses, plan);
  // The barrier of a later term is above all commits that have waited for the site.
  const ProtectionTerm* last_term = find_last_ended_term(record, target);
  plan.has_protected_commits =
      is_restart || has_passed_barrier(configuration, target, *status) ||
      (last_term != nullptr && is_term_of_current_epoch(configuration, last_term->id) &&
       status->get_verified_term() <= last_term->id);
  if (is_restart) {
    const SiteStatus* standby = find_site_status(statuses, configuration.synchronous_site);
    if (standby != nullptr &&
        may_hold_unflushed_frames(record, configuration.synchronous_site, *standby, *status))
      plan.sources = {configuration.synchronous_site};
    // The record still names a standby after the last one was removed from the configuration file.
    if (sites.size() == 1 && !configuration.requires_standby()) return plan;
  }
  std::vector<ProtectionTerm> terms = list_live_terms(record);
  if (is_mutation_enabled(Mutation::kReadLastTermOnly)) terms = {terms.back()};
  for (const ProtectionTerm& term : terms) {
    if (plan.completeness)
      plan.completeness = plan_term_recovery(record, term, sites, statuses, target, plan);
  }
  return plan;
}

std::vector<std::string> list_consulted_sites(const ClusterRecord& record,
                                              const std::vector<SiteTopology>& sites,
                                              const SiteStatuses& statuses, const std::string& target) {
  const RecoveryPlan plan = plan_recovery(record, sites, statuses, target);
  // Any site that is ahead of a restarted primary shows that its disk is old.
  const bool consults_all = target == record.configuration.primary_site || plan.compares_all_sites;
  std::vector<std::string> consulted_sites;
  for (const auto& [site, status] : statuses) {
    if (site != target && (consults_all || std::ranges::count(plan.sources, site) != 0 ||
                           std::ranges::count(plan.repair_sources, site) != 0))
      consulted_sites.push_back(site);
  }
  return consulted_sites;
}

Result<> check_all_commits_held(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                                const SiteStatuses& statuses, const std::string& site) {
  if (site == record.configuration.primary_site) {
    if (Result<> promotable = check_promotable(record, site, statuses); !promotable) return promotable;
    return make_error(ErrorCode::kConflict, "site {} is the primary", site);
  }
  const RecoveryPlan plan = plan_recovery(record, sites, statuses, site);
  if (plan.completeness && !plan.sources.empty()) return make_barrier_refusal(site);
  return plan.completeness;
}

bool has_passed_barrier(const ClusterConfiguration& configuration, const std::string& site,
                        const SiteStatus& status) {
  return configuration.synchronous_site == site && configuration.requires_standby() &&
         (status.storage.view.verification.protection_term == configuration.protection_term ||
          status.control.verified_term == configuration.protection_term);
}

Result<> check_disk_current(const ClusterRecord& record, const std::string& site,
                            const SiteStatuses& statuses) {
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus& candidate = statuses.at(site);
  if (Result<> start = check_epoch_start(configuration, site, candidate); !start) return start;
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
      return make_error(ErrorCode::kConflict, "site {} has an old disk: site {} holds more of thread {}",
                        site, other, *stream + 1);
    }
    // The pages of a seeded site can be newer than its redo.
    if (status.storage.checkpoint.page_scn_limit > candidate.get_durable_vector().get_maximum() &&
        status.storage.checkpoint.page_scn_limit > candidate.storage.checkpoint.page_scn_limit) {
      return make_error(ErrorCode::kConflict, "site {} has an old disk: site {} has applied SCN {}", site,
                        other, status.storage.checkpoint.page_scn_limit);
    }
  }
  return {};
}

}  // namespace redoguard
