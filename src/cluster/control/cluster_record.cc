#include "cluster/control/cluster_record.h"

#include <fmt/chrono.h>

#include "cluster/control/protection_terms.h"
#include "cluster/control/released_formats.h"
#include "common/base/checksum.h"

namespace redoguard {
namespace {

constexpr uint32_t kControlFormatVersion = 4;
constexpr size_t kTrailerSize = 2 * sizeof(uint32_t);

template <typename T>
Result<T> decode_control_value(ByteSpan sealed, Result<T> (*decode_released_value)(uint32_t, ByteSpan)) {
  if (sealed.size() < kTrailerSize ||
      compute_crc32c(sealed.substr(0, sealed.size() - sizeof(uint32_t))) !=
          load_unaligned<uint32_t>(sealed.data() + sealed.size() - sizeof(uint32_t))) {
    return make_error(ErrorCode::kCorruption, "control value has a wrong checksum: size={}", sealed.size());
  }
  const ByteSpan body = sealed.substr(0, sealed.size() - kTrailerSize);
  const auto format_version = load_unaligned<uint32_t>(sealed.data() + body.size());
  if (format_version == kControlFormatVersion) return decode_value<T>(body);
  if (format_version >= 1 && format_version < kControlFormatVersion)
    return decode_released_value(format_version, body);
  return make_error(ErrorCode::kCorruption, "control value has format_version={}; expected 1 to {}",
                    format_version, kControlFormatVersion);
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

std::string get_lease_key(InstanceId instance) { return fmt::format("lease/{}", instance); }

Bytes seal_control_value(Bytes body) {
  body.append(get_object_bytes(kControlFormatVersion));
  body.append(get_object_bytes(compute_crc32c(body)));
  return body;
}

bool is_record_valid(const ClusterRecord& record) {
  const ClusterConfiguration& configuration = record.configuration;
  return std::ranges::is_sorted(record.ended_terms, {}, &ProtectionTerm::id) &&
         configuration.stream_count >= 1 && configuration.stream_count <= kMaxStreamCount &&
         record.history.size() <= configuration.epoch.value &&
         configuration.cuts.size() + 1 == record.history.size() &&
         std::ranges::all_of(
             configuration.cuts, [&, epoch = record.get_first_epoch()](const EpochCut& cut) mutable {
               return cut.ends.size() == configuration.stream_count && cut.epoch.value == epoch.value++;
             });
}

Result<ClusterRecord> decode_cluster_record(ByteSpan sealed) {
  Result<ClusterRecord> record = decode_control_value(sealed, decode_released_record);
  if (record && !is_record_valid(*record)) {
    return make_error(ErrorCode::kCorruption, "inconsistent configuration record: version={}",
                      record->configuration.version);
  }
  return record;
}

Result<SiteControlState> decode_site_control_state(ByteSpan sealed) {
  return decode_control_value(sealed, decode_released_control_state);
}

Result<WriteLease> decode_write_lease(ByteSpan sealed) {
  return decode_control_value(sealed, decode_released_lease);
}

void advance_version(const ClusterRecord& previous, ClusterRecord& next, WallTime time) {
  ClusterConfiguration& after = next.configuration;
  after.version = std::max(previous.configuration.version, after.version) + 1;
  advance_term(previous, next, time);
  if (next.lineage.empty()) next.lineage.push_back(previous.get_id());
  if (next.lineage.size() >= kMaxLineageLength) next.lineage.erase(next.lineage.begin());
  next.lineage.push_back({after.version, compute_crc32c(encode_value(next))});
}

ClusterRecord cancel_role_change(ClusterRecord record) {
  record.promotion.reset();
  record.storage_off_sites.clear();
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
  if (time == WallTime{}) return "time unknown";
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
