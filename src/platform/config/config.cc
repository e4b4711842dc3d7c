#include "platform/config/config.h"

#include <absl/strings/str_join.h>

namespace redoguard {
namespace {

template <typename T>
Result<const T*> find_by_name(const std::vector<T>& entries, std::string_view name, std::string_view kind,
                              const std::filesystem::path& file) {
  std::vector<std::string> names;
  for (const T& entry : entries) {
    if (entry.name == name) return &entry;
    names.push_back(entry.name);
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown {} \"{}\": {} defines {}", kind, name,
                    file.string(), absl::StrJoin(names, ", "));
}

std::string apply_routes(const std::vector<RouteConfig>& routes, const ProcessName& source,
                         const std::string& target_site, std::string host) {
  const std::string source_name = format_process_name(source);
  for (const RouteConfig& route : routes) {
    if (route.to != target_site) continue;
    if (route.from == source_name) return route.host;
    if (route.from == source.site) host = route.host;
  }
  return host;
}

}  // namespace

std::string format_endpoint(const Endpoint& endpoint) {
  if (endpoint.host.find(':') != std::string::npos)
    return fmt::format("[{}]:{}", endpoint.host, endpoint.port);
  return fmt::format("{}:{}", endpoint.host, endpoint.port);
}

std::string format_process_name(const ProcessName& process) {
  if (process.instance.value == 0) return process.site + ".storage";
  return fmt::format("{}.{}", process.site, process.instance);
}

CredentialFiles make_credential_files(const std::filesystem::path& directory) {
  return {.directory = directory,
          .cluster_secret = directory / "cluster.secret",
          .authority_certificate = directory / "ca.crt",
          .authority_key = directory / "ca.key",
          .certificate = directory / "node.crt",
          .key = directory / "node.key",
          .users = directory / "users",
          .salt_secret = directory / "salt.secret",
          .backup_secret = directory / "backup.secret"};
}

bool CredentialFiles::is_backup_only() const {
  std::error_code error;
  return std::filesystem::exists(backup_secret, error) && !std::filesystem::exists(cluster_secret, error);
}

Result<const SiteConfig*> Config::find_site(std::string_view name) const {
  return find_by_name(sites, name, "site", file);
}

Result<const EtcdMemberConfig*> Config::find_etcd_member(std::string_view name) const {
  return find_by_name(etcd_members, name, "site or witness", file);
}

Result<const InstanceConfig*> Config::find_instance(const ProcessName& process) const {
  const auto site = find_site(process.site);
  if (!site) return tl::unexpected(site.error());
  const std::vector<InstanceConfig>& instances = (*site)->instances;
  if (process.instance.value == 0 || process.instance.value > instances.size()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown instance id={}: site {} has instances 1 to {}",
                      process.instance, process.site, instances.size());
  }
  return &instances[process.instance.value - 1];
}

std::vector<SiteTopology> Config::get_topology() const {
  std::vector<SiteTopology> topology;
  topology.reserve(sites.size());
  for (const SiteConfig& site : sites) {
    topology.push_back({site.name, static_cast<uint32_t>(site.instances.size())});
  }
  return topology;
}

std::vector<std::string> Config::list_site_names() const {
  std::vector<std::string> names(sites.size());
  std::ranges::transform(sites, names.begin(), &SiteConfig::name);
  return names;
}

Result<Endpoint> Config::find_endpoint(const ProcessName& target, const ProcessName& source) const {
  const auto make_endpoint = [&](const auto& process) {
    return Endpoint{apply_routes(routes, source, target.site, process.host), process.port};
  };
  if (target.instance.value == 0) {
    return find_site(target.site).map([&](const SiteConfig* site) { return make_endpoint(site->storage); });
  }
  return find_instance(target).map([&](const InstanceConfig* instance) { return make_endpoint(*instance); });
}

std::string Config::get_etcd_client_url(const EtcdMemberConfig& member, const ProcessName& source) const {
  return "https://" +
         format_endpoint({apply_routes(routes, source, member.name, member.host), member.client_port});
}

std::string Config::get_etcd_peer_port_url(const EtcdMemberConfig& member, const ProcessName& source) const {
  return "https://" +
         format_endpoint({apply_routes(routes, source, member.name, member.host), member.peer_port});
}

}  // namespace redoguard
