#include "cluster/control/cluster_record.h"

#include <fmt/chrono.h>

#include "common/base/checksum.h"

namespace redoguard {
namespace {

constexpr uint32_t kControlFormatVersion = 3;
constexpr size_t kTrailerSize = 2 * sizeof(uint32_t);

struct ClusterRecordVersion1 {
  ClusterConfiguration configuration;
  bool is_initialized = false;
  bool is_detached = false;
  std::optional<Promotion> promotion;
  std::vector<EpochRecord> history;
};

struct CopyProgressVersion1 {
  bool is_rewind = false;
  uint64_t source_start_id = 0;
  Checkpoint checkpoint;
  PageId next_page_id;
  PageId page_limit;
  bool are_pages_copied = false;
};

struct SiteControlStateVersion1 {
  std::optional<ClusterRecordVersion1> newest_record;
  std::vector<uint64_t> epoch_ids;
  uint64_t verified_term = 0;
  uint64_t exported_epoch_id = 0;
  std::optional<CopyProgressVersion1> copy;
};

struct ClusterRecordVersion2 {
  ClusterRecordVersion1 version_1_fields;
  std::vector<RecordId> lineage;
  std::vector<RecordId> superseded_ids;
  std::vector<ReplacedStandby> replaced_standbys;
  bool is_standby_provisional = false;
  std::vector<LossStart> unreported_losses;
};

struct SiteControlStateVersion2 {
  std::optional<ClusterRecordVersion2> newest_record;
  std::vector<uint64_t> epoch_ids;
  uint64_t verified_term = 0;
  uint64_t exported_epoch_id = 0;
  std::optional<CopyProgress> copy;
};

ClusterRecord migrate_value(const ClusterRecordVersion1& record) {
  return {record.configuration, record.is_initialized, record.is_detached, record.promotion, record.history};
}

CopyProgress migrate_value(const CopyProgressVersion1& copy) {
  return {copy.is_rewind,    copy.source_start_id, copy.checkpoint,
          copy.next_page_id, copy.page_limit,      copy.are_pages_copied};
}

SiteControlState migrate_value(const SiteControlStateVersion1& state) {
  return {state.newest_record ? std::optional(migrate_value(*state.newest_record)) : std::nullopt,
          state.epoch_ids, state.verified_term, state.exported_epoch_id,
          state.copy ? std::optional(migrate_value(*state.copy)) : std::nullopt};
}

ClusterRecord migrate_value(const ClusterRecordVersion2& stored) {
  ClusterRecord record = migrate_value(stored.version_1_fields);
  record.lineage = stored.lineage;
  record.superseded_ids = stored.superseded_ids;
  record.replaced_standbys = stored.replaced_standbys;
  record.is_standby_provisional = stored.is_standby_provisional;
  record.unreported_losses = stored.unreported_losses;
  return record;
}

SiteControlState migrate_value(const SiteControlStateVersion2& state) {
  return {state.newest_record ? std::optional(migrate_value(*state.newest_record)) : std::nullopt,
          state.epoch_ids, state.verified_term, state.exported_epoch_id, state.copy};
}

WriteLease migrate_value(const WriteLease& lease) { return lease; }

template <typename T, typename Version1, typename Version2>
Result<T> decode_control_value(ByteSpan sealed) {
  if (sealed.size() < kTrailerSize ||
      compute_crc32c(sealed.substr(0, sealed.size() - sizeof(uint32_t))) !=
          load_unaligned<uint32_t>(sealed.data() + sealed.size() - sizeof(uint32_t))) {
    return make_error(ErrorCode::kCorruption, "control value has a wrong checksum: size={}", sealed.size());
  }
  const ByteSpan body = sealed.substr(0, sealed.size() - kTrailerSize);
  const auto format_version = load_unaligned<uint32_t>(sealed.data() + body.size());
  if (format_version == kControlFormatVersion) return decode_value<T>(body);
  const auto migrate_decoded_value = [](const auto& value) { return migrate_value(value); };
  if (format_version == 2) return decode_value<Version2>(body).map(migrate_decoded_value);
  if (format_version == 1) return decode_value<Version1>(body).map(migrate_decoded_value);
  return make_error(ErrorCode::kCorruption, "control value has format_version={}; expected 1 to {}",
                    format_version, kControlFormatVersion);
}

void update_replaced_standbys(const ClusterConfiguration& before, ClusterRecord& next) {
  const ClusterConfiguration& after = next.configuration;
  if (after.protection_term == before.protection_term || !before.requires_standby()) return;
  std::erase_if(next.replaced_standbys,
                [&](const ReplacedStandby& standby) { return standby.site == before.synchronous_site; });
  next.replaced_standbys.push_back(
      {before.synchronous_site, after.epoch == before.epoch ? after.protection_term : before.version + 1});
}

}  // namespace

std::string EpochRecord::describe_loss() const {
  if (promotion.is_lossless) return "no acknowledged commit is lost";
  return fmt::format("commits after SCN {} ({}) {} lost", complete_scn, format_wall_time(complete_time),
                     promotion.keeps_durable_vector ? "may be" : "are");
}

void EpochRecord::extend_loss(const LossStart& start) {
  if (start.scn == kMaxScn && start.time >= complete_time) return;
  complete_scn = std::min(complete_scn, start.scn);
  complete_time = std::min(complete_time, start.time);
  promotion.is_lossless = false;
  promotion.keeps_durable_vector = true;
}

std::vector<uint64_t> ClusterRecord::get_epoch_ids() const {
  std::vector<uint64_t> epoch_ids;
  epoch_ids.reserve(history.size());
  for (const EpochRecord& epoch : history) epoch_ids.push_back(epoch.promotion.id);
  return epoch_ids;
}

std::vector<ReplacedStandby> ClusterRecord::list_replaced_standbys() const {
  std::vector<ReplacedStandby> standbys = replaced_standbys;
  std::erase_if(standbys, [&](const ReplacedStandby& standby) {
    return standby.end_term / kEpochScnGap != configuration.version / kEpochScnGap;
  });
  return standbys;
}

std::string get_lease_key(InstanceId instance) { return fmt::format("lease/{}", instance); }

Bytes seal_control_value(Bytes body) {
  body.append(get_object_bytes(kControlFormatVersion));
  body.append(get_object_bytes(compute_crc32c(body)));
  return body;
}

bool is_record_valid(const ClusterRecord& record) {
  const ClusterConfiguration& configuration = record.configuration;
  return configuration.stream_count >= 1 && configuration.stream_count <= kMaxStreamCount &&
         record.history.size() <= configuration.epoch.value &&
         configuration.cuts.size() + 1 == record.history.size() &&
         std::ranges::all_of(
             configuration.cuts, [&, epoch = record.get_first_epoch()](const EpochCut& cut) mutable {
               return cut.ends.size() == configuration.stream_count && cut.epoch.value == epoch.value++;
             });
}

Result<ClusterRecord> decode_cluster_record(ByteSpan sealed) {
  Result<ClusterRecord> record =
      decode_control_value<ClusterRecord, ClusterRecordVersion1, ClusterRecordVersion2>(sealed);
  if (record && !is_record_valid(*record)) {
    return make_error(ErrorCode::kCorruption, "inconsistent configuration record: version={}",
                      record->configuration.version);
  }
  return record;
}

Result<SiteControlState> decode_site_control_state(ByteSpan sealed) {
  return decode_control_value<SiteControlState, SiteControlStateVersion1, SiteControlStateVersion2>(sealed);
}

Result<WriteLease> decode_write_lease(ByteSpan sealed) {
  return decode_control_value<WriteLease, WriteLease, WriteLease>(sealed);
}

void advance_version(const ClusterRecord& previous, ClusterRecord& next) {
  const ClusterConfiguration& before = previous.configuration;
  ClusterConfiguration& after = next.configuration;
  after.version = std::max(before.version, after.version) + 1;
  if (after.epoch != before.epoch || after.synchronous_site != before.synchronous_site ||
      after.requires_standby() != before.requires_standby()) {
    after.protection_term = after.version;
  }
  if (after.protection_term != before.protection_term) next.previous_protection_term = before.protection_term;
  update_replaced_standbys(before, next);
  if (next.lineage.empty()) next.lineage.push_back(previous.get_id());
  if (next.lineage.size() >= kMaxLineageLength) next.lineage.erase(next.lineage.begin());
  next.lineage.push_back({after.version, compute_crc32c(encode_value(next))});
}

void record_protection_change(const ClusterRecord& previous, ClusterRecord& next, WallTime time) {
  const ClusterConfiguration& before = previous.configuration;
  const ClusterConfiguration& after = next.configuration;
  if (after.protection_mode == before.protection_mode && after.synchronous_site == before.synchronous_site &&
      after.is_degraded == before.is_degraded) {
    return;
  }
  std::vector<ProtectionChange>& changes = next.protection_changes;
  if (changes.size() >= kMaxProtectionChangeCount) changes.erase(changes.begin());
  changes.push_back({time, after.epoch, after.protection_mode, after.synchronous_site, after.is_degraded});
}

ClusterRecord cancel_role_change(ClusterRecord record) {
  record.promotion.reset();
  record.configuration.switchover_target.clear();
  return record;
}

void clamp_cut(EpochCut& cut, const EpochCut& limit) {
  for (StreamIndex stream = 0; stream < cut.ends.size(); ++stream) {
    cut.kept[stream] = std::min(cut.kept[stream], limit.kept[stream]);
    if (limit.ends[stream].offset < cut.ends[stream].offset) cut.ends[stream] = limit.ends[stream];
  }
}

std::string format_wall_time(WallTime time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const std::time_t unix_time = seconds.time_since_epoch().count();
  return fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(unix_time), (time - seconds).count());
}

std::string_view get_protection_mode_name(ProtectionMode mode) {
  switch (mode) {
    case ProtectionMode::kMaximumProtection:
      return "maximum-protection";
    case ProtectionMode::kMaximumAvailability:
      return "maximum-availability";
    case ProtectionMode::kMaximumPerformance:
      return "maximum-performance";
  }
  return "unknown";
}

std::string_view get_promotion_reason_name(PromotionReason reason) {
  switch (reason) {
    case PromotionReason::kInitialization:
      return "initialization";
    case PromotionReason::kAutomaticFailover:
      return "automatic-failover";
    case PromotionReason::kManualFailover:
      return "manual-failover";
    case PromotionReason::kSwitchover:
      return "switchover";
    case PromotionReason::kRestart:
      return "restart";
    case PromotionReason::kUnknown:
      break;
  }
  return "unknown";
}

}  // namespace redoguard
