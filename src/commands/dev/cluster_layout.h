#pragma once

#include <array>
#include <string>

#include "commands/dev/core_plan.h"
#include "commands/dev/link_table.h"
#include "common/base/result.h"
#include "common/base/time.h"

namespace redoguard {

// The options of `dev up`.
struct ClusterLayout {
  uint16_t base_port = 15400;
  uint32_t instance_count = 4;  // Of each site in the city; site c has one instance.
  uint32_t witness_count = 0;
  Duration synchronous_round_trip = 2ms;
  Duration asynchronous_round_trip = 30ms;
  bool proxies_local_links = false;
  bool shares_all_cores = false;
  std::vector<std::array<std::string, 2>> settings;  // Top-level keys of the configuration file, with values.
  // A third site in the city, and one more witness for an odd count of etcd members.
  bool has_site_d = false;

  void change_setting(const std::string& key, const std::string& value);
};

struct MachineSize {
  uint32_t core_count = 0;
  uint64_t memory_size = 0;
};

// Also accepts the encoding of releases up to 0.6, which lacks `has_site_d`.
[[nodiscard]] Result<ClusterLayout> decode_cluster_layout(const std::string& encoded);
// Respects the CPU affinity and the limits of the control group.
[[nodiscard]] MachineSize measure_machine();
[[nodiscard]] Result<std::string> format_config_file(const ClusterLayout& layout, const MachineSize& machine,
                                                     const CorePlan& core_plan = {});
[[nodiscard]] LinkTable make_link_table(const ClusterLayout& layout);

}  // namespace redoguard
