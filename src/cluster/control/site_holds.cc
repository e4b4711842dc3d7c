#include "cluster/control/site_holds.h"

#include "cluster/control/role_rules.h"

namespace redoguard {
namespace {

// Up to this lag, the retention limit does not apply to what a site has yet to receive. It exceeds the lag at
// which `status` reports readiness by more than a takeover.
constexpr Duration kMaxTransitLag = 5s;

// A stream that `starts` omits is needed entirely.
void extend_hold(RetentionHold& hold, StreamIndex stream_count, std::vector<StreamPosition> starts, Scn scn) {
  starts.resize(stream_count);
  hold.offsets.resize(stream_count, RedoOffset{UINT64_MAX});
  for (StreamIndex stream = 0; stream < stream_count; ++stream)
    hold.offsets[stream] = std::min(hold.offsets[stream], starts[stream].offset);
  hold.scn = std::min(hold.scn, scn);
}

}  // namespace

// Any site can become the primary, so each retains what every other one may still need.
std::vector<RetentionHold> compute_site_holds(const ClusterRecord& record, const SiteStatus& status,
                                              const ClusterObserver& observer) {
  const StreamIndex stream_count = record.configuration.stream_count;
  RetentionHold standbys{kStandbyHoldOwner, HoldPriority::kStandby};
  RetentionHold seeds{kSeedHoldOwner, HoldPriority::kSeed};
  RetentionHold shipping{kShippingHoldOwner, HoldPriority::kShipping};
  for (const auto& [site, peer] : observer.get_peers()) {
    // A site of unknown state or of an earlier epoch may need everything.
    const bool is_known = peer.last_status && peer.last_status->is_in_epoch_of(record);
    const Checkpoint checkpoint = is_known ? peer.last_status->get_recovery_checkpoint() : Checkpoint{};
    // Such a site may never apply the statement that frees space, and its seed would copy the freed data.
    const bool is_stalled_by_full_disk =
        is_known && peer.is_reachable && site != record.configuration.synchronous_site &&
        peer.last_status->get_role() == SiteRole::kStandby && peer.last_status->storage.view.is_disk_full &&
        get_transport_lag(status, *peer.last_status) > kMaxTransitLag;
    extend_hold(standbys, stream_count, checkpoint.starts,
                is_stalled_by_full_disk ? kMaxScn : checkpoint.scn);
    if (!peer.is_reachable || !peer.last_status) continue;
    const SiteStatus& peer_status = *peer.last_status;
    // A deletion would restart the seed, also after a third site has lost its redo.
    if (is_known && peer_status.control.copy)
      extend_hold(seeds, stream_count, checkpoint.starts, checkpoint.scn);
    // A site that keeps up may be the only possible synchronous standby after a failover.
    if (!peer_status.is_empty() && !peer_status.is_foreign_to(record) && !has_redo_gap(status, peer_status) &&
        get_transport_lag(status, peer_status) <= kMaxTransitLag)
      extend_hold(shipping, stream_count, peer_status.get_tails(), kMaxScn);
  }
  return {shipping, seeds, standbys};
}

}  // namespace redoguard
