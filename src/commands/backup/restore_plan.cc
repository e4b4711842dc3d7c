#include "commands/backup/restore_plan.h"

#include <ranges>

#include "cluster/control/agent_settings.h"
#include "cluster/control/branch_rules.h"
#include "cluster/control/epoch_history.h"
#include "cluster/storage/files/record_file.h"
#include "cluster/storage/storage_settings.h"
#include "commands/backup/archived_redo.h"
#include "commands/backup/time_search.h"
#include "common/base/checksum.h"
#include "common/protocol/stream_positions.h"

namespace redoguard::backup {
namespace {

RestorePlan make_plan(const Catalog& catalog, const Series& series, const BaseBackup& base, Scn scn) {
  const ClusterRecord record = series.decode_record();
  const std::vector<EpochCut>& cuts = record.configuration.cuts;
  const auto cut = std::ranges::find_if(
      cuts, [&](const EpochCut& candidate) { return get_lowest_scn(candidate.ends) >= scn; });
  const Epoch epoch = cut == cuts.end() ? record.configuration.epoch : cut->epoch;
  // A later cut can void commits up to `scn`, and thereby change the result.
  uint32_t checksum = compute_crc32c(get_object_bytes(catalog.backup_id));
  for (const EpochCut& other : cuts) {
    if (get_kept_scn(other) < scn) checksum = compute_crc32c(encode_value(other), checksum);
  }
  const uint64_t target_id = scn.value ^ (uint64_t{checksum} << 32);
  const uint32_t base_checksum =
      compute_crc32c(encode_value(base) + encode_value(record.get_epoch(epoch).promotion.id));
  return {series, base, scn, epoch, target_id, target_id ^ (uint64_t{base_checksum} << 32)};
}

// Since the base backup that a restore to the end of `series` uses, or else since the unfinished one.
size_t count_replayed_epochs(const Series& series) {
  const BaseBackup* base = series.find_base(series.last_scn);
  const Scn scn = (base == nullptr ? series.bases.back() : *base).checkpoint.scn;
  return std::ranges::count_if(series.decode_record().configuration.cuts,
                               [&](const EpochCut& cut) { return cut.get_last_scn() > scn; });
}

// For a target whose sites have the names of the original's.
size_t get_restored_record_size(const RestorePlan& plan) {
  const ClusterConfiguration original = plan.series.decode_record().configuration;
  Config config;
  config.initial_primary = original.primary_site;
  config.initial_synchronous_standby = original.synchronous_site;
  SiteStatus copy;
  copy.storage.view.record.configuration = {.stream_count = original.stream_count,
                                            .epoch = {plan.last_epoch.value + 1}};
  copy.storage.checkpoint = plan.base.checkpoint;
  copy.storage.streams.resize(original.stream_count);
  for (StreamIndex stream = 0; stream < original.stream_count; ++stream)
    copy.storage.streams[stream].tail = plan.series.streams[stream].tail;
  const ClusterRecord record = make_restored_record(plan, config, copy, {});
  const SiteRecord site_record{
      .configuration = record.configuration,
      .control_state = encode_control_value(SiteControlState{record, record.get_epoch_ids()})};
  return encode_value(site_record).size();
}

}  // namespace

std::optional<Scn> find_scn_with_oversized_record(const Catalog& catalog, const Series& series) {
  // See ControlFile::get_max_site_record_size.
  const uint64_t max_size = (StorageSettings().max_control_record_size - sizeof(storage::EnvelopeHeader)) / 2;
  // The record is largest at the last SCN that each base backup serves.
  std::vector<Scn> scns{series.last_scn};
  for (const BaseBackup& base : series.bases | std::views::drop(1))
    scns.push_back({base.get_first_scn().value - 1});
  for (const Scn scn : scns) {
    const BaseBackup* base = series.find_base(scn);
    if (base != nullptr && get_restored_record_size(make_plan(catalog, series, *base, scn)) > max_size)
      return scn;
  }
  return std::nullopt;
}

bool nears_epoch_limit(const Series& series) {
  return count_replayed_epochs(series) >= AgentSettings().max_epoch_count / 2;
}

bool exceeds_epoch_limit(const Series& series) {
  return count_replayed_epochs(series) >= AgentSettings().max_epoch_count;
}

RestorePlan plan_restore(const BackupDirectory& directory, const RestoreTarget& target) {
  const Catalog& catalog = directory.get_catalog();
  const std::vector<const Series*> candidates = select_series(catalog, target.series_number);
  std::optional<RestorePlan> outage_plan;
  for (const Series* series : candidates) {
    const std::optional<TimeSearchResult> result =
        target.time ? find_scn_at_time(directory, *series, *target.time) : TimeSearchResult{target.scn, true};
    const BaseBackup* base = result ? series->find_base(result->scn) : nullptr;
    if (base == nullptr) continue;
    if (result->has_nearby_frames) return make_plan(catalog, *series, *base, result->scn);
    // A series that starts during a backward clock step seems to span the times of older ones.
    if (!outage_plan) outage_plan.emplace(make_plan(catalog, *series, *base, result->scn));
  }
  if (outage_plan) return *outage_plan;
  throw BackupError(ErrorCode::kNotFound, "cannot restore to {}: {}",
                    target.time ? format_wall_time(*target.time) : fmt::format("SCN {}", target.scn),
                    target.series_number == 0 ? describe_coverage(catalog)
                                              : "the series covers " + describe_range(*candidates.front()));
}

ClusterRecord make_restored_record(const RestorePlan& plan, const Config& config, const SiteStatus& copy,
                                   WallTime now) {
  const ClusterRecord original = plan.series.decode_record();
  ClusterRecord record{copy.get_configuration()};
  record.branch = get_restored_branch(original, plan.scn);
  ClusterConfiguration& configuration = record.configuration;
  const EpochCut last_cut{plan.last_epoch, copy.get_tails(),
                          ScnVector::make_uniform(plan.scn, configuration.stream_count)};
  for (Epoch epoch = original.get_first_epoch(); epoch <= plan.last_epoch; ++epoch.value) {
    // No site of the original may find its own epoch in this history.
    record.history.emplace_back(original.get_epoch(epoch)).promotion.id ^= configuration.database_id.value;
    const EpochCut* cut = original.configuration.find_cut(epoch);
    clamp_cut(configuration.cuts.emplace_back(cut == nullptr ? last_cut : *cut), last_cut);
  }
  // The copied frames have other checksums, even where the original cut has the same offsets.
  configuration.cuts.back().ends = last_cut.ends;
  configuration.version = configuration.protection_term =
      (std::max(last_cut.get_last_scn(), plan.scn).value / kEpochScnGap + 2) * kEpochScnGap;
  configuration.primary_site = config.initial_primary;
  configuration.synchronous_site = config.initial_synchronous_standby;
  if (configuration.synchronous_site.empty())
    configuration.protection_mode = ProtectionMode::kMaximumPerformance;
  const Promotion promotion{.id = get_restored_epoch_id(plan, configuration.database_id),
                            .target = configuration.primary_site,
                            .protection_mode = configuration.protection_mode,
                            .requested_time = now};
  record.history.push_back({promotion, plan.scn, get_oldest_time(last_cut.ends), now, now});
  trim_history(record, copy, AgentSettings().max_epoch_count);
  return record;
}

}  // namespace redoguard::backup
