#include "commands/server/storage_process.h"

#include <spdlog/spdlog.h>

#include "cluster/operator/automatic_rejoiner.h"
#include "cluster/shipping/redo_ingest.h"
#include "cluster/storage/storage_service.h"
#include "commands/admin/command_log.h"
#include "commands/admin/process_description.h"
#include "commands/server/component_settings.h"
#include "commands/server/export_directory.h"
#include "commands/server/heap.h"
#include "commands/server/signal_waiter.h"
#include "platform/config/volume.h"
#include "platform/disk/uring_disk.h"
#include "platform/etcd/etcd_store.h"
#include "platform/io/io_runtime.h"

namespace redoguard {
namespace {

constexpr Duration kDatabasePollInterval = 100ms;

// Returns the number of the signal.
int record_database_until_signal(const VolumeFiles& volume, const SignalWaiter& signals) {
  while (!has_database_files(volume.data_directory)) {
    if (const std::optional<int> signal_number = signals.wait_for_signal(kDatabasePollInterval))
      return *signal_number;
  }
  if (const Result<> result = record_database(volume); !result)
    spdlog::warn("the next start cannot detect a volume that hides the database: {}", result.error().message);
  return signals.wait_for_signal();
}

}  // namespace

Result<> run_storage_process(const Config& config, const SiteConfig& site) {
  // Before the signals are blocked, so that they end the wait.
  const VolumeFiles volume = make_volume_files(config, site);
  wait_for_volume(volume);
  if (Result<> result = check_hidden_database(volume); !result) return result;
  const SignalWaiter signals({SIGTERM, SIGINT});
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
  StorageSettings settings = make_storage_settings(config);
  settings.site = site.name;
  for (const SiteConfig& other_site : config.sites) settings.sites.push_back(other_site.name);
  const StorageService service(**runtime, **disk, settings);
  RedoIngest ingest(service.get_loop(), site.name);
  ProcessDescriber describer(**runtime, config);
  serve_command_log(describer.get_server());
  ExportDirectory export_directory(config, site, describer.get_server());
  AutomaticRejoiner rejoiner(
      **runtime, config.get_topology(), site.name, make_etcd_store_factory(config, {site.name}),
      std::bind_front(&ExportDirectory::write_export, &export_directory), describer.get_server());
  (*runtime)->start_threads();
  spdlog::info("storage started: site={} port={} data_directory={}", site.name, site.storage.port,
               site.storage.data_directory.string());
  spdlog::info("storage stops: signal={}", record_database_until_signal(volume, signals));
  export_directory.stop_exports();
  (*runtime)->stop_threads();
  return {};
}

}  // namespace redoguard
