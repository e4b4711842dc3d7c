#include "commands/admin/planned_stop.h"

#include "commands/admin/cluster_session.h"
#include "commands/admin/process_control.h"

namespace redoguard {
namespace {

constexpr Duration kStopPollInterval = 20ms;
constexpr Duration kCatchUpTimeout = 5s;
constexpr Duration kExitTimeout = 30s;

// Returns whether `predicate` became true.
bool poll_until(Duration timeout, const std::function<bool()>& predicate) {
  for (const auto deadline = std::chrono::steady_clock::now() + timeout; !predicate();
       std::this_thread::sleep_for(kStopPollInterval)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
  }
  return true;
}

Result<> check_site_dispensable(const Config& config, const ClusterState& state, const std::string& site) {
  if (Result<> result = state.check_record_found(); !result) return result;
  const ClusterConfiguration& configuration = state.record->configuration;
  const bool is_primary = site == configuration.primary_site || site == state.record->get_next_primary() ||
                          site == configuration.switchover_target;
  if (config.sites.size() == 1 ||
      (!is_primary && (site != configuration.synchronous_site || !configuration.requires_standby()))) {
    return {};
  }
  return make_error(
      ErrorCode::kConflict,
      "commits need site {0}, the {1}; run `redoguard maintenance begin {0}` or `redoguard {2}` first", site,
      is_primary ? "primary" : "synchronous standby",
      is_primary ? "switchover" : "set-protection --sync-standby");
}

class PlannedStop {
 public:
  PlannedStop(const Config& config, BlockingClient& client, std::unique_ptr<IoRuntime> runtime)
      : config_(config),
        client_(client),
        session_(std::move(runtime), config, kDefaultStatusTimeout, kDefaultMaxStatusTimeout) {}

  Result<> stop_sites(const std::string& site) {
    const ClusterState state = fetch_state();
    if (!site.empty()) {
      if (Result<> result = check_site_dispensable(config_, state, site); !result) return result;
    }
    const std::string primary = state.record ? state.record->configuration.primary_site : "";
    std::vector<ProcessName> instances = list_processes(config_, site);
    std::vector<ProcessName> storage_services;
    for (const ProcessName& process : instances) {
      if (process.instance.value == 0) storage_services.push_back(process);
    }
    std::erase_if(instances, [](const ProcessName& process) { return process.instance.value == 0; });

    drain_sessions(instances);
    if (site.empty()) wait_for_standbys(primary);
    // A standby that outlived the primary would promote itself.
    const auto primary_instances = std::ranges::partition(
        instances, [&](const ProcessName& process) { return process.site != primary; });
    stop_processes({instances.begin(), primary_instances.begin()});
    stop_processes({primary_instances.begin(), primary_instances.end()});
    stop_processes(storage_services);
    // A process that refuses this command's credentials or release looks like one that has stopped.
    if (!has_reached_process_)
      return make_error(ErrorCode::kUnavailable, "no process accepts a connection from this command");
    return report_problems("some processes may still be running", problems_);
  }

 private:
  ClusterState fetch_state() {
    return session_.wait_for_result<ClusterState>([](StatusCollector& collector, auto callback) {
      collector.collect_status([callback](ClusterStatus status) { callback(std::move(status.state)); });
    });
  }

  void drain_sessions(std::vector<ProcessName> instances) {
    const bool is_drained = poll_until(kSessionDrainTimeout, [&] {
      for (const auto& [process, progress] : send_to_processes(client_, instances, DrainSessions{})) {
        if (!progress || progress->session_count == 0) std::erase(instances, process);
      }
      return instances.empty();
    });
    if (!is_drained) fmt::print("Transactions that are still open will be rolled back.\n");
  }

  void wait_for_standbys(const std::string& primary) {
    const ClusterState initial_state = fetch_state();
    if (!initial_state.statuses.contains(primary)) return;
    const Scn last_scn = initial_state.statuses.at(primary).get_watermark();
    std::vector<std::string> lagging_sites;
    poll_until(kCatchUpTimeout, [&] {
      lagging_sites.clear();
      const ClusterState state = fetch_state();
      for (const auto& [site, status] : state.statuses) {
        if (status.get_role() == SiteRole::kStandby && status.get_watermark() < last_scn)
          lagging_sites.push_back(site);
      }
      return lagging_sites.empty();
    });
    for (const std::string& site : lagging_sites)
      fmt::print("Site {} lacks some commits until the next start.\n", site);
  }

  void stop_processes(std::vector<ProcessName> processes) {
    for (const auto& [process, state] : send_to_processes(client_, processes, GetProcessReport{})) {
      has_reached_process_ |= state.has_value();
      if (state) continue;
      std::erase(processes, process);
      if (state.error().code == ErrorCode::kUnavailable) {
        fmt::print("{}: accepts no connection\n", format_process_name(process));
      } else {
        problems_.push_back(fmt::format("{}: {}", format_process_name(process), state.error().message));
      }
    }
    poll_until(kExitTimeout, [&] {
      for (const auto& [process, response] : send_to_processes(client_, processes, StopProcess{})) {
        if (response || response.error().code != ErrorCode::kUnavailable) continue;
        std::erase(processes, process);
        fmt::print("{}: stopped\n", format_process_name(process));
      }
      return processes.empty();
    });
    for (const ProcessName& process : processes) {
      problems_.push_back(
          fmt::format("{}: did not exit within {} s", format_process_name(process), kExitTimeout / 1s));
    }
  }

  const Config& config_;
  BlockingClient& client_;
  ClusterSession<StatusCollector> session_;
  std::vector<std::string> problems_;
  bool has_reached_process_ = false;
};

}  // namespace

Result<> stop_sites(const Config& config, const std::string& site) {
  if (const auto entry = config.find_site(site); !entry && !site.empty())
    return tl::unexpected(entry.error());
  return BlockingClient::create_client(config).and_then([&](const auto& client) {
    return IoRuntime::create_for_client(config).and_then([&](std::unique_ptr<IoRuntime> runtime) {
      return PlannedStop(config, *client, std::move(runtime)).stop_sites(site);
    });
  });
}

}  // namespace redoguard
