#include "platform/config/host_check.h"

#include <netdb.h>
#include <netinet/in.h>

#include <set>

namespace redoguard {
namespace {

// A process listens on the first address of its host.
bool resolves_to_loopback(const std::string& host, int flags = 0) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &addresses) != 0) return false;
  const bool is_loopback =
      addresses->ai_family == AF_INET
          ? ntohl(reinterpret_cast<sockaddr_in*>(addresses->ai_addr)->sin_addr.s_addr) >> IN_CLASSA_NSHIFT ==
                IN_LOOPBACKNET
          : IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<sockaddr_in6*>(addresses->ai_addr)->sin6_addr);
  freeaddrinfo(addresses);
  return is_loopback;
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
  for (const std::string& host : hosts) {
    // A literal loopback address is deliberate, for example behind a relay.
    if (resolves_to_loopback(host, AI_NUMERICHOST)) continue;
    (resolves_to_loopback(host) ? loopback_name : other_host) = host;
  }
  if (loopback_name.empty() || other_host.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}: host={} resolves to a loopback address on this machine, which host={} cannot reach; "
                    "correct /etc/hosts or configure an IP address",
                    config.file.string(), loopback_name, other_host);
}

}  // namespace redoguard
