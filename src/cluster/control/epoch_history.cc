#include "cluster/control/epoch_history.h"

#include "common/base/mutation.h"

namespace redoguard {
namespace {

Epoch get_first_epoch(const SiteStatus& status) {
  return {status.get_configuration().epoch.value + 1 - status.control.epoch_ids.size()};
}

// Returns 0 if the first epoch that both histories list differs, or if there is none.
Epoch find_last_common_epoch(const ClusterRecord& record, const SiteStatus& status) {
  const Epoch own_first_epoch = get_first_epoch(status);
  const Epoch last_epoch = std::min(record.configuration.epoch, status.get_configuration().epoch);
  Epoch common_epoch;
  for (Epoch epoch = std::max(record.get_first_epoch(), own_first_epoch); epoch <= last_epoch;
       ++epoch.value) {
    if (record.get_epoch(epoch).promotion.id !=
        status.control.epoch_ids[epoch.value - own_first_epoch.value]) {
      break;
    }
    common_epoch = epoch;
  }
  return common_epoch;
}

tl::unexpected<Error> make_history_refusal(const ClusterRecord& record, const std::string& site) {
  return make_error(
      ErrorCode::kConflict,
      "site {0} needs epochs that the history no longer holds: first_epoch={1}; save its redo with "
      "`redoguard redo dump` and run `redoguard seed {0} --discard-data`",
      site, record.get_first_epoch());
}

std::string select_synchronous_site(const ClusterConfiguration& previous,
                                    const std::vector<SiteTopology>& sites, const Promotion& promotion) {
  if (promotion.target == previous.primary_site) return previous.synchronous_site;
  if (promotion.reason == PromotionReason::kSwitchover) return previous.primary_site;
  std::optional<std::tuple<bool, bool, bool, std::string>> best;
  for (const SiteTopology& site : sites) {
    const std::tuple rank(std::ranges::count(promotion.sites_off, site.name) != 0,
                          site.name == previous.primary_site, site.name != previous.synchronous_site,
                          site.name);
    if (site.name != promotion.target && (!best || rank < *best)) best = rank;
  }
  return best ? std::get<std::string>(*best) : std::string();
}

// Makes the target's history that of `record`. The epochs that the target missed stay in the history for the
// operator, but empty and under new identifiers, so that a site that was in one of them counts as diverged.
void abandon_epochs(ClusterRecord& record, const SiteStatus& target, const EpochCut& cut,
                    uint64_t promotion_id) {
  const Epoch common_epoch = find_last_common_epoch(record, target);
  const Epoch first_epoch = get_first_epoch(target);
  const ClusterConfiguration& own = target.get_configuration();
  const Epoch last_epoch = std::max(record.configuration.epoch, own.epoch);
  std::vector<EpochRecord> history;
  record.configuration.cuts = own.cuts;
  for (Epoch epoch = first_epoch; epoch <= last_epoch; ++epoch.value) {
    const bool is_listed = epoch >= record.get_first_epoch() && epoch <= record.configuration.epoch;
    Promotion& promotion =
        history.emplace_back(is_listed ? record.get_epoch(epoch) : EpochRecord{}).promotion;
    promotion.id = epoch <= own.epoch ? target.control.epoch_ids[epoch.value - first_epoch.value]
                                      : promotion_id + epoch.value;
    // The target brings back what these epochs dropped, so their loss reports are no longer exact.
    if (epoch > common_epoch) promotion.keeps_durable_vector = true;
    if (epoch > own.epoch) record.configuration.cuts.push_back({{epoch.value - 1}, cut.ends, cut.kept});
  }
  record.configuration.epoch = last_epoch;
  record.history = std::move(history);
}

}  // namespace

ClusterRecord begin_epoch(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                          const SiteStatuses& statuses) {
  ClusterRecord next = record;
  ClusterConfiguration& configuration = next.configuration;
  const SiteStatus& target = statuses.at(record.promotion->target);
  const StreamPosition& limiting_tail = target.storage.streams[target.get_limiting_stream()].tail;
  EpochRecord epoch{*std::exchange(next.promotion, {}), limiting_tail.scn, limiting_tail.time};
  Promotion& promotion = epoch.promotion;
  promotion.storage_start_id = target.storage.view.storage_start_id;

  EpochCut cut{{}, target.get_tails(), target.get_durable_vector()};
  if (!promotion.keeps_durable_vector || is_mutation_enabled(Mutation::kCutSynchronousStandbyAtWatermark)) {
    cut.kept = ScnVector::make_uniform(limiting_tail.scn, configuration.stream_count);
  }
  if (promotion.abandons_epochs) {
    for (const EpochRecord& missed : record.get_epochs_after(find_last_common_epoch(record, target))) {
      epoch.complete_scn = std::min(epoch.complete_scn, missed.complete_scn);
      epoch.complete_time = std::min(epoch.complete_time, missed.complete_time);
    }
    abandon_epochs(next, target, cut, promotion.id);
  }
  // A target that had not received all redo of earlier epochs shortens those too.
  for (EpochCut& earlier_cut : configuration.cuts) clamp_cut(earlier_cut, cut);
  cut.epoch = {configuration.epoch.value++};
  configuration.cuts.push_back(std::move(cut));

  configuration.restart_protected_scn.reset();
  if (!record.is_restart_pending()) {
    configuration.is_degraded = false;
  } else if (configuration.requires_standby()) {
    const SiteStatus& standby = statuses.at(configuration.synchronous_site);
    configuration.restart_protected_scn =
        std::max(record.configuration.get_protected_base_scn(),
                 standby.is_in_epoch_of(record) ? standby.get_watermark() : Scn{});
  }
  configuration.synchronous_site = select_synchronous_site(record.configuration, sites, promotion);
  configuration.primary_site = promotion.target;
  configuration.protection_mode = promotion.protection_mode;
  configuration.switchover_target.clear();
  next.history.push_back(std::move(epoch));
  return next;
}

void trim_history(ClusterRecord& record, const SiteStatus& target, size_t max_epoch_count) {
  std::vector<EpochCut>& cuts = record.configuration.cuts;
  size_t dropped_count = 0;
  while (record.history.size() - dropped_count > max_epoch_count && dropped_count + 1 < cuts.size() &&
         cuts[dropped_count].epoch < target.get_configuration().epoch &&
         cuts[dropped_count + 1].get_last_scn() <= target.storage.checkpoint.scn) {
    ++dropped_count;
  }
  cuts.erase(cuts.begin(), cuts.begin() + static_cast<ptrdiff_t>(dropped_count));
  record.history.erase(record.history.begin(),
                       record.history.begin() + static_cast<ptrdiff_t>(dropped_count));
}

Result<FollowPlan> plan_following(const ClusterRecord& record, const std::string& site,
                                  const SiteStatus& status) {
  const ClusterConfiguration& own = status.get_configuration();
  const Epoch common_epoch = find_last_common_epoch(record, status);
  if (status.is_foreign_to(record) || (common_epoch == Epoch{} && record.get_first_epoch() == Epoch{1} &&
                                       get_first_epoch(status) == Epoch{1})) {
    return make_error(ErrorCode::kConflict,
                      "site {} holds another database: database_id={} expected_database_id={}", site,
                      own.database_id, record.configuration.database_id);
  }
  if (common_epoch == record.configuration.epoch || own.epoch > record.configuration.epoch) {
    return make_error(
        ErrorCode::kConflict,
        "site {0} was promoted separately to epoch {1} and cannot follow epoch {2}; save its redo with "
        "`redoguard redo dump`, empty its data directory and run `redoguard seed {0}`",
        site, own.epoch, record.configuration.epoch);
  }
  if (common_epoch == Epoch{}) return make_history_refusal(record, site);

  FollowPlan plan{*record.configuration.find_cut(common_epoch)};
  const bool has_diverged = common_epoch < own.epoch;
  if (has_diverged) clamp_cut(plan.limit, *own.find_cut(common_epoch));
  // Its applier would need the cuts of dropped epochs to tell which records are void.
  if (std::min(status.storage.checkpoint.scn, plan.limit.kept.get_minimum(own.stream_count)) <
      record.configuration.get_history_start_scn()) {
    return make_history_refusal(record, site);
  }
  const std::span missed_epochs = record.get_epochs_after(common_epoch);
  const Promotion& first_missed = missed_epochs.front().promotion;
  if (!has_diverged && first_missed.target == site && missed_epochs.size() == 1) return plan;

  // A site is ahead of a restart's cut only if the primary had an old disk that the comparison did not
  // reveal.
  const bool is_lossless = first_missed.reason != PromotionReason::kRestart &&
                           std::ranges::all_of(missed_epochs, [](const EpochRecord& epoch) {
                             return epoch.promotion.is_lossless;
                           });
  const bool drops_records = !status.get_durable_vector().is_covered_by(plan.limit.kept);
  // A standby applies only what the synchronous standby holds, so a lossless cut drops none of that.
  plan.restarts_applier = has_diverged || (drops_records && (!is_lossless || own.primary_site == site));
  plan.needs_export = plan.restarts_applier &&
                      (has_diverged || !is_lossless || first_missed.reason != PromotionReason::kSwitchover);
  plan.needs_rewind =
      status.storage.checkpoint.page_scn_limit > plan.limit.kept.get_minimum(own.stream_count);
  return plan;
}

bool can_follow_unaided(const ClusterRecord& record, const std::string& site, const SiteStatus& status) {
  const Result<FollowPlan> plan = plan_following(record, site, status);
  return plan && !plan->needs_export && !plan->needs_rewind;
}

}  // namespace redoguard
