#include "commands/dev/cluster_startup.h"

#include <absl/strings/ascii.h>
#include <libpq-fe.h>

#include "commands/admin/cluster_session.h"
#include "commands/admin/initialize.h"
#include "commands/etcd_launcher/bootstrap_rules.h"
#include "commands/etcd_launcher/etcd_member.h"
#include "commands/etcd_launcher/etcd_process.h"
#include "commands/server/site_credentials.h"

namespace redoguard {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kInitializeAttemptTimeout = 5s;
constexpr Duration kStatusTimeout = 2s;
constexpr const char* kCommitProbe =
    "CREATE TABLE redoguard_dev_probe (id integer PRIMARY KEY); DROP TABLE redoguard_dev_probe";
constexpr const char* kReadProbe = "SELECT current_scn()";  // Needs a snapshot.

Result<> check_unchanged(const ClusterDirectory& files, const ClusterLayout& stored,
                         const ClusterLayout& layout) {
  if (encode_value(stored) == encode_value(layout)) return {};
  if (std::tie(stored.base_port, stored.instance_count, stored.witness_count, stored.has_site_d) !=
      std::tie(layout.base_port, layout.instance_count, layout.witness_count, layout.has_site_d)) {
    return make_error(ErrorCode::kConflict,
                      "the cluster in {} has --base-port {} --instances {} --witnesses {}{}, which cannot "
                      "change; use another directory",
                      files.root.string(), stored.base_port, stored.instance_count, stored.witness_count,
                      stored.has_site_d ? " --site-d full" : "");
  }
  return DevCluster::open_cluster(files.root).and_then([](const DevCluster& cluster) -> Result<> {
    for (const ClusterProcess* entry : cluster.list_processes()) {
      if (entry->process.get_state() == ProcessState::kStopped) continue;
      return make_error(ErrorCode::kConflict,
                        "{} is running with other options; run `redoguard dev down` first", entry->name);
    }
    return {};
  });
}

// The thread counts are those of the configuration file, where --set may have changed them.
Result<CorePlan> make_core_plan(const ClusterDirectory& files, const ClusterLayout& layout) {
  const MachineSize machine = measure_machine();
  std::vector<uint32_t> cores = list_allowed_cores();
  // Under a CPU quota, polling would use it up.
  if (layout.shares_all_cores || machine.core_count < cores.size()) cores.clear();
  return format_config_file(layout, machine)
      .and_then([&](const std::string& text) { return parse_config(text, files.config_file); })
      .map([&](const Config& config) {
        return plan_cores(cores, {layout.instance_count, config.session_threads});
      });
}

Result<> write_cluster_files(const ClusterDirectory& files,
                             const std::function<void(ClusterLayout&)>& change_layout) {
  const auto stored_layout = read_small_file(files.layout_file).and_then(decode_cluster_layout);
  ClusterLayout layout = stored_layout.value_or(ClusterLayout{});
  change_layout(layout);
  if (stored_layout) {
    if (auto result = check_unchanged(files, *stored_layout, layout); !result) return result;
    if (encode_value(*stored_layout) == encode_value(layout)) return {};
  } else if (std::filesystem::exists(files.config_file)) {
    return make_error(ErrorCode::kConflict, "{} exists and was not written by `redoguard dev up`",
                      files.config_file.string());
  }
  const auto core_plan = make_core_plan(files, layout);
  const auto text = core_plan.and_then(
      [&](const CorePlan& plan) { return format_config_file(layout, measure_machine(), plan); });
  if (!text) return tl::unexpected(text.error());
  return parse_config(*text, files.config_file)
      // A new cluster belongs to the caller, whoever owns its parent directory.
      .map([&](const Config&) { std::filesystem::create_directories(files.root); })
      .and_then([&] { return create_private_directory(files.log_directory); })
      .and_then([&] { return create_private_directory(files.state_directory); })
      .and_then([&] { return write_private_file(files.core_plan_file, encode_value(*core_plan)); })
      .and_then([&] { return write_private_file(files.layout_file, encode_value(layout)); })
      .and_then([&] { return write_private_file(files.config_file, *text); });
}

Result<> prepare_processes(const DevCluster& cluster) {
  const Config& config = cluster.get_config();
  const ClusterDirectory& files = cluster.get_directory();
  if (auto etcd_program = find_etcd_program(); !etcd_program) return tl::unexpected(etcd_program.error());
  // A new proxy starts with the default links.
  if (!DevCluster::check_running(cluster.find_processes("proxy").value())) {
    const auto layout = read_small_file(files.layout_file).and_then(decode_cluster_layout);
    if (!layout) return tl::unexpected(layout.error());
    store_state_file(files.links_file, encode_value(make_link_table(*layout)));
  }
  if (std::filesystem::exists(files.password_file)) return {};
  const std::string cluster_token = generate_etcd_cluster_token();
  for (const EtcdMemberConfig& member : config.etcd_members) {
    if (auto result = allow_etcd_bootstrap(member, cluster_token); !result) return result;
  }
  return create_site_credentials(config).and_then(
      [&](const std::string& password) { return write_private_file(files.password_file, password); });
}

Result<> execute_sql(const DevCluster& cluster, const InstanceConfig& instance, const char* sql) {
  const auto password = read_small_file(cluster.get_directory().password_file);
  if (!password) return tl::unexpected(password.error());
  const std::string parameters = fmt::format(
      "hostaddr={} port={} user={} password={} dbname={} connect_timeout=2 sslmode=prefer "
      "target_session_attrs=any",
      instance.host, instance.postgres_port, kInitialUserName, *password, cluster.get_config().database_name);
  const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(PQconnectdb(parameters.c_str()), PQfinish);
  if (PQstatus(connection.get()) == CONNECTION_OK) {
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQexec(connection.get(), sql), PQclear);
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK) return {};
  }
  std::string message = PQerrorMessage(connection.get());
  absl::StripAsciiWhitespace(&message);
  return make_error(ErrorCode::kUnavailable, "port {}: {}", instance.postgres_port, message);
}

// The site serves nothing until the operator runs `rejoin` or `seed`.
bool needs_repair(const SiteReport& report, const SiteStatus& status) {
  return report.role == "deposed" || report.needs_seed || !status.storage.corruptions.is_empty();
}

Result<> probe_site(const DevCluster& cluster, const ClusterState& state, const SiteReport& report) {
  const ClusterRecord& record = state.record.value();
  const SiteStatus* status = find_site_status(state.statuses, report.name);
  const bool is_primary = report.name == record.configuration.primary_site;
  if (status != nullptr && !is_primary && needs_repair(report, *status)) return {};
  // A standby that still serves in an earlier epoch closes when it adopts this one.
  if (status == nullptr || !status->is_in_epoch_of(record) || !status->is_verified()) {
    return make_error(ErrorCode::kUnavailable, "not open in epoch {}: {}", record.configuration.epoch,
                      fmt::join(report.reasons, "; "));
  }
  // A damaged primary is ready for the operator's switchover, even if it cannot read its catalog.
  const bool must_commit = is_primary && status->storage.corruptions.is_empty();
  for (const InstanceConfig& instance : cluster.get_config().find_site(report.name).value()->instances) {
    if (auto result = execute_sql(cluster, instance, must_commit ? kCommitProbe : kReadProbe); !result)
      return result;
  }
  return {};
}

ClusterStatus collect_status(ClusterSession<StatusCollector>& session) {
  return session.wait_for_result<ClusterStatus>(
      [](StatusCollector& collector, const auto& callback) { collector.collect_status(callback); });
}

// As `init` does for a new cluster. Otherwise the primary would move the leader a second after it has opened,
// and on a slow machine the transfer can outlast the write leases.
Result<> move_etcd_leader(ClusterSession<StatusCollector>& session) {
  const ClusterState state = collect_status(session).state;
  if (state.record && state.record->is_detached) return {};
  if (!state.record || !state.has_store_majority)
    return make_error(ErrorCode::kUnavailable, "etcd has no majority or no configuration record");
  session.wait_for_result<bool>([&](StatusCollector& collector, const auto& callback) {
    collector.get_store().prefer_leader_site(select_store_leader_site(*state.record),
                                             [callback] { callback(true); });
  });
  return {};
}

Result<> probe_cluster(const DevCluster& cluster, const ClusterStatus& status) {
  if (!status.state.record) return make_error(ErrorCode::kUnavailable, "{}", status.refusal);
  for (const SiteReport& report : status.sites) {
    if (const auto result = probe_site(cluster, status.state, report); !result)
      return make_error(ErrorCode::kUnavailable, "site {}: {}", report.name, result.error().message);
  }
  return {};
}

Result<> wait_until_ready(const DevCluster& cluster, Duration timeout) {
  auto runtime = IoRuntime::create_for_client(cluster.get_config());
  if (!runtime) return tl::unexpected(runtime.error());
  ClusterSession<StatusCollector> session(std::move(*runtime), cluster.get_config(), kStatusTimeout);
  const bool is_new = !std::filesystem::exists(cluster.get_directory().ready_file);
  Config initial_config = cluster.get_config();
  if (initial_config.find_site("d")) initial_config.initial_synchronous_standby = "a,b,d";
  bool is_prepared = false;
  Result<> result;
  const auto is_settled = [&] {
    result = DevCluster::check_running(cluster.list_processes());
    if (!result) return true;
    if (!is_prepared) {
      result =
          is_new ? initialize_cluster(initial_config, kInitializeAttemptTimeout) : move_etcd_leader(session);
    }
    is_prepared = result.has_value();
    if (result) result = probe_cluster(cluster, collect_status(session));
    return result.has_value();
  };
  if (!wait_until(is_settled, timeout, kPollInterval)) {
    return make_error(ErrorCode::kTimeout, "the cluster was not ready within {} s; see the logs in {}\n{}",
                      timeout / 1s, cluster.get_directory().log_directory.string(), result.error().message);
  }
  return result.and_then([&] { return write_private_file(cluster.get_directory().ready_file, ""); });
}

}  // namespace

Result<DevCluster> start_cluster(const std::filesystem::path& directory,
                                 const std::function<void(ClusterLayout&)>& change_layout, Duration timeout) {
  const ClusterDirectory files(directory);
  auto cluster = write_cluster_files(files, change_layout).and_then([&] {
    return DevCluster::open_cluster(files.root);
  });
  if (!cluster) return cluster;
  ProcessList stopped_processes = cluster->list_processes();
  std::erase_if(stopped_processes,
                [](const auto* entry) { return entry->process.get_state() != ProcessState::kStopped; });
  const Result<> result = prepare_processes(*cluster)
                              .and_then([&] { return cluster->start_processes(stopped_processes); })
                              .and_then([&] { return wait_until_ready(*cluster, timeout); });
  if (result) return cluster;
  // An existing cluster that cannot commit keeps running, so that the operator can inspect and repair it.
  if (!std::filesystem::exists(files.ready_file)) std::ignore = DevCluster::kill_processes(stopped_processes);
  return tl::unexpected(result.error());
}

}  // namespace redoguard
