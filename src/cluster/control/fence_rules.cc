#include "cluster/control/fence_rules.h"

#include <absl/algorithm/container.h>

#include "cluster/control/protection_terms.h"
#include "common/base/mutation.h"

namespace redoguard {

SiteRole get_expected_role(const ClusterRecord& record, const std::string& site) {
  if (record.is_restart_pending() ||
      (record.promotion && (record.promotion->target == site || is_live_standby(record, site)))) {
    return SiteRole::kClosed;
  }
  return record.configuration.primary_site == site ? SiteRole::kPrimary : SiteRole::kStandby;
}

Result<FenceMethod> select_fence_method(const ClusterRecord& record, const ProtectionTerm& term,
                                        const SiteStatuses& statuses) {
  const std::string standby = term.get_standby();
  const std::string& primary = record.configuration.primary_site;
  if (standby == record.promotion->target) return FenceMethod::kStandby;
  const auto has_passed_later_barrier = [&](const auto& entry) {
    const SiteStatus& status = entry.second;
    return status.is_in_epoch_of(record) && status.get_verified_term() > term.id &&
           is_term_of_current_epoch(record.configuration, status.get_verified_term());
  };
  const auto is_off = [&](const std::string& site) {
    return absl::c_linear_search(record.promotion->sites_off, site) ||
           absl::c_linear_search(record.storage_off_sites, site);
  };
  // A promotion without the store needs the statement that the primary is off, unless that is the target.
  if (record.is_detached || is_off(primary) || std::ranges::any_of(statuses, has_passed_later_barrier) ||
      is_mutation_enabled(Mutation::kForceWithoutFence)) {
    return FenceMethod::kEnded;
  }
  if (is_off(standby)) return FenceMethod::kStandbyOff;
  // A site of another database cannot store the promotion.
  if (statuses.contains(standby) && !statuses.at(standby).is_foreign_to(record)) return FenceMethod::kStandby;
  if (statuses.contains(primary)) return FenceMethod::kPrimary;
  if (term.isolation_timeout != Duration::zero()) return FenceMethod::kIsolationTimeout;
  return make_error(
      ErrorCode::kConflict,
      "site {} reaches neither site {} nor site {}, which may still accept writes without etcd; switch one "
      "of "
      "them off and name it in --sites-off, or stop its storage service and name it in --storage-off",
      record.promotion->target, primary, standby);
}

Result<> check_fence_possible(const ClusterRecord& record, const SiteStatuses& statuses) {
  for (const ProtectionTerm& term : list_live_terms(record)) {
    if (term.get_standby().empty()) continue;
    if (const Result<FenceMethod> method = select_fence_method(record, term, statuses); !method)
      return tl::unexpected(method.error());
  }
  return {};
}

}  // namespace redoguard
