#include "commands/server/instance_process.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <future>

#include "commands/admin/process_description.h"
#include "commands/server/component_settings.h"
#include "commands/server/heap.h"
#include "commands/server/http_server.h"
#include "commands/server/session_directory.h"
#include "commands/server/signal_waiter.h"
#include "platform/config/files.h"
#include "platform/etcd/etcd_store.h"
#include "platform/io/io_runtime.h"
#include "query/program/program_executor.h"
#include "query/sql/computation.h"

namespace redoguard {
namespace {

constexpr Duration kSessionDrainTimeout = 5s;
constexpr Duration kLeaveTimeout = 10s;
// The event loops of the components, the etcd clients and the HTTP listener.
constexpr uint32_t kFixedThreadCount = 12;

}  // namespace

Result<> run_instance_process(const Config& config, const ProcessName& process) {
  const SignalWaiter signals({SIGTERM, SIGINT});
  const auto instance_config = config.find_instance(process);
  if (!instance_config) return tl::unexpected(instance_config.error());
  if (auto result = dedicate_cores((*instance_config)->dedicated_cores); !result) return result;
  reserve_heap(config.cache_size / 4, kFixedThreadCount + config.session_threads + config.apply_threads);
  const auto runtime = IoRuntime::create_for_process(config, process);
  if (!runtime) return tl::unexpected(runtime.error());
  const auto cluster_secret = read_private_file(config.credentials.cluster_secret);
  if (!cluster_secret) return tl::unexpected(cluster_secret.error());

  const InstanceIdentity identity{config.get_topology(), process.site, process.instance};
  const ConfigurationStoreFactory create_store = make_etcd_store_factory(config, process);
  sql::set_helper_threads_enabled(true);
  const std::unique_ptr<ProgramExecutor> executor = make_sql_program_executor();
  Instance instance(**runtime, identity, make_instance_settings(config), *executor, create_store);
  const ValueCollector collector(**runtime, identity, {}, instance, [&] { return instance.get_view(); });
  InstanceMonitor monitor(**runtime, identity, create_store);
  ProcessDescriber describer(**runtime, config);
  SessionDirectory session_directory(describer, **config.find_site(process.site));

  PgwireSettings pgwire_settings = make_pgwire_settings(config, **instance_config, process.instance);
  pgwire_settings.mock_salt_secret = *cluster_secret;
  pgwire_settings.session.fetch_replication_rows = [&monitor](auto callback) {
    monitor.collect_sample(
        [callback](const MonitorSample& sample) { callback(make_replication_rows(sample.cluster)); });
  };
  pgwire_settings.session.site_sessions = &session_directory;
  const auto server = PgwireServer::start_server(std::move(pgwire_settings), instance);
  if (!server) return tl::unexpected(server.error());
  session_directory.serve_sessions(**server);
  HttpServer http_server(instance, **server, collector, monitor);
  if (auto result = http_server.start_server({(*instance_config)->host, (*instance_config)->http_port});
      !result)
    return result;

  std::promise<void> has_left;
  (*runtime)->start_threads();
  const absl::Cleanup stop_threads = [&] { (*runtime)->stop_threads(); };
  spdlog::info("instance started: name={} postgres_port={}", format_process_name(process),
               (*instance_config)->postgres_port);
  spdlog::info("instance drains: signal={}", signals.wait_for_signal());
  http_server.report_draining();
  (*server)->drain_connections(kSessionDrainTimeout);
  instance.drain_instance([&] { has_left.set_value(); });
  if (has_left.get_future().wait_for(kLeaveTimeout) != std::future_status::ready) {
    return make_error(ErrorCode::kTimeout, "the instance did not leave its site within {} s",
                      kLeaveTimeout / 1s);
  }
  spdlog::info("instance stopped");
  return {};
}

}  // namespace redoguard
