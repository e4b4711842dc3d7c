#pragma once

// Combines plan_recovery with the evidence that the record is current. `status`, the dry run, manual and
// automatic failovers and the restart all get their answer here.

#include "cluster/control/role_rules.h"

namespace redoguard {

struct PromotionEvidence {
  const ClusterRecord& record;
  const std::vector<SiteTopology>& sites;
  const SiteStatuses& statuses;
  const std::vector<ClusterRecord>& forks;  // The known records that `record` does not include.
  RecordConfirmations confirmations;
  bool has_store_majority = false;
};

// Succeeds only if promoting `site` for `reason` is known to keep every acknowledged commit. Fails with
// kUnavailable while outstanding confirmations can change the result.
[[nodiscard]] Result<> check_lossless_promotion(const PromotionEvidence& evidence, const std::string& site,
                                                PromotionReason reason);
// Where the loss of a forced promotion of `site` would start, if it would drop a branch of the history that
// its watermark does not cover.
[[nodiscard]] std::optional<LossStart> find_branch_loss(const PromotionEvidence& evidence,
                                                        const std::string& site);
// The site whose forced promotion loses no commit if `record` is current, or else loses least. Only the disks
// decide, because the operator can start the instances of a site. `statuses` must not be empty.
[[nodiscard]] std::string select_advised_site(const ClusterRecord& record, const SiteStatuses& statuses);
// Adds the command that opens `site` without the evidence that `error` names.
[[nodiscard]] tl::unexpected<Error> add_promotion_advice(const PromotionEvidence& evidence,
                                                         const std::string& site, const Error& error);
// The result of plan_failover with the verdict of check_lossless_promotion, and with the forks superseded.
[[nodiscard]] Result<ClusterRecord> plan_manual_failover(const PromotionEvidence& evidence,
                                                         const std::string& site,
                                                         const FailoverOptions& options);

}  // namespace redoguard
