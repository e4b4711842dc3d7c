#include "cluster/control/kept_protection.h"

#include "cluster/control/epoch_history.h"

namespace redoguard {
namespace {

// Per stream, the SCN up to which a site other than `site` has flushed the redo of the epoch of `site`.
ScnVector find_second_copy_vector(const ClusterRecord& record, const std::string& site,
                                  const SiteStatuses& statuses) {
  const SiteStatus& target = statuses.at(site);
  const ClusterConfiguration& own = target.get_configuration();
  // The primary of an epoch has flushed all earlier ones, and data files hold only protected changes.
  const Scn base_scn = own.primary_site == site ? own.get_protected_base_scn() : own.get_epoch_base_scn();
  ScnVector copied =
      ScnVector::make_uniform(std::max(base_scn, target.storage.checkpoint.page_scn_limit), own.stream_count);
  copied.merge_from(target.reported_primary_vector);
  for (const auto& [other, status] : statuses) {
    if (other != site && !status.is_empty() &&
        status.control.epoch_ids.back() == target.control.epoch_ids.back())
      copied.merge_from(status.get_durable_vector());
  }
  // The successor of a deposed site has held what its cut kept.
  if (const EpochCut* cut = record.configuration.find_cut(own.epoch);
      cut != nullptr && find_last_common_epoch(record, target) == own.epoch &&
      record.get_epoch({own.epoch.value + 1}).promotion.target != site) {
    copied.merge_from(cut->kept);
  }
  return copied;
}

}  // namespace

std::optional<Scn> find_kept_protected_scn(const ClusterRecord& record, const SiteStatuses& statuses) {
  const std::string& site = record.promotion->target;
  const SiteStatus& target = statuses.at(site);
  const ClusterConfiguration& own =
      record.promotion->abandons_epochs ? target.get_configuration() : record.configuration;
  // A switchover waits until the old primary has flushed every record.
  if (!own.requires_standby() || record.promotion->reason == PromotionReason::kSwitchover)
    return std::nullopt;
  if (record.is_restart_pending()) {
    const SiteStatus& standby = statuses.at(own.synchronous_site);
    return std::max(own.get_protected_base_scn(),
                    standby.is_in_epoch_of(record) ? standby.get_watermark() : Scn{});
  }
  // An asynchronous standby gets only flushed frames.
  if (site != own.primary_site && site != own.synchronous_site) return std::nullopt;

  const ScnVector copied = find_second_copy_vector(record, site, statuses);
  const ScnVector durable = target.get_durable_vector();
  std::optional<Scn> protected_scn;
  for (StreamIndex stream = 0; stream < own.stream_count; ++stream) {
    if (copied[stream] < durable[stream])
      protected_scn = std::min(protected_scn.value_or(kMaxScn), copied[stream]);
  }
  return protected_scn;
}

}  // namespace redoguard
