#include "cluster/control/failover_plan.h"

#include <absl/algorithm/container.h>

#include "cluster/control/protection_terms.h"

namespace redoguard {
namespace {

// Omits each unreachable site whose instances have confirmed that it never adopted the current epoch.
std::vector<SiteTopology> list_possible_redo_holders(const PromotionEvidence& evidence) {
  std::vector<SiteTopology> sites = evidence.sites;
  std::erase_if(sites, [&](const SiteTopology& site) {
    return !evidence.statuses.contains(site.name) &&
           absl::c_linear_search(evidence.confirmations.sites, site.name) &&
           !absl::c_linear_search(evidence.confirmations.sites_in_epoch, site.name);
  });
  return sites;
}

// Whether `site` holds every commit that was acknowledged under evidence.record or an ancestor.
Result<> check_redo_complete(const PromotionEvidence& evidence, const std::string& site,
                             PromotionReason reason) {
  const ClusterRecord& record = evidence.record;
  const bool is_restart = reason == PromotionReason::kRestart;
  if (!is_restart && site == record.configuration.primary_site)
    return make_error(ErrorCode::kConflict, "site {} is the primary", site);
  const RecoveryPlan plan =
      plan_recovery(record, list_possible_redo_holders(evidence), evidence.statuses, site);
  if (!plan.completeness && record.configuration.requires_standby() &&
      plan_recovery(record, {}, evidence.statuses, site).completeness) {
    // Only an unreachable site is missing. That it may have been promoted matters more to the operator, and
    // its instances may still answer.
    if (Result<> currency =
            check_record_current(record, evidence.sites, evidence.statuses, evidence.confirmations);
        !currency)
      return currency;
  }
  if (is_restart || !plan.completeness) return plan.completeness;
  if (evidence.has_store_majority && !record.is_detached) return {};
  return make_error(ErrorCode::kConflict, "without etcd, site {} cannot prove that it holds every commit",
                    site);
}

// Fails if a site other than `site` may acknowledge commits under `fork` after the promotion.
Result<> check_fork_closed(const ClusterRecord& fork, const std::string& site, const SiteStatuses& statuses,
                           const FailoverOptions& options) {
  if (const auto primary = find_running_primary(fork, statuses); primary && primary != site) {
    return make_error(ErrorCode::kConflict, "site {} is the open primary of a forked history", *primary);
  }
  // A detached primary needs no write lease from the store.
  const std::string& primary = fork.get_next_primary();
  if (!fork.is_detached || statuses.contains(primary) || absl::c_linear_search(options.sites_off, primary) ||
      !absl::c_linear_search(options.possible_primaries, primary)) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "site {} was promoted without etcd, and may still accept writes; switch it off and name it "
      "in --sites-off",
      primary);
}

}  // namespace

Result<> check_lossless_promotion(const PromotionEvidence& evidence, const std::string& site,
                                  PromotionReason reason) {
  if (Result<> redo = check_redo_complete(evidence, site, reason); !redo) return redo;
  if (!evidence.forks.empty()) {
    return make_error(ErrorCode::kConflict, "{}",
                      describe_unresolved_fork(evidence.record, evidence.forks.front()));
  }
  return check_record_current(evidence.record, evidence.sites, evidence.statuses, evidence.confirmations);
}

std::optional<LossStart> find_branch_loss(const PromotionEvidence& evidence, const std::string& site) {
  const SiteStatus* status = find_site_status(evidence.statuses, site);
  if (status == nullptr || status->is_empty() || status->is_foreign_to(evidence.record)) return std::nullopt;
  const bool abandons_epochs = is_deposed(evidence.record, site, evidence.statuses);
  if (!abandons_epochs && evidence.forks.empty() && evidence.record.unreported_losses.empty())
    return std::nullopt;
  ClusterRecord next = evidence.record;
  next.promotion = {
      .target = site, .reason = PromotionReason::kManualFailover, .abandons_epochs = abandons_epochs};
  for (const ClusterRecord& fork : evidence.forks) supersede_fork(next, fork);
  const EpochRecord epoch = begin_epoch(next, evidence.sites, evidence.statuses).history.back();
  if (epoch.complete_scn >= status->get_watermark()) return std::nullopt;
  return LossStart{epoch.complete_scn, epoch.complete_time};
}

std::string select_advised_site(const ClusterRecord& record, const SiteStatuses& statuses) {
  const bool is_barrier_passed = std::ranges::any_of(statuses, [&](const auto& entry) {
    return !entry.second.is_empty() && !entry.second.is_foreign_to(record) &&
           has_passed_barrier(record.configuration, entry.first, entry.second);
  });
  const auto get_rank = [&](const auto& entry) {
    const auto& [site, status] = entry;
    const bool has_copy = !status.is_empty() && !status.is_foreign_to(record);
    const bool is_disk_current = has_copy && check_disk_current(record, site, statuses);
    const bool is_intact_primary =
        site == record.configuration.primary_site && (is_disk_current || status.is_open_primary_of(record));
    const bool has_protected_commits = has_copy && has_passed_barrier(record.configuration, site, status);
    // Until its successor has passed the barrier, no later commit is acknowledged.
    const bool is_replaced_standby = !is_barrier_passed && record.configuration.requires_standby() &&
                                     status.is_verified() && site != record.configuration.synchronous_site &&
                                     is_live_standby(record, site);
    return std::tuple(has_copy, is_intact_primary, status.is_in_epoch_of(record),
                      has_protected_commits && status.is_verified(), is_replaced_standby, is_disk_current,
                      has_protected_commits, has_copy ? status.get_watermark() : Scn{});
  };
  return std::ranges::max_element(statuses, {}, get_rank)->first;
}

tl::unexpected<Error> add_promotion_advice(const PromotionEvidence& evidence, const std::string& site,
                                           const Error& error) {
  return make_error(error.code, "{}; {}", error.message,
                    describe_forced_promotion(evidence.record, site, evidence.sites, evidence.statuses,
                                              evidence.has_store_majority));
}

Result<ClusterRecord> plan_manual_failover(const PromotionEvidence& evidence, const std::string& site,
                                           const FailoverOptions& options) {
  Result<ClusterRecord> next = plan_failover(evidence.record, evidence.sites, site, evidence.statuses,
                                             options, evidence.has_store_majority);
  if (!next) return next;
  for (const ClusterRecord& fork : evidence.forks) {
    if (const Result<> closure = check_fork_closed(fork, site, evidence.statuses, options); !closure)
      return tl::unexpected(closure.error());
  }
  const Result<> verdict = check_lossless_promotion(evidence, site, PromotionReason::kManualFailover);
  if (!verdict && verdict.error().code == ErrorCode::kUnavailable) return tl::unexpected(verdict.error());
  if (!verdict && !options.accepts_data_loss) return add_promotion_advice(evidence, site, verdict.error());
  // supersede_fork reports the loss of a fork only on a promotion that is not lossless.
  next->promotion->is_lossless = verdict.has_value();
  for (const ClusterRecord& fork : evidence.forks) supersede_fork(*next, fork);
  return next;
}

}  // namespace redoguard
