#include "common/base/thread_setup.h"

#include <fmt/ranges.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <system_error>

namespace redoguard {
namespace {

constexpr size_t kMaxThreadNameSize = 15;
// Renews the leases of an instance and answers its peers' probes. If it waits for a core behind the busy
// threads of its process, storage evicts a healthy instance.
constexpr std::string_view kLeaseThreadName = "agent";

DedicatedCores& get_dedicated_cores() {
  static DedicatedCores cores;
  return cores;
}

}  // namespace

std::vector<uint32_t> list_allowed_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof(set), &set);
  std::vector<uint32_t> cores;
  for (uint32_t core = 0; core <= kMaxCoreNumber; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

Result<> set_allowed_cores(const std::vector<uint32_t>& cores) {
  cpu_set_t set{};
  for (const uint32_t core : cores) CPU_SET(core, &set);
  if (sched_setaffinity(0, sizeof(set), &set) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "this process cannot run on cores={}: {}", cores,
                    std::system_category().message(errno));
}

Result<> dedicate_cores(const DedicatedCores& cores) {
  if (cores.empty()) return {};
  std::vector<uint32_t> shared_cores = list_allowed_cores();
  for (const auto& [name, core] : cores) {
    if (const Result<> result = set_allowed_cores({core}); !result) {
      return make_error(ErrorCode::kInvalidArgument, "dedicated_cores.{}: {}", name, result.error().message);
    }
    std::erase(shared_cores, core);
  }
  if (shared_cores.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "dedicated_cores leaves no core for the other threads");
  }
  get_dedicated_cores() = cores;
  return set_allowed_cores(shared_cores);
}

void leave_dedicated_core() {
  cpu_set_t set{};
  if (sched_getaffinity(getpid(), sizeof(set), &set) == 0) sched_setaffinity(0, sizeof(set), &set);
}

BusyPoller set_up_thread(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameSize).c_str());
  // Without CAP_SYS_NICE or RLIMIT_NICE, which the systemd unit sets, the thread keeps its priority.
  if (name == kLeaseThreadName) setpriority(PRIO_PROCESS, gettid(), PRIO_MIN);
  const auto entry = get_dedicated_cores().find(name);
  return BusyPoller(entry != get_dedicated_cores().end() && set_allowed_cores({entry->second}).has_value());
}

}  // namespace redoguard
