#include "commands/server/commands.h"

#include <spdlog/spdlog.h>

#include <iostream>

#include "commands/admin/initialize.h"
#include "commands/etcd_launcher/etcd_member.h"
#include "commands/server/credential_commands.h"
#include "commands/server/instance_process.h"
#include "commands/server/site_credentials.h"
#include "commands/server/storage_process.h"
#include "platform/config/host_check.h"
#include "query/pgwire/users.h"

namespace redoguard {
namespace {

void register_init_command(CLI::App& app) {
  struct Options {
    bool is_credentials_only = false;
    Duration timeout = 60s;
    StreamIndex stream_count = kMaxStreamCount;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = add_cluster_command(
      app, "init", "Create the credentials, the database and the configuration record",
      [options](const Config& config) -> Result<> {
        const auto password = create_site_credentials(config);
        if (!password) return tl::unexpected(password.error());
        if (!password->empty()) {
          fmt::print(
              "Created the credentials in {}. Copy that directory, without ca.key, to every machine.\n"
              "user: {}\npassword: {}\n",
              config.credentials.directory.string(), kInitialUserName, *password);
        }
        if (options->is_credentials_only) return {};
        fmt::print("Waiting for the etcd members and the storage service of every site.\n");
        std::fflush(stdout);
        return initialize_cluster(config, options->timeout, options->stream_count).map([] {
          fmt::print("The database is initialized.\n");
        });
      });
  command.add_flag("--credentials-only", options->is_credentials_only,
                   "Stop after the credentials, which the processes need in order to start");
  command
      .add_option("--threads", options->stream_count,
                  "The number of redo threads, and so the most instances that a site can ever have; at least "
                  "those of the largest site")
      ->check(CLI::Range(StreamIndex{1}, kMaxStreamCount))
      ->capture_default_str();
  add_duration_option(command, "--timeout", options->timeout, "How long to wait for etcd and storage");
}

struct ProcessOptions {
  ProcessName process;
  bool is_bootstrap = false;
  bool is_removal = false;
  std::vector<std::string> members_off;
};

Result<> run_storage_command(const Config& config, const ProcessOptions& options) {
  return config.find_site(options.process.site).and_then([&](const SiteConfig* site) {
    return run_storage_process(config, *site);
  });
}

Result<> run_instance_command(const Config& config, const ProcessOptions& options) {
  return run_instance_process(config, options.process);
}

Result<> run_etcd_command(const Config& config, const ProcessOptions& options) {
  return config.find_etcd_member(options.process.site).and_then([&](const EtcdMemberConfig* member) {
    if (options.is_bootstrap) return allow_etcd_bootstrap(*member);
    if (options.is_removal) return remove_etcd_member(config, *member);
    if (!options.members_off.empty()) return declare_etcd_members_off(config, *member, options.members_off);
    return run_etcd_member(config, *member);
  });
}

void register_process_commands(CLI::App& app) {
  auto options = std::make_shared<ProcessOptions>();
  const auto add_process_command = [&](const std::string& name, const std::string& description,
                                       auto* run_command) -> CLI::App& {
    CLI::App& command =
        add_cluster_command(app, name, description, [options, run_command](const Config& config) {
          spdlog::set_level(spdlog::level::from_str(config.log_level));
          return check_host_names(config).and_then([&] { return run_command(config, *options); });
        });
    command.add_option("--site", options->process.site, "The site's name in the configuration file")
        ->required();
    return command;
  };
  add_process_command("storage", "Run a site's storage service in the foreground", run_storage_command);
  add_process_command("instance", "Run an instance in the foreground", run_instance_command)
      .add_option("--id", options->process.instance.value, "The instance's position in its site, from 1")
      ->required();
  CLI::App& etcd = add_process_command("etcd", "Run the etcd member of a site or witness in the foreground",
                                       run_etcd_command);
  CLI::Option* bootstrap = etcd.add_flag("--bootstrap", options->is_bootstrap,
                                         "Only mark the member as part of a new cluster, and exit");
  CLI::Option* removal =
      etcd.add_flag("--remove", options->is_removal, "Only remove the member from the cluster, and exit")
          ->excludes(bootstrap);
  etcd.add_option(
          "--members-off", options->members_off,
          "Only tell the waiting member that these members are lost and its own data is current, and exit")
      ->delimiter(',')
      ->excludes(bootstrap, removal);
}

Result<> add_user(const Config& config, const std::string& name, std::optional<UserRole> role,
                  bool reads_password) {
  std::string password = reads_password ? "" : generate_password();
  if (reads_password) std::getline(std::cin, password);
  if (password.ends_with('\r')) password.pop_back();
  if (password.empty())
    return make_error(ErrorCode::kInvalidArgument, "the password on standard input is empty");
  return store_user(config.credentials.users, name, role, password).map([&] {
    fmt::print("user: {}\n", name);
    if (!reads_password) fmt::print("password: {}\n", password);
  });
}

Result<> print_role_statements(const Config& config, const std::vector<std::string>& names) {
  const Result<std::vector<User>> users = load_users(config.credentials.users);
  if (!users) return tl::unexpected(users.error());
  std::string statements;
  for (const std::string& name : names) {
    const auto user = std::ranges::find(*users, name, &User::name);
    if (user == users->end())
      return make_error(ErrorCode::kNotFound, R"(user "{}" is not in users_file={})", name,
                        config.credentials.users.string());
    statements += format_role_statement(*user);
  }
  fmt::print("{}", statements);
  return {};
}

void register_user_commands(CLI::App& app) {
  struct Options {
    std::string name;
    std::vector<std::string> names;
    std::optional<UserRole> role;
    bool reads_password = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& user = *app.add_subcommand("user", "Edit the users file; copy it to every machine afterwards")
                        ->require_subcommand(1);
  CLI::App& add = add_cluster_command(
      user, "add", "Add a user, or replace its password; its role changes only if one is given",
      [options](const Config& config) {
        return add_user(config, options->name, options->role, options->reads_password);
      });
  add.add_option("NAME", options->name)->required();
  CLI::App& roles = *add.add_option_group("Role")->require_option(0, 1);
  const auto add_role_flag = [&](UserRole role, const std::string& description) {
    roles.add_flag_callback(
        fmt::format("--{}", format_user_role(role)), [options, role] { options->role = role; }, description);
  };
  add_role_flag(UserRole::kReadOnly, "Refuse the user's writes");
  add_role_flag(UserRole::kRowsOnly, "Let the user write rows, but refuse schema changes and TRUNCATE");
  add_role_flag(UserRole::kReadWrite, "Allow every statement; the default for a new user");
  add.add_flag("--password-stdin", options->reads_password,
               "Read the password from standard input instead of generating one");
  add_cluster_command(
      user, "remove", "Remove a user",
      [options](const Config& config) { return remove_user(config.credentials.users, options->name); })
      .add_option("NAME", options->name)
      ->required();
  add_cluster_command(
      user, "migrate", "Print the SQL that creates these users as roles of the database",
      [options](const Config& config) { return print_role_statements(config, options->names); })
      .add_option("NAME", options->names)
      ->required();
  add_cluster_command(user, "list", "List the users and their roles", [](const Config& config) {
    return load_users(config.credentials.users).map([](const std::vector<User>& users) {
      for (const User& entry : users) fmt::print("{} {}\n", entry.name, format_user_role(entry.role));
    });
  });
}

Result<> print_config(const Config& config) {
  if (auto result = check_host_names(config); !result) return result;
  for (const SiteConfig& site : config.sites) {
    fmt::print("{}.storage {} {}\n", site.name, format_endpoint({site.storage.host, site.storage.port}),
               site.storage.data_directory.string());
    uint32_t id = 0;
    for (const InstanceConfig& instance : site.instances) {
      fmt::print("{}.{} {} postgres_port={} http_port={}\n", site.name, ++id,
                 format_endpoint({instance.host, instance.port}), instance.postgres_port, instance.http_port);
    }
  }
  for (const EtcdMemberConfig& member : config.etcd_members) {
    fmt::print("{}.etcd {} {} {}\n", member.name, config.get_etcd_client_url(member), member.get_peer_url(),
               member.data_directory.string());
  }
  fmt::print("initial_primary={} initial_synchronous_standby={}\n", config.initial_primary,
             config.initial_synchronous_standby);
  return {};
}

}  // namespace

void register_server_commands(CLI::App& app) {
  register_init_command(app);
  register_process_commands(app);
  register_user_commands(app);
  add_cluster_command(app, "check-config", "Validate the configuration file and list its processes",
                      print_config);
  register_credential_commands(app);
}

}  // namespace redoguard
