#pragma once

#include <absl/container/flat_hash_map.h>

#include "testing/simulation/simulated_cluster.h"

namespace redoguard {

// Checks, from the writes of the disks alone, that no answer reveals a record before two sites have stored
// it. Records from before the end of a protection term without a synchronous standby are exempt.
class ProtectionChecker {
 public:
  ProtectionChecker(Environment& environment, SimulatedCluster& cluster);

  // Throws Violation if `scn` is that of a record which fewer than two sites have stored.
  void check_revealed_scn(const Host& host, Scn scn) const;
  void disable_check() { is_enabled_ = false; }

 private:
  struct UnprotectedFrame {
    std::vector<Scn> record_scns;
    std::set<std::string> sites;  // That have stored it.
  };

  void observe_message(const Host& source, const Host& destination, const Message& message);
  void observe_disk_write(const std::string& site, ByteSpan data);

  std::map<std::string, ClusterConfiguration> configurations_;  // By site.
  std::set<std::string> exempt_primary_sites_;
  absl::flat_hash_map<std::string, UnprotectedFrame> frames_;  // By the bytes of the header.
  std::set<Scn> unprotected_scns_;
  bool is_enabled_ = true;
};

}  // namespace redoguard
