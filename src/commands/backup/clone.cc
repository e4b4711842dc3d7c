#include "commands/backup/clone.h"

#include <postgresql/libpq-fe.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "commands/backup/archiver.h"
#include "commands/backup/maintenance.h"
#include "commands/backup/trial_cluster.h"
#include "commands/backup/trial_restore.h"

namespace redoguard::backup {
namespace {

constexpr Duration kServerCheckInterval = 1s;
constexpr Duration kAdmissionPollInterval = 50ms;

void copy_site(const Config& source, const CloneOptions& options, const std::filesystem::path& directory) {
  std::exception_ptr failure;
  try {
    spdlog::info("{}", run_backup(source, {.directory = directory,
                                           .site = options.source_site,
                                           .timeout = options.restore.timeout}));
  } catch (const BackupError&) {
    failure = std::current_exception();
  }
  try {
    std::ignore = release_claim(source, directory, 0);
  } catch (const BackupError& error) {
    spdlog::warn("the sites may retain redo until `redoguard backup --release {}`: {}", directory.string(),
                 error.what());
  }
  if (failure) std::rethrow_exception(failure);
}

// A restore returns before the instance has its first commit point, or has even started.
void wait_for_admission(TrialCluster& cluster, uint16_t port) {
  const std::string address = fmt::format(
      "host=127.0.0.1 hostaddr=127.0.0.1 port={} sslmode=prefer gssencmode=disable connect_timeout=10", port);
  while (PQping(address.c_str()) != PQPING_OK) {
    cluster.check_servers();
    std::this_thread::sleep_for(kAdmissionPollInterval);
  }
}

}  // namespace

void run_clone(const CloneOptions& options, const std::optional<Config>& source) {
  if (source) get_value(source->find_site(options.source_site));
  TrialCluster cluster(options.work_directory, options.postgres_port);
  const Config& config = cluster.get_config();
  RestoreOptions restore = options.restore;
  if (source) {
    restore.directory = config.file.parent_path() / "source";
    copy_site(*source, options, restore.directory);
  }
  spdlog::info("{}", restore_into_cluster(cluster, restore, options.has_target));
  if (source) std::filesystem::remove_all(restore.directory);
  const uint16_t port = config.sites.front().instances.front().postgres_port;
  wait_for_admission(cluster, port);
  fmt::print(
      "The copy accepts writes, and is deleted when this command ends.\n"
      "config: {}\nhost: 127.0.0.1\nport: {}\ndbname: {}\n{}",
      config.file.string(), port, config.database_name, cluster.get_login());
  if (std::fflush(stdout) != 0) throw BackupError(ErrorCode::kIoError, "cannot write to standard output");
  while (true) {
    std::this_thread::sleep_for(kServerCheckInterval);
    cluster.check_servers();
  }
}

}  // namespace redoguard::backup
