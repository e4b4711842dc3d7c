#include "commands/admin/process_description.h"

namespace redoguard {

std::string get_release_name() { return REDOGUARD_VERSION; }

ProcessDescription describe_process(const Config& config, const std::string& credentials_digest) {
  ProcessDescription description{get_release_name()};
  const auto add_setting = [&](std::string name, const auto& value) {
    description.settings.push_back({std::move(name), fmt::format("{}", value)});
  };
  for (const SiteConfig& site : config.sites) {
    add_setting("process " + format_process_name({site.name}),
                format_endpoint({site.storage.host, site.storage.port}));
    for (uint32_t number = 0; const InstanceConfig& instance : site.instances) {
      add_setting(
          "process " + format_process_name({site.name, {++number}}),
          fmt::format("{} postgres_port={} http_port={}", format_endpoint({instance.host, instance.port}),
                      instance.postgres_port, instance.http_port));
    }
  }
  for (const EtcdMemberConfig& member : config.etcd_members) {
    add_setting(
        "etcd member " + member.name,
        fmt::format("{} peer={}", format_endpoint({member.host, member.client_port}), member.get_peer_url()));
  }
  for (const RouteConfig& route : config.routes) {
    add_setting(fmt::format("route from {} to {}", route.from, route.to), route.host);
  }
  add_setting("credentials", credentials_digest);
  add_setting("database_name", config.database_name);
  add_setting("automatic_failover", config.automatic_failover);
  add_setting("automatic_page_repair", config.automatic_page_repair);
  add_setting("failover_timeout", fmt::format("{}ms", config.failover_timeout / 1ms));
  add_setting("isolation_timeout", fmt::format("{}ms", config.isolation_timeout / 1ms));
  add_setting("assisted_shipping", config.assisted_shipping);
  add_setting("cache_size", config.cache_size);
  add_setting("redo_retention", config.redo_retention);
  add_setting("snapshot_retention", config.snapshot_retention);
  add_setting("checkpoint_interval", fmt::format("{}ms", config.checkpoint_interval / 1ms));
  add_setting("session_threads", config.session_threads);
  add_setting("apply_threads", config.apply_threads);
  add_setting("max_connections", config.max_connections);
  add_setting("client_tls", config.client_tls);
  add_setting("encrypts_exports", !config.export_key_file.empty());
  add_setting("tls_on_loopback", config.tls_on_loopback);
  add_setting("log_level", config.log_level);
  add_setting("slow_transaction_threshold", fmt::format("{}ms", config.slow_transaction_threshold / 1ms));
  add_setting("row_lock_idle_timeout", fmt::format("{}ms", config.row_lock_idle_timeout / 1ms));
  add_setting("temporary_directory", config.temporary_directory.string());
  add_setting("temporary_file_limit", config.temporary_file_limit);
  return description;
}

ProcessDescriber::ProcessDescriber(Runtime& runtime)
    : loop_(runtime.create_loop("describer")), server_(loop_, Service::kProcess) {
  server_.handle_request<GetProcessDescription>(
      [this](GetProcessDescription, auto responder) { server_.send_response(responder, description_); });
}

void ProcessDescriber::set_description(ProcessDescription description) {
  loop_.post_task([this, description = std::move(description)] { description_ = description; });
}

}  // namespace redoguard
