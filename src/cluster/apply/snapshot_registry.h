#pragma once

#include "common/runtime/rpc.h"

namespace redoguard {

// The snapshots that the site's readers have registered. Those of a closed connection stay for a grace
// period, because a promotion closes all subscriptions and must not end the reads.
class SnapshotRegistry {
 public:
  static constexpr Duration kGracePeriod = 10s;
  // Above SnapshotSettings::max_snapshot_age, so only the registration of a frozen reader expires.
  static constexpr Duration kRegistrationLifetime = 4h + 1min;

  void set_snapshots(PeerId peer, std::vector<Scn> scns, TimePoint now) {
    registrations_[peer] = {std::move(scns), now + kRegistrationLifetime};
  }

  void handle_close(PeerId peer, TimePoint now) {
    if (const auto entry = registrations_.find(peer); entry != registrations_.end())
      entry->second.deadline = std::min(entry->second.deadline, now + kGracePeriod);
  }
  void handle_close_of_all(TimePoint now) {
    for (const auto& [peer, registration] : registrations_) handle_close(peer, now);
  }

  // Ascending and distinct.
  [[nodiscard]] std::vector<Scn> list_snapshots(TimePoint now) {
    absl::erase_if(registrations_, [now](const auto& entry) { return entry.second.deadline <= now; });
    std::vector<Scn> scns;
    for (const auto& [peer, registration] : registrations_)
      scns.insert(scns.end(), registration.scns.begin(), registration.scns.end());
    std::ranges::sort(scns);
    scns.erase(std::unique(scns.begin(), scns.end()), scns.end());
    return scns;
  }

 private:
  struct Registration {
    std::vector<Scn> scns;
    TimePoint deadline;
  };

  absl::btree_map<PeerId, Registration> registrations_;
};

}  // namespace redoguard
