#include "platform/config/host_addresses.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <array>
#include <csignal>
#include <map>
#include <mutex>
#include <thread>

namespace redoguard {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr Duration kRefreshTimeout = 100ms;
constexpr Duration kRetryInterval = 1s;

struct HostEntry {
  std::optional<Result<HostAddresses>> result;
  bool is_lookup_running = false;
  SteadyClock::time_point change_time;  // The last start or end of a lookup.
};

struct HostCache {
  std::mutex mutex;
  std::map<std::string, HostEntry> entries;
};

// Never destroyed, because getaddrinfo cannot be cancelled and its thread may outlive main.
HostCache& get_host_cache() {
  static auto& cache = *new HostCache;
  return cache;
}

Result<HostAddresses> resolve_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &hints, &entries); code != 0)
    return make_error(ErrorCode::kNotFound, "cannot resolve host={}: {}", host, gai_strerror(code));
  HostAddresses addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
    addresses.emplace_back(text.data());
  }
  freeaddrinfo(entries);
  return addresses;
}

// Returns whether the entry has addresses.
bool refresh_entry(const std::string& host) {
  Result<HostAddresses> result = resolve_host(host);
  HostCache& cache = get_host_cache();
  const std::lock_guard lock(cache.mutex);
  HostEntry& entry = cache.entries.at(host);
  if (result || !entry.result || !*entry.result) entry.result = std::move(result);
  entry.is_lookup_running = false;
  entry.change_time = SteadyClock::now();
  return entry.result->has_value();
}

void run_lookup(const std::string& host) {
  // The thread can start before the process has set up its signals.
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (refresh_entry(host)) return;
  // The first use of `host` may be in a failover, when the name server is gone again.
  std::this_thread::sleep_for(kRetryInterval);
  std::ignore = poll_host_addresses(host, kRetryInterval);
}

}  // namespace

std::optional<Result<HostAddresses>> poll_host_addresses(const std::string& host, Duration max_age) {
  if (is_literal_address(host)) return HostAddresses{host};
  HostCache& cache = get_host_cache();
  const std::lock_guard lock(cache.mutex);
  HostEntry& entry = cache.entries[host];
  const SteadyClock::time_point now = SteadyClock::now();
  if (!entry.is_lookup_running && (!entry.result || now - entry.change_time >= max_age)) {
    std::thread(run_lookup, host).detach();
    entry.is_lookup_running = true;
    entry.change_time = now;
  }
  const bool has_addresses = entry.result && *entry.result;
  if (entry.is_lookup_running && (!has_addresses || now - entry.change_time < kRefreshTimeout))
    return std::nullopt;
  return entry.result;
}

bool is_literal_address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace redoguard
