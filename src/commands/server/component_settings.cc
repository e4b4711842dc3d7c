#include "commands/server/component_settings.h"

namespace redoguard {
namespace {

// A worker checks its history after each thirty-second of it, which must hold about one page.
constexpr uint64_t kMinWorkerHistorySize = 256 * kKibibyte;
// The head and the directories of a bucket would be a large share of a smaller tree.
constexpr uint64_t kMinPlainLeafLimit = 512;

// The defaults of ApplierSettings suit this cache. A larger one has more pages that change all the time, so
// the checkpoint period grows with it.
constexpr uint64_t kReferenceCacheSize = 4 * kGibibyte;
// The index of the version files takes about 1% of their size in memory.
constexpr uint64_t kMaxVersionsPerCacheSize = 64;

uint64_t scale_with_cache(const Config& config, uint64_t size) {
  return std::max(size, size / kMebibyte * (config.cache_size / (kReferenceCacheSize / kMebibyte)));
}

uint64_t get_handoff_log_size(const Config& config) {
  return std::clamp(config.cache_size / 8, 32 * kMebibyte,
                    scale_with_cache(config, ApplierSettings().handoff_log_size));
}

uint64_t get_recent_pages_size(const Config& config) {
  return std::min(config.cache_size / 4, StorageSettings().recent_pages_size);
}

bool has_automatic_snapshot_retention(const Config& config) {
  return config.snapshot_retention == UINT64_MAX;
}

}  // namespace

StorageSettings make_storage_settings(const Config& config) {
  StorageSettings settings;
  settings.repairs_pages = config.automatic_page_repair;
  settings.max_retained_redo_size = config.redo_retention;
  settings.min_retained_redo_size = std::min(settings.min_retained_redo_size, config.redo_retention / 4);
  settings.max_handoff_log_size = 2 * get_handoff_log_size(config);
  if (has_automatic_snapshot_retention(config))
    settings.unconditional_versions_size = ApplierSettings().version_store_size;
  settings.page_scn_cache_size = config.cache_size / 16;
  settings.recent_values_size = std::min(settings.recent_values_size, config.cache_size / 32);
  settings.recent_pages_size = get_recent_pages_size(config);
  settings.max_spare_redo_size = std::min(settings.max_spare_redo_size, config.redo_retention);
  return settings;
}

InstanceSettings make_instance_settings(const Config& config) {
  InstanceSettings settings;
  settings.applier.cache_size = config.cache_size / 2;
  settings.applier.version_history_size =
      std::max(config.cache_size / 4, config.apply_threads * kMinWorkerHistorySize);
  settings.writer.cache_size = config.cache_size / 8;
  settings.writer.applier_cache_size = settings.applier.cache_size;
  settings.writer.max_plain_leaf_count = std::max(config.cache_size / 32 / kPageSize, kMinPlainLeafLimit);
  settings.snapshot.cache_size = config.cache_size / 8;
  settings.applier.handoff_log_size = get_handoff_log_size(config);
  settings.applier.recent_pages_size = get_recent_pages_size(config);
  settings.applier.change_buffer_size =
      std::min(scale_with_cache(config, settings.applier.change_buffer_size), config.cache_size / 4);
  settings.applier.frame_queue_size =
      std::clamp(config.cache_size / 8, 32 * kMebibyte, settings.applier.frame_queue_size);
  settings.applier.version_store_size =
      has_automatic_snapshot_retention(config)
          ? std::max(settings.applier.version_store_size, kMaxVersionsPerCacheSize * config.cache_size)
          : config.snapshot_retention;
  settings.applier.worker_count = config.apply_threads;
  settings.applier.checkpoint_interval = config.checkpoint_interval;
  settings.applier.idle_checkpoint_interval =
      std::min(settings.applier.idle_checkpoint_interval, config.checkpoint_interval);
  settings.applier.checkpoint_redo_size =
      std::min(scale_with_cache(config, settings.applier.checkpoint_redo_size), config.redo_retention / 4);
  settings.applier.checkpoint_stream_size =
      std::min(scale_with_cache(config, settings.applier.checkpoint_stream_size), config.redo_retention / 2);
  settings.applier.max_checkpoint_age_size =
      scale_with_cache(config, settings.applier.max_checkpoint_age_size);
  settings.shipping.is_assistance_enabled = config.assisted_shipping;
  settings.agent.is_automatic_failover_enabled = config.automatic_failover;
  settings.agent.failover_timeout = config.failover_timeout;
  settings.agent.isolation_timeout = config.isolation_timeout;
  return settings;
}

PgwireSettings make_pgwire_settings(const Config& config, const InstanceConfig& instance, InstanceId id) {
  PgwireSettings settings;
  settings.listen_host = instance.host;
  settings.listen_port = instance.postgres_port;
  settings.thread_count = config.session_threads;
  settings.max_connection_count = config.max_connections;
  settings.database_name = config.database_name;
  settings.users_file = config.credentials.users;
  if (config.client_tls) {
    settings.tls_certificate_file = config.credentials.certificate;
    settings.tls_key_file = config.credentials.key;
  }
  settings.session.origin = id.value;
  settings.session.slow_transaction_threshold = config.slow_transaction_threshold;
  settings.session.row_lock_idle_timeout = config.row_lock_idle_timeout;
  return settings;
}

}  // namespace redoguard
