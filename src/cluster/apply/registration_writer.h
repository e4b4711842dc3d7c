#pragma once

#include "cluster/apply/snapshot_registry.h"

namespace redoguard {

// Keeps a copy of the registrations of long snapshots in storage. A successor of the applier could not learn
// them from a paused instance.
class RegistrationWriter {
 public:
  // Storage holds `stored_registrations` at the start.
  RegistrationWriter(EventLoop& loop, const std::string& site, FencingToken token, Duration timeout,
                     const SnapshotRegistry& registry, std::vector<StoredRegistration> stored_registrations);

 private:
  void write_if_changed();

  EventLoop& loop_;
  const FencingToken token_;
  const Duration timeout_;
  const SnapshotRegistry& registry_;
  std::optional<std::vector<StoredRegistration>> stored_registrations_;  // Unknown after a failed request.
  RpcClient storage_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace redoguard
