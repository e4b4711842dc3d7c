#include "commands/backup/trial_restore.h"

#include <spdlog/spdlog.h>

#include "commands/backup/archived_redo.h"
#include "commands/backup/intact_catalog.h"
#include "commands/backup/trial_cluster.h"

namespace redoguard::backup {

std::string restore_into_cluster(TrialCluster& cluster, RestoreOptions options, bool has_target) {
  // Its lock also keeps the target from expiring.
  const BackupDirectory directory(options.directory, Access::kRead);
  if (!has_target) {
    // A copy of a followed directory can have a catalog that is newer than its files.
    const Catalog catalog =
        make_intact_catalog(directory, directory.get_catalog(), find_incomplete_files(directory));
    options.target.scn = select_series(catalog, options.target.series_number).front()->last_scn;
  }
  spdlog::info("restoring into the temporary directory={}", cluster.get_config().file.parent_path().string());
  std::string summary;
  try {
    summary = run_restore(cluster.get_config(), options);
  } catch (const BackupError&) {
    cluster.check_servers();
    throw;
  }
  cluster.check_servers();
  return summary;
}

std::string run_trial_restore(const RestoreOptions& options, bool has_target,
                              const std::filesystem::path& work_directory) {
  // An unusable backup fails before any process starts.
  const BackupDirectory directory(options.directory, Access::kRead);
  TrialCluster cluster(work_directory);
  const auto start_time = std::chrono::steady_clock::now();
  const std::string summary = restore_into_cluster(cluster, options, has_target);
  const auto restore_time = std::chrono::steady_clock::now();
  const std::string verification = cluster.run_command({"verify"});
  return fmt::format("{} in {:.1f} s\n{}verified in {:.1f} s; the copy is deleted", summary,
                     (restore_time - start_time) / 1.0s, verification,
                     (std::chrono::steady_clock::now() - restore_time) / 1.0s);
}

}  // namespace redoguard::backup
