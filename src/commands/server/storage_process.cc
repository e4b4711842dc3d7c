#include "commands/server/storage_process.h"

#include <spdlog/spdlog.h>

#include "cluster/shipping/redo_ingest.h"
#include "cluster/storage/storage_service.h"
#include "commands/admin/process_description.h"
#include "commands/server/component_settings.h"
#include "commands/server/heap.h"
#include "commands/server/signal_waiter.h"
#include "platform/config/volume.h"
#include "platform/disk/uring_disk.h"
#include "platform/io/io_runtime.h"

namespace redoguard {

Result<> run_storage_process(const Config& config, const SiteConfig& site) {
  // Before the signals are blocked, so that they end the wait.
  const VolumeFiles volume{site.storage.data_directory,
                           config.credentials.directory / (site.name + ".volume")};
  wait_for_volume(volume);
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
  const ProcessDescriber describer(**runtime, config);
  (*runtime)->start_threads();
  spdlog::info("storage started: site={} port={} data_directory={}", site.name, site.storage.port,
               site.storage.data_directory.string());
  spdlog::info("storage stops: signal={}", signals.wait_for_signal());
  (*runtime)->stop_threads();
  return {};
}

}  // namespace redoguard
