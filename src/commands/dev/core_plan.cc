#include "commands/dev/core_plan.h"

namespace redoguard {
namespace {

constexpr uint32_t kMinSharedCoreCount = 6;
// Linux gives the last core the interrupt of a disk with one queue. A kernel thread there completes each
// write to new blocks, so a busy thread on that core would delay the redo of all sites by a scheduler tick.
constexpr uint32_t kUnusedCoreCount = 1;
constexpr uint32_t kClientCoreCount = 4;  // The load generator uses 3.5 cores at 120,000 payments/s.
constexpr uint32_t kProxyThreadCount = 2;

}  // namespace

DedicatedCores CorePlan::get_dedicated_cores(const std::string& process) const {
  DedicatedCores cores;
  for (const Entry& entry : entries) {
    if (entry.process == process) cores[entry.thread] = entry.core;
  }
  return cores;
}

CorePlan plan_cores(const std::vector<uint32_t>& cores, const ThreadCounts& counts) {
  CorePlan plan;
  size_t used_count = 0;
  // The listed threads share one core, because they are not busy at the same time.
  const auto dedicate_core = [&](const std::vector<std::string>& processes, const auto&... threads) {
    if (used_count++ >= cores.size()) return;
    for (const std::string& process : processes)
      (plan.entries.push_back({process, threads, cores[used_count - 1]}), ...);
  };
  std::vector<std::string> site_a_instances;
  for (uint32_t id = 1; id <= counts.instance_count; ++id) {
    const std::vector<std::string> instances = {fmt::format("a.{}", id), fmt::format("b.{}", id),
                                                fmt::format("d.{}", id)};
    site_a_instances.push_back(instances[0]);
    dedicate_core(instances, "writer");
    dedicate_core(instances, "log");
    for (uint32_t index = 0; index < counts.session_thread_count; ++index) {
      dedicate_core(instances, fmt::format("session-{}", index));
    }
  }
  // The primary's writers wait for the pages that this thread serves.
  dedicate_core(site_a_instances, "apply");
  dedicate_core({"a.storage"}, "storage", "durable-write");
  dedicate_core({"b.storage"}, "storage", "durable-write");
  for (uint32_t index = 0; index < kProxyThreadCount; ++index) {
    dedicate_core({"proxy"}, fmt::format("proxy-{}", index));
  }
  if (used_count + kClientCoreCount + kMinSharedCoreCount + kUnusedCoreCount > cores.size()) return {};
  const auto first_shared_core = cores.begin() + used_count + kClientCoreCount;
  plan.client_cores.assign(cores.begin() + used_count, first_shared_core);
  plan.shared_cores.assign(first_shared_core, cores.end() - kUnusedCoreCount);
  return plan;
}

}  // namespace redoguard
