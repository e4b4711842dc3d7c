#include "commands/dev/commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <nlohmann/json.hpp>

#include "commands/dev/cluster_startup.h"
#include "commands/dev/proxy_process.h"
#include "commands/server/site_credentials.h"
#include "platform/config/units.h"

namespace redoguard {
namespace {

constexpr const char* kDefaultDirectory = "redoguard-dev";

void add_directory_option(CLI::App& command, std::string& directory) {
  directory = kDefaultDirectory;
  command.add_option("--directory", directory, "Where the cluster keeps its files")
      ->type_name("DIR")
      ->capture_default_str();
}

CLI::App& add_dev_command(CLI::App& parent, const std::string& name, const std::string& description,
                          std::function<Result<>(const DevCluster&)> action) {
  auto directory = std::make_shared<std::string>();
  CLI::App& command = add_command(parent, name, description, [directory, action = std::move(action)] {
    return DevCluster::open_cluster(*directory).and_then(action);
  });
  add_directory_option(command, *directory);
  return command;
}

std::string format_site_endpoints(const SiteConfig& site) {
  return absl::StrJoin(site.instances, ",", [](std::string* output, const InstanceConfig& instance) {
    output->append(format_endpoint({instance.host, instance.postgres_port}));
  });
}

std::string quote_for_shell(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", R"('\'')"}}) + "'";
}

struct UpOptions {
  std::string directory;
  ClusterLayout layout;
  uint64_t cache_size = 0;
  std::vector<std::string> settings;
  Duration timeout = 120s;

  // Options that `command` was not given keep their values in `stored`.
  void change_layout(const CLI::App& command, ClusterLayout& stored) const {
    const auto copy_option = [&](const char* name, auto ClusterLayout::*field) {
      if (command.count(name) != 0) stored.*field = layout.*field;
    };
    copy_option("--base-port", &ClusterLayout::base_port);
    copy_option("--instances", &ClusterLayout::instance_count);
    copy_option("--witnesses", &ClusterLayout::witness_count);
    copy_option("--site-d", &ClusterLayout::has_site_d);
    copy_option("--sync-rtt", &ClusterLayout::synchronous_round_trip);
    copy_option("--async-rtt", &ClusterLayout::asynchronous_round_trip);
    copy_option("--proxy-local-links", &ClusterLayout::proxies_local_links);
    copy_option("--share-cores", &ClusterLayout::shares_all_cores);
    if (command.count("--cache-size") != 0)
      stored.change_setting("cache_size", format_exact_size(cache_size));
    for (const std::string& setting : settings) {
      const size_t separator = setting.find('=');
      if (separator == std::string::npos)
        throw CLI::ValidationError("--set", "expected KEY=VALUE, got " + setting);
      stored.change_setting(setting.substr(0, separator), setting.substr(separator + 1));
    }
  }
};

void register_up_command(CLI::App& dev) {
  auto options = std::make_shared<UpOptions>();
  CLI::App& command =
      add_command(dev, "up", "Start every process and wait until all instances serve", [options, &dev] {
        const auto change_layout = [&](ClusterLayout& stored) {
          options->change_layout(*dev.get_subcommand("up"), stored);
        };
        return start_cluster(options->directory, change_layout, options->timeout)
            .map([&](const DevCluster& cluster) {
              for (const SiteConfig& site : cluster.get_config().sites)
                fmt::print("site {}: {}\n", site.name, format_site_endpoints(site));
              fmt::print(
                  "The cluster accepts commits. To use it: eval \"$(redoguard dev env --directory {})\"\n",
                  quote_for_shell(options->directory));
            });
      });
  ClusterLayout& layout = options->layout;
  add_directory_option(command, options->directory);
  command
      .add_option("--base-port", layout.base_port, "The first of 12 + 6 per instance + 2 per witness ports")
      ->check(CLI::Range(1024, 65535))
      ->capture_default_str();
  command.add_option("--instances", layout.instance_count, "Instances of sites a and b; c has one")
      ->check(CLI::Range(1U, kMaxStreamCount))
      ->capture_default_str();
  command
      .add_option("--witnesses", layout.witness_count,
                  "Further etcd members w1, w2, ... at the distance of c")
      ->check(CLI::Range(0, 4))
      ->capture_default_str();
  add_duration_option(command, "--sync-rtt", layout.synchronous_round_trip, "Round trip between a and b");
  add_duration_option(command, "--async-rtt", layout.asynchronous_round_trip, "Round trip to c");
  add_size_option(command, "--cache-size", options->cache_size, "Per instance; default 1/16 of the memory");
  command
      .add_option_function<std::string>(
          "--site-d", [&layout](const std::string&) { layout.has_site_d = true; },
          "Add site d in the city as a further synchronous standby, and a fifth etcd member")
      ->check(CLI::IsMember({"full"}));
  command.add_flag("--proxy-local-links", layout.proxies_local_links,
                   "Let `dev link` also change links inside a site");
  command.add_flag("--share-cores", layout.shares_all_cores,
                   "Dedicate no core to a thread, so that several clusters can run side by side");
  command.add_option("--set", options->settings, "A top-level key of the configuration file")
      ->type_name("KEY=VALUE");
  add_duration_option(command, "--timeout", options->timeout, "How long to wait for the instances");
}

Result<> print_environment(const DevCluster& cluster) {
  return read_small_file(cluster.get_directory().password_file).map([&](const std::string& password) {
    const auto print_export = [](const std::string& name, const std::string& value) {
      fmt::print("export {}={}\n", name, quote_for_shell(value));
    };
    const Config& config = cluster.get_config();
    print_export(kConfigVariable, config.file);
    print_export("PGUSER", kInitialUserName);
    print_export("PGPASSWORD", password);
    print_export("PGDATABASE", config.database_name);
    for (const SiteConfig& site : config.sites) {
      print_export("SITE_" + absl::AsciiStrToUpper(site.name), format_site_endpoints(site));
    }
    const auto core_plan = load_state_file<CorePlan>(cluster.get_directory().core_plan_file);
    if (core_plan && !core_plan->client_cores.empty()) {
      print_export("REDOGUARD_BENCH_CORES", absl::StrJoin(core_plan->client_cores, ","));
    }
  });
}

void print_processes(const DevCluster& cluster, bool is_json) {
  constexpr std::array kStateNames = {"stopped", "running", "paused"};
  auto entries = nlohmann::ordered_json::array();
  for (const ClusterProcess* entry : cluster.list_processes()) {
    const auto pid = entry->process.find_pid();
    const char* state = kStateNames.at(static_cast<size_t>(entry->process.get_state()));
    nlohmann::ordered_json json = {{"name", entry->name},
                                   {"state", state},
                                   {"pid", nullptr},
                                   {"data_directory", nullptr},
                                   {"log_file", entry->process.get_log_file()}};
    if (pid) json["pid"] = *pid;
    if (!entry->data_directory.empty()) json["data_directory"] = entry->data_directory;
    for (const auto& [name, port] : entry->ports) json[name] = port;
    entries.push_back(json);
    if (is_json) continue;
    fmt::print("{:<10} {:<8} pid={:<8} {}\n", entry->name, state, pid ? std::to_string(*pid) : "-",
               absl::StrJoin(entry->ports, " ", absl::PairFormatter("=")));
  }
  if (is_json) fmt::print("{}\n", entries.dump(2));
}

void register_target_command(CLI::App& dev, const std::string& name, const std::string& description,
                             bool undoes_fault,
                             const std::function<Result<>(const DevCluster&, const ProcessList&)>& action) {
  auto target = std::make_shared<std::string>();
  add_dev_command(
      dev, name, description,
      [=](const DevCluster& cluster) {
        return cluster.resolve_target(*target, undoes_fault).and_then([&](const ProcessList& processes) {
          return action(cluster, processes).map([&] {
            for (const ClusterProcess* entry : processes) fmt::print("{} {}\n", name, entry->name);
          });
        });
      })
      .add_option("TARGET", *target, "A site (a) or a process (a.2, a.storage, a.etcd, b.receiver)")
      ->required();
}

// Replaces SITE.receiver in `rule` with that instance, and refuses a link that bypasses the proxy.
Result<> resolve_link_ends(const DevCluster& cluster, LinkRule& rule) {
  for (std::string* name : {&rule.from, &rule.to}) {
    const auto processes = cluster.resolve_target(*name, false);
    if (!processes) return tl::unexpected(processes.error());
    if (name->ends_with(".receiver")) *name = processes->front()->name;
  }
  const auto get_site = [](const std::string& name) { return name.substr(0, name.find('.')); };
  const auto layout = read_small_file(cluster.get_directory().layout_file).and_then(decode_cluster_layout);
  if (layout && !layout->proxies_local_links && get_site(rule.from) == get_site(rule.to)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} and {} are in one site; that link needs `dev up --proxy-local-links`", rule.from,
                      rule.to);
  }
  return {};
}

void register_link_command(CLI::App& dev) {
  struct Options {
    LinkRule rule;
    std::vector<std::string> destinations;
    Duration round_trip = -1ns;
    bool is_one_way = false;
    bool is_reset = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = add_dev_command(
      dev, "link", "Delay, cap, cut or reset a link", [options](const DevCluster& cluster) -> Result<> {
        std::vector<LinkRule> rules;
        for (const std::string& destination : options->destinations) {
          LinkRule rule = options->rule;
          rule.to = destination;
          if (Result<> result = resolve_link_ends(cluster, rule); !result) return result;
          rule.has_delay = options->round_trip >= 0ns;
          rule.condition.delay = options->round_trip / 2;
          rules.push_back(rule);
          if (!options->is_one_way) rules.push_back({rule.to, rule.from, rule.has_delay, rule.condition});
        }
        return cluster.change_links(rules);
      });
  command.add_option("FROM", options->rule.from, "A site or a process")->required();
  command.add_option("TO", options->destinations, "Sites or processes; all links change at once")->required();
  command.add_flag("--one-way", options->is_one_way, "Change only the direction from FROM to TO");
  CLI::App& condition =
      *command.add_option_group("condition", "Replaces the link's previous condition")->require_option();
  CLI::Option* round_trip =
      add_duration_option(condition, "--rtt", options->round_trip, "Each direction gets half of it");
  CLI::Option* bandwidth = add_size_option(condition, "--bandwidth", options->rule.condition.bandwidth,
                                           "Per second and direction");
  CLI::Option* cut =
      condition.add_flag("--cut", options->rule.condition.is_cut, "Deliver nothing and report no error")
          ->excludes(round_trip, bandwidth);
  condition.add_flag("--reset", options->is_reset, "Restore the condition of `dev up`")
      ->excludes(round_trip, bandwidth, cut);
}

Endpoint parse_endpoint(const std::string& option, const std::string& text) {
  const size_t separator = text.rfind(':');
  uint32_t port = 0;
  if (separator == std::string::npos || !absl::SimpleAtoi(text.substr(separator + 1), &port) || port == 0 ||
      port > 65535) {
    throw CLI::ValidationError(option, "expected ADDRESS:PORT, got " + text);
  }
  return {text.substr(0, separator), static_cast<uint16_t>(port)};
}

void register_proxy_command(CLI::App& dev) {
  struct Options {
    std::string directory;
    std::string listen_endpoint;
    std::string target_endpoint;
    Duration round_trip{};
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      add_command(dev, "proxy", "Run the link proxy in the foreground, for a cluster or one port", [options] {
        if (options->listen_endpoint.empty())
          return DevCluster::open_cluster(options->directory).and_then(run_cluster_proxy);
        return run_single_proxy(parse_endpoint("--listen", options->listen_endpoint),
                                parse_endpoint("--target", options->target_endpoint), options->round_trip);
      });
  add_directory_option(command, options->directory);
  CLI::Option* listen = command.add_option("--listen", options->listen_endpoint, "Forward only this port")
                            ->type_name("ADDRESS:PORT");
  listen->needs(command.add_option("--target", options->target_endpoint, "Where to forward it")
                    ->type_name("ADDRESS:PORT")
                    ->needs(listen));
  add_duration_option(command, "--rtt", options->round_trip, "The round trip to add")->needs(listen);
}

}  // namespace

void register_dev_commands(CLI::App& app) {
  CLI::App& dev =
      *app.add_subcommand("dev", "Run three sites on one machine and inject faults")->require_subcommand(1);
  register_up_command(dev);
  add_dev_command(dev, "env", "Print shell exports for clients and commands", print_environment);
  auto is_json = std::make_shared<bool>();
  add_dev_command(dev, "list", "List the processes", [is_json](const DevCluster& cluster) {
    print_processes(cluster, *is_json);
    return Result<>();
  }).add_flag("--json", *is_json, "Print JSON");
  const auto ignore_cluster = [](auto action) {
    return [action](const DevCluster&, const ProcessList& processes) { return action(processes); };
  };
  register_target_command(dev, "kill", "Send SIGKILL", false, ignore_cluster(DevCluster::kill_processes));
  register_target_command(dev, "stop", "Send SIGTERM, which drains an instance", false,
                          ignore_cluster(DevCluster::stop_processes));
  register_target_command(dev, "pause", "Send SIGSTOP", false, ignore_cluster(DevCluster::pause_processes));
  register_target_command(dev, "resume", "Send SIGCONT", true, ignore_cluster(DevCluster::resume_processes));
  register_target_command(dev, "start", "Start stopped processes", true, &DevCluster::start_processes);
  register_target_command(dev, "destroy", "Send SIGKILL and delete the data directory", false,
                          ignore_cluster(DevCluster::destroy_processes));
  register_link_command(dev);
  // Killing all at once leaves no time for a failover, and recovery needs no clean shutdown.
  add_dev_command(dev, "down", "Stop all processes and keep their data", [](const DevCluster& cluster) {
    return DevCluster::power_off_processes(cluster.list_processes());
  });
  register_proxy_command(dev);
}

}  // namespace redoguard
