#include "commands/changes/protection_boundary.h"

#include <thread>

#include "cluster/control/epoch_history.h"
#include "cluster/control/record_order.h"

namespace redoguard {
namespace {

constexpr Duration kProtectionTimeout = 1s;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kApplierTimeout = 2s;

// A site writes only protected changes to its data files.
ScnVector get_stored_protected_vector(const SiteStatus& status) {
  const ClusterConfiguration& configuration = status.get_configuration();
  const Scn scn = std::max(status.storage.checkpoint.page_scn_limit, configuration.get_protected_base_scn());
  return ScnVector::make_uniform(scn, configuration.stream_count);
}

// What is durable on every site that the protection term of `record` requires.
ScnVector find_term_protected_vector(const ClusterRecord& record, const SiteStatuses& statuses) {
  const ClusterConfiguration& configuration = record.configuration;
  const SiteStatus* primary = find_site_status(statuses, configuration.primary_site);
  if (primary == nullptr || primary->is_empty() || !primary->is_in_epoch_of(record)) return {};
  ScnVector vector = primary->get_durable_vector();
  if (!configuration.requires_standby()) return vector;
  const SiteStatus* standby = find_site_status(statuses, configuration.synchronous_site);
  // Before its barrier, the standby of the previous term can be the target of a lossless failover.
  if (standby == nullptr || standby->is_empty() || !standby->is_in_epoch_of(record) ||
      std::max(standby->control.verified_term, standby->storage.view.verification.protection_term) !=
          configuration.protection_term)
    return {};
  const ScnVector standby_vector = standby->get_durable_vector();
  for (StreamIndex stream = 0; stream < kMaxStreamCount; ++stream)
    vector[stream] = std::min(vector[stream], standby_vector[stream]);
  return vector;
}

// Whether no record of `status` has the state kUnprotected.
bool is_complete(const ProtectionBoundary& boundary, const SiteStatus& status) {
  ScnVector vector = status.get_durable_vector();
  for (StreamIndex stream = 0; boundary.limit && stream < kMaxStreamCount; ++stream)
    vector[stream] = std::min(vector[stream], boundary.limit->kept[stream]);
  return vector.is_covered_by(boundary.protected_vector);
}

// The applier remembers what was protected before other sites became unreachable.
ScnVector fetch_applier_protected_vector(BlockingClient& client, const std::string& site,
                                         const SiteStatus& status) {
  const Assignment& assignment = status.storage.view.applier;
  if (assignment.instance == InstanceId{}) return {};
  const Result<ApplierStatus> applier = client.send_request({site, assignment.instance, Service::kApplier},
                                                            GetApplierStatus{}, kApplierTimeout);
  const ClusterConfiguration& configuration = status.get_configuration();
  if (!applier || applier->progress.applier_token != assignment.token ||
      applier->epoch != configuration.epoch)
    return {};
  return ScnVector::make_uniform(applier->protected_scn, configuration.stream_count);
}

}  // namespace

bool is_outside_cut(const MergedRecord& record, const EpochCut& cut) {
  ByteSpan bytes = record.bytes;
  return record.frame->offset >= cut.ends[record.stream].offset ||
         !cut.is_record_kept(take_record(bytes).header);
}

RecordState ProtectionBoundary::classify_record(const MergedRecord& record,
                                                const StorageStatus& status) const {
  if (is_void_on_site(record, status) || (limit && is_outside_cut(record, *limit))) return RecordState::kVoid;
  ByteSpan bytes = record.bytes;
  return take_record(bytes).header.dependencies.is_covered_by(protected_vector) ? RecordState::kCommitted
                                                                                : RecordState::kUnprotected;
}

ProtectionBoundary compute_protection_boundary(const std::string& site, const SiteStatuses& statuses) {
  const SiteStatus& own = statuses.at(site);
  ProtectionBoundary boundary{get_stored_protected_vector(own)};
  const std::optional<ClusterRecord> record = select_current_record(std::nullopt, statuses);
  if (!record || own.control.epoch_ids.empty()) return boundary;
  if (!own.is_in_epoch_of(*record)) {
    const Result<FollowPlan> plan = plan_following(*record, site, own);
    // Without a common epoch, the SCNs of the current history prove nothing about this site.
    if (!plan) return boundary;
    boundary.limit = plan->limit;
  }
  boundary.protected_vector.merge_from(find_term_protected_vector(*record, statuses));
  for (const auto& [name, status] : statuses) {
    if (!status.is_empty() && status.is_in_epoch_of(*record))
      boundary.protected_vector.merge_from(get_stored_protected_vector(status));
  }
  return boundary;
}

Result<ProtectionBoundary> fetch_protection_boundary(BlockingClient& client, std::vector<SiteTopology> sites,
                                                     const std::string& site, const StorageStatus& status) {
  const Result<SiteStatus> own = decode_site_status(status);
  if (!own) return tl::unexpected(own.error());
  SiteStatuses statuses{{site, *own}};
  std::erase_if(sites, [&](const SiteTopology& other) { return other.name == site; });
  for (const TimePoint deadline = TimePoint::clock::now() + kProtectionTimeout;;
       std::this_thread::sleep_for(kPollInterval)) {
    const bool is_last_round = TimePoint::clock::now() >= deadline;
    for (const auto& [name, storage] : fetch_storage_statuses(client, sites)) {
      if (Result<SiteStatus> other = decode_site_status(storage)) statuses[name] = std::move(*other);
    }
    std::erase_if(sites, [&](const SiteTopology& other) { return !statuses.contains(other.name); });
    ProtectionBoundary boundary = compute_protection_boundary(site, statuses);
    if (is_complete(boundary, *own)) return boundary;
    if (!is_last_round) continue;
    boundary.protected_vector.merge_from(fetch_applier_protected_vector(client, site, *own));
    return boundary;
  }
}

}  // namespace redoguard
