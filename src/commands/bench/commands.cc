#include "commands/bench/commands.h"

#include <absl/strings/numbers.h>

#include "commands/bench/benchmark.h"
#include "common/base/thread_setup.h"
#include "platform/config/command.h"

namespace redoguard {
namespace {

using bench::BenchSettings;

// PaymentRecord holds the index in a byte.
constexpr size_t kMaxEndpointCount = 256;

Endpoint parse_endpoint(const std::string& text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 || !absl::SimpleAtoi(text.substr(colon + 1), &port) ||
      port == 0 || port > std::numeric_limits<uint16_t>::max()) {
    throw CLI::ValidationError("--endpoints", fmt::format("expected HOST:PORT, got \"{}\"", text));
  }
  std::string host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {host, static_cast<uint16_t>(port)};
}

// The initial primary comes first, so that the first connection attempts usually succeed.
Result<std::vector<Endpoint>> read_configured_endpoints(std::string config_file) {
  if (const char* variable = std::getenv(kConfigVariable); config_file.empty() && variable != nullptr) {
    config_file = variable;
  }
  if (config_file.empty()) {
    throw CLI::ValidationError(
        fmt::format("one of --endpoints, --config and {} is required", kConfigVariable));
  }
  return load_config(config_file).map([](Config config) {
    setenv("PGDATABASE", config.database_name.c_str(), 0);
    std::ranges::stable_partition(
        config.sites, [&](const SiteConfig& site) { return site.name == config.initial_primary; });
    std::vector<Endpoint> endpoints;
    for (const SiteConfig& site : config.sites) {
      for (const InstanceConfig& instance : site.instances) {
        endpoints.push_back({instance.host, instance.postgres_port});
      }
    }
    return endpoints;
  });
}

void validate_settings(const BenchSettings& settings) {
  const auto require = [](bool condition, const char* option, const std::string& message) {
    if (!condition) throw CLI::ValidationError(option, message);
  };
  const auto require_range = [&](const char* option, Duration value, Duration minimum, Duration maximum) {
    require(value >= minimum && value <= maximum, option,
            fmt::format("{} ms is outside {} ms to {} ms", value / 1ms, minimum / 1ms, maximum / 1ms));
  };
  require(settings.endpoints.size() <= kMaxEndpointCount, "--endpoints",
          fmt::format("{} endpoints exceed the limit of {}", settings.endpoints.size(), kMaxEndpointCount));
  require(settings.machine_number <= settings.machine_count, "--machine",
          fmt::format("{} exceeds --machines {}", settings.machine_number, settings.machine_count));
  require(settings.machine_count == 1 || settings.rotation_period == 0s, "--rotate-tables",
          "cannot be combined with --machines");
  require(settings.ledger_count <= settings.account_count, "--ledgers",
          fmt::format("{} exceeds --accounts {}", settings.ledger_count, settings.account_count));
  require(settings.ledger_count == 1 ||
              (settings.key_kind != bench::KeyKind::kUuid && settings.key_kind != bench::KeyKind::kText),
          "--ledgers", "a ledger is a key range, so it needs --key bigint, composite or increasing");
  require(settings.style != bench::TransactionStyle::kInteractive ||
              (settings.participant_count == 0 && settings.overdraft_share == 0),
          "--style", "interactive cannot be combined with --participants or --overdraft-share");
  require_range("--duration", settings.duration, 100ms, 24h);
  require_range("--burst-period", settings.burst_period, 1ms, 24h);
  require_range("--burst-duration", settings.burst_duration, 0s, settings.burst_period);
  require_range("--transaction-timeout", settings.transaction_timeout, 10ms, 10min);
  require_range("--max-queue-delay", settings.max_queue_delay, 1ms, 10min);
  require_range("--recovery-timeout", settings.recovery_timeout, 0s, 10min);
  if (settings.rotation_period != 0s) require_range("--rotate-tables", settings.rotation_period, 500ms, 24h);
}

template <typename Enum>
void add_choice_option(CLI::App& command, const std::string& name, Enum& value,
                       const std::string& description,
                       const std::vector<std::pair<std::string, Enum>>& choices) {
  std::vector<std::string> names;
  names.reserve(choices.size());
  for (const auto& choice : choices) names.push_back(choice.first);
  const auto select_choice = [&value, choices](const std::string& text) {
    value = std::ranges::find(choices, text, &std::pair<std::string, Enum>::first)->second;
  };
  command.add_option_function<std::string>(name, select_choice, description)
      ->check(CLI::IsMember(names))
      ->default_str(names.front());
}

void add_load_options(CLI::App& command, BenchSettings& settings) {
  command
      .add_option("--rate", settings.rate, "Payments per second; 0 runs a closed loop on every connection")
      ->check(CLI::Range(0.0, 1e7))
      ->capture_default_str();
  add_duration_option(command, "--duration", settings.duration, "Measured time; SIGINT ends it early");
  add_duration_option(command, "--warmup", settings.warmup, "Load before the measured time");
  command
      .add_option("--connections", settings.connection_count,
                  "Connections to the primary, each with one transaction in flight; default rate/25 in 64 to "
                  "4000, and at least rate/50")
      ->check(CLI::Range(1, 10'000));
  command
      .add_option("--standby-connections", settings.standby_connection_count,
                  "Idle connections to each standby endpoint, ready for a failover; default connections/8")
      ->check(CLI::Range(0, 2000));
  command
      .add_option("--threads", settings.thread_count,
                  "Load threads; default one for each of --cores, or rate/15000 and at most 4 up to 80000/s")
      ->check(CLI::Range(1, 64));
  command.add_option("--cores", settings.cores, "Cores that only the load threads use; they then poll")
      ->delimiter(',')
      ->check(CLI::Range(0U, kMaxCoreNumber))
      ->envname("REDOGUARD_BENCH_CORES");
  command
      .add_option("--machines", settings.machine_count,
                  "Processes that share the rate and the connections; start each with the same options")
      ->check(CLI::Range(1, 32));
  command
      .add_option("--machine", settings.machine_number, "Which of --machines this is; 1 verifies and reports")
      ->check(CLI::Range(1, 32));
  command.add_option("--seed", settings.seed, "Seed of arrivals, accounts and messages; default random");
  add_duration_option(command, "--transaction-timeout", settings.transaction_timeout,
                      "After this, close the connection and send the payment again under the same key");
  add_duration_option(command, "--max-queue-delay", settings.max_queue_delay,
                      "Count a payment as dropped if it cannot start this long after its scheduled time");
  add_duration_option(command, "--recovery-timeout", settings.recovery_timeout,
                      "How long to wait for a primary before and after the load");
}

void add_workload_options(CLI::App& command, BenchSettings& settings) {
  using bench::AccountDistribution, bench::KeyKind, bench::TransactionStyle;
  command.add_option("--accounts", settings.account_count, "Number of accounts")
      ->check(CLI::Range(1, 1'000'000'000))
      ->capture_default_str();
  add_choice_option(command, "--distribution", settings.distribution, "Distribution of debtors and creditors",
                    {{"zipf", AccountDistribution::kZipf}, {"uniform", AccountDistribution::kUniform}});
  command.add_option("--zipf-exponent", settings.zipf_exponent, "Exponent of the Zipf distribution")
      ->check(CLI::Range(0.0, 3.0))
      ->capture_default_str();
  command
      .add_option("--hot-account-share", settings.hot_account_share,
                  "Share of payments forced onto one account")
      ->check(CLI::Range(0.0, 1.0));
  add_duration_option(command, "--hot-set-period", settings.hot_set_period,
                      "Move the hot accounts at this interval; 0 never moves them");
  command.add_option("--ledgers", settings.ledger_count, "Separate key ranges of accounts and of payments")
      ->check(CLI::Range(1, 16));
  command
      .add_option("--cross-ledger-share", settings.cross_ledger_share,
                  "Share of payments whose creditor is in another ledger")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  command
      .add_option("--participants", settings.participant_count,
                  "Settlement accounts; each payment also updates those of its debtor and its creditor")
      ->check(CLI::Range(0, 1'000'000));
  command
      .add_option("--overdraft-share", settings.overdraft_share,
                  "Share of payments that fail a CHECK on the debtor's balance; adds that CHECK to accounts")
      ->check(CLI::Range(0.0, 1.0));
  add_choice_option(
      command, "--key", settings.key_kind,
      "Primary key of payments; bigint and composite increase per connection, increasing globally",
      {{"bigint", KeyKind::kBigint},
       {"increasing", KeyKind::kIncreasing},
       {"uuid", KeyKind::kUuid},
       {"text", KeyKind::kText},
       {"composite", KeyKind::kComposite}});
  command.add_option("--message-size", settings.message_size, "Characters in each payment's random message")
      ->check(CLI::Range(0, 1 << 20))
      ->capture_default_str();
  add_choice_option(command, "--style", settings.style,
                    "Prepared statements in one round trip, one simple query, or a read and then a write",
                    {{"pipeline", TransactionStyle::kPipeline},
                     {"simple", TransactionStyle::kSimple},
                     {"interactive", TransactionStyle::kInteractive}});
  command.add_option("--lookup-ratio", settings.lookup_ratio, "Lookups of recent payments per payment")
      ->check(CLI::Range(0.0, 100.0));
  command.add_option("--burst-factor", settings.burst_factor, "Multiplies the rate during bursts")
      ->check(CLI::Range(1.0, 100.0));
  add_duration_option(command, "--burst-duration", settings.burst_duration, "Length of a burst");
  add_duration_option(command, "--burst-period", settings.burst_period, "Each such period ends with a burst");
  add_duration_option(
      command, "--rotate-tables", settings.rotation_period,
      "Switch payment tables at this interval and truncate old ones; keeps two intervals of rows");
}

}  // namespace

void register_bench_commands(CLI::App& app) {
  struct Arguments {
    BenchSettings settings;
    std::vector<std::string> endpoints;
    std::string config_file;
  };
  const auto arguments = std::make_shared<Arguments>();
  BenchSettings& settings = arguments->settings;
  CLI::App& command = add_command(
      app, "bench", "Run and verify an open-loop payment load against PostgreSQL-protocol endpoints",
      [arguments]() -> Result<> {
        std::vector<Endpoint>& endpoints = arguments->settings.endpoints;
        std::ranges::transform(arguments->endpoints, std::back_inserter(endpoints), parse_endpoint);
        validate_settings(arguments->settings);
        if (endpoints.empty()) {
          auto configured_endpoints = read_configured_endpoints(arguments->config_file);
          if (!configured_endpoints) return tl::unexpected(configured_endpoints.error());
          endpoints = std::move(*configured_endpoints);
        }
        return bench::run_benchmark(arguments->settings).and_then([](bool is_passed) -> Result<> {
          if (is_passed) return {};
          return make_error(ErrorCode::kCorruption, "the run failed its checks");
        });
      });
  command
      .add_option(
          "--endpoints", arguments->endpoints,
          "Primary and standby servers, separated by commas; default every instance of the configuration. "
          "Credentials come from PGUSER, PGPASSWORD and PGDATABASE")
      ->delimiter(',')
      ->type_name("HOST:PORT");
  command
      .add_option("--config", arguments->config_file,
                  fmt::format("Configuration file; default ${}", kConfigVariable))
      ->type_name("FILE");
  add_load_options(command, settings);
  add_workload_options(command, settings);
  command.add_flag(
      "--reset", settings.resets_tables,
      "First drop accounts and the payment tables of this workload; bench must have created them");
  command.add_flag("--load-only", settings.loads_only, "Create the tables, load the accounts and exit");
  command.add_flag("--json", settings.prints_json, "Print the result, with a 100 ms time series, as JSON");
  command
      .add_option("--record", settings.record_path,
                  "Write the record of every payment, for the history checker")
      ->type_name("FILE");
}

}  // namespace redoguard
