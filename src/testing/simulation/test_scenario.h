#pragma once

// Fixture of scripted simulations. Each script runs with several seeds, and is followed by the checks of
// every simulation. Set REDOGUARD_TRACE to print its events, and REDOGUARD_FIRST_SEED and
// REDOGUARD_SEED_COUNT to run other seeds.

#include <gtest/gtest.h>

#include "cluster/control/messages.h"
#include "testing/simulation/seed_runner.h"
#include "testing/simulation/simulated_operator.h"
#include "testing/simulation/workload.h"

namespace redoguard {

inline constexpr uint64_t kScenarioSeedCount = 8;

class Scenario : public ScenarioContext {
 public:
  explicit Scenario(const ScenarioContext& context) : ScenarioContext(context) {}

  void run_for(Duration duration) { environment.get_scheduler().run_for(duration); }

  void run_load(Duration duration) {
    workload.start_burst(duration);
    run_for(duration);
  }

  [[nodiscard]] SimulatedLoop& get_loop(const Host& host, const std::string& name) {
    return *std::ranges::find(cluster.get_node(host).process->get_loops(), name, &SimulatedLoop::get_name);
  }

  void stop_site(const std::string& site) {
    for (const Host& host : cluster.list_processes(site)) cluster.stop_host(host);
  }

  void start_site(const std::string& site) {
    for (const Host& host : cluster.list_processes(site)) cluster.start_host(host);
  }

  void set_one_way_cut(const std::string& source_site, const std::string& destination_site, bool is_cut) {
    const auto change_link = is_cut ? &Network::cut_link : &Network::heal_link;
    for (const Host& source : cluster.list_hosts(source_site)) {
      for (const Host& destination : cluster.list_hosts(destination_site)) {
        (environment.get_network().*change_link)(source, destination);
      }
    }
  }

  // Both directions.
  void set_cut(const std::string& first_site, const std::string& second_site, bool is_cut) {
    set_one_way_cut(first_site, second_site, is_cut);
    set_one_way_cut(second_site, first_site, is_cut);
  }

  // From the instances of `source_site` to the instances and the ingests of `sites`.
  void set_shipping_cut(bool is_cut, const std::vector<std::string>& sites = {"b", "c"},
                        const std::string& source_site = "a") {
    const auto change_link = is_cut ? &Network::cut_link : &Network::heal_link;
    for (const Host& source : cluster.list_instances(source_site)) {
      for (const std::string& site : sites) {
        environment.get_network().set_service_cut(source, {site}, Service::kIngest, is_cut);
        for (const Host& destination : cluster.list_instances(site))
          (environment.get_network().*change_link)(source, destination);
      }
    }
  }

  void expect_primary(const std::string& site, bool accepts_commits) {
    if (cluster_operator.get_configuration().primary_site == site &&
        (cluster_operator.get_status().accepts_commits == true) == accepts_commits) {
      return;
    }
    throw Violation("expected primary_site={} accepts_commits={}: {}", site, accepts_commits,
                    cluster_operator.describe_status());
  }

  void run_until_primary(const std::string& site, Duration timeout = 10s) {
    const auto is_primary = [&] { return workload.get_access_mode({site, {1}}) == AccessMode::kReadWrite; };
    if (!environment.get_scheduler().run_until(is_primary, timeout))
      throw Violation("site {} was not promoted: timeout_ms={}", site, timeout / 1ms);
  }

  void run_until_all_writable(const std::string& site) {
    for (const Host& host : cluster.list_instances(site)) {
      const auto is_writable = [&] { return workload.get_access_mode(host) == AccessMode::kReadWrite; };
      if (!environment.get_scheduler().run_until(is_writable, 2s))
        throw Violation("instance {} is not writable", host.get_name());
    }
  }

  // Returns the SCN of a commit that starts after this call, once instance 1 of `site` can read it.
  Scn run_until_next_commit_is_published(const std::string& site) {
    const auto is_commit = [](const CommitAttempt& attempt) {
      return attempt.outcome == CommitOutcome::kCommitted && attempt.program.kind == Program::Kind::kPay;
    };
    Scn scn;
    const auto is_published = [&, first_index = std::ssize(history.attempts)] {
      const auto commit =
          std::find_if(history.attempts.begin() + first_index, history.attempts.end(), is_commit);
      if (commit == history.attempts.end()) return false;
      scn = commit->scn;
      return cluster.has_published({site, {1}}, scn);
    };
    workload.start_burst(20ms);
    if (!environment.get_scheduler().run_until(is_published, 20s))
      throw Violation("site {} published no new commit: scn={}", site, scn);
    return scn;
  }

  void expect_no_writable_instance(const std::string& site) {
    for (const Host& host : cluster.list_instances(site)) {
      if (workload.get_access_mode(host) == AccessMode::kReadWrite)
        throw Violation("instance {} is writable", host.get_name());
    }
  }

  // The result becomes true when any host sends a message of `type`.
  std::shared_ptr<bool> observe_message(uint16_t type) {
    auto is_sent = std::make_shared<bool>();
    environment.get_network().add_observer([is_sent, type](const Host&, const Host&, const Message& message) {
      *is_sent |= message.type == type;
    });
    return is_sent;
  }

  std::shared_ptr<bool> observe_departures() { return observe_message(LeaveSite::kType); }

  void run_switchovers(int count) {
    for (int index = 0; index < count; ++index) {
      const std::string site = cluster_operator.get_configuration().primary_site == "a" ? "b" : "a";
      const auto is_primary = [&] { return cluster_operator.get_configuration().primary_site == site; };
      for (int attempt = 0; !is_primary(); ++attempt) {
        if (attempt == 20) throw Violation("no switchover: {}", cluster_operator.describe_status());
        cluster_operator.start_switchover(site);
        workload.start_burst(10ms);
        environment.get_scheduler().run_until(is_primary, 1s);
      }
    }
  }

  // Restarts site a with `image`.
  void roll_back_primary(const SimulatedDisk::Image& image) {
    stop_site("a");
    cluster.get_disk("a").restore_image(image);
    start_site("a");
  }
};

// Includes the site's member of the configuration store.
inline void set_site_power(Scenario& scenario, const std::vector<std::string>& sites, bool is_on) {
  for (const std::string& site : sites) {
    is_on ? scenario.start_site(site) : scenario.stop_site(site);
    scenario.cluster.get_store().change_down_count(site, is_on ? -1 : 1);
  }
}

inline void set_isolation(Scenario& scenario, const std::string& site, bool is_isolated) {
  for (const std::string& other : scenario.cluster.list_sites()) {
    if (other != site) scenario.set_cut(site, other, is_isolated);
  }
}

// While cut, the instances of `site` have only the write leases in the store.
inline void set_grant_cut(Scenario& scenario, const std::string& site, const std::string& standby,
                          bool is_cut) {
  Network& network = scenario.environment.get_network();
  for (const Host& host : scenario.cluster.list_instances(site)) {
    network.set_service_cut(host, {standby}, Service::kStorage, is_cut);
    for (const Host& relay : scenario.cluster.list_instances(standby))
      network.set_service_cut(host, relay, Service::kAgent, is_cut);
  }
}

inline void stall_loop(Scenario& scenario, const Host& host, const std::string& name, Duration duration) {
  std::list<SimulatedLoop>& loops = scenario.cluster.get_node(host).process->get_loops();
  std::ranges::find(loops, name, &SimulatedLoop::get_name)->stall_thread(duration);
}

inline bool is_writable(Scenario& scenario, const std::string& site) {
  return scenario.workload.get_access_mode({site, {1}}) == AccessMode::kReadWrite;
}

inline bool try_forced_promotion(Scenario& scenario, const std::string& site,
                                 const std::vector<std::string>& sites_off) {
  for (int attempt = 0; attempt < 30 && !is_writable(scenario, site); ++attempt) {
    scenario.cluster_operator.start_failover(site, {true, sites_off, ProtectionMode::kMaximumPerformance});
    scenario.run_for(400ms);
  }
  return is_writable(scenario, site);
}

inline void force_promotion(Scenario& scenario, const std::string& site,
                            const std::vector<std::string>& sites_off) {
  if (!try_forced_promotion(scenario, site, sites_off)) {
    throw Violation("site {} was not promoted: {}", site, scenario.cluster_operator.describe_status());
  }
  scenario.run_load(100ms);
}

inline void expect_no_service(Scenario& scenario, const std::vector<std::string>& sites, Duration duration) {
  const auto is_any_site_serving = [&] {
    return std::ranges::any_of(sites, [&](const std::string& site) {
      return scenario.workload.get_access_mode({site, {1}}) != AccessMode::kUnavailable;
    });
  };
  if (scenario.environment.get_scheduler().run_until(is_any_site_serving, duration)) {
    throw Violation("a site opened without evidence: {}", scenario.cluster_operator.describe_status());
  }
}

using ScenarioScript = std::function<void(Scenario&)>;

inline void run_scenario_seeds(const ScenarioScript& script, SimulationOptions options,
                               const std::function<bool(const SimulationResult&)>& on_result) {
  options.run_scenario = [&](const ScenarioContext& context) {
    Scenario scenario(context);
    const testing::TestResult& test_result = *testing::UnitTest::GetInstance()->current_test_info()->result();
    const int failure_count = test_result.total_part_count();
    script(scenario);
    // The script runs in a child process, whose failures the test would not see.
    if (test_result.total_part_count() != failure_count)
      throw Violation("an expectation of the script failed");
  };
  const bool is_traced = std::getenv("REDOGUARD_TRACE") != nullptr;
  options.trace_level = is_traced ? TraceLevel::kEvents : TraceLevel::kNone;
  if (const char* first_seed = std::getenv("REDOGUARD_FIRST_SEED")) options.seed = std::stoull(first_seed);
  const char* seed_count = std::getenv("REDOGUARD_SEED_COUNT");
  run_seeds(options, seed_count ? std::stoull(seed_count) : kScenarioSeedCount, is_traced ? 1 : 2, on_result);
}

inline void check_scenario(const ScenarioScript& script, const SimulationOptions& options = {}) {
  const auto run_script = [&](Scenario& scenario) {
    scenario.run_load(50ms);
    script(scenario);
  };
  run_scenario_seeds(run_script, options, [](const SimulationResult& result) {
    EXPECT_EQ(result.failure, "") << "seed=" << result.seed;
    return true;
  });
}

// `script` must pass without options.mutation. With it, a seed must fail with a message that contains
// `expected_failure`. `scripts/test mutations` runs only tests that have "Mutation" in their names.
inline void check_scenario_with_mutation(const ScenarioScript& script, const SimulationOptions& options,
                                         [[maybe_unused]] const std::string& expected_failure) {
  SimulationOptions unmutated_options = options;
  unmutated_options.mutation = Mutation::kNone;
  check_scenario(script, unmutated_options);
#ifdef REDOGUARD_MUTATIONS
  std::string failures;
  run_scenario_seeds(script, options, [&](const SimulationResult& result) {
    return (failures += result.failure).find(expected_failure) == std::string::npos;
  });
  EXPECT_NE(failures.find(expected_failure), std::string::npos) << "failures=" << failures;
#endif
}

}  // namespace redoguard
