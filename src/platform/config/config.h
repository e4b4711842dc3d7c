#pragma once

// The configuration file, which describes all sites. docs/configuration.md lists its keys.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"
#include "common/base/thread_setup.h"
#include "common/base/time.h"
#include "common/protocol/cluster.h"

namespace redoguard {

struct Endpoint {
  std::string host;
  uint16_t port = 0;

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

// "host:port", with an IPv6 address in brackets.
[[nodiscard]] std::string format_endpoint(const Endpoint& endpoint);

struct StorageConfig {
  std::string host;
  uint16_t port = 0;
  std::filesystem::path data_directory;
  DedicatedCores dedicated_cores;
};

struct InstanceConfig {
  std::string host;
  uint16_t port = 0;  // All internal services.
  uint16_t postgres_port = 0;
  uint16_t http_port = 0;  // Metrics and health checks.
  DedicatedCores dedicated_cores;
};

struct SiteConfig {
  std::string name;
  StorageConfig storage;
  std::vector<InstanceConfig> instances;  // Instance n has index n - 1.
};

struct EtcdMemberConfig {
  std::string name;  // The name of its site, or of a witness.
  std::string host;
  std::string peer_host;  // The host that other members connect to; `host` unless configured.
  uint16_t client_port = 0;
  uint16_t peer_port = 0;
  std::filesystem::path data_directory;

  [[nodiscard]] std::string get_peer_url() const {
    return "https://" + format_endpoint({peer_host, peer_port});
  }
};

// Connections from `from` to any process of site or witness `to` use `host` and the process's own port.
struct RouteConfig {
  std::string from;  // A site ("a") or an instance ("a.4"); an instance takes precedence over its site.
  std::string to;
  std::string host;
};

// The process that opens a connection. The default, for command-line tools, matches no route.
struct ProcessName {
  std::string site;
  InstanceId instance;  // 0 is the storage process.

  friend auto operator<=>(const ProcessName&, const ProcessName&) = default;
};

// "a.2" or "a.storage".
[[nodiscard]] std::string format_process_name(const ProcessName& process);

// The files that `redoguard init` creates. Every machine has a copy of all but `authority_key`.
struct CredentialFiles {
  std::filesystem::path directory;
  std::filesystem::path cluster_secret;         // The key of the internal HMAC handshake.
  std::filesystem::path authority_certificate;  // PEM, like the following three.
  std::filesystem::path authority_key;
  std::filesystem::path certificate;  // Valid as a TLS server and client for every configured host.
  std::filesystem::path key;
  std::filesystem::path users;
  std::filesystem::path salt_secret;    // The first cluster secret, once that has been rotated.
  std::filesystem::path backup_secret;  // Replaces all files but `authority_certificate` on a backup machine.

  [[nodiscard]] bool is_backup_only() const;
};

[[nodiscard]] CredentialFiles make_credential_files(const std::filesystem::path& directory);

struct Config {
  std::filesystem::path file;  // Absolute, like all other paths.
  CredentialFiles credentials;
  std::vector<std::string> certificate_names;  // In addition to the configured hosts.
  std::vector<SiteConfig> sites;               // Ascending by name.
  std::vector<EtcdMemberConfig> etcd_members;  // The members of `sites`, in that order, then the witnesses.
  std::vector<RouteConfig> routes;

  // The roles that `redoguard init` assigns. Afterwards the configuration record in etcd holds them.
  std::string initial_primary;
  std::string initial_synchronous_standby;  // Empty if there is none.

  std::string database_name = "redoguard";
  bool automatic_failover = true;
  bool automatic_page_repair = true;
  Duration failover_timeout = 1s;
  Duration isolation_timeout{};  // 0 if unset.
  bool assisted_shipping = true;
  uint64_t cache_size = 4 * kGibibyte;       // Per instance.
  uint64_t redo_retention = UINT64_MAX;      // Per site. By default only the disk limits it.
  uint64_t snapshot_retention = UINT64_MAX;  // Per site. By default it grows with the free space.
  Duration checkpoint_interval = 30s;
  uint32_t session_threads = 4;
  uint32_t apply_threads = 4;
  uint32_t max_connections = 10000;
  bool client_tls = true;  // Without it only loopback clients can connect.
  bool tls_on_loopback = false;
  std::filesystem::path export_key_file;  // Empty leaves exports unencrypted.
  std::string log_level = "info";
  Duration slow_transaction_threshold = 1s;
  Duration row_lock_idle_timeout = 10s;
  std::filesystem::path temporary_directory = "/var/tmp";
  uint64_t temporary_file_limit = 256 * kGibibyte;  // Per instance.

  [[nodiscard]] Result<const SiteConfig*> find_site(std::string_view name) const;
  [[nodiscard]] Result<const InstanceConfig*> find_instance(const ProcessName& process) const;
  [[nodiscard]] Result<const EtcdMemberConfig*> find_etcd_member(std::string_view name) const;
  [[nodiscard]] std::vector<SiteTopology> get_topology() const;
  [[nodiscard]] std::vector<std::string> list_site_names() const;
  // Where `source` reaches the internal port of `target`.
  [[nodiscard]] Result<Endpoint> find_endpoint(const ProcessName& target,
                                               const ProcessName& source = {}) const;
  // Where `source` reaches the client port of `member`, as "https://host:port". The client must present
  // credentials.certificate and verify the member against credentials.authority_certificate.
  [[nodiscard]] std::string get_etcd_client_url(const EtcdMemberConfig& member,
                                                const ProcessName& source = {}) const;
  // For an instance, which need not reach `peer_host`.
  [[nodiscard]] std::string get_etcd_peer_port_url(const EtcdMemberConfig& member,
                                                   const ProcessName& source) const;
};

// Errors name the file, the line, the key and the value. Relative paths are relative to the file's directory.
[[nodiscard]] Result<Config> load_config(const std::filesystem::path& file);
[[nodiscard]] Result<Config> parse_config(std::string_view text, const std::filesystem::path& file);

}  // namespace redoguard
