#include "commands/backup/archiver.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <variant>

#include "commands/backup/base_copier.h"
#include "commands/backup/base_plan.h"
#include "commands/backup/base_repair.h"
#include "commands/backup/claim_selection.h"
#include "commands/backup/clock_evidence.h"
#include "commands/backup/commit_search.h"
#include "commands/backup/expirer.h"
#include "commands/backup/file_checker.h"
#include "commands/backup/instance_status.h"
#include "commands/backup/redo_copier.h"
#include "commands/backup/restore_plan.h"
#include "commands/backup/source_selection.h"
#include "commands/backup/topology_watcher.h"
#include "commands/changes/protection_boundary.h"
#include "common/base/wall_time.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

constexpr Duration kCopyDuration = 1s;          // Of the redo and of the base backup, between two commits.
constexpr Duration kPageCheckDuration = 250ms;  // Per step with --follow.
constexpr Duration kFileCheckDuration = 500ms;  // Per step.
constexpr Duration kFollowInterval = 500ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kClaimTimeout = 5s;
// A site that has failed is avoided for this long.
constexpr Duration kFailureMemory = 30s;
// A site whose newest redo is this old has stopped receiving.
constexpr Duration kMaxReceivingRedoAge = 5s;
// A site that is restarting may have the missing redo.
constexpr Duration kGapDelay = 10s;
// How long a single run waits for the protection of the newest commits.
constexpr Duration kProtectionTimeout = 15s;
constexpr Duration kFailureLogInterval = 60s;
constexpr size_t kMaxFailureSize = 500;
constexpr int kMaxBaseAttemptCount = 4;  // Of a single run.

// The unchecked_pages_id of a base backup whose sources had different ones, so that it matches no site.
constexpr uint64_t kMixedPagesId = std::numeric_limits<uint64_t>::max();

Scn get_initial_checked_scn(const Series* series) { return series == nullptr ? Scn{} : series->last_scn; }

class Archiver {
 public:
  Archiver(const Config& config, const BackupOptions& options)
      : config_(config),
        options_(options),
        throttle_(options.max_rate),
        cluster_(config, make_settings(throttle_)),
        base_connection_(config, make_settings(throttle_)),
        directory_(options.directory, Access::kCreate),
        catalog_(directory_.get_catalog()),
        redo_copier_(cluster_, directory_, throttle_),
        file_checker_(directory_, list_referenced_files(catalog_)),
        page_checker_(directory_, get_initial_checked_scn(catalog_.find_open_series())),
        clock_comparer_(get_initial_checked_scn(catalog_.find_open_series())),
        unchecked_pages_id_(catalog_.unchecked_pages_id.value) {
    if (options.expiry_age) expirer_.emplace(directory_, *options.expiry_age);
  }

  // Returns the summary of a single run, or with --follow a configuration with other addresses.
  std::variant<std::string, Config> run_steps() {
    const Series* series = catalog_.find_open_series();
    const bool resumes = series != nullptr && !series->is_restorable(series->bases.back());
    needs_base_ = !resumes && !options_.follows;
    needs_full_base_ = options_.is_full || (resumes && !series->bases.back().reuses_values);
    for (TopologyWatcher watcher(config_);;) {
      if (std::optional<Config> config = options_.follows ? watcher.load_changed_config() : std::nullopt)
        return std::move(*config);
      try {
        const bool is_busy = execute_step();
        if (!check_required_files()) continue;
        const bool is_checking_files = has_unchecked_files();
        if (!is_checking_files && !std::exchange(inherited_failure_, {}).empty()) store_claims();
        if (options_.follows) {
          if (!is_checking_files) continue_expiry();
          check_pages(Clock::now() + kPageCheckDuration);
        } else if (!is_checking_files && is_finished() && check_pages(TimePoint::max()) &&
                   finish_page_comparison()) {
          return finish_run();
        }
        if (is_busy || is_checking_files || is_verifying_for_expiry()) continue;
      } catch (const SiteError& error) {
        if (base_copier_ && !copy_failure_time_) copy_failure_time_ = Clock::now();
        record_failure(error);
        const TimePoint stall_time = std::min(progress_time_, copy_failure_time_.value_or(progress_time_));
        if (!options_.follows && Clock::now() - stall_time >= options_.timeout)
          throw BackupError(ErrorCode::kTimeout, "no progress within {} ms: {}", options_.timeout / 1ms,
                            error.what());
      } catch (const BackupError& error) {
        record_failure(error);
        wait_for_claims();
        if (error.get_code() == ErrorCode::kDiskFull) expire_on_full_disk();
        throw;
      }
      state_.record.reset();
      std::this_thread::sleep_for(options_.follows ? kFollowInterval : kPollInterval);
    }
  }

  [[nodiscard]] bool needs_full_base() const { return needs_full_base_; }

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
    if (source_site_.empty()) inherit_failure();
    choose_source();
    is_using_source_ = true;
    const SiteStatus source = state_.statuses.at(source_site_);
    begin_base_if_due(source.storage);
    const bool was_restorable = get_series().is_restorable(get_base());
    const bool has_all_redo =
        redo_copier_.copy_until(source_site_, source.get_tails(), Clock::now() + kCopyDuration);
    const CopyState copy_state = copy_base(source.storage);
    const bool has_copied_base = copy_state != CopyState::kIdle;

    const ApplierStatuses appliers = fetch_appliers(cluster_, state_);
    const ClusterRecord record = *state_.record;
    if (!options_.follows && target_epoch_id_ != record.get_epoch_id() && has_write_lease(cluster_, state_))
      leased_epoch_id_ = record.get_epoch_id();
    fetch_state_and_compare_clocks();
    const SiteStatus& after = get_unchanged_source(state_, source_site_, source, record);
    if (has_copied_base) record_base_limits(after);
    const Scn previous_scn = get_series().last_scn;
    const bool was_copying_full_base = !was_restorable && !get_base().reuses_values;
    advance_last_scn(record, appliers);
    directory_.commit_changes();
    if (was_copying_full_base && get_series().is_restorable(get_base())) {
      needs_full_base_ = false;
      full_base_scn_ = get_base().get_first_scn();
      base_damage_.clear();
      inherited_failure_.clear();
    }
    if (copy_state == CopyState::kAdvanced) corrupt_sites_.erase(source_site_);
    if (copy_state != CopyState::kReading) copy_failure_time_.reset();
    reject_unchecked_pages(after.storage);
    failure_.clear();
    store_claims();
    if (!was_restorable && get_series().is_restorable(get_base()) && options_.follows) {
      spdlog::info("the base backup is complete: first_scn={}", get_base().get_first_scn());
    }
    const bool is_busy = has_copied_base || !has_all_redo;
    // Without a target, newer redo does not bring a single run closer to its end.
    const bool awaits_redo = get_base().is_copied && (target_epoch_id_ != 0 || !was_restorable);
    if (is_busy || (awaits_redo && get_series().last_scn > previous_scn)) progress_time_ = Clock::now();
    return is_busy;
  }

  void fetch_state_and_compare_clocks() {
    const WallTime start_time = get_wall_time();
    state_ = cluster_.fetch_state();
    if (!state_.record) return;
    const SiteStatus* primary = find_site_status(state_.statuses, state_.record->configuration.primary_site);
    if (primary != nullptr && primary->is_open_primary_of(*state_.record))
      clock_comparer_.add_sample(get_series(), {primary->get_tails(), start_time, get_wall_time()},
                                 Clock::now());
  }

  void adopt_state() {
    if (!state_.record && state_.has_store_majority && catalog_.sequence == 0)
      throw BackupError(ErrorCode::kNotFound, "there is no configuration record; run `redoguard init`");
    if (!state_.record) throw SiteError(ErrorCode::kUnavailable, "no site with a database is reachable");
    const DatabaseId database_id = state_.record->configuration.database_id;
    if (catalog_.sequence == 0) {
      catalog_.backup_id = cluster_.generate_identifier();
      catalog_.database_id = database_id;
      claim_id_ = 0;
    }
    if (catalog_.database_id != database_id) {
      throw BackupError(
          ErrorCode::kConflict,
          "directory={} holds the backup of another database: database_id={} expected_database_id={}",
          directory_.get_path().string(), catalog_.database_id, database_id);
    }
    // The process has adopted the version of each response.
    directory_.raise_cluster_version(get_active_version());
    if (get_active_version() != kFirstClusterVersion) {
      claim_id_ = get_location_claim_id(directory_);
      release_replaced_claims(cluster_, state_, directory_);
    } else if (claim_id_ == 0) {
      claim_id_ = select_claim_id(state_, directory_);
    }
    if (adopt_record(catalog_, *state_.record)) {
      const Series* series = catalog_.find_open_series();
      if (full_base_scn_ > (series == nullptr ? Scn{} : series->last_scn)) needs_full_base_ = true;
      commit_structure();
      page_checker_.restart_check(catalog_.series.empty() ? Scn{} : get_series().last_scn);
    }
    if (const Series* series = catalog_.find_open_series();
        series != nullptr && exceeds_epoch_limit(*series)) {
      close_series_with_gap("a restore could not hold the cuts of all epochs");
      commit_structure();
    }
    if (target_epoch_id_ == state_.record->get_epoch_id() ||
        !shows_all_acknowledged_commits(state_, leased_epoch_id_))
      return;
    for (const auto& [site, status] : state_.statuses) {
      if (!is_possible_source(status, *state_.record)) continue;
      target_epoch_id_ = state_.record->get_epoch_id();
      target_scn_ = std::max(target_scn_, status.get_durable_vector().get_maximum());
      target_statuses_.emplace_back(site, status);
      target_time_ = get_newest_redo_time(state_);
    }
  }

  // The catalog does not record damage, but the claims of the previous command do.
  void inherit_failure() {
    if (catalog_.find_open_series() == nullptr || !get_series().is_restorable()) return;
    for (const auto& [site, status] : state_.statuses) {
      const RetentionHold* hold = status.storage.find_hold(make_backup_hold_owner(claim_id_));
      if (hold != nullptr && !hold->backup->is_restorable && !hold->backup->failure.empty())
        inherited_failure_ = hold->backup->failure;
    }
  }

  // Later blocks go to new files, because a file holds each position once.
  void commit_structure() {
    if (expirer_) expirer_->reset_verification();
    base_copier_.reset();
    directory_.commit_changes();
    directory_.delete_unreferenced_data();
  }

  bool is_copying_pages() {
    return catalog_.find_open_series() != nullptr && get_base().next_page_id < get_base().page_limit;
  }

  // Whether the site's checkpoint precedes that of the base backup in progress, and is not advancing.
  bool is_stopped_before_base(const StorageStatus& storage) {
    if (!is_copying_pages() || storage.checkpoint.scn >= get_base().checkpoint.scn) return false;
    const auto min_time = get_newest_redo_time(state_) - kMaxReceivingRedoAge;
    return storage.view.applier.instance == InstanceId{} ||
           std::ranges::all_of(storage.streams,
                               [&](const StreamExtent& stream) { return stream.tail.time < min_time; });
  }

  // Whether each site that could continue the base backup in progress has failed at corrupt data.
  bool are_base_sources_corrupt() {
    return is_copying_pages() && !corrupt_sites_.empty() &&
           std::ranges::all_of(list_possible_sources(), [&](const std::string& site) {
             return corrupt_sites_.contains(site) || is_stopped_before_base(state_.statuses.at(site).storage);
           });
  }

  void choose_source() {
    SourcePreferences preferences{.preferred_site = options_.site};
    for (const auto& [site, time] : failure_times_) {
      if (Clock::now() - time < kFailureMemory) preferences.failed_sites.insert(site);
    }
    const bool may_restart_base = are_base_sources_corrupt();
    for (const auto& [site, status] : state_.statuses) {
      if (!may_restart_base && is_stopped_before_base(status.storage)) preferences.failed_sites.insert(site);
    }
    std::optional<std::string> site = select_source(state_, preferences);
    if (!site)
      throw SiteError(ErrorCode::kUnavailable, "no reachable site is in epoch {}",
                      state_.record->configuration.epoch);
    if (catalog_.find_open_series() != nullptr) {
      preferences.hold = make_hold();
      if (may_restart_base) preferences.hold->scn = {};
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
    if (catalog_.is_followed && list_possible_sources().size() < config_.sites.size() &&
        Clock::now() - *gap_time_ < kGapDelay)
      throw SiteError(ErrorCode::kUnavailable, "no reachable site retains the redo after SCN {}",
                      get_series().last_scn);
    close_series_with_gap("no site retains the redo");
  }

  void close_series_with_gap(std::string_view reason) {
    const Scn scn = get_series().last_scn;
    if (catalog_.is_followed) catalog_.last_gap = BackupGap{scn, get_wall_time()};
    spdlog::log(
        catalog_.is_followed ? spdlog::level::err : spdlog::level::info,
        "gap: {} after SCN {} ({}); nothing can be restored from there to the end of the next base backup",
        reason, scn, format_wall_time(get_series().last_time));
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
    if (needs_full_base_) return has_redo && checkpoint.scn >= base.checkpoint.scn;
    // Without a newer checkpoint, the redo holds everything that a base backup would add.
    if (!has_redo || checkpoint.scn <= base.checkpoint.scn) {
      needs_base_ = false;
      return false;
    }
    if (needs_base_ || nears_epoch_limit(get_series())) return true;
    // Otherwise a check that takes longer than `base_interval` would prevent every expiry.
    if (is_verifying_for_expiry() || (expirer_ && has_unchecked_files())) return false;
    return options_.follows && get_base_age() >= options_.base_interval;
  }

  // Only the age of an earlier command's base backup comes from wall times. It is due if that age is unknown.
  Duration get_base_age() {
    if (!base_end_time_) {
      base_end_time_ =
          Clock::now() -
          get_age(get_base().end_time, get_newest_redo_time(state_)).value_or(options_.base_interval);
    }
    return Clock::now() - *base_end_time_;
  }

  void begin_base_if_due(const StorageStatus& source) {
    if (is_copying_pages() && source.page_deletion_scn > get_base().checkpoint.scn) {
      spdlog::warn("site {} has deleted pages that the base backup needs, so it starts again", source_site_);
      remove_newest_base();
      needs_base_ = true;
    }
    if (is_stopped_before_base(source) && are_base_sources_corrupt()) {
      spdlog::warn(
          "the other sites are damaged, so the base backup starts again at the checkpoint of site {}",
          source_site_);
      corrupt_sites_.clear();
      remove_newest_base();
      needs_base_ = true;
    }
    catalog_.is_followed = catalog_.is_followed || options_.follows;
    // The interval keeps a failing disk from being filled with copies.
    if (!base_damage_.empty() && Clock::now() >= next_replacement_time_) {
      needs_full_base_ = true;
      next_replacement_time_ = Clock::now() + options_.base_interval;
    }
    if (!decide_on_new_base(source.checkpoint)) return;
    if (!options_.follows && ++base_attempt_count_ > kMaxBaseAttemptCount) {
      if (!unrepaired_mismatch_.empty())
        throw BackupError(ErrorCode::kCorruption, "{}", unrepaired_mismatch_);
      throw BackupError(ErrorCode::kLimitExceeded,
                        "the sites keep deleting what the backup needs; free disk space on them, raise "
                        "redo_retention or repeat the command under less load");
    }
    if (needs_full_base_) {
      spdlog::info("starting a full base backup, which copies all pages and values from the cluster");
      close_damaged_series(source.checkpoint);
    }
    begin_base(catalog_, *state_.record, source, needs_full_base_ || !unrepaired_mismatch_.empty());
    unrepaired_mismatch_.clear();
    max_skipped_page_scn_ = {};
    catalog_.unchecked_pages_id.value = unchecked_pages_id_ = source.unchecked_pages_id;
    commit_structure();
    file_checker_.restart_check(list_referenced_files(catalog_));
    needs_base_ = false;
    store_claims();
  }

  // No checked site may have been reachable during the copy. A later increment compares the SCNs of all
  // pages.
  void reject_unchecked_pages(const StorageStatus& source) {
    if (!base_damage_.empty() || !get_series().is_restorable(get_base()) ||
        !replaces_unchecked_pages(state_, source, unchecked_pages_id_))
      return;
    base_damage_ = "the base backup has pages that were accepted with discard-page-scns";
    spdlog::error("{}", base_damage_);
    needs_full_base_ = needs_full_base_ || !options_.follows;
  }

  void remove_newest_base() {
    get_series().bases.pop_back();
    if (get_series().bases.empty()) close_series(catalog_);
  }

  // The files of the newest base backup, and of the newest restorable one if an earlier command may have
  // found damage in it.
  FileSizes list_files_to_check() {
    const Series& series = get_series();
    FileSizes files = list_required_files(series, get_base());
    const BaseBackup* restorable_base = series.find_base(series.last_scn);
    const bool may_be_damaged = !get_base().reuses_values || !inherited_failure_.empty();
    if (restorable_base != nullptr && may_be_damaged && base_damage_.empty())
      files.merge(list_required_files(series, *restorable_base));
    return files;
  }

  bool has_unchecked_files() { return file_checker_.has_unchecked_files(list_files_to_check()); }

  // Continues to verify the older files of list_files_to_check(). Returns false if one is damaged.
  bool check_required_files() {
    if (!has_unchecked_files()) return true;
    const Series& series = get_series();
    const std::optional<FileDamage> damage =
        file_checker_.find_damage(list_files_to_check(), Clock::now() + kFileCheckDuration);
    progress_time_ = Clock::now();
    if (!damage) return true;
    const std::string description = log_file_damage(damage->description);
    const BaseBackup* restorable_base = series.find_base(series.last_scn);
    if (restorable_base != nullptr &&
        list_required_files(series, *restorable_base).contains(damage->file_number))
      base_damage_ = description;
    if (!series.is_restorable(get_base()) &&
        list_required_files(series, get_base()).contains(damage->file_number)) {
      remove_newest_base();
      commit_structure();
      needs_full_base_ = true;
    }
    return false;
  }

  // Returns the logged text.
  static std::string log_file_damage(std::string_view damage) {
    std::string description = fmt::format("a base backup cannot be checked: {}", damage);
    spdlog::error("{}", description);
    return description;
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

  CopyState copy_base(const StorageStatus& source) {
    // The data files of a site with an earlier checkpoint may lack changes that the archived redo does not
    // have.
    if (get_base().is_copied || source.checkpoint.scn < get_base().checkpoint.scn) return CopyState::kIdle;
    if (!base_copier_) {
      // An earlier source may have lost the end of its data files together with its page SCNs.
      if (BaseBackup& base = get_base(); base.next_page_id < base.page_limit)
        base.page_limit = std::max(base.page_limit, source.page_limit);
      std::vector<std::string> other_sites = list_possible_sources();
      std::erase(other_sites, source_site_);
      base_copier_.emplace(base_connection_, directory_, throttle_, source_site_, std::move(other_sites));
    }
    if (is_copying_pages() && source.unchecked_pages_id != 0 &&
        source.unchecked_pages_id != unchecked_pages_id_) {
      unchecked_pages_id_ = unchecked_pages_id_ == 0 ? source.unchecked_pages_id : kMixedPagesId;
      catalog_.unchecked_pages_id.value = unchecked_pages_id_;
    }
    const CopyState state = base_copier_->copy_until(source, Clock::now() + kCopyDuration);
    // The catalog must not list it as restorable before the files that it shares are verified.
    if (file_checker_.has_unchecked_files(list_required_files(get_series(), get_base())))
      get_base().is_copied = false;
    if (get_base().is_copied && unchecked_pages_id_ != 0) compare_unchecked_pages();
    return state;
  }

  // The redo shows an outdated page only at its next change, which may never come.
  void compare_unchecked_pages() {
    confirmed_checkpoint_scn_.reset();
    const std::optional<std::string> mismatch =
        replace_outdated_pages(cluster_, state_, directory_, max_skipped_page_scn_);
    if (!mismatch) {
      const Scn scn = get_base().checkpoint.scn;
      if (has_checked_site(state_, scn) || has_primary_pages(state_, unchecked_pages_id_))
        confirmed_checkpoint_scn_ = scn;
      return;
    }
    directory_.discard_changes();
    remove_newest_base();
    commit_structure();
    needs_base_ = true;
    unrepaired_mismatch_ = *mismatch;
    throw SiteError(ErrorCode::kCorruption, "{}", *mismatch);
  }

  bool are_pages_confirmed() {
    return unchecked_pages_id_ == 0 || confirmed_checkpoint_scn_ == get_base().checkpoint.scn ||
           has_primary_pages(state_, unchecked_pages_id_);
  }

  // An earlier command may have copied the base backup, or no checked site had reached its checkpoint at the
  // end of the copy. Returns false if a single run needs another step.
  bool finish_page_comparison() {
    if (are_pages_confirmed()) return true;
    if (!comparison_deadline_) comparison_deadline_ = Clock::now() + options_.timeout;
    if (Clock::now() > *comparison_deadline_) return true;
    const Scn scn = get_base().checkpoint.scn;
    if (!has_checked_site(state_, scn)) return !has_applying_checked_site(state_);
    if (const std::optional<std::string> mismatch =
            replace_outdated_pages(cluster_, state_, directory_, max_skipped_page_scn_)) {
      unrepaired_mismatch_ = *mismatch;
      needs_full_base_ = true;
      progress_time_ = Clock::now();
      return false;
    }
    // The comparison leaves the pages that have changed meanwhile to check_pages(), which needs their redo.
    const ClusterState later_state = cluster_.fetch_state();
    const SiteStatus& source =
        get_unchanged_source(later_state, source_site_, state_.statuses.at(source_site_), *state_.record);
    target_time_ = std::max(target_time_, get_newest_time(source.get_tails()));
    commit_structure();
    confirmed_checkpoint_scn_ = scn;
    return false;
  }

  void record_base_limits(const SiteStatus& source) {
    BaseBackup& base = get_base();
    base.checkpoint.page_scn_limit = std::max(base.get_first_scn(), source.storage.checkpoint.page_scn_limit);
    base.deletion_scn = std::max(base.deletion_scn, source.storage.deletion_scn);
    // The pages of a site that has just been seeded are newer than its redo.
    const bool lags = source.get_durable_vector().get_maximum() < base.get_first_scn();
    base.end_time = lags ? get_newest_redo_time(state_) : get_newest_time(source.get_tails());
    base_end_time_ = Clock::now();
  }

  // Returns false if the check must be repeated. A site's applier may meet an outdated page only after it has
  // been copied, or never.
  bool check_pages(TimePoint deadline) {
    std::optional<BaseMismatch> mismatch;
    try {
      mismatch = page_checker_.find_mismatch(get_series(), deadline);
    } catch (const BackupError& error) {
      const std::string description = log_file_damage(error.what());
      progress_time_ = Clock::now();
      // Unless it is a full one, the newest base backup can share any file of an earlier one.
      const BaseBackup* newest_base = get_series().find_base(get_series().last_scn);
      if (newest_base != nullptr &&
          (newest_base->reuses_values || page_checker_.is_current_base(*newest_base)))
        base_damage_ = description;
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

  // A site may hold frames that a lossless failover drops. It writes pages, and a standby publishes commit
  // points, only up to a protected SCN, which the primary's applier knows too. `state_` is newer than
  // `appliers`, so it proves their epoch.
  void advance_last_scn(const ClusterRecord& record, const ApplierStatuses& appliers) {
    Series& series = get_series();
    const std::vector<StreamPosition> tails = series.get_tails();
    series.last_time = series.get_last_time();
    const auto add_protected_point = [&](Scn scn, WallTime time) {
      // A point with a lower SCN can have a later time only after a clock step.
      if (scn < series.last_scn) return;
      if (time == WallTime{} && scn >= get_lowest_scn(tails)) time = get_oldest_time(tails);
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
      if (applier == appliers.end()) continue;
      const ApplyProgress& progress = applier->second.progress;
      if (progress.applier_token != status.storage.view.applier.token) continue;
      if (status.get_role() == SiteRole::kStandby)
        add_protected_point(progress.published_scn, progress.published_time);
      if (status.is_open_primary_of(record) && applier->second.epoch == record.configuration.epoch)
        add_protected_point(applier->second.protected_scn, {});
    }
    // Without instances, only the storage services show what is protected.
    if (const ProtectionBoundary boundary = compute_protection_boundary(source_site_, state_.statuses);
        !boundary.limit && appliers.empty())
      add_protected_point(boundary.protected_vector.get_minimum(tails.size()), {});
  }

  [[nodiscard]] bool is_verifying_for_expiry() const { return expirer_ && expirer_->is_verifying(); }

  void continue_expiry() {
    if (!expirer_ || !base_damage_.empty() || !get_series().is_restorable(get_base())) return;
    const auto [summary, defect] = expirer_->continue_expiry(get_last_frame_time(catalog_), get_wall_time(),
                                                             Clock::now() + kFileCheckDuration);
    if (!summary.empty()) spdlog::info("{}", summary);
    if (!defect) return;
    if (defect->is_page_mismatch) {
      // check_pages then finds the mismatch too, and replaces the base backup.
      page_checker_.restart_check(get_base().get_first_scn());
    } else {
      base_damage_ = log_file_damage(defect->description);
    }
  }

  // Otherwise the next start would fail again before its first expiry. The time of the archive stands still
  // while the disk is full, so the primary's time comes from the sites.
  void expire_on_full_disk() {
    if (!options_.expiry_age || catalog_.sequence == 0) return;
    const WallTime primary_time =
        state_.record ? get_newest_redo_time(state_) : get_last_frame_time(catalog_);
    spdlog::info("{}", expire_directory(directory_, *options_.expiry_age, primary_time));
  }

  RetentionHold make_hold() {
    const Series& series = get_series();
    const std::string& damage = base_damage_.empty() ? inherited_failure_ : base_damage_;
    const BackupProgress progress{
        .backup_id = claim_id_,
        .directory = directory_.get_path(),
        .is_followed = catalog_.is_followed,
        .archived_scn = series.last_scn,
        .archived_time = series.last_time,
        .is_restorable = series.is_restorable() && damage.empty(),
        .last_gap = catalog_.last_gap,
        .source_site = source_site_,
        .failure = (failure_.empty() ? damage : failure_).substr(0, kMaxFailureSize)};
    std::vector<RedoOffset> offsets;
    offsets.reserve(series.streams.size());
    for (const ArchivedStream& stream : series.streams) offsets.push_back(stream.tail.offset);
    return make_backup_hold(progress, series.decode_record().configuration.epoch, std::move(offsets),
                            is_copying_pages() ? get_base().checkpoint.scn : kMaxScn);
  }

  // Every site retains the redo, so that any of them can replace the source. No step waits for a response.
  void store_claims() {
    if (catalog_.find_open_series() == nullptr || source_site_.empty()) return;
    const StoreHold request{make_hold(), HoldScope::kExplicit, catalog_.database_id};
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
    const bool is_new = std::exchange(failure_, error.what()) != error.what();
    if (is_retried && (is_new || Clock::now() - failure_log_time_ >= kFailureLogInterval)) {
      spdlog::warn("nothing is being archived: {}", failure_);
      failure_log_time_ = Clock::now();
    }
    if (is_using_source_) failure_times_[source_site_] = Clock::now();
    if (is_using_source_ && is_retried && error.get_code() == ErrorCode::kCorruption)
      corrupt_sites_.insert(source_site_);
    base_copier_.reset();
    directory_.discard_changes();
    store_claims();
  }

  bool has_reached_target() {
    const WallTime time = std::max(target_time_, get_base().end_time);
    const bool has_clock_stepped_back = time > get_newest_redo_time(state_) + kMaxClockSkew;
    return target_epoch_id_ != 0 && get_series().last_scn >= std::max(target_scn_, max_skipped_page_scn_) &&
           (get_series().last_time > time || has_clock_stepped_back);
  }

  bool is_finished() {
    const Duration idle_time = Clock::now() - progress_time_;
    if (get_series().is_restorable(get_base()) && !needs_base_ && !needs_full_base_)
      return has_reached_target() || idle_time >= std::min(kProtectionTimeout, options_.timeout);
    if (idle_time < options_.timeout) return false;
    throw SiteError(ErrorCode::kTimeout, "site {} has not applied the redo up to SCN {}", source_site_,
                    get_base().get_first_scn());
  }

  bool may_lack_commits() {
    const Scn last_scn = get_series().last_scn;
    return std::ranges::any_of(target_statuses_, [&](const auto& entry) {
      return may_have_later_commits(config_, entry.first, entry.second, last_scn,
                                    cluster_.get_table_checks().reader_name);
    });
  }

  std::string finish_run() {
    if (!catalog_.is_followed) {
      const ReleaseHold request{make_backup_hold_owner(claim_id_)};
      std::map<std::string, std::future<Result<EmptyResponse>>> releases;
      for (const auto& [site, response] : claim_responses_)
        releases[site] = cluster_.start_request({site}, request, kClaimTimeout);
      for (const auto& [site, release] : releases) release.wait();
    }
    wait_for_claims();
    if (!base_damage_.empty())
      throw BackupError(ErrorCode::kCorruption, "{}; repeat the command with --full", base_damage_);
    const bool has_uncompared_pages =
        get_series().last_scn < max_skipped_page_scn_ && !has_primary_pages(state_, unchecked_pages_id_);
    if (!are_pages_confirmed() || has_uncompared_pages) {
      throw BackupError(
          ErrorCode::kUnavailable,
          "acknowledged commits may be missing, because the pages were accepted with "
          "discard-page-scns and no reachable site has confirmed them; repeat the command with --site {} "
          "when that primary is reachable; {}",
          state_.record->configuration.primary_site, describe_coverage(catalog_));
    }
    if (target_epoch_id_ == 0 || may_lack_commits()) {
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
  ClusterConnection base_connection_;  // Only for `base_copier_`, which can block it.
  BackupDirectory directory_;
  Catalog& catalog_;
  RedoCopier redo_copier_;
  FileChecker file_checker_;  // Of the files that existed when the command or its last base backup began.
  PageScnChecker page_checker_;
  ClockComparer clock_comparer_;
  uint64_t unchecked_pages_id_;  // As in the catalog, which does not store it before cluster version 7.
  std::optional<Scn> confirmed_checkpoint_scn_;  // Of the base backup whose unchecked pages were confirmed.
  Scn max_skipped_page_scn_;  // check_pages() completes the comparison only with the redo up to this SCN.
  std::optional<TimePoint> comparison_deadline_;
  std::optional<Expirer> expirer_;
  std::string unrepaired_mismatch_;  // Unless it is empty, the next base backup shares nothing.
  std::optional<BaseCopier> base_copier_;
  ClusterState state_;  // Without a record, the next step fetches it.
  uint64_t claim_id_ = 0;
  std::string source_site_;
  bool is_using_source_ = false;
  bool needs_base_ = false;
  // Stays set until such a base backup is restorable, because a gap or a cut removes an unfinished one.
  bool needs_full_base_ = false;
  Scn full_base_scn_;        // The first SCN of the last finished one, which a cut below it removes too.
  std::string base_damage_;  // Of the newest restorable base backup, until a full one replaces it.
  // What an earlier command reported about that base backup, until it is verified or replaced.
  std::string inherited_failure_;
  TimePoint next_replacement_time_;
  std::optional<TimePoint> base_end_time_;  // Of the newest base backup.
  int base_attempt_count_ = 0;
  // A single run covers every commit that was acknowledged before it began.
  uint64_t target_epoch_id_ = 0;
  uint64_t leased_epoch_id_ = 0;  // Its primary has held the write lease since the command began.
  Scn target_scn_;
  std::vector<std::pair<std::string, SiteStatus>> target_statuses_;  // Of the sites that have set it.
  WallTime target_time_{};
  TimePoint progress_time_ = Clock::now();
  // The first failure since the base backup last advanced. Repeated reads do not postpone the timeout.
  std::optional<TimePoint> copy_failure_time_;
  std::optional<TimePoint> gap_time_;  // Since when no site has had the next redo.
  std::string failure_;
  TimePoint failure_log_time_;
  std::map<std::string, TimePoint> failure_times_;
  std::set<std::string> corrupt_sites_;  // Each has failed at corrupt data, and has copied nothing since.
  std::map<std::string, std::future<Result<StorageStatus>>> claim_responses_;
};

}  // namespace

std::string run_backup(Config config, BackupOptions options) {
  if (!options.site.empty()) get_value(config.find_site(options.site));
  while (true) {
    std::variant<std::string, Config> outcome;
    {
      Archiver archiver(config, options);
      outcome = archiver.run_steps();
      options.is_full = archiver.needs_full_base();
    }
    if (const auto* summary = std::get_if<std::string>(&outcome)) return *summary;
    config = std::get<Config>(std::move(outcome));
    spdlog::info("connecting to the changed addresses in file={}", config.file.string());
  }
}

}  // namespace redoguard::backup
