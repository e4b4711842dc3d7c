#include "commands/backup/archiver.h"

#include <spdlog/spdlog.h>

#include "commands/backup/base_copier.h"
#include "commands/backup/base_plan.h"
#include "commands/backup/base_repair.h"
#include "commands/backup/maintenance.h"
#include "commands/backup/redo_copier.h"
#include "commands/backup/source_selection.h"
#include "common/protocol/damage_prefixes.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

constexpr Duration kCopyDuration = 1s;          // Of the redo and of the base backup, between two commits.
constexpr Duration kPageCheckDuration = 250ms;  // Per step with --follow.
constexpr Duration kFollowInterval = 500ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kClaimTimeout = 5s;
// A site that has failed is avoided for this long.
constexpr Duration kFailureMemory = 30s;
// A site that is restarting may have the missing redo.
constexpr Duration kGapDelay = 10s;
// How long a single run waits for the protection of the newest commits.
constexpr Duration kProtectionTimeout = 15s;
constexpr size_t kMaxFailureSize = 500;
constexpr int kMaxBaseAttemptCount = 4;  // Of a single run.

using ApplierStatuses = std::map<std::string, ApplierStatus>;

class Archiver {
 public:
  Archiver(const Config& config, const BackupOptions& options)
      : config_(config),
        options_(options),
        throttle_(options.max_rate),
        cluster_(config, make_settings(throttle_)),
        directory_(options.directory, Access::kCreate),
        catalog_(directory_.get_catalog()),
        redo_copier_(cluster_, directory_, throttle_),
        page_checker_(directory_, catalog_.find_open_series() == nullptr ? Scn{} : get_series().last_scn) {}

  std::string run_steps() {
    if (options_.is_full) remove_damaged_unfinished_base();
    const Series* series = catalog_.find_open_series();
    const bool resumes = series != nullptr && !series->is_restorable(series->bases.back());
    needs_base_ =
        options_.is_full ? !resumes || series->bases.back().reuses_values : !resumes && !options_.follows;
    if (catalog_.sequence != 0) expire_old_backups();
    while (true) {
      try {
        const bool is_busy = execute_step();
        if (options_.follows) {
          check_pages(Clock::now() + kPageCheckDuration);
        } else if (is_finished() && check_pages(TimePoint::max())) {
          return finish_run();
        }
        if (is_busy) continue;
      } catch (const SiteError& error) {
        record_failure(error);
        if (!options_.follows && Clock::now() - progress_time_ >= options_.timeout)
          throw BackupError(ErrorCode::kTimeout, "no progress within {} ms: {}", options_.timeout / 1ms,
                            error.what());
      } catch (const BackupError& error) {
        record_failure(error);
        wait_for_claims();
        throw;
      }
      state_.record.reset();
      std::this_thread::sleep_for(options_.follows ? kFollowInterval : kPollInterval);
    }
  }

 private:
  static OperatorSettings make_settings(const Throttle& throttle) {
    OperatorSettings settings;
    settings.copy_progress_page_count = throttle.get_batch_size() / kPageSize;
    settings.copy_batch_page_count =
        std::min(settings.copy_batch_page_count, settings.copy_progress_page_count);
    return settings;
  }

  Series& get_series() { return catalog_.series.back(); }
  BaseBackup& get_base() { return get_series().bases.back(); }

  // Returns whether more is waiting to be copied.
  bool execute_step() {
    is_using_source_ = false;
    if (!state_.record) state_ = cluster_.fetch_state();
    adopt_state();
    choose_source();
    is_using_source_ = true;
    const SiteStatus source = state_.statuses.at(source_site_);
    begin_base_if_due(source.storage);
    const bool was_restorable = get_series().is_restorable(get_base());
    const bool had_pages_to_copy = get_base().next_page_id < get_base().page_limit;
    const bool has_all_redo =
        redo_copier_.copy_until(source_site_, source.get_tails(), Clock::now() + kCopyDuration);
    const bool has_copied_base = copy_base(source.storage);

    const ApplierStatuses appliers = fetch_standby_appliers();
    const ClusterRecord record = *state_.record;
    state_ = cluster_.fetch_state();
    const SiteStatus& after = get_unchanged_source(state_, source_site_, source, record);
    if (has_copied_base) record_base_limits(after, had_pages_to_copy);
    const Scn previous_scn = get_series().last_scn;
    advance_last_scn(record, appliers);
    directory_.commit_changes();
    failure_.clear();
    store_claims();
    if (!was_restorable && get_series().is_restorable(get_base()) && options_.follows) {
      spdlog::info("the base backup is complete: first_scn={}", get_base().get_first_scn());
      expire_old_backups();
    }
    const bool is_busy = has_copied_base || !has_all_redo;
    // Without a target, newer redo does not bring a single run closer to its end.
    const bool awaits_redo = get_base().is_copied && (target_epoch_id_ != 0 || !was_restorable);
    if (is_busy || (awaits_redo && get_series().last_scn > previous_scn)) progress_time_ = Clock::now();
    return is_busy;
  }

  void adopt_state() {
    if (!state_.record && state_.has_store_majority && catalog_.sequence == 0)
      throw BackupError(ErrorCode::kNotFound, "there is no configuration record; run `redoguard init`");
    if (!state_.record) throw SiteError(ErrorCode::kUnavailable, "no site with a database is reachable");
    const DatabaseId database_id = state_.record->configuration.database_id;
    if (catalog_.sequence == 0) {
      catalog_.backup_id = cluster_.generate_identifier();
      catalog_.database_id = database_id;
    }
    if (catalog_.database_id != database_id) {
      throw BackupError(
          ErrorCode::kConflict,
          "directory={} holds the backup of another database: database_id={} expected_database_id={}",
          directory_.get_path().string(), catalog_.database_id, database_id);
    }
    if (adopt_record(catalog_, *state_.record)) {
      commit_structure();
      page_checker_.restart_check(catalog_.series.empty() ? Scn{} : get_series().last_scn);
    }
    if (target_epoch_id_ == state_.record->get_epoch_id() || !shows_all_acknowledged_commits(state_)) return;
    for (const auto& [site, status] : state_.statuses) {
      if (!is_possible_source(status, *state_.record)) continue;
      target_epoch_id_ = state_.record->get_epoch_id();
      target_scn_ = std::max(target_scn_, status.get_durable_vector().get_maximum());
      target_time_ = get_newest_redo_time(state_);
    }
  }

  // Later blocks go to new files, because a file holds each position once.
  void commit_structure() {
    base_copier_.reset();
    directory_.commit_changes();
    directory_.delete_unreferenced_data();
  }

  void choose_source() {
    SourcePreferences preferences{.preferred_site = options_.site};
    for (const auto& [site, time] : failure_times_) {
      if (Clock::now() - time < kFailureMemory) preferences.failed_sites.insert(site);
    }
    std::optional<std::string> site = select_source(state_, preferences);
    if (!site)
      throw SiteError(ErrorCode::kUnavailable, "no reachable site is in epoch {}",
                      state_.record->configuration.epoch);
    if (catalog_.find_open_series() != nullptr) {
      preferences.claim = make_claim();
      const std::optional<std::string> continuing_site = select_source(state_, preferences);
      if (continuing_site && get_series().decode_record().get_epoch_id() == state_.record->get_epoch_id()) {
        site = continuing_site;
      } else {
        record_gap();
      }
    }
    gap_time_.reset();
    if (std::exchange(source_site_, *site) == *site) return;
    spdlog::info("reading from site {}", source_site_);
    base_copier_.reset();
  }

  void record_gap() {
    if (!gap_time_) gap_time_ = Clock::now();
    const Scn scn = get_series().last_scn;
    if (catalog_.is_followed) {
      if (list_possible_sources().size() < config_.sites.size() && Clock::now() - *gap_time_ < kGapDelay)
        throw SiteError(ErrorCode::kUnavailable, "no reachable site retains the redo after SCN {}", scn);
      catalog_.last_gap = BackupGap{scn, get_wall_time()};
    }
    spdlog::log(catalog_.is_followed ? spdlog::level::err : spdlog::level::info,
                "gap: no site retains the redo after SCN {} ({}); nothing can be restored from there to the "
                "end of the next base backup",
                scn, format_wall_time(get_series().last_time));
    close_series(catalog_);
  }

  [[nodiscard]] std::vector<std::string> list_possible_sources() const {
    std::vector<std::string> sites;
    for (const auto& [site, status] : state_.statuses) {
      if (is_possible_source(status, *state_.record)) sites.push_back(site);
    }
    return sites;
  }

  // Returns whether a base backup must begin, and withdraws a request for one that would add nothing.
  bool decide_on_new_base(const Checkpoint& checkpoint) {
    if (catalog_.find_open_series() == nullptr) return true;
    const BaseBackup& base = get_base();
    if (!get_series().is_restorable(base)) return false;
    const bool has_redo = std::ranges::equal(
        checkpoint.starts, get_series().streams,
        [](const auto& start, const auto& stream) { return start.offset >= stream.get_start().offset; });
    if (needs_base_ && options_.is_full) return has_redo && checkpoint.scn >= base.checkpoint.scn;
    // Without a newer checkpoint, the redo holds everything that a base backup would add.
    if (!has_redo || checkpoint.scn <= base.checkpoint.scn) {
      needs_base_ = false;
      return false;
    }
    return needs_base_ ||
           (options_.follows && get_series().last_time - base.end_time >= options_.base_interval);
  }

  void begin_base_if_due(const StorageStatus& source) {
    if (catalog_.find_open_series() != nullptr && get_base().next_page_id < get_base().page_limit &&
        source.page_deletion_scn > get_base().checkpoint.scn) {
      spdlog::warn("site {} has deleted pages that the base backup needs, so it starts again", source_site_);
      remove_newest_base();
      needs_base_ = true;
    }
    catalog_.is_followed = catalog_.is_followed || options_.follows;
    if (!decide_on_new_base(source.checkpoint)) return;
    if (!options_.follows && ++base_attempt_count_ > kMaxBaseAttemptCount) {
      if (!unrepaired_mismatch_.empty())
        throw BackupError(ErrorCode::kCorruption, "{}", unrepaired_mismatch_);
      throw BackupError(ErrorCode::kLimitExceeded,
                        "the sites keep deleting what the backup needs; free disk space on them, raise "
                        "redo_retention or repeat the command under less load");
    }
    if (needs_base_ && options_.is_full) close_damaged_series(source.checkpoint);
    begin_base(catalog_, *state_.record, source,
               (needs_base_ && options_.is_full) || !unrepaired_mismatch_.empty());
    unrepaired_mismatch_.clear();
    commit_structure();
    needs_base_ = false;
    store_claims();
  }

  void remove_newest_base() {
    get_series().bases.pop_back();
    if (get_series().bases.empty()) close_series(catalog_);
  }

  void remove_damaged_unfinished_base() {
    if (catalog_.find_open_series() == nullptr || get_series().is_restorable(get_base())) return;
    const auto is_damaged = [this](const auto& entry) {
      return find_file_damage(directory_, entry.file).has_value();
    };
    const BaseBackup& base = get_base();
    if (std::ranges::none_of(base.page_layers.back(), is_damaged) &&
        std::ranges::none_of(base.value_files, is_damaged) &&
        std::ranges::none_of(get_series().list_redo_files(base.checkpoint), is_damaged)) {
      return;
    }
    spdlog::warn("the unfinished base backup is damaged, so it starts again");
    remove_newest_base();
    commit_structure();
  }

  // A base backup shares the archived redo after its checkpoint. A new series copies that redo again.
  void close_damaged_series(const Checkpoint& checkpoint) {
    if (catalog_.find_open_series() == nullptr) return;
    for (const StreamFile& entry : get_series().list_redo_files(checkpoint)) {
      if (const auto damage = find_file_damage(directory_, entry.file)) {
        spdlog::warn("starting a new series: {}", *damage);
        return close_series(catalog_);
      }
    }
  }

  bool copy_base(const StorageStatus& source) {
    // The data files of a site with an earlier checkpoint may lack changes that the archived redo does not
    // have.
    if (get_base().is_copied || source.checkpoint.scn < get_base().checkpoint.scn) return false;
    if (!base_copier_) {
      std::vector<std::string> other_sites = list_possible_sources();
      std::erase(other_sites, source_site_);
      base_copier_.emplace(cluster_, directory_, throttle_, source_site_, std::move(other_sites));
    }
    return base_copier_->copy_until(Clock::now() + kCopyDuration);
  }

  void record_base_limits(const SiteStatus& source, bool has_copied_pages) {
    BaseBackup& base = get_base();
    if (has_copied_pages && source.storage.page_deletion_scn > base.checkpoint.scn)
      throw SiteError(ErrorCode::kUnavailable, "site {} deleted pages during the copy", source_site_);
    // A restore from those pages would stop at the same record.
    if (const std::string& damage = source.storage.damage;
        has_copied_pages && damage.starts_with(kPageMismatchDamage))
      throw SiteError(ErrorCode::kCorruption, "site {} is damaged: {}", source_site_, damage);
    base.checkpoint.page_scn_limit = std::max(base.get_first_scn(), source.storage.checkpoint.page_scn_limit);
    base.deletion_scn = std::max(base.deletion_scn, source.storage.deletion_scn);
    base.end_time = get_newest_time(source.get_tails());
  }

  // Returns false if the check must be repeated. A site's applier may meet an outdated page only after it has
  // been copied, or never.
  bool check_pages(TimePoint deadline) {
    std::optional<BaseMismatch> mismatch;
    try {
      mismatch = page_checker_.find_mismatch(get_series(), deadline);
    } catch (const BackupError& error) {
      if (!options_.follows && page_checker_.is_current_base(get_base()))
        throw BackupError(error.get_code(), "{}; repeat the command with --full", error.what());
      spdlog::error("a base backup cannot be checked: {}", error.what());
      return false;
    }
    if (mismatch) replace_base(*mismatch);
    return !mismatch;
  }

  void replace_base(const BaseMismatch& mismatch) {
    const std::string description = describe_mismatch(get_series(), mismatch) + "; run `redoguard verify`";
    spdlog::error("{}", description);
    progress_time_ = Clock::now();
    const bool is_newest = mismatch.base_index + 1 == get_series().bases.size();
    std::optional<BaseBackup> repaired_base;
    if (is_newest) repaired_base = repair_base(cluster_, state_, directory_, mismatch);
    remove_mismatching_base(mismatch);
    if (repaired_base) {
      get_series().bases.push_back(std::move(*repaired_base));
    } else if (is_newest) {
      if (get_series().bases.empty()) close_series(catalog_);
      needs_base_ = true;
      unrepaired_mismatch_ = description;
      failure_times_[source_site_] = Clock::now();
    }
    commit_structure();
  }

  // An outdated base backup stays, up to the mismatch, only if it is the only one for SCNs that have counted
  // as restorable. If the primary has changed an outdated page, no earlier base backup passes that record.
  void remove_mismatching_base(const BaseMismatch& mismatch) {
    std::vector<BaseBackup>& bases = get_series().bases;
    const auto base = bases.begin() + static_cast<ptrdiff_t>(mismatch.base_index);
    const PageMismatch& page = mismatch.get_first_page();
    const bool is_needed = base == bases.begin() && base->get_first_scn() <= page_checker_.get_checked_scn();
    page_checker_.restart_check(base == bases.begin() ? Scn{} : std::prev(base)->get_first_scn());
    if (page.page_scn < page.expected_page_scn && !is_needed) {
      bases.erase(base);
      return;
    }
    const Scn last_scn{page.record_scn.value - 1};
    split_series(catalog_, mismatch.base_index + 1, last_scn,
                 mismatch.first_record_time - WallTime::duration(1));
    if (catalog_.is_followed) catalog_.last_gap = BackupGap{last_scn, get_wall_time()};
  }

  ApplierStatuses fetch_standby_appliers() {
    std::map<std::string, std::future<Result<ApplierStatus>>> responses;
    for (const auto& [site, status] : state_.statuses) {
      const InstanceId instance = status.storage.view.applier.instance;
      if (status.get_role() != SiteRole::kStandby || !status.is_in_epoch_of(*state_.record) ||
          instance == InstanceId{})
        continue;
      responses[site] = cluster_.start_request({site, instance, Service::kApplier}, GetApplierStatus{},
                                               cluster_.get_settings().status_timeout);
    }
    ApplierStatuses appliers;
    for (auto& [site, response] : responses) {
      if (Result<ApplierStatus> status = response.get()) appliers[site] = std::move(*status);
    }
    return appliers;
  }

  // A site may hold frames that a lossless failover drops. It writes pages, and a standby publishes commit
  // points, only up to a protected SCN. `state_` is newer than `appliers`, so it proves their epoch.
  void advance_last_scn(const ClusterRecord& record, const ApplierStatuses& appliers) {
    Series& series = get_series();
    const std::vector<StreamPosition> tails = series.get_tails();
    const auto add_protected_point = [&](Scn scn, WallTime time) {
      series.last_scn = std::max(series.last_scn, std::min(scn, get_lowest_scn(tails)));
      series.last_time = std::max(series.last_time, std::min(time, get_oldest_time(tails)));
    };
    for (const auto& [site, status] : state_.statuses) {
      if (!is_possible_source(status, record)) continue;
      const Checkpoint& checkpoint = status.storage.checkpoint;
      add_protected_point(checkpoint.page_scn_limit, get_oldest_time(checkpoint.starts));
      if (status.is_open_primary_of(record) && !status.get_configuration().requires_standby())
        add_protected_point(status.get_watermark(), get_oldest_time(status.get_tails()));
      const auto applier = appliers.find(site);
      if (applier != appliers.end() &&
          applier->second.progress.applier_token == status.storage.view.applier.token)
        add_protected_point(applier->second.progress.published_scn, applier->second.progress.published_time);
    }
  }

  void expire_old_backups() {
    if (options_.expiry_age) spdlog::info("{}", expire_directory(directory_, *options_.expiry_age));
  }

  BackupClaim make_claim() {
    const Series& series = get_series();
    BackupClaim claim{.backup_id = catalog_.backup_id,
                      .directory = directory_.get_path(),
                      .is_followed = catalog_.is_followed,
                      .epoch = series.decode_record().configuration.epoch,
                      .checkpoint_scn = get_base().next_page_id < get_base().page_limit
                                            ? get_base().checkpoint.scn
                                            : kMaxScn,
                      .archived_scn = series.last_scn,
                      .archived_time = series.last_time,
                      .is_restorable = series.is_restorable(),
                      .last_gap = catalog_.last_gap,
                      .source_site = source_site_,
                      .failure = failure_.substr(0, kMaxFailureSize)};
    for (const ArchivedStream& stream : series.streams) claim.offsets.push_back(stream.tail.offset);
    return claim;
  }

  // Every site retains the redo, so that any of them can replace the source. No step waits for a response.
  void store_claims() {
    if (catalog_.find_open_series() == nullptr || source_site_.empty()) return;
    const StoreBackupClaim request{catalog_.database_id, make_claim()};
    for (const SiteConfig& site : config_.sites) {
      auto previous = std::exchange(claim_responses_[site.name],
                                    cluster_.start_request({site.name}, request, kClaimTimeout));
      if (!previous.valid() || previous.wait_for(0s) != std::future_status::ready) continue;
      if (const auto response = previous.get();
          !response && response.error().code == ErrorCode::kLimitExceeded && failure_.empty())
        throw BackupError(response.error());
    }
  }

  void wait_for_claims() {
    for (const auto& [site, response] : claim_responses_) response.wait();
  }

  void record_failure(const BackupError& error) {
    const bool is_retried = dynamic_cast<const SiteError*>(&error) != nullptr;
    if (std::exchange(failure_, error.what()) != error.what() && is_retried) spdlog::warn("{}", failure_);
    if (is_using_source_) failure_times_[source_site_] = Clock::now();
    base_copier_.reset();
    directory_.discard_changes();
    store_claims();
  }

  bool has_reached_target() {
    return target_epoch_id_ != 0 && get_series().last_scn >= target_scn_ &&
           get_series().last_time > std::max(target_time_, get_base().end_time);
  }

  bool is_finished() {
    const Duration idle_time = Clock::now() - progress_time_;
    if (get_series().is_restorable(get_base()) && !needs_base_)
      return has_reached_target() || idle_time >= std::min(kProtectionTimeout, options_.timeout);
    if (idle_time < options_.timeout) return false;
    throw SiteError(ErrorCode::kTimeout, "site {} has not applied the redo up to SCN {}", source_site_,
                    get_base().get_first_scn());
  }

  std::string finish_run() {
    if (!catalog_.is_followed) {
      for (auto& [site, response] : claim_responses_)
        response = cluster_.start_request({site}, RemoveBackupClaim{catalog_.backup_id}, kClaimTimeout);
    }
    wait_for_claims();
    if (target_epoch_id_ == 0 || get_series().last_scn < target_scn_) {
      throw BackupError(ErrorCode::kUnavailable,
                        "acknowledged commits may be missing, because no reachable site {}; {}",
                        target_epoch_id_ == 0 ? "is known to hold them all"
                                              : "has confirmed that the newest ones are protected",
                        describe_coverage(catalog_));
    }
    return fmt::format("{}, in {} MiB", describe_coverage(catalog_),
                       get_referenced_size(catalog_) / kMebibyte);
  }

  const Config& config_;
  const BackupOptions& options_;
  Throttle throttle_;
  ClusterConnection cluster_;
  BackupDirectory directory_;
  Catalog& catalog_;
  RedoCopier redo_copier_;
  PageScnChecker page_checker_;
  std::string unrepaired_mismatch_;  // Unless it is empty, the next base backup shares nothing.
  std::optional<BaseCopier> base_copier_;
  ClusterState state_;  // Without a record, the next step fetches it.
  std::string source_site_;
  bool is_using_source_ = false;
  bool needs_base_ = false;
  int base_attempt_count_ = 0;
  // A single run covers every commit that was acknowledged before it began.
  uint64_t target_epoch_id_ = 0;
  Scn target_scn_;
  WallTime target_time_{};
  TimePoint progress_time_ = Clock::now();
  std::optional<TimePoint> gap_time_;  // Since when no site has had the next redo.
  std::string failure_;
  std::map<std::string, TimePoint> failure_times_;
  std::map<std::string, std::future<Result<EmptyResponse>>> claim_responses_;
};

}  // namespace

std::string run_backup(const Config& config, const BackupOptions& options) {
  if (!options.site.empty()) get_value(config.find_site(options.site));
  return Archiver(config, options).run_steps();
}

}  // namespace redoguard::backup
