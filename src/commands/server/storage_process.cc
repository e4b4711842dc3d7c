#include "commands/server/storage_process.h"

#include <spdlog/spdlog.h>

#include "cluster/operator/automatic_rejoiner.h"
#include "cluster/shipping/redo_ingest.h"
#include "cluster/storage/storage_service.h"
#include "commands/admin/command_log.h"
#include "commands/admin/relayed_store.h"
#include "commands/exports/export_directory.h"
#include "commands/exports/line_cipher.h"
#include "commands/server/backup_filter.h"
#include "commands/server/component_settings.h"
#include "commands/server/heap.h"
#include "commands/server/process_controller.h"
#include "commands/server/signal_waiter.h"
#include "commands/server/version_file.h"
#include "platform/config/volume.h"
#include "platform/disk/uring_disk.h"
#include "platform/etcd/etcd_store.h"
#include "platform/io/io_runtime.h"

namespace redoguard {
namespace {

constexpr Duration kPollInterval = 100ms;

// Returns the number of the signal. Passes each new valid version of `config_file` to `controller`.
int poll_files_until_signal(const VolumeFiles& volume, const std::filesystem::path& config_file,
                            const SignalWaiter& signals, ProcessController& controller) {
  bool has_database = false;
  std::filesystem::file_time_type config_time;
  while (true) {
    if (!has_database && has_database_files(volume.data_directory)) {
      has_database = true;
      if (const Result<> result = record_database(volume); !result)
        spdlog::warn("the next start cannot detect a volume that hides the database: {}",
                     result.error().message);
    }
    std::error_code error;
    const auto write_time = std::filesystem::last_write_time(config_file, error);
    // A file that is being written may change again within one tick of its timestamp.
    if (!error && write_time != config_time &&
        std::chrono::abs(std::chrono::file_clock::now() - write_time) >= kPollInterval) {
      config_time = write_time;
      const Result<Config> config = load_config(config_file);
      if (config) controller.adopt_sites(*config);
      if (!config)
        spdlog::warn("keeping the previous addresses of the other sites: {}", config.error().message);
    }
    const std::optional<int> signal_number = signals.wait_for_signal(kPollInterval);
    if (signal_number == SIGHUP) std::ignore = controller.reload_process();
    if (signal_number && signal_number != SIGHUP) return *signal_number;
  }
}

}  // namespace

Result<> run_storage_process(const Config& config, const SiteConfig& site) {
  // An export, which a failover may need at any time, reads the key again.
  if (const auto cipher = load_export_cipher(config); !cipher) return tl::unexpected(cipher.error());
  // Before the signals are blocked, so that they end the wait.
  const VolumeFiles volume = make_volume_files(config, site);
  wait_for_volume(volume);
  if (Result<> result = check_hidden_database(volume); !result) return result;
  const SignalWaiter signals({SIGTERM, SIGINT, SIGHUP});
  if (auto result = dedicate_cores(site.storage.dedicated_cores); !result) return result;
  constexpr uint32_t kThreadCount = 48;  // Most of them make blocking disk calls.
  reserve_heap(std::min(config.cache_size / 8, 512 * kMebibyte), kThreadCount);
  const auto runtime = IoRuntime::create_for_process(config, {site.name});
  if (!runtime) return tl::unexpected(runtime.error());
  const auto disk = open_uring_disk(site.storage.data_directory);
  if (!disk) return tl::unexpected(disk.error());
  if (const Result<> result = record_volume(volume); !result) {
    spdlog::warn("the next start waits for the volume only if /etc/fstab lists it: {}",
                 result.error().message);
  }
  VersionFile version_file(site.storage.data_directory, get_process_versions());
  if (Result<> result = version_file.load_version(has_database_files(site.storage.data_directory)); !result)
    return result;
  StorageSettings settings = make_storage_settings(config);
  settings.site = site.name;
  settings.sites = config.list_site_names();
  StorageService service(**runtime, **disk, settings);
  RedoIngest ingest(service.get_loop(), (*runtime)->create_loop("cascade"), site.name, {},
                    [&service] { return service.get_stall_time(); });
  ProcessDescriber describer(**runtime);
  serve_command_log(describer.get_server());
  ExportDirectory export_directory(site, describer.get_server());
  const auto create_store = [&](EventLoop& loop) {
    return make_etcd_store_factory((*runtime)->get_config(), {site.name})(loop);
  };
  serve_store_reads(describer.get_loop(), describer.get_server(), create_store);
  (*runtime)->set_backup_filter(is_backup_request);
  const auto write_export = [&](const ExportRequest& request) {
    return export_directory.write_export((*runtime)->get_config(), request);
  };
  AutomaticRejoiner rejoiner(**runtime, config.get_topology(), site.name, create_store, write_export,
                             describer.get_server());
  // Sites are added and moved without a restart of storage, which repairs damage from them and rejoins them.
  const auto adopt_sites = [&](const Config& new_config) {
    (*runtime)->update_endpoints(new_config);
    service.set_sites(new_config.list_site_names());
    rejoiner.set_sites(new_config.get_topology());
  };
  ProcessController controller(**runtime, describer, config, {site.name}, {.adopt_sites = adopt_sites});
  (*runtime)->start_threads();
  spdlog::info("storage started: site={} port={} data_directory={}", site.name, site.storage.port,
               site.storage.data_directory.string());
  spdlog::info("storage stops: signal={}", poll_files_until_signal(volume, config.file, signals, controller));
  export_directory.stop_exports();
  (*runtime)->stop_threads();
  return {};
}

}  // namespace redoguard
