#include "commands/backup/restorer.h"

#include <spdlog/spdlog.h>

#include "cluster/control/branch_rules.h"
#include "commands/admin/initialize.h"
#include "commands/backup/intact_catalog.h"
#include "commands/backup/site_loader.h"

namespace redoguard::backup {
namespace {

constexpr Duration kRestorePollInterval = 100ms;
constexpr Duration kInstanceStartTimeout = 15s;

class Restorer {
 public:
  Restorer(const Config& config, const RestoreOptions& options, const BackupDirectory& directory)
      : config_(config),
        options_(options),
        directory_(directory),
        plan_(plan_restore(directory_, options.target)),
        cluster_(config, {.status_timeout = 5s}) {}

  std::string restore_database() {
    for (const SiteConfig& site : config_.sites) {
      if (site.instances.size() <= plan_.series.streams.size()) continue;
      throw BackupError(ErrorCode::kInvalidArgument,
                        "site {} has {} instances, but the backup has thread_count={}", site.name,
                        site.instances.size(), plan_.series.streams.size());
    }
    const bool is_new = repeat_attempt(&Restorer::load_sites);
    get_value(initialize_cluster(config_, options_.timeout));
    if (is_new) spdlog::info("every site has its copy; the instances apply the redo");
    const bool is_applied = repeat_attempt(&Restorer::check_apply);
    return fmt::format("{} to SCN {} as a new database{}",
                       is_new ? "restored" : "this cluster was already restored", plan_.scn,
                       is_applied ? "" : "; start its instances, which apply the redo before they serve");
  }

 private:
  bool repeat_attempt(bool (Restorer::*attempt)()) {
    for (std::optional<TimePoint> failure_time;; std::this_thread::sleep_for(kRestorePollInterval)) {
      const uint64_t initial_progress = progress_;
      try {
        return (this->*attempt)();
      } catch (const SiteError& error) {
        const ErrorCode code = error.get_code();
        if (code == ErrorCode::kFenced || code == ErrorCode::kConflict)
          throw BackupError(code, "another command has changed the target, or its storage has restarted: {}",
                            error.what());
        if (code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout) throw;
        if (!failure_time || progress_ != initial_progress) failure_time = Clock::now();
        if (Clock::now() - *failure_time >= options_.timeout)
          throw BackupError(ErrorCode::kTimeout, "no progress within {} ms: {}", options_.timeout / 1ms,
                            error.what());
      }
    }
  }

  // Only an unfinished restore, which has never served a client, may be overwritten.
  void check_target(const ClusterState& state) const {
    const bool is_own_record =
        state.record &&
        std::ranges::count(state.record->get_epoch_ids(),
                           get_restored_epoch_id(plan_, state.record->configuration.database_id)) != 0;
    const auto holds_other_database = [&](const auto& entry) {
      return entry.second.control.newest_record &&
             (!is_own_record || entry.second.is_foreign_to(*state.record));
    };
    if ((state.record && !is_own_record) || std::ranges::any_of(state.statuses, holds_other_database)) {
      throw BackupError(ErrorCode::kConflict,
                        "the cluster of {} already holds a database; a restore needs a new cluster on which "
                        "`redoguard init` has created only the credentials",
                        config_.file.string());
    }
    if (state.record && state.record->is_initialized) return;
    if (!state.has_store_majority) throw SiteError(ErrorCode::kUnavailable, "etcd has no reachable majority");
    for (const SiteConfig& site : config_.sites) {
      if (!state.statuses.contains(site.name))
        throw SiteError(ErrorCode::kUnavailable, "the storage of site {} is unreachable", site.name);
    }
  }

  // No site gets a record before all have their copy. Returns false if nothing was left to do.
  bool load_sites() {
    ClusterState state = cluster_.fetch_state();
    check_target(state);
    if (state.record && state.record->is_initialized) return false;
    std::deque<SiteLoader> loaders;
    DatabaseId database_id =
        make_restored_database_id(plan_.series.decode_record(), cluster_.generate_identifier());
    progress_ = 0;
    for (const auto& [site, status] : state.statuses) {
      loaders.emplace_back(cluster_, directory_, plan_, site, status);
      if (!status.control.copy) continue;
      database_id = status.get_configuration().database_id;
      progress_ += status.control.copy->next_page_id.value + status.control.copy->copied_segment_size +
                   status.get_retained_redo_size();
    }
    if (!state.record) {
      for (SiteLoader& loader : loaders) loader.begin_copy(database_id);
      for (SiteLoader& loader : loaders) loader.finish_copy();
      state.record = make_restored_record(plan_, config_, loaders.front().get_status(), get_wall_time());
    }
    for (SiteLoader& loader : loaders) loader.open_site(*state.record);
    return true;
  }

  // Returns false if no instance of the primary runs.
  bool check_apply() {
    const ClusterState state = cluster_.fetch_state();
    const std::string site =
        state.record ? state.record->configuration.primary_site : config_.initial_primary;
    const SiteStatus* status = find_site_status(state.statuses, site);
    if (status == nullptr)
      throw SiteError(ErrorCode::kUnavailable, "the storage of site {} is unreachable", site);
    const InstanceId instance = status->storage.view.applier.instance;
    if (instance == InstanceId{}) {
      if (Clock::now() - start_time_ >= std::min(kInstanceStartTimeout, options_.timeout)) return false;
      throw SiteError(ErrorCode::kUnavailable, "no instance of site {} is running", site);
    }
    const auto send_to_applier_instance = [&](Service service, const auto& request) {
      return get_value<SiteError>(
          cluster_.start_request({site, instance, service}, request, cluster_.get_settings().status_timeout)
              .get());
    };
    const ApplierStatus applier = send_to_applier_instance(Service::kApplier, GetApplierStatus{});
    if (!applier.failure.empty())
      throw BackupError(ErrorCode::kCorruption, "the redo cannot be applied: {}", applier.failure);
    if (applier.progress.published_scn >= status->get_configuration().get_start_scn()) {
      if (send_to_applier_instance(Service::kAgent, GetAgentStatus{}).holds_write_lease) return true;
      throw SiteError(ErrorCode::kUnavailable, "site {} does not hold the write lease yet", site);
    }
    progress_ = applier.applied_size;
    throw SiteError(ErrorCode::kUnavailable, "site {} has applied the redo only up to SCN {}", site,
                    applier.progress.published_scn);
  }

  const Config& config_;
  const RestoreOptions& options_;
  const BackupDirectory& directory_;
  const RestorePlan plan_;
  ClusterConnection cluster_;
  const TimePoint start_time_ = Clock::now();
  uint64_t progress_ = 0;  // A change restarts the timeout.
};

}  // namespace

std::string run_restore(const Config& config, const RestoreOptions& options) {
  BackupDirectory directory(options.directory, Access::kRead);
  std::string summary;
  run_on_intact_catalog(directory,
                        [&] { summary = Restorer(config, options, directory).restore_database(); });
  return summary;
}

}  // namespace redoguard::backup
