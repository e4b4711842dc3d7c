#include "platform/config/host_check.h"

#include <set>
#include <thread>

#include "platform/config/host_addresses.h"

namespace redoguard {
namespace {

constexpr Duration kLookupTimeout = 1s;

bool is_loopback_address(const std::string& address) {
  return address.starts_with("127.") || address == "::1";
}

}  // namespace

Result<> check_host_names(const Config& config) {
  std::set<std::string> hosts;
  for (const SiteConfig& site : config.sites) {
    hosts.insert(site.storage.host);
    for (const InstanceConfig& instance : site.instances) hosts.insert(instance.host);
  }
  for (const EtcdMemberConfig& member : config.etcd_members) hosts.insert(member.host);

  std::string loopback_name;
  std::string other_host;
  const auto classify_host = [&](const std::string& host) {
    const std::optional<Result<HostAddresses>> addresses = poll_host_addresses(host);
    if (!addresses) return false;
    // A process listens on the first address of its host.
    if (!*addresses || !is_loopback_address((*addresses)->front())) {
      other_host = host;
    } else if (!is_literal_address(host)) {
      // A literal loopback address is deliberate, for example behind a relay.
      loopback_name = host;
    }
    return true;
  };
  for (Duration elapsed{}; elapsed < kLookupTimeout; elapsed += kHostLookupPollInterval) {
    std::erase_if(hosts, classify_host);
    if (hosts.empty()) break;
    std::this_thread::sleep_for(kHostLookupPollInterval);
  }
  if (loopback_name.empty() || other_host.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}: host={} resolves to a loopback address on this machine, which host={} cannot reach; "
                    "correct /etc/hosts or configure an IP address",
                    config.file.string(), loopback_name, other_host);
}

}  // namespace redoguard
