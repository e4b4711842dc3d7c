#pragma once

#include "cluster/apply/reader_prober.h"
#include "common/protocol/version_messages.h"

namespace redoguard {

// The snapshots that the site's readers have registered.
class SnapshotRegistry {
 public:
  // A promotion closes all subscriptions and must not end the reads.
  static constexpr Duration kGracePeriod = 10s;
  static_assert(kGracePeriod > ReaderProber::kInterval + ReaderProber::kTimeout);
  // Above SnapshotSettings::max_snapshot_age, so only the registration of a frozen or absent reader expires.
  static constexpr Duration kRegistrationLifetime = 4h + 1min;
  // A new snapshot is listed after this time, so that short reads cost the workers nothing.
  // ApplierSettings::min_history_age covers it.
  static constexpr Duration kListingDelay = 100ms;
  // A snapshot is stored for a successor once it has been listed for this time.
  static constexpr Duration kStorageDelay = 1s;

  // Replaces the snapshots of `instance` by `scns` and `new_scn`.
  void set_snapshots(InstanceId instance, PeerId peer, const std::vector<Scn>& scns,
                     std::optional<Scn> new_scn, TimePoint now);
  // Replaces the snapshot of the command on the connection `peer`. A disconnection ends it.
  void set_command_snapshot(PeerId peer, std::optional<Scn> scn, TimePoint now);
  // Of `peer`, or of all readers.
  void record_disconnection(std::optional<PeerId> peer);
  // Limits the lifetime of all registrations to kGracePeriod.
  void start_grace_period(TimePoint now);
  // Like start_grace_period, but inherit_registrations can extend them, because the applier role has ended.
  void record_role_end(TimePoint now);
  // Adds those of the instances that have not subscribed since the applier role was assigned.
  void inherit_registrations(const std::vector<StoredRegistration>& stored_registrations, TimePoint now);

  // The disconnected instances whose registrations depend on record_probe.
  [[nodiscard]] std::vector<InstanceId> list_instances_to_probe(bool is_primary) const;
  // A registration ends once all probes for kGracePeriod have shown that its transactions have ended.
  void record_probe(InstanceId instance, ReaderProber::Outcome outcome, bool is_primary, TimePoint now);

  // Ascending and distinct.
  [[nodiscard]] std::vector<Scn> list_snapshots(TimePoint now);
  // With the snapshots that have reached kStorageDelay. Ascending by instance.
  [[nodiscard]] std::vector<StoredRegistration> list_long_registrations(TimePoint now) const;

 private:
  struct Registration {
    std::optional<PeerId> peer;  // Empty after a disconnection.
    absl::btree_map<Scn, TimePoint> listing_times;
    TimePoint deadline;
    TimePoint probe_deadline = TimePoint::max();
    bool is_inherited = false;  // The reader has sent it to an earlier applier.
  };

  struct CommandSnapshot {
    Scn scn;
    TimePoint registration_time;
  };

  absl::btree_map<InstanceId, Registration> registrations_;
  absl::btree_map<PeerId, CommandSnapshot> command_snapshots_;
};

}  // namespace redoguard
