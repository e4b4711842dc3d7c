#include "commands/dev/cluster_layout.h"

#include <absl/strings/str_join.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <regex>
#include <utility>

#include "common/base/bytes.h"
#include "common/base/serialization.h"
#include "platform/config/units.h"

namespace redoguard {
namespace {

// The last byte of a site's proxy addresses; an instance uses its identifier.
constexpr uint32_t kSiteSourceNumber = 100;
constexpr uint32_t kPeerTargetNumber = 200;

std::vector<std::string> list_sites(const ClusterLayout& layout) {
  std::vector<std::string> names{"a", "b", "c"};
  if (layout.has_site_d) names.emplace_back("d");
  return names;
}

bool is_in_city(const std::string& location) { return location == "a" || location == "b" || location == "d"; }

// Sites and witnesses.
std::vector<std::string> list_locations(const ClusterLayout& layout) {
  std::vector<std::string> names = list_sites(layout);
  for (uint32_t number = 1; number <= layout.witness_count + (layout.has_site_d ? 1 : 0); ++number)
    names.push_back(fmt::format("w{}", number));
  return names;
}

// The proxy listens on the target's own port at a loopback address that identifies the source.
std::string format_proxy_host(size_t location_index, uint32_t number) {
  return fmt::format("127.77.{}.{}", location_index + 1, number);
}

uint32_t get_instance_count(const ClusterLayout& layout, size_t site_index) {
  return is_in_city(list_sites(layout)[site_index]) ? layout.instance_count : 1;
}

std::string format_settings(const ClusterLayout& layout, const MachineSize& machine) {
  const uint64_t cache_size = std::clamp(machine.memory_size / 16, 64 * kMebibyte, 4 * kGibibyte);
  std::map<std::string, std::string> settings = {
      {"initial_primary", "a"},
      {"initial_synchronous_standby", "b"},
      {"cache_size", format_exact_size(round_up(cache_size, 64 * kMebibyte))},
      {"redo_retention", "8GiB"},
      {"session_threads",
       std::to_string(std::clamp(machine.core_count / (layout.shares_all_cores ? 10 : 16), 1U, 8U))},
      {"apply_threads", std::to_string(std::clamp(machine.core_count / 8, 1U, 8U))},
      {"client_tls", "false"}};
  for (const auto& [key, value] : layout.settings) settings[key] = value;
  std::string text;
  for (const auto& [key, value] : settings) {
    const char* quote = std::regex_match(value, std::regex(R"(true|false|-?[0-9]+|".*"|\[.*\])")) ? "" : "\"";
    text += fmt::format("{} = {}{}{}\n", key, quote, value, quote);
  }
  return text;
}

std::string format_dedicated_cores(const CorePlan& plan, const std::string& process) {
  const DedicatedCores cores = plan.get_dedicated_cores(process);
  if (cores.empty()) return {};
  return fmt::format(", dedicated_cores = {{ {} }}", absl::StrJoin(cores, ", ", absl::PairFormatter(" = ")));
}

std::string format_routes(const ClusterLayout& layout) {
  const std::vector<std::string> locations = list_locations(layout);
  std::string text = "routes = [\n";
  const auto append_route = [&](const std::string& from, const std::string& to, const std::string& host) {
    text += fmt::format("  {{ from = \"{}\", to = \"{}\", host = \"{}\" }},\n", from, to, host);
  };
  for (size_t index = 0; index < list_sites(layout).size(); ++index) {
    for (const std::string& target : locations) {
      const bool is_local = target == locations[index];
      if (!is_local) append_route(locations[index], target, format_proxy_host(index, kSiteSourceNumber));
      if (is_local && !layout.proxies_local_links) continue;
      for (uint32_t instance = 1; instance <= get_instance_count(layout, index); ++instance) {
        append_route(fmt::format("{}.{}", locations[index], instance), target,
                     format_proxy_host(index, instance));
      }
    }
  }
  return text + "]\n";
}

}  // namespace

void ClusterLayout::change_setting(const std::string& key, const std::string& value) {
  std::erase_if(settings, [&](const auto& setting) { return setting[0] == key; });
  settings.push_back({key, value});
  std::ranges::sort(settings);
}

Result<ClusterLayout> decode_cluster_layout(const std::string& encoded) {
  Result<ClusterLayout> layout = decode_value<ClusterLayout>(encoded);
  return layout ? layout : decode_value<ClusterLayout>(encoded + encode_value(false));
}

MachineSize measure_machine() {
  MachineSize machine{static_cast<uint32_t>(list_allowed_cores().size()),
                      static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE))};
  if (uint64_t quota = 0, period = 0;
      std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period && period != 0) {
    machine.core_count = std::clamp<uint64_t>(quota / period, 1, machine.core_count);
  }
  if (uint64_t limit = 0; std::ifstream("/sys/fs/cgroup/memory.max") >> limit) {
    machine.memory_size = std::min(machine.memory_size, limit);
  }
  return machine;
}

Result<std::string> format_config_file(const ClusterLayout& layout, const MachineSize& machine,
                                       const CorePlan& core_plan) {
  std::string text =
      "# Written by `redoguard dev up`.\n" + format_settings(layout, machine) + format_routes(layout);
  uint32_t next_port = layout.base_port;
  const auto allocate_ports = [&](uint32_t count) { return std::exchange(next_port, next_port + count); };
  const std::vector<std::string> locations = list_locations(layout);
  for (size_t index = 0; index < locations.size(); ++index) {
    const std::string& name = locations[index];
    if (index < list_sites(layout).size()) {
      text += fmt::format("\n[sites.{}]\ninstances = [\n", name);
      const uint32_t count = get_instance_count(layout, index);
      const uint32_t first_port = allocate_ports(3 * count);
      for (uint32_t port = first_port; port < first_port + count; ++port) {
        text +=
            fmt::format("  {{ host = \"127.0.0.1\", postgres_port = {}, http_port = {}, port = {}{} }},\n",
                        port, port + count, port + 2 * count,
                        format_dedicated_cores(core_plan, fmt::format("{}.{}", name, port - first_port + 1)));
      }
      text += fmt::format(
          "]\nstorage = {{ host = \"127.0.0.1\", port = {}, data_directory = \"{}.storage\"{} }}\n",
          allocate_ports(1), name, format_dedicated_cores(core_plan, name + ".storage"));
    }
    text += index < list_sites(layout).size() ? fmt::format("\n[sites.{}.etcd]\n", name)
                                              : fmt::format("\n[witnesses.{}]\n", name);
    const uint32_t port = allocate_ports(2);
    text += fmt::format(
        "host = \"127.0.0.1\"\npeer_host = \"{}\"\nclient_port = {}\npeer_port = {}\ndata_directory = "
        "\"{}.etcd\"\n",
        format_proxy_host(index, kPeerTargetNumber), port, port + 1, name);
  }
  if (next_port > 65536) {
    return make_error(ErrorCode::kInvalidArgument, "--base-port {} is too high: the cluster needs {} ports",
                      layout.base_port, next_port - layout.base_port);
  }
  return text;
}

LinkTable make_link_table(const ClusterLayout& layout) {
  LinkTable table{.version = 1};
  const std::vector<std::string> locations = list_locations(layout);
  for (size_t from = 0; from < locations.size(); ++from) {
    for (size_t to = 0; to < locations.size(); ++to) {
      if (from == to) continue;
      const Duration round_trip = is_in_city(locations[from]) && is_in_city(locations[to])
                                      ? layout.synchronous_round_trip
                                      : layout.asynchronous_round_trip;
      table.defaults.push_back({locations[from], locations[to], true, {.delay = round_trip / 2}});
    }
  }
  return table;
}

}  // namespace redoguard
