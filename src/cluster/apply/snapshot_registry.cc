#include "cluster/apply/snapshot_registry.h"

namespace redoguard {

void SnapshotRegistry::set_snapshots(InstanceId instance, PeerId peer, const std::vector<Scn>& scns,
                                     std::optional<Scn> new_scn, TimePoint now) {
  Registration& registration = registrations_[instance];
  const Registration previous = std::exchange(registration, {peer, {}, now + kRegistrationLifetime});
  const auto add_snapshot = [&](Scn scn, TimePoint listing_time) {
    const auto entry = previous.listing_times.find(scn);
    registration.listing_times.try_emplace(
        scn, entry != previous.listing_times.end() ? entry->second : listing_time);
  };
  for (const Scn scn : scns) add_snapshot(scn, now);
  if (new_scn) add_snapshot(*new_scn, now + kListingDelay);
}

void SnapshotRegistry::set_command_snapshot(PeerId peer, std::optional<Scn> scn, TimePoint now) {
  command_snapshots_.erase(peer);
  if (scn) command_snapshots_[peer] = {*scn, now};
}

void SnapshotRegistry::record_disconnection(std::optional<PeerId> peer) {
  absl::erase_if(command_snapshots_, [&](const auto& entry) { return !peer || entry.first == peer; });
  for (auto& [instance, registration] : registrations_) {
    if (!peer || registration.peer == peer) registration.peer.reset();
  }
}

void SnapshotRegistry::start_grace_period(TimePoint now) {
  for (auto& [instance, registration] : registrations_)
    registration.deadline = std::min(registration.deadline, now + kGracePeriod);
}

void SnapshotRegistry::record_role_end(TimePoint now) {
  start_grace_period(now);
  for (auto& [instance, registration] : registrations_) registration.is_inherited = true;
}

void SnapshotRegistry::inherit_registrations(const std::vector<StoredRegistration>& stored_registrations,
                                             TimePoint now) {
  for (const StoredRegistration& stored : stored_registrations) {
    Registration& registration =
        registrations_.try_emplace(stored.instance, Registration{.is_inherited = true}).first->second;
    if (!registration.is_inherited) continue;
    registration.deadline = now + std::min(stored.lifetime, kRegistrationLifetime);
    registration.probe_deadline = TimePoint::max();
    for (const Scn scn : stored.snapshot_scns) registration.listing_times[scn] = now - kStorageDelay;
  }
}

std::vector<InstanceId> SnapshotRegistry::list_instances_to_probe(bool is_primary) const {
  std::vector<InstanceId> instances;
  for (const auto& [instance, registration] : registrations_) {
    if (!registration.peer && !registration.listing_times.empty() &&
        (is_primary || registration.is_inherited))
      instances.push_back(instance);
  }
  return instances;
}

// A running instance of a primary ends its transactions if it cannot join the site. That of a standby
// continues them when it returns.
void SnapshotRegistry::record_probe(InstanceId instance, ReaderProber::Outcome outcome, bool is_primary,
                                    TimePoint now) {
  const auto entry = registrations_.find(instance);
  if (entry == registrations_.end() || entry->second.peer) return;
  const bool have_transactions_ended = outcome == ReaderProber::Outcome::kConnectionFailed ||
                                       (outcome == ReaderProber::Outcome::kResponded && is_primary);
  TimePoint& deadline = entry->second.probe_deadline;
  deadline = have_transactions_ended ? std::min(deadline, now + kGracePeriod) : TimePoint::max();
}

std::vector<StoredRegistration> SnapshotRegistry::list_long_registrations(TimePoint now) const {
  std::vector<StoredRegistration> long_registrations;
  for (const auto& [instance, registration] : registrations_) {
    StoredRegistration stored{instance, {}, registration.deadline - now};
    for (const auto& [scn, listing_time] : registration.listing_times) {
      if (listing_time + kStorageDelay <= now) stored.snapshot_scns.push_back(scn);
    }
    if (!stored.snapshot_scns.empty()) long_registrations.push_back(std::move(stored));
  }
  return long_registrations;
}

std::vector<Scn> SnapshotRegistry::list_snapshots(TimePoint now) {
  absl::erase_if(registrations_, [now](const auto& entry) {
    return std::min(entry.second.deadline, entry.second.probe_deadline) <= now;
  });
  absl::erase_if(command_snapshots_, [now](const auto& entry) {
    return entry.second.registration_time + kRegistrationLifetime <= now;
  });
  std::vector<Scn> scns;
  for (const auto& [peer, snapshot] : command_snapshots_) scns.push_back(snapshot.scn);
  for (const auto& [instance, registration] : registrations_) {
    for (const auto& [scn, listing_time] : registration.listing_times) {
      if (listing_time <= now) scns.push_back(scn);
    }
  }
  std::ranges::sort(scns);
  scns.erase(std::unique(scns.begin(), scns.end()), scns.end());
  return scns;
}

}  // namespace redoguard
