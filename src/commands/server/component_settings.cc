#include "commands/server/component_settings.h"

namespace redoguard {
namespace {

uint64_t get_handoff_log_size(const Config& config) {
  return std::clamp(config.cache_size / 8, 32 * kMebibyte, ApplierSettings().handoff_log_size);
}

}  // namespace

StorageSettings make_storage_settings(const Config& config) {
  StorageSettings settings;
  settings.max_retained_redo_size = config.redo_retention;
  settings.min_retained_redo_size = std::min(settings.min_retained_redo_size, config.redo_retention / 4);
  settings.max_handoff_log_size = 2 * get_handoff_log_size(config);
  settings.page_scn_cache_size = config.cache_size / 16;
  settings.recent_values_size = std::min(settings.recent_values_size, config.cache_size / 32);
  settings.max_spare_redo_size = std::min(settings.max_spare_redo_size, config.redo_retention);
  return settings;
}

InstanceSettings make_instance_settings(const Config& config) {
  InstanceSettings settings;
  settings.applier.cache_size = config.cache_size / 2;
  settings.applier.version_history_size = config.cache_size / 4;
  settings.writer.cache_size = config.cache_size / 8;
  settings.writer.applier_cache_size = settings.applier.cache_size;
  settings.snapshot.cache_size = config.cache_size / 8;
  settings.applier.handoff_log_size = get_handoff_log_size(config);
  settings.applier.change_buffer_size = std::min(settings.applier.change_buffer_size, config.cache_size / 4);
  settings.applier.frame_queue_size =
      std::clamp(config.cache_size / 8, 32 * kMebibyte, settings.applier.frame_queue_size);
  settings.applier.version_store_size = config.snapshot_retention;
  settings.applier.worker_count = config.apply_threads;
  settings.applier.checkpoint_interval = config.checkpoint_interval;
  settings.applier.idle_checkpoint_interval =
      std::min(settings.applier.idle_checkpoint_interval, config.checkpoint_interval);
  settings.applier.checkpoint_redo_size =
      std::min(settings.applier.checkpoint_redo_size, config.redo_retention / 4);
  settings.applier.checkpoint_stream_size =
      std::min(settings.applier.checkpoint_stream_size, config.redo_retention / 2);
  settings.shipping.is_assistance_enabled = config.assisted_shipping;
  settings.agent.is_automatic_failover_enabled = config.automatic_failover;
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
  return settings;
}

}  // namespace redoguard
