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

void SnapshotRegistry::record_disconnection(PeerId peer) {
  for (auto& [instance, registration] : registrations_)
    registration.is_disconnected |= registration.peer == peer;
}

void SnapshotRegistry::start_grace_period(Scope scope, TimePoint now) {
  for (auto& [instance, registration] : registrations_) {
    if (scope == Scope::kAll || registration.is_disconnected)
      registration.deadline = std::min(registration.deadline, now + kGracePeriod);
  }
}

std::vector<Scn> SnapshotRegistry::list_snapshots(TimePoint now) {
  absl::erase_if(registrations_, [now](const auto& entry) { return entry.second.deadline <= now; });
  std::vector<Scn> scns;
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
