#pragma once

#include "common/runtime/rpc.h"

namespace redoguard {

// The snapshots that the site's readers have registered.
class SnapshotRegistry {
 public:
  // A promotion closes all subscriptions and must not end the reads.
  static constexpr Duration kGracePeriod = 10s;
  // Above SnapshotSettings::max_snapshot_age, so only the registration of a frozen or absent reader expires.
  static constexpr Duration kRegistrationLifetime = 4h + 1min;
  // A new snapshot is listed after this time, so that short reads cost the workers nothing.
  // ApplierSettings::min_history_age covers it.
  static constexpr Duration kListingDelay = 100ms;

  enum class Scope : uint8_t { kAll, kDisconnected };

  // Replaces the snapshots of `instance` by `scns` and `new_scn`.
  void set_snapshots(InstanceId instance, PeerId peer, const std::vector<Scn>& scns,
                     std::optional<Scn> new_scn, TimePoint now);
  void record_disconnection(PeerId peer);
  // Limits the lifetime of the registrations in `scope` to kGracePeriod.
  void start_grace_period(Scope scope, TimePoint now);
  // Ascending and distinct.
  [[nodiscard]] std::vector<Scn> list_snapshots(TimePoint now);

 private:
  struct Registration {
    PeerId peer{};
    absl::btree_map<Scn, TimePoint> listing_times;
    TimePoint deadline;
    bool is_disconnected = false;
  };

  absl::btree_map<InstanceId, Registration> registrations_;
};

}  // namespace redoguard
