#include "commands/backup/maintenance.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "commands/backup/claim_selection.h"
#include "commands/backup/cluster_connection.h"
#include "commands/backup/file_checker.h"
#include "commands/backup/intact_catalog.h"
#include "commands/backup/page_scn_checker.h"
#include "commands/backup/restore_plan.h"

namespace redoguard::backup {
namespace {

std::string describe_claims(const std::map<uint64_t, Scn>& archived_scns) {
  std::string text;
  for (const auto& [backup_id, scn] : archived_scns)
    text += fmt::format("\n  --release --backup-id {} (archived_scn={})", backup_id, scn);
  return text;
}

// Returns why the backup at `path` cannot be read, unless it is absent. Throws if another command writes to
// it.
std::string open_for_release(const std::filesystem::path& path, std::optional<BackupDirectory>& directory) {
  try {
    if (BackupDirectory::has_catalog(path)) directory.emplace(path, Access::kWrite);
  } catch (const StoreError& error) {
    if (error.get_code() == ErrorCode::kConflict) throw;
    if (error.get_code() != ErrorCode::kNotFound) return error.what();
  } catch (const BackupError& error) {
    if (error.get_code() == ErrorCode::kConflict) throw;
    return error.what();
  }
  return {};
}

}  // namespace

std::string verify_directory(const BackupDirectory& directory, const ProgressCallback& on_progress) {
  const Catalog& catalog = directory.get_catalog();
  std::vector<std::string> problems;
  if (!directory.get_catalog_damage().empty()) problems.push_back(directory.get_catalog_damage());
  const uint64_t total_size = get_referenced_size(catalog);
  uint64_t read_size = 0;
  DamagedFiles damaged_files;
  for (const auto& [number, size] : list_referenced_files(catalog)) {
    if (const auto damage = find_file_damage(directory, {number, size}))
      problems.push_back(damaged_files[number] = *damage);
    read_size += size;
    if (on_progress) on_progress(read_size, total_size);
  }
  for (const Series& series : catalog.series) {
    if (const std::optional<Scn> scn = find_scn_with_oversized_record(catalog, series)) {
      problems.push_back(
          fmt::format("SCN {} cannot be restored, because too many epochs follow its base backup; take a new "
                      "base backup, "
                      "and let the older one expire",
                      *scn));
    }
  }
  if (!damaged_files.empty() || std::ranges::none_of(catalog.series, &Series::is_restorable_by_default))
    problems.push_back(describe_coverage(make_intact_catalog(directory, catalog, damaged_files)));
  if (!problems.empty()) throw BackupError(ErrorCode::kCorruption, "{}", fmt::join(problems, "\n"));
  return fmt::format("{} MiB are intact; {}", total_size / kMebibyte, describe_coverage(catalog));
}

void verify_page_scns(const BackupDirectory& directory) {
  std::vector<std::string> problems;
  for (const Series& series : directory.get_catalog().series) {
    PageScnChecker checker(directory, {});
    while (const std::optional<BaseMismatch> mismatch = checker.find_mismatch(series))
      problems.push_back(describe_mismatch(series, *mismatch));
  }
  if (!problems.empty()) throw BackupError(ErrorCode::kCorruption, "{}", fmt::join(problems, "\n"));
}

std::string release_claim(const Config& config, const std::filesystem::path& path, uint64_t backup_id) {
  const std::string name = normalize_location(path);
  std::optional<BackupDirectory> directory;
  const std::string failure = open_for_release(path, directory);
  ClusterConnection cluster(config, {.status_timeout = 5s});
  const ClusterState state = cluster.fetch_state();
  std::map<uint64_t, Scn> archived_scns;  // By backup identifier. Machines may use the same path.
  for (const auto& [site, status] : state.statuses) {
    for (const RetentionHold& hold : status.storage.holds) {
      if (hold.backup && hold.backup->directory == name)
        archived_scns[hold.backup->backup_id] = hold.backup->archived_scn;
    }
  }
  if (backup_id == 0 && !failure.empty()) {
    throw BackupError(ErrorCode::kUnavailable, "{}{}{}", failure,
                      archived_scns.empty() ? "" : "; to release the backup without reading it, use:",
                      describe_claims(archived_scns));
  }
  const uint64_t own_id = directory ? select_claim_id(state, *directory) : 0;
  if (backup_id == 0) backup_id = own_id;
  if (backup_id == 0 && archived_scns.size() > 1) {
    throw BackupError(ErrorCode::kConflict, "several backups have directory={}; select one:{}", name,
                      describe_claims(archived_scns));
  }
  if (backup_id == 0 && !archived_scns.empty()) backup_id = archived_scns.begin()->first;
  archived_scns.erase(backup_id);
  bool has_claim = false;
  for (const auto& [site, status] : state.statuses) {
    for (const RetentionHold& hold : status.storage.holds) {
      if (hold.owner != make_backup_hold_owner(backup_id)) continue;
      get_value(
          cluster.start_request({site}, ReleaseHold{hold.owner}, OperatorSettings{}.request_timeout).get());
      has_claim = true;
    }
  }
  if (directory && has_claim && own_id == backup_id) {
    directory->get_catalog().is_followed = false;
    directory->get_catalog().last_gap.reset();
    directory->commit_changes();
  }
  for (const SiteConfig& site : config.sites) {
    if (state.statuses.contains(site.name)) continue;
    throw BackupError(ErrorCode::kUnavailable,
                      "site {} is unreachable and may still retain redo; repeat the command when it runs",
                      site.name);
  }
  if (!archived_scns.empty()) {
    spdlog::warn("the sites still retain redo for other backups with the same path:{}",
                 describe_claims(archived_scns));
  }
  return fmt::format("no site {} redo for directory={}", has_claim ? "retains any more" : "was retaining",
                     name);
}

}  // namespace redoguard::backup
