#include "cluster/control/export_rules.h"

#include "cluster/control/early_shipping_rules.h"
#include "cluster/control/epoch_history.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {
namespace {

// A rewind adopts the epoch once its pages are copied, but keeps the site's redo, of which a later epoch can
// drop more.
bool must_repeat_rewind(const std::optional<CopyProgress>& rewind, const EpochCut& limit) {
  return rewind && (!rewind->are_pages_copied || rewind->checkpoint.page_scn_limit > get_kept_scn(limit));
}

}  // namespace

std::optional<ExportPlan> plan_export(const ClusterRecord& record, const std::string& site,
                                      const SiteStatus& status, ErasureScope scope,
                                      const PrimaryComparison& comparison) {
  const SiteControlState& control = status.control;
  if (control.epoch_ids.empty() || (control.copy && !control.copy->is_rewind)) return std::nullopt;
  const SiteStatus* primary = comparison.primary;
  if (scope == ErasureScope::kDatabase &&
      (comparison.has_lost_commit || status.has_page_that_primary_lost() ||
       (primary != nullptr && may_hold_lost_commit(status, *primary))))
    return ExportPlan{};
  if (status.is_in_epoch_of(record)) {
    if (scope != ErasureScope::kDatabase || control.copy || primary == nullptr ||
        is_redo_on_primary(record, site, status, *primary))
      return std::nullopt;
    return ExportPlan{
        EpochCut{record.configuration.epoch, primary->get_tails(), primary->get_durable_vector()}};
  }
  const bool is_recorded = control.exported_epoch_id == record.get_epoch_id();
  const Result<FollowPlan> plan = plan_following(record, site, status);
  if (!plan) return ExportPlan{std::nullopt, is_recorded};
  if (!plan->needs_export && !plan->needs_rewind && !must_repeat_rewind(control.copy, plan->limit))
    return std::nullopt;
  return ExportPlan{plan->limit, is_recorded};
}

bool is_export_pending(const ClusterRecord& record, const std::string& site, const SiteStatus& status,
                       ErasureScope scope) {
  const std::optional<ExportPlan> plan = plan_export(record, site, status, scope);
  return plan && !plan->is_recorded;
}

bool is_automatic_export_due(const ClusterRecord& record, const std::string& site, const SiteStatus& status) {
  return can_rejoin_automatically(record, site, status) && is_export_pending(record, site, status);
}

bool may_hold_lost_commit(const SiteStatus& status, const SiteStatus& primary) {
  const uint64_t pages_id = primary.storage.unchecked_pages_id;
  return pages_id != 0 && pages_id != status.storage.unchecked_pages_id;
}

bool is_redo_on_primary(const ClusterRecord& record, const std::string& site, const SiteStatus& status,
                        const SiteStatus& primary) {
  return may_hold_unflushed_frames(record, site, status, primary) ||
         (status.is_in_epoch_of(record) &&
          status.get_durable_vector().is_covered_by(primary.get_durable_vector()));
}

}  // namespace redoguard
