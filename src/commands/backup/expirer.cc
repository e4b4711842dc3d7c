#include "commands/backup/expirer.h"

#include <spdlog/spdlog.h>

#include "commands/backup/cluster_connection.h"

namespace redoguard::backup {

ExpiryOutcome Expirer::continue_expiry(WallTime primary_time, WallTime host_time, TimePoint deadline) {
  const Catalog& catalog = directory_.get_catalog();
  const ExpiryClocks clocks{primary_time, limit_host_time(primary_time, host_time),
                            std::bind_front(&BackupDirectory::get_modification_time, &directory_)};
  while (true) {
    const ExpiryPlan plan = plan_expiry(catalog, age_, clocks, defective_bases_);
    if (plan.replacing_bases.empty()) {
      // A later expiry must not rely on an old verification.
      verified_bases_.clear();
      checker_.reset();
      return {};
    }
    const auto base = std::ranges::find_if_not(
        plan.replacing_bases, [&](const BaseIndex& index) { return verified_bases_.contains(index); });
    if (base == plan.replacing_bases.end())
      return {delete_expired_data(plan, std::min(clocks.primary_time, clocks.host_time))};
    if (!checker_ || checked_base_ != *base)
      checker_.emplace(directory_, catalog.series[base->series_index], base->base_index);
    checked_base_ = *base;
    if (std::optional<BaseDefect> defect = checker_->find_defect(deadline)) {
      checker_.reset();
      defective_bases_.insert(*base);
      if (base == plan.replacing_bases.begin()) return {.newest_base_defect = std::move(defect)};
      spdlog::warn("the predecessor of a damaged base backup does not expire yet: {}", defect->description);
    } else if (checker_->is_verified()) {
      checker_.reset();
      verified_bases_.insert(*base);
    } else {
      return {};
    }
  }
}

void Expirer::reset_verification() {
  verified_bases_.clear();
  defective_bases_.clear();
  checker_.reset();
}

// Both wall clocks step together if they have the same time source, but the monotonic clock does not.
WallTime Expirer::limit_host_time(WallTime primary_time, WallTime host_time) {
  if (!first_step_times_) first_step_times_.emplace(std::max(primary_time, host_time), Clock::now());
  const auto& [wall_time, monotonic_time] = *first_step_times_;
  return std::min(host_time,
                  wall_time + std::chrono::ceil<WallTime::duration>(Clock::now() - monotonic_time));
}

std::string Expirer::delete_expired_data(const ExpiryPlan& plan, WallTime current_time) {
  Catalog& catalog = directory_.get_catalog();
  const uint64_t initial_size = get_referenced_size(catalog);
  reset_verification();
  apply_expiry_plan(catalog, plan);
  directory_.commit_changes();
  const bool is_deleted = directory_.delete_unreferenced_data();
  return fmt::format(
      "{} MiB have expired before cutoff_time={}{}; {}",
      (initial_size - get_referenced_size(catalog)) / kMebibyte,
      format_wall_time(current_time - std::chrono::ceil<WallTime::duration>(age_)),
      is_deleted
          ? ""
          : ", and stay until the next backup or expiry because another command is reading the directory",
      describe_coverage(catalog));
}

std::string expire_directory(BackupDirectory& directory, Duration age, WallTime primary_time) {
  const WallTime host_time = get_wall_time();
  const ExpiryOutcome outcome = Expirer(directory, age).continue_expiry(primary_time, host_time);
  if (outcome.newest_base_defect) {
    throw BackupError(
        ErrorCode::kCorruption,
        "nothing has expired, because the newest base backup is damaged: {}; run a backup first",
        outcome.newest_base_defect->description);
  }
  if (!outcome.summary.empty()) return outcome.summary;
  return fmt::format("0 MiB have expired at host_time={} primary_time={}; {}", format_wall_time(host_time),
                     format_wall_time(primary_time), describe_coverage(directory.get_catalog()));
}

}  // namespace redoguard::backup
