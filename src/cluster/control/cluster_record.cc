#include "cluster/control/cluster_record.h"

#include <fmt/chrono.h>

#include "common/base/checksum.h"

namespace redoguard {
namespace {

constexpr uint32_t kControlFormatVersion = 1;
constexpr size_t kTrailerSize = 2 * sizeof(uint32_t);

// A detached record must be newer than every version that the configuration store may have reached
// unobserved, and differ from one that another site detached from the same record.
uint64_t get_detached_version(uint64_t version, uint64_t promotion_id) {
  constexpr uint64_t kGenerationSize = uint64_t{1} << 40;
  return (version / kGenerationSize + 1) * kGenerationSize + promotion_id % (kGenerationSize / 2);
}

}  // namespace

std::string EpochRecord::describe_loss() const {
  if (promotion.is_lossless) return "no acknowledged commit is lost";
  return fmt::format("commits after SCN {} ({}) {} lost", complete_scn, format_wall_time(complete_time),
                     promotion.keeps_durable_vector ? "may be" : "are");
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

Result<ByteSpan> unseal_control_value(ByteSpan sealed) {
  if (sealed.size() < kTrailerSize ||
      compute_crc32c(sealed.substr(0, sealed.size() - sizeof(uint32_t))) !=
          load_unaligned<uint32_t>(sealed.data() + sealed.size() - sizeof(uint32_t))) {
    return make_error(ErrorCode::kCorruption, "control value has a wrong checksum: size={}", sealed.size());
  }
  const ByteSpan body = sealed.substr(0, sealed.size() - kTrailerSize);
  const auto format_version = load_unaligned<uint32_t>(sealed.data() + body.size());
  if (format_version != kControlFormatVersion) {
    return make_error(ErrorCode::kCorruption, "control value has format_version={}; expected {}",
                      format_version, kControlFormatVersion);
  }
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
  Result<ClusterRecord> record = decode_control_value<ClusterRecord>(sealed);
  if (record && !is_record_valid(*record)) {
    return make_error(ErrorCode::kCorruption, "inconsistent configuration record: version={}",
                      record->configuration.version);
  }
  return record;
}

void advance_version(const ClusterRecord& previous, ClusterRecord& next) {
  const ClusterConfiguration& before = previous.configuration;
  ClusterConfiguration& after = next.configuration;
  after.version = next.is_detached && next.promotion
                      ? get_detached_version(before.version, next.promotion->id)
                      : std::max(before.version, after.version) + 1;
  if (after.epoch != before.epoch || after.synchronous_site != before.synchronous_site ||
      after.requires_standby() != before.requires_standby()) {
    after.protection_term = after.version;
  }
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
  }
  return "unknown";
}

}  // namespace redoguard
