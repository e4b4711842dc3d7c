#include "cluster/storage/integrity/repair_sources.h"

#include "common/redo/frame.h"

namespace redoguard::storage {

std::vector<std::string> list_repair_sources(const StorageSettings& settings, const SiteRecord& record) {
  std::vector<std::string> sites = settings.sites;
  std::erase(sites, settings.site);
  std::ranges::stable_partition(sites, [&](const std::string& site) {
    return site == record.configuration.primary_site || site == record.configuration.synchronous_site;
  });
  return sites;
}

// Forked histories can have equal epoch numbers, but not equal start SCNs and cuts.
bool has_same_history(const SiteRecord& first, const SiteRecord& second) {
  const auto get_identity = [](const ClusterConfiguration& configuration) {
    return std::tuple(
        configuration.database_id, configuration.epoch, configuration.primary_site,
        configuration.get_start_scn(),
        configuration.cuts.empty() ? std::vector<StreamPosition>() : configuration.cuts.back().ends);
  };
  return first.role != SiteRole::kEmpty && second.role != SiteRole::kEmpty &&
         get_identity(first.configuration) == get_identity(second.configuration);
}

}  // namespace redoguard::storage
