#include <absl/strings/str_join.h>

#include <map>
#include <regex>

#include "platform/config/config.h"
#include "platform/config/files.h"
#include "platform/config/local_path.h"
#include "platform/config/table_reader.h"

namespace redoguard {
namespace {

constexpr const char* kNamePattern = "[a-z][a-z0-9_-]{0,31}";
constexpr const char* kNameExpectation =
    "a name of up to 32 lowercase letters, digits, - and _ that starts with a letter";
constexpr const char* kHostPattern =
    R"((?!0\.0\.0\.0$|::$)([A-Za-z0-9][A-Za-z0-9._-]*|([0-9A-Fa-f]*:){2,}[0-9A-Fa-f.]*))";
constexpr size_t kMaxSiteCount = 8;
constexpr size_t kMaxReportedErrorCount = 10;

class ConfigParser {
 public:
  explicit ConfigParser(const std::filesystem::path& file) { config_.file = file; }

  Config read_config(TableReader& root) {
    root.require_keys({"initial_primary", "sites"});
    read_settings(root);
    root.read_named_tables("sites", [this](const auto& name, auto& reader) { read_site(name, reader); });
    if (config_.sites.size() > kMaxSiteCount) {
      root.reject_value("sites", fmt::format("expected at most {} sites", kMaxSiteCount));
    }
    root.read_named_tables("witnesses",
                           [this](const auto& name, auto& reader) { read_witness(name, reader); });
    root.read_table_array("routes", [this](const auto&, auto& reader) { read_route(reader); });
    read_site_name(root, "initial_primary", config_.initial_primary);
    read_site_name(root, "initial_synchronous_standby", config_.initial_synchronous_standby);
    if (config_.sites.size() > 1) root.require_keys({"initial_synchronous_standby"});
    if (config_.initial_synchronous_standby == config_.initial_primary) {
      root.reject_value("initial_synchronous_standby", "expected a site other than initial_primary");
    }
    return std::move(config_);
  }

 private:
  void read_settings(TableReader& root) {
    std::filesystem::path credentials_directory = config_.file.parent_path() / "credentials";
    root.read_path("credentials_directory", credentials_directory);
    config_.credentials = make_credential_files(credentials_directory);
    root.read_strings("certificate_names", config_.certificate_names, kHostPattern,
                      "a host name or IP address, without a port");
    root.read_path("export_key_file", config_.export_key_file);
    root.read_string("database_name", config_.database_name, kNamePattern, kNameExpectation);
    root.read_boolean("automatic_failover", config_.automatic_failover);
    root.read_boolean("automatic_page_repair", config_.automatic_page_repair);
    root.read_duration("failover_timeout", config_.failover_timeout, 250ms);
    root.read_duration("isolation_timeout", config_.isolation_timeout, 2s);
    root.read_boolean("assisted_shipping", config_.assisted_shipping);
    root.read_size("cache_size", config_.cache_size, 4 * kMebibyte);
    root.read_size("snapshot_retention", config_.snapshot_retention, kMebibyte);
    root.read_size("redo_retention", config_.redo_retention, 64 * kMebibyte);
    root.read_duration("checkpoint_interval", config_.checkpoint_interval, 100ms);
    root.read_integer("session_threads", config_.session_threads, 1, 64);
    root.read_integer("apply_threads", config_.apply_threads, 1, 64);
    root.read_integer("network_threads", obsolete_network_thread_count_, 0, 16);
    root.read_integer("max_connections", config_.max_connections, 1, 100000);
    root.read_boolean("client_tls", config_.client_tls);
    root.read_boolean("tls_on_loopback", config_.tls_on_loopback);
    root.read_duration("slow_transaction_threshold", config_.slow_transaction_threshold, 1ms);
    root.read_duration("row_lock_idle_timeout", config_.row_lock_idle_timeout, 100ms);
    root.read_path("temporary_directory", config_.temporary_directory);
    root.read_size("temporary_file_limit", config_.temporary_file_limit, kMebibyte);
    root.read_string("log_level", config_.log_level, "debug|info|warning|error",
                     "debug, info, warning or error");
  }

  void read_site(const std::string& name, TableReader& reader) {
    check_name(name, reader);
    reader.require_keys({"storage", "etcd", "instances"});
    SiteConfig& site = config_.sites.emplace_back(SiteConfig{.name = name});
    reader.read_table("storage", [&](const auto&, TableReader& storage) {
      storage.require_keys({"host", "port", "data_directory"});
      read_host(storage, "host", site.storage.host);
      read_port(storage, "port", site.storage.host, site.storage.port);
      read_data_directory(storage, site.storage.host, site.storage.data_directory);
      read_dedicated_cores(storage, {"storage", "durable-write"}, site.storage.dedicated_cores);
    });
    reader.read_table("etcd", [&](const auto&, TableReader& member) { read_etcd_member(name, member); });
    reader.read_table_array("instances", [&](const auto&, TableReader& entry) {
      entry.require_keys({"host", "port", "postgres_port", "http_port"});
      InstanceConfig& instance = site.instances.emplace_back();
      read_host(entry, "host", instance.host);
      read_port(entry, "port", instance.host, instance.port);
      read_port(entry, "postgres_port", instance.host, instance.postgres_port);
      read_port(entry, "http_port", instance.host, instance.http_port);
      read_dedicated_cores(entry, list_instance_threads(), instance.dedicated_cores);
      replace_network_cores(instance.dedicated_cores);
    });
    if (site.instances.empty() || site.instances.size() > kMaxStreamCount) {
      reader.reject_value("instances", fmt::format("expected 1 to {} instances", kMaxStreamCount));
    }
  }

  [[nodiscard]] std::vector<std::string> list_instance_threads() const {
    std::vector<std::string> names = {"writer", "log", "receiver", "apply"};
    for (uint32_t index = 0; index < obsolete_network_thread_count_; ++index) {
      names.push_back(fmt::format("network-{}", index));
    }
    for (uint32_t index = 0; index < config_.session_threads; ++index) {
      names.push_back(fmt::format("session-{}", index));
    }
    return names;
  }

  // The log thread does the work of the network threads of release 0.3.0, so it gets the first one's core.
  static void replace_network_cores(DedicatedCores& cores) {
    if (const auto first = cores.find("network-0"); first != cores.end()) cores.emplace("log", first->second);
    std::erase_if(cores, [](const auto& entry) { return entry.first.starts_with("network-"); });
  }

  static void read_dedicated_cores(TableReader& process, const std::vector<std::string>& thread_names,
                                   DedicatedCores& cores) {
    process.read_table("dedicated_cores", [&](const auto&, TableReader& reader) {
      for (const std::string& name : thread_names) {
        int64_t core = -1;
        reader.read_integer(name, core, 0, kMaxCoreNumber);
        if (core >= 0) cores[name] = core;
      }
    });
  }

  void read_witness(const std::string& name, TableReader& reader) {
    check_name(name, reader);
    if (config_.find_site(name)) reader.reject_table("a site has the same name");
    read_etcd_member(name, reader);
  }

  void read_etcd_member(const std::string& name, TableReader& reader) {
    reader.require_keys({"host", "client_port", "peer_port", "data_directory"});
    EtcdMemberConfig& member = config_.etcd_members.emplace_back(EtcdMemberConfig{.name = name});
    read_host(reader, "host", member.host);
    member.peer_host = member.host;
    read_host(reader, "peer_host", member.peer_host);
    read_port(reader, "client_port", member.host, member.client_port);
    read_port(reader, "peer_port", member.host, member.peer_port);
    read_data_directory(reader, member.host, member.data_directory);
  }

  void read_route(TableReader& reader) {
    reader.require_keys({"from", "to", "host"});
    RouteConfig& route = config_.routes.emplace_back();
    reader.read_string("from", route.from, R"([^.]+(\.[1-8])?)",
                       R"(a site or an instance, as in "a" or "a.4")");
    if (!route.from.empty()) {
      const size_t separator = route.from.find('.');
      const uint32_t instance = separator == std::string::npos ? 1 : route.from.back() - '0';
      const auto source = config_.find_instance({route.from.substr(0, separator), InstanceId{instance}});
      if (!source) reader.reject_value("from", source.error().message);
    }
    reader.read_string("to", route.to, kNamePattern, "the name of a site or witness");
    if (const auto target = config_.find_etcd_member(route.to); !target && !route.to.empty()) {
      reader.reject_value("to", target.error().message);
    }
    read_host(reader, "host", route.host);
    claim_resource(reader, "to", fmt::format("route {} {}", route.from, route.to));
  }

  void read_site_name(TableReader& reader, const std::string& key, std::string& name) {
    reader.read_string(key, name, kNamePattern, "the name of a site");
    if (const auto site = config_.find_site(name); !site && !name.empty()) {
      reader.reject_value(key, site.error().message);
    }
  }

  static void check_name(const std::string& name, TableReader& reader) {
    if (name.size() > 32 || !std::regex_match(name, std::regex(kNamePattern))) {
      reader.reject_table(fmt::format("expected {}", kNameExpectation));
    }
  }

  static void read_host(TableReader& reader, const std::string& key, std::string& host) {
    reader.read_string(key, host, kHostPattern,
                       "the host name or IP address at which other machines reach this one, without a port");
  }

  void read_port(TableReader& reader, const std::string& key, const std::string& host, uint16_t& port) {
    reader.read_integer(key, port, 1, 65535);
    if (port != 0) claim_resource(reader, key, format_endpoint({host, port}));
  }

  void read_data_directory(TableReader& reader, const std::string& host, std::filesystem::path& directory) {
    reader.read_path("data_directory", directory);
    if (!directory.empty()) claim_resource(reader, "data_directory", host + ":" + directory.string());
  }

  void claim_resource(TableReader& reader, const std::string& key, const std::string& resource) {
    const auto [owner, is_new] = resource_owners_.emplace(resource, reader.get_key_path(key));
    if (!is_new) reader.reject_value(key, fmt::format("{} is also used by {}", resource, owner->second));
  }

  Config config_;
  uint32_t obsolete_network_thread_count_ = 2;
  std::map<std::string, std::string> resource_owners_;
};

}  // namespace

Result<Config> parse_config(std::string_view text, const std::filesystem::path& file) {
  TableReader::Errors errors{.file = std::filesystem::absolute(file).lexically_normal()};
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}:{}: invalid TOML (UTF-8): {}", errors.file.string(),
                      error.source().begin.line, error.source().begin.column, error.description());
  }
  Config config;
  {
    TableReader root(document, "", errors);
    config = ConfigParser(errors.file).read_config(root);
  }
  if (errors.messages.empty()) return config;
  errors.messages.resize(std::min(errors.messages.size(), kMaxReportedErrorCount));
  return make_error(ErrorCode::kInvalidArgument, "{}", absl::StrJoin(errors.messages, "\n"));
}

Result<Config> load_config(const std::filesystem::path& file) {
  return check_local_path(file.native())
      .and_then([&] { return read_small_file(file); })
      .and_then([&](const std::string& text) { return parse_config(text, file); });
}

}  // namespace redoguard
