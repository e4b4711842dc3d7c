#include "commands/backup/maintenance.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "commands/backup/cluster_connection.h"
#include "commands/backup/page_scn_checker.h"

namespace redoguard::backup {
namespace {

using Json = nlohmann::ordered_json;

const char* get_state_name(SeriesState state) {
  if (state == SeriesState::kOpen) return "open";
  return state == SeriesState::kClosed ? "closed" : "abandoned";
}

std::string describe_claims(const std::map<uint64_t, Scn>& archived_scns) {
  std::string text;
  for (const auto& [backup_id, scn] : archived_scns)
    text += fmt::format("\n  --release --backup-id {} (archived_scn={})", backup_id, scn);
  return text;
}

}  // namespace

std::string format_listing_text(const Catalog& catalog) {
  std::string text;
  for (const Series& series : catalog.series) {
    text += fmt::format("series {}, {}: {}\n", series.number, get_state_name(series.state),
                        series.is_restorable() ? describe_range(series) : "not restorable yet");
    for (const BaseBackup& base : series.bases) {
      text += fmt::format("  {} base backup: {}\n", base.page_layers.size() > 1 ? "incremental" : "full",
                          series.is_restorable(base) ? fmt::format("SCN {} ({})", base.get_first_scn(),
                                                                   format_wall_time(base.end_time))
                                                     : "unfinished");
    }
  }
  return text + fmt::format("{} MiB in total", get_referenced_size(catalog) / kMebibyte);
}

std::string format_listing_json(const Catalog& catalog) {
  Json json{{"size_bytes", get_referenced_size(catalog)}, {"series", Json::array()}};
  for (const Series& series : catalog.series) {
    Json bases = Json::array();
    for (const BaseBackup& base : series.bases) {
      bases.push_back({{"restorable", series.is_restorable(base)},
                       {"incremental", base.page_layers.size() > 1},
                       {"first_scn", base.get_first_scn().value},
                       {"time", format_wall_time(base.end_time)},
                       {"page_bytes", get_layer_size(base.page_layers.back())}});
    }
    json["series"].push_back({{"number", series.number},
                              {"state", get_state_name(series.state)},
                              {"last_scn", series.last_scn.value},
                              {"last_time", format_wall_time(series.last_time)},
                              {"bases", bases}});
  }
  return json.dump();
}

std::optional<std::string> find_file_damage(const BackupDirectory& directory,
                                            const FileReference& reference) {
  try {
    BlockReader file = directory.open_file(reference);
    for (const BlockReader::Block& block : file.get_blocks()) file.read_payload(block);
  } catch (const BackupError& error) {
    return error.what();
  }
  return std::nullopt;
}

std::string verify_directory(const BackupDirectory& directory, const ProgressCallback& on_progress) {
  const Catalog& catalog = directory.get_catalog();
  std::vector<std::string> problems;
  if (!directory.get_catalog_damage().empty()) problems.push_back(directory.get_catalog_damage());
  const uint64_t total_size = get_referenced_size(catalog);
  uint64_t read_size = 0;
  for (const auto& [number, size] : list_referenced_files(catalog)) {
    if (const auto damage = find_file_damage(directory, {number, size})) problems.push_back(*damage);
    read_size += size;
    if (on_progress) on_progress(read_size, total_size);
  }
  if (std::ranges::none_of(catalog.series, [](const Series& series) { return series.is_restorable(); }))
    problems.push_back(describe_coverage(catalog));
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

std::string expire_directory(BackupDirectory& directory, Duration age) {
  Catalog& catalog = directory.get_catalog();
  const uint64_t initial_size = get_referenced_size(catalog);
  expire_backups(catalog, get_wall_time() - std::chrono::duration_cast<WallTime::duration>(age));
  directory.commit_changes();
  const bool is_deleted = directory.delete_unreferenced_data();
  return fmt::format(
      "{} MiB have expired{}; {}", (initial_size - get_referenced_size(catalog)) / kMebibyte,
      is_deleted
          ? ""
          : ", and stay until the next backup or expiry because another command is reading the directory",
      describe_coverage(catalog));
}

std::string release_claim(const Config& config, const std::filesystem::path& path, uint64_t backup_id) {
  const std::string name = BackupDirectory::normalize_path(path);
  std::optional<BackupDirectory> directory;
  if (BackupDirectory::has_catalog(path)) directory.emplace(path, Access::kWrite);
  ClusterConnection cluster(config, {.status_timeout = 5s});
  const ClusterState state = cluster.fetch_state();
  std::map<uint64_t, Scn> archived_scns;  // By backup identifier. Machines may use the same path.
  for (const auto& [site, status] : state.statuses) {
    for (const BackupClaim& claim : status.storage.backup_claims) {
      if (claim.directory == name) archived_scns[claim.backup_id] = claim.archived_scn;
    }
  }
  if (backup_id == 0 && directory) backup_id = directory->get_catalog().backup_id;
  if (backup_id == 0 && archived_scns.size() > 1) {
    throw BackupError(ErrorCode::kConflict, "several backups have directory={}; select one:{}", name,
                      describe_claims(archived_scns));
  }
  if (backup_id == 0 && !archived_scns.empty()) backup_id = archived_scns.begin()->first;
  archived_scns.erase(backup_id);
  bool has_claim = false;
  for (const auto& [site, status] : state.statuses) {
    for (const BackupClaim& claim : status.storage.backup_claims) {
      if (claim.backup_id != backup_id) continue;
      get_value(cluster.start_storage_request(site, RemoveBackupClaim{claim.backup_id}).get());
      has_claim = true;
    }
  }
  if (directory && has_claim && directory->get_catalog().backup_id == backup_id) {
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
