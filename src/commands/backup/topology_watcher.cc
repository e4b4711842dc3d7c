#include "commands/backup/topology_watcher.h"

#include <spdlog/spdlog.h>

namespace redoguard::backup {
namespace {

constexpr Duration kConfigLoadInterval = 2s;

std::vector<std::string> list_addresses(const Config& config) {
  std::vector<std::string> addresses;
  for (const SiteConfig& site : config.sites) {
    addresses.push_back(site.name);
    addresses.push_back(format_endpoint({site.storage.host, site.storage.port}));
    for (const InstanceConfig& instance : site.instances)
      addresses.push_back(format_endpoint({instance.host, instance.port}));
  }
  for (const EtcdMemberConfig& member : config.etcd_members)
    addresses.push_back(config.get_etcd_client_url(member));
  return addresses;
}

}  // namespace

TopologyWatcher::TopologyWatcher(const Config& config)
    : file_(config.file), addresses_(list_addresses(config)) {}

std::optional<Config> TopologyWatcher::load_changed_config() {
  if (Clock::now() < next_load_time_) return std::nullopt;
  next_load_time_ = Clock::now() + kConfigLoadInterval;
  Result<Config> config = load_config(file_);
  if (!config) {
    if (std::exchange(failure_, config.error().message) != config.error().message)
      spdlog::warn("keeping the previous addresses of the sites: {}", failure_);
    return std::nullopt;
  }
  failure_.clear();
  if (list_addresses(*config) == addresses_) return std::nullopt;
  return std::move(*config);
}

}  // namespace redoguard::backup
