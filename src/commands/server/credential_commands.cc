#include "commands/server/credential_commands.h"

#include "commands/admin/process_control.h"
#include "commands/etcd_launcher/member_client.h"
#include "platform/config/command.h"
#include "platform/io/credentials.h"
#include "platform/io/loaded_credentials.h"
#include "platform/io/rotation.h"

namespace redoguard {
namespace {

// See RotationCheck.
Result<> check_credentials_adopted(const Config& config, const CredentialFiles& next_files) {
  const auto credentials = read_credentials(config.credentials);
  if (!credentials) return tl::unexpected(credentials.error());
  const auto client = BlockingClient::create_client(config);
  if (!client) return tl::unexpected(client.error());
  std::vector<std::string> problems;
  for (const auto& [process, state] :
       send_to_processes(**client, list_processes(config), GetProcessReport{})) {
    if (state && state->credentials_digest == (*credentials)->digest) continue;
    problems.push_back(
        fmt::format("{} {}", format_process_name(process),
                    state ? "has other credentials: copy the files to its machine, and run `redoguard reload`"
                          : "does not answer: " + state.error().message));
  }
  Config next_config = config;
  next_config.credentials = next_files;
  for (const EtcdMemberConfig& member : config.etcd_members) {
    if (EtcdMemberClient(next_config, member).is_voter()) continue;
    problems.push_back(
        fmt::format("etcd member {} does not answer with the next credentials: copy the files to its "
                    "machine, and restart it",
                    member.name));
  }
  return report_problems("the previous step is not complete", problems);
}

using RotationStep = std::function<Result<>(const Config&, const RotationCheck&)>;

void add_rotation_step(CLI::App& parent, const std::string& name, const std::string& description,
                       const std::string& next_action, const RotationStep& run_step) {
  add_cluster_command(parent, name, description, [=](const Config& config) {
    return run_step(config, std::bind_front(check_credentials_adopted, std::cref(config))).map([&] {
      fmt::print("Copy {}, without ca.key, to every machine, and run `redoguard reload`. {}\n",
                 config.credentials.directory.string(), next_action);
    });
  });
}

}  // namespace

void register_credential_commands(CLI::App& app) {
  add_cluster_command(app, "renew-certificate", "Sign a new node.crt for the configured hosts; needs ca.key",
                      renew_certificate);

  CLI::App& secret = *app.add_subcommand("rotate-secret", "Replace the cluster secret online, in two steps")
                          ->require_subcommand(1);
  add_rotation_step(secret, "add", "Step 1: accept a new secret beside the current one",
                    "Renew any backup credentials. Then run `redoguard rotate-secret retire`.",
                    [](const Config& config, const auto&) { return add_next_secret(config.credentials); });
  add_rotation_step(secret, "retire", "Step 2: remove the previous secret", "That completes the rotation.",
                    [](const Config& config, const auto& check) {
                      return retire_previous_secret(config.credentials, check);
                    });

  CLI::App& authority =
      *app.add_subcommand(
              "rotate-ca",
              "Replace the certificate authority and node.key online, in three steps; needs ca.key")
           ->require_subcommand(1);
  add_rotation_step(authority, "add", "Step 1: trust a new authority beside the current one",
                    "Restart the etcd members one at a time, renew any backup credentials, and give clients "
                    "the new ca.crt. Then run `redoguard rotate-ca use`.",
                    [](const Config& config, const auto&) { return add_next_authority(config.credentials); });
  add_rotation_step(authority, "use", "Step 2: replace node.key, and sign node.crt with the new authority",
                    "Then run `redoguard rotate-ca retire`.", use_next_authority);
  add_rotation_step(authority, "retire", "Step 3: stop trusting the previous authority",
                    "Restart the etcd members one at a time. That completes the rotation.",
                    [](const Config& config, const auto& check) {
                      return retire_previous_authority(config.credentials, check);
                    });

  const auto directory = std::make_shared<std::filesystem::path>();
  add_cluster_command(
      app, "backup-credentials", "Write credentials that can take backups, but change neither data nor roles",
      [directory](const Config& config) { return create_backup_credentials(config.credentials, *directory); })
      .add_option("DIR", *directory, "The credentials directory for the backup machine")
      ->required()
      ->type_name("DIR");
}

}  // namespace redoguard
