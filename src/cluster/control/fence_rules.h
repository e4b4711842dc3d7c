#pragma once

// How a promotion ends the write grants of a live term. The primary and its standby commit without the store,
// so a pending promotion in the store does not stop them.

#include "cluster/control/site_status.h"

namespace redoguard {

enum class FenceMethod : uint8_t {
  kStandby,  // Its storage is closed, and reports when its grants end.
  kPrimary,  // Its storage holds the promotion, so its instances learn of it with their next membership
             // lease.
  // No further membership lease of the term is issued: a site has passed a later barrier, or the operator has
  // stated that the primary's storage is off.
  kEnded,
  kStandbyOff,  // By the operator's statement. Its last grant may have been an extended one.
  kIsolationTimeout,
};

// The role of a site that is in the epoch of `record`. A pending promotion keeps every possible grantor
// closed.
[[nodiscard]] SiteRole get_expected_role(const ClusterRecord& record, const std::string& site);
// `record` has the pending promotion, and `term` is a live term with a standby. The error tells the operator
// what is missing.
[[nodiscard]] Result<FenceMethod> select_fence_method(const ClusterRecord& record, const ProtectionTerm& term,
                                                      const SiteStatuses& statuses);
// Whether every live term with a standby has a method.
[[nodiscard]] Result<> check_fence_possible(const ClusterRecord& record, const SiteStatuses& statuses);

}  // namespace redoguard
