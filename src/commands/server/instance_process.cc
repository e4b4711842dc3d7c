#include "commands/server/instance_process.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <future>

#include "commands/server/backup_filter.h"
#include "commands/server/commit_window.h"
#include "commands/server/component_settings.h"
#include "commands/server/heap.h"
#include "commands/server/http_server.h"
#include "commands/server/process_controller.h"
#include "commands/server/session_directory.h"
#include "commands/server/signal_waiter.h"
#include "platform/etcd/etcd_store.h"
#include "platform/io/credentials.h"
#include "query/program/program_executor.h"
#include "query/sql/executor/temporary_file.h"
#include "query/sql/types/computation.h"

namespace redoguard {
namespace {

constexpr Duration kLeaveTimeout = 10s;
// The event loops of the components, the etcd clients and the HTTP listener.
constexpr uint32_t kFixedThreadCount = 12;

}  // namespace

Result<> run_instance_process(const Config& config, const ProcessName& process) {
  const SignalWaiter signals({SIGTERM, SIGINT, SIGHUP});
  const auto instance_config = config.find_instance(process);
  if (!instance_config) return tl::unexpected(instance_config.error());
  if (auto result = dedicate_cores((*instance_config)->dedicated_cores); !result) return result;
  reserve_heap(config.cache_size / 4, kFixedThreadCount + config.session_threads + config.apply_threads);
  const auto runtime = IoRuntime::create_for_process(config, process);
  if (!runtime) return tl::unexpected(runtime.error());
  (*runtime)->set_backup_filter(is_backup_request);
  const auto salt_secret = read_salt_secret(config.credentials);
  if (!salt_secret) return tl::unexpected(salt_secret.error());

  const InstanceIdentity identity{config.get_topology(), process.site, process.instance};
  const ConfigurationStoreFactory create_store = make_etcd_store_factory(config, process);
  sql::set_helper_threads_enabled(true);
  sql::configure_temporary_files({config.temporary_directory, config.temporary_file_limit});
  const std::unique_ptr<ProgramExecutor> executor = make_sql_program_executor();
  Instance instance(**runtime, identity, make_instance_settings(config), *executor, create_store);
  const ValueCollector collector(**runtime, identity, {}, instance, [&] { return instance.get_view(); });
  InstanceMonitor monitor(**runtime, identity, create_store);
  ProcessDescriber describer(**runtime);
  SessionDirectory session_directory(describer, **config.find_site(process.site));

  PgwireSettings pgwire_settings = make_pgwire_settings(config, **instance_config, process.instance);
  pgwire_settings.mock_salt_secret = *salt_secret;
  pgwire_settings.session.fetch_replication_rows = [&monitor](auto callback) {
    monitor.collect_sample(
        [callback](const MonitorSample& sample) { callback(make_replication_rows(sample.cluster)); });
  };
  pgwire_settings.session.site_sessions = &session_directory;
  const auto server = PgwireServer::start_server(std::move(pgwire_settings), instance);
  if (!server) return tl::unexpected(server.error());
  session_directory.serve_sessions(**server);
  CommitWindow commit_window(describer, **server);
  HttpServer http_server(instance, **server, collector, monitor);
  if (auto result = http_server.start_server({(*instance_config)->host, (*instance_config)->http_port});
      !result)
    return result;
  const auto drain_sessions = [&] {
    http_server.report_draining();
    (*server)->drain_connections(0s);
    return (*server)->get_statistics().connection_count;
  };
  ProcessController controller(**runtime, describer, config, process,
                               {.reload_certificate = [&] { return (*server)->reload_certificate(); },
                                .drain_sessions = drain_sessions});

  std::promise<void> has_left;
  (*runtime)->start_threads();
  const absl::Cleanup stop_threads = [&] { (*runtime)->stop_threads(); };
  spdlog::info("instance started: name={} postgres_port={}", format_process_name(process),
               (*instance_config)->postgres_port);
  int signal_number = 0;
  while ((signal_number = signals.wait_for_signal()) == SIGHUP) std::ignore = controller.reload_process();
  spdlog::info("instance drains: signal={}", signal_number);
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
