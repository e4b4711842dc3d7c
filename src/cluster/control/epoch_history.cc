#include "cluster/control/epoch_history.h"

#include "cluster/control/branch_rules.h"
#include "cluster/control/early_shipping_rules.h"
#include "cluster/control/grantor_selection.h"
#include "cluster/control/kept_file.h"
#include "cluster/control/kept_protection.h"
#include "cluster/control/protection_terms.h"
#include "cluster/control/recovery_plan.h"
#include "cluster/control/standby_selection.h"
#include "common/base/mutation.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {
namespace {

Epoch get_first_epoch(const SiteStatus& status) {
  return {status.get_configuration().epoch.value + 1 - status.control.epoch_ids.size()};
}

tl::unexpected<Error> make_history_refusal(const ClusterRecord& record, const std::string& site) {
  return make_error(
      ErrorCode::kConflict,
      "site {0} needs epochs that the history no longer holds: first_epoch={1}; save its redo with "
      "`redoguard redo dump --include-void` and run `redoguard seed {0} --discard-data`",
      site, record.get_first_epoch());
}

// The start SCN of the epoch that the pending promotion of `record` begins: a multiple of kEpochScnGap above
// every SCN that the primaries of `record` can have issued.
uint64_t select_start_scn(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                          const SiteStatus& target) {
  // Covers a lost tail of 50 days at 120,000 commits/s.
  constexpr uint64_t kForcedScnGap = uint64_t{1} << 42;
  constexpr uint64_t kSiteRangeSize = uint64_t{1} << 46;
  constexpr uint64_t kMinRangeCount = 4;

  const Promotion& promotion = *record.promotion;
  uint64_t known_scn =
      std::max({record.configuration.version, record.configuration.get_start_scn().value,
                target.get_configuration().version, target.get_durable_vector().get_maximum().value});
  if (promotion.is_lossless || (!record.is_detached && !promotion.abandons_epochs)) {
    return (known_scn / kEpochScnGap + 1) * kEpochScnGap +
           (promotion.is_lossless ? kEpochScnGap : kForcedScnGap);
  }
  // The target may have missed any number of epochs, and other sites may have been promoted from the same
  // record. So it moves to a distant range that only this site uses.
  for (const RecordId id : record.superseded_ids) known_scn = std::max(known_scn, id.version);
  const uint64_t cycle_size = std::max<uint64_t>(sites.size(), kMinRangeCount) * kSiteRangeSize;
  const uint64_t site_index = std::ranges::find(sites, promotion.target, &SiteTopology::name) - sites.begin();
  // The offset separates two promotions of copies of one disk.
  const uint64_t offset = promotion.id % (kSiteRangeSize / 4 / kEpochScnGap) * kEpochScnGap;
  return ((known_scn + kSiteRangeSize / 2) / cycle_size + 1) * cycle_size + site_index * kSiteRangeSize +
         offset;
}

// The SCN up to which `target`, a site in the current epoch, holds every commit. A stream without a frame of
// the next epoch keeps the watermark below the end of an epoch that the site holds completely.
Scn find_complete_scn(const SiteStatus& target) {
  Scn scn = target.get_watermark();
  const std::vector<StreamPosition> tails = target.get_tails();
  for (const EpochCut& cut : target.get_configuration().cuts) {
    if (has_reached_offsets(tails, cut.ends)) scn = std::max(scn, cut.get_last_scn());
  }
  return scn;
}

// What `target` holds of the ended epochs in which it was the primary, and of those up to the last one in
// which it was the synchronous standby. It may have the last copy of their commits, and they can lie above
// its watermark. Any vector is a consistent cut, because dependency vectors are transitive.
ScnVector find_acknowledged_vector(const ClusterRecord& record, const SiteStatus& target) {
  const ClusterConfiguration& configuration = record.configuration;
  const std::string& site = record.promotion->target;
  // A record of version 0.4.0 lists no standby of an ended epoch.
  const bool was_standby_at_restart = record.history.back().promotion.reason == PromotionReason::kRestart &&
                                      configuration.restart_protected_scn &&
                                      configuration.synchronous_site == site;
  const ProtectionTerm* term = find_last_ended_term(record, site);
  ScnVector acknowledged;
  Scn previous_last_scn;
  for (EpochCut cut : configuration.cuts) {
    // Versions count from the start SCN of their epoch.
    const bool was_standby =
        was_standby_at_restart ||
        (term != nullptr &&
         previous_last_scn.value < std::max<uint64_t>(term->id / kEpochScnGap * kEpochScnGap, 1));
    previous_last_scn = cut.get_last_scn();
    if (!was_standby && record.get_epoch(cut.epoch).promotion.target != site) continue;
    clamp_cut(cut, {{}, target.get_tails(), target.get_durable_vector()});
    acknowledged.merge_from(cut.kept);
  }
  return acknowledged;
}

LossStart get_loss_start(const EpochCut& cut) { return {get_kept_scn(cut), get_oldest_time(cut.ends)}; }

// For an epoch of a forked site, of which only the cut is known.
EpochRecord make_forked_epoch(const ClusterConfiguration& own, Epoch epoch) {
  const EpochCut* cut = own.find_cut({epoch.value - 1});
  const LossStart start = cut == nullptr ? LossStart{} : get_loss_start(*cut);
  const std::string primary_site = epoch == own.epoch ? own.primary_site : "";
  return {{.target = primary_site, .reason = PromotionReason::kUnknown}, start.scn, start.time};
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
    const bool is_listed = epoch >= record.get_first_epoch() && (epoch <= common_epoch || epoch > own.epoch);
    Promotion& promotion =
        history.emplace_back(is_listed ? record.get_epoch(epoch) : make_forked_epoch(own, epoch)).promotion;
    promotion.id = epoch <= own.epoch ? target.control.epoch_ids[epoch.value - first_epoch.value]
                                      : promotion_id + epoch.value;
    // The target brings back what these epochs dropped, so their loss reports are no longer exact.
    if (epoch > common_epoch) promotion.keeps_durable_vector = true;
    if (epoch > own.epoch) record.configuration.cuts.push_back({{epoch.value - 1}, cut.ends, cut.kept});
  }
  record.configuration.epoch = last_epoch;
  record.history = std::move(history);
}

// Whether `record` has superseded a record of the epoch of `own`, under which the site may have acknowledged
// commits.
bool has_superseded_fork(const ClusterRecord& record, const ClusterConfiguration& own) {
  return std::ranges::any_of(record.superseded_ids, [&](RecordId id) {
    return id.version / kEpochScnGap == own.version / kEpochScnGap;
  });
}

// Whether the store may have been founded anew from the outdated record of a surviving site: two sites
// are empty or unreachable, and one is empty or the store shows that it is new.
bool may_have_lost_store(const std::vector<SiteTopology>& sites, const SiteStatuses& statuses,
                         bool is_store_new) {
  const auto empty_count =
      std::ranges::count_if(statuses, [](const auto& entry) { return entry.second.is_empty(); });
  const auto unreachable_count =
      std::ranges::count_if(sites, [&](const SiteTopology& site) { return !statuses.contains(site.name); });
  return (empty_count > 0 || is_store_new) && empty_count + unreachable_count > 1;
}

}  // namespace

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

ClusterRecord begin_epoch(const ClusterRecord& record, const std::vector<SiteTopology>& sites,
                          const SiteStatuses& statuses, bool is_store_new) {
  ClusterRecord next = record;
  ClusterConfiguration& configuration = next.configuration;
  const SiteStatus& target = statuses.at(record.promotion->target);
  const StreamPosition& limiting_tail = target.storage.streams[target.get_limiting_stream()].tail;
  EpochRecord epoch{*std::exchange(next.promotion, {}), limiting_tail.scn, limiting_tail.time};
  Promotion& promotion = epoch.promotion;
  promotion.storage_start_id = target.storage.view.storage_start_id;
  promotion.keeps_durable_vector =
      promotion.is_lossless || promotion.abandons_epochs ||
      plan_recovery(record, sites, statuses, promotion.target).has_protected_commits;

  // An unfinished copy of an earlier promotion says nothing about a standby that has caught up since.
  EpochCut cut{{},
               target.get_tails(),
               promotion.is_lossless && target.is_verified()
                   ? target.get_durable_vector()
                   : get_consistent_vector(record, promotion.target, statuses)};
  if (!promotion.keeps_durable_vector || is_mutation_enabled(Mutation::kCutSynchronousStandbyAtWatermark)) {
    epoch.complete_scn = find_complete_scn(target);
    cut.kept = ScnVector::make_uniform(epoch.complete_scn, configuration.stream_count);
    const ScnVector acknowledged = find_acknowledged_vector(record, target);
    promotion.keeps_durable_vector |= !acknowledged.is_covered_by(cut.kept);
    cut.kept.merge_from(acknowledged);
  }
  if (promotion.abandons_epochs) {
    const Epoch common_epoch = find_last_common_epoch(record, target);
    for (const EpochRecord& missed : record.get_epochs_after(common_epoch)) {
      epoch.extend_loss({missed.complete_scn, missed.complete_time});
    }
    if (const EpochCut* own_cut = target.get_configuration().find_cut(common_epoch)) {
      epoch.extend_loss(get_loss_start(*own_cut));
    }
    abandon_epochs(next, target, cut, promotion.id);
  }
  for (const LossStart& start : std::exchange(next.unreported_losses, {})) epoch.extend_loss(start);
  // A target that had not received all redo of earlier epochs shortens those too.
  for (EpochCut& earlier_cut : configuration.cuts) clamp_cut(earlier_cut, cut);
  cut.epoch = {configuration.epoch.value++};
  configuration.cuts.push_back(std::move(cut));

  configuration.restart_protected_scn = find_kept_protected_scn(record, statuses);
  if (promotion.is_failover() && is_mutation_enabled(Mutation::kRevealKeptRecords))
    configuration.restart_protected_scn.reset();
  if (!record.is_restart_pending()) configuration.is_degraded = false;
  configuration.version = select_start_scn(record, sites, target);
  if (!promotion.is_lossless) {
    begin_branch(next.branch, sites, promotion.target);
    if (may_have_lost_store(sites, statuses, is_store_new)) next.branch.last_generation = kUnknownGeneration;
  }
  // A site that has lost its disk may have been promoted without the store, and must not get that branch
  // again. That needs the other sites to be off, so their next epoch begins by a restart or a failover. A
  // site that they state to be off may return empty later.
  const bool has_empty_site =
      std::ranges::any_of(statuses, [](const auto& entry) { return entry.second.is_empty(); });
  if ((has_empty_site && promotion.reason != PromotionReason::kSwitchover) ||
      (promotion.is_lossless && !promotion.sites_off.empty()))
    next.branch.child_generation = 0;
  configuration.primary_site = promotion.target;
  configuration.protection_mode = promotion.protection_mode;
  configuration.switchover_target.clear();
  next.storage_off_sites.clear();
  next.history.push_back(std::move(epoch));
  next.standby_sites = get_standby_sites(record);
  if (record.promotion->reason == PromotionReason::kSwitchover) {
    configuration.synchronous_site = record.configuration.primary_site;
    next.allows_unlisted_standby = false;
  } else if (configuration.primary_site != record.configuration.primary_site) {
    configuration.synchronous_site = select_synchronous_site(next, sites, statuses);
    next.allows_unlisted_standby = true;
    // Waiting for a site that cannot protect commits would only add the downgrade timeout to the takeover.
    configuration.is_degraded = configuration.protection_mode == ProtectionMode::kMaximumAvailability &&
                                !check_standby_candidate(next, configuration.synchronous_site, statuses);
  }
  next.grantor_start_id = select_grantor(next, statuses);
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
  if (common_epoch == Epoch{}) return make_history_refusal(record, site);

  const EpochCut* cut = record.configuration.find_cut(common_epoch);
  const EpochCut* own_cut = own.find_cut(common_epoch);
  const bool has_diverged = own_cut != nullptr;
  if (!has_diverged && cut == nullptr) {
    return make_error(ErrorCode::kConflict, "site {} is in epoch {} already", site, own.epoch);
  }
  FollowPlan plan{has_diverged ? *own_cut : *cut};
  if (cut != nullptr) clamp_cut(plan.limit, *cut);
  // Its applier would need the cuts of dropped epochs to tell which records are void.
  if (std::min(status.storage.checkpoint.scn, get_kept_scn(plan.limit)) <
      record.configuration.get_history_start_scn()) {
    return make_history_refusal(record, site);
  }
  // Storage cannot truncate a stream to an SCN below its checkpoint, even if the cut keeps every record.
  plan.needs_rewind = status.storage.checkpoint.page_scn_limit >
                      std::min(get_kept_scn(plan.limit), get_lowest_scn(plan.limit.ends));
  if (has_diverged) {
    plan.restarts_applier = plan.needs_export = true;
    return plan;
  }
  const std::span missed_epochs = record.get_epochs_after(common_epoch);
  const Promotion& first_missed = missed_epochs.front().promotion;
  // An old disk of the promoted site may have applied more redo of the deposed primary than the cut keeps.
  if (first_missed.target == site && missed_epochs.size() == 1 && !plan.needs_rewind) return plan;

  // A site is ahead of a restart's cut only if the primary had an old disk that the comparison did not
  // reveal.
  const bool is_lossless = first_missed.reason != PromotionReason::kRestart &&
                           std::ranges::all_of(missed_epochs, [](const EpochRecord& epoch) {
                             return epoch.promotion.is_lossless;
                           });
  const bool drops_records = !status.get_durable_vector().is_covered_by(plan.limit.kept);
  // A standby applies only what the synchronous standby holds, so a lossless cut drops none of that.
  plan.restarts_applier = drops_records && (!is_lossless || own.primary_site == site);
  plan.needs_export =
      plan.restarts_applier && (!is_lossless || first_missed.reason != PromotionReason::kSwitchover);
  plan.is_export_automatic =
      plan.needs_export && is_lossless && !plan.needs_rewind && !has_superseded_fork(record, own);
  return plan;
}

bool can_adopt_epoch(const ClusterRecord& record, const std::string& site, const SiteStatus& status) {
  const Result<FollowPlan> plan = plan_following(record, site, status);
  return plan && !plan->needs_export && !plan->needs_rewind;
}

bool can_rejoin_automatically(const ClusterRecord& record, const std::string& site,
                              const SiteStatus& status) {
  if (status.is_empty() || status.is_in_epoch_of(record)) return false;
  const Result<FollowPlan> plan = plan_following(record, site, status);
  return plan && plan->is_export_automatic;
}

std::vector<EpochCut> list_cuts_with_void_redo(const ClusterRecord& record, const std::string& site,
                                               const SiteStatus& status) {
  std::vector<EpochCut> cuts;
  if (status.is_empty()) return cuts;
  const Epoch common_epoch = find_last_common_epoch(record, status);
  const std::vector<EpochCut>& own_cuts = status.get_configuration().cuts;
  for (auto cut = own_cuts.rbegin(); cut != own_cuts.rend(); ++cut) {
    const Epoch new_epoch{cut->epoch.value + 1};
    if (new_epoch > common_epoch || new_epoch < record.get_first_epoch()) continue;
    const Promotion& promotion = record.get_epoch(new_epoch).promotion;
    if (promotion.target != site) continue;
    bool has_void_redo = false;
    for (StreamIndex stream = 0; stream < cut->ends.size(); ++stream) {
      has_void_redo |= may_have_void_records(*cut, stream, status.storage.streams[stream].start.offset);
    }
    if (has_void_redo && !promotion.is_lossless) cuts.push_back(*cut);
  }
  return cuts;
}

bool has_partly_kept_range(const EpochCut& cut) { return cut.kept.get_maximum() > get_kept_scn(cut); }

std::string make_kept_file_name(const std::string& site, Epoch epoch) {
  return fmt::format("kept-{}-epoch-{}.jsonl", site, epoch);
}

std::string describe_epoch_loss(const ClusterRecord& record, Epoch epoch) {
  const Promotion& promotion = record.get_epoch(epoch).promotion;
  std::string text = record.get_epoch(epoch).describe_loss();
  const EpochCut* cut = record.configuration.find_cut({epoch.value - 1});
  if (promotion.is_lossless || !promotion.keeps_durable_vector || cut == nullptr) return text;
  text += fmt::format("; none after SCN {} is kept", cut->kept.get_maximum());
  if (const std::optional<std::string> file_name = find_kept_file_name(record, epoch)) {
    text += fmt::format(", and exports/{} on site {} lists those after SCN {} that are", *file_name,
                        promotion.target, get_kept_scn(*cut));
  }
  return text;
}

}  // namespace redoguard
