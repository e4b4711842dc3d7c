#pragma once

#include <map>

#include "cluster/control/cluster_record.h"
#include "common/protocol/applier_messages.h"

namespace redoguard {

// The status of a site's storage with its control state decoded.
struct SiteStatus {
  StorageStatus storage;
  SiteControlState control;
  Duration round_trip{};              // From the agent that polls the site; 0 if unknown.
  ScnVector reported_primary_vector;  // See GetPrimaryVector. Only the target of a promotion fetches it.

  [[nodiscard]] SiteRole get_role() const { return storage.view.record.role; }
  [[nodiscard]] const ClusterConfiguration& get_configuration() const {
    return storage.view.record.configuration;
  }
  [[nodiscard]] bool is_verified() const { return storage.view.verification.protection_term != 0; }
  // The last protection term whose barrier the site has passed, also before a restart of its storage.
  [[nodiscard]] uint64_t get_verified_term() const {
    return std::max(control.verified_term, storage.view.verification.protection_term);
  }
  // The site has no database, or an incomplete copy.
  [[nodiscard]] bool is_empty() const { return control.epoch_ids.empty() || control.copy; }
  [[nodiscard]] bool is_foreign_to(const ClusterRecord& record) const {
    return !control.epoch_ids.empty() && get_configuration().database_id != record.configuration.database_id;
  }
  [[nodiscard]] bool is_in_epoch_of(const ClusterRecord& record) const {
    return !control.epoch_ids.empty() && control.epoch_ids.back() == record.get_epoch_id();
  }
  [[nodiscard]] bool is_open_primary_of(const ClusterRecord& record) const {
    return get_role() == SiteRole::kPrimary && is_verified() && is_in_epoch_of(record);
  }
  // The applier's failure counts as corruption of the site, also before storage has recorded it.
  void add_apply_failure(const ApplierStatus& applier) {
    if (applier.failure.empty()) return;
    storage.corruptions.add_corruption(
        {applier.has_newer_page ? CorruptionKind::kNewerPage : CorruptionKind::kApplyFailure,
         applier.failure});
  }
  // Where the site needs redo from. During a seed or rewind, `storage.checkpoint` can still be that of the
  // dropped history. `starts` is empty while the copy has not selected them.
  [[nodiscard]] const Checkpoint& get_recovery_checkpoint() const {
    return control.copy ? control.copy->checkpoint : storage.checkpoint;
  }
  [[nodiscard]] bool has_page_that_primary_lost() const;
  [[nodiscard]] std::vector<StreamPosition> get_tails() const;
  [[nodiscard]] ScnVector get_durable_vector() const;
  [[nodiscard]] uint64_t get_retained_redo_size() const;
  // The stream whose tail has the lowest SCN, and among those the oldest time. Requires a database.
  [[nodiscard]] StreamIndex get_limiting_stream() const;
  [[nodiscard]] Scn get_watermark() const { return storage.streams[get_limiting_stream()].tail.scn; }
};

using SiteStatuses = std::map<std::string, SiteStatus>;  // Of the reachable sites, by name.

[[nodiscard]] Result<SiteControlState> decode_control_state(const SiteRecord& record);
[[nodiscard]] Result<SiteStatus> decode_site_status(Result<StorageStatus> storage);
[[nodiscard]] const SiteStatus* find_site_status(const SiteStatuses& statuses, const std::string& site);
[[nodiscard]] std::vector<std::string> list_unreachable_sites(const std::vector<SiteTopology>& sites,
                                                              const SiteStatuses& statuses);

}  // namespace redoguard
