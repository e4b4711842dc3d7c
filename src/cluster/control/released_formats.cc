#include "cluster/control/released_formats.h"

#include "cluster/control/protection_terms.h"

namespace redoguard {
namespace {

// The released formats embed these types. Before one changes, copy its present definition into this file.
static_assert(boost::pfr::tuple_size_v<ClusterConfiguration> == 12);
static_assert(boost::pfr::tuple_size_v<EpochCut> == 3);
static_assert(boost::pfr::tuple_size_v<Promotion> == 10);
static_assert(boost::pfr::tuple_size_v<EpochRecord> == 6);
static_assert(boost::pfr::tuple_size_v<Checkpoint> == 3);
static_assert(boost::pfr::tuple_size_v<CopyProgress> == 9);
static_assert(boost::pfr::tuple_size_v<ProtectionChange> == 5);
static_assert(boost::pfr::tuple_size_v<TailCopy> == 2);

struct ReplacedStandby {
  std::string site;
  uint64_t end_term = 0;  // Above the last term in which commits waited for it, and in the same epoch.
};

struct ReleasedRecord {
  ClusterConfiguration configuration;
  bool is_initialized = false;
  bool is_detached = false;
  std::optional<Promotion> promotion;
  std::vector<EpochRecord> history;
  // Version 1 ends here.
  std::vector<RecordId> lineage;
  std::vector<RecordId> superseded_ids;
  std::vector<ReplacedStandby> replaced_standbys;
  bool is_standby_provisional = false;
  std::vector<LossStart> unreported_losses;
  // Version 2 ends here.
  uint64_t previous_protection_term = 0;
  std::string preferred_standby;
  std::vector<ProtectionChange> protection_changes;
};

// Each version appended fields. `field_counts` has those of versions 1 to 3; the other fields keep their
// values.
template <typename T>
void read_leading_fields(Decoder& decoder, uint32_t format_version, std::array<size_t, 3> field_counts,
                         T& value) {
  boost::pfr::for_each_field(value, [&](auto& field, size_t index) {
    if (index < field_counts.at(format_version - 1)) decoder.read_value(field);
  });
}

// The changes have no term ids. With id 0 they are retired, and serve only `redoguard history`.
std::vector<ProtectionTerm> convert_changes(const std::vector<ProtectionChange>& changes) {
  std::vector<ProtectionTerm> terms;
  // No change has a degradation without a site, so the first one differs from this.
  ProtectionTerm term{.is_degraded = true};
  for (const ProtectionChange& change : changes) {
    term.end_time = change.time;
    terms.push_back(
        std::exchange(term, {0, change.epoch, change.mode, change.synchronous_site, change.is_degraded}));
  }
  if (!changes.empty()) terms.push_back(term);
  return terms;
}

ClusterRecord read_released_record(Decoder& decoder, uint32_t format_version) {
  ReleasedRecord stored;
  read_leading_fields(decoder, format_version, {5, 10, 13}, stored);
  ClusterRecord record{
      stored.configuration,  stored.is_initialized,    stored.is_detached,
      stored.promotion,      stored.history,           stored.lineage,
      stored.superseded_ids, stored.unreported_losses, convert_changes(stored.protection_changes)};
  const ClusterConfiguration& configuration = record.configuration;
  std::ranges::sort(stored.replaced_standbys, {}, &ReplacedStandby::end_term);
  for (const ReplacedStandby& standby : stored.replaced_standbys)
    record.ended_terms.push_back({.id = standby.end_term - 1, .synchronous_site = standby.site});
  const uint64_t epoch_version = configuration.version / kEpochScnGap * kEpochScnGap;
  record.first_live_term = std::max<uint64_t>(epoch_version, 1);
  // These formats do not say whether the epoch had a term without a standby.
  if (configuration.protection_term > epoch_version + 1)
    record.ended_terms.push_back(
        {configuration.protection_term - 1, configuration.epoch, ProtectionMode::kMaximumPerformance});
  if (!stored.preferred_standby.empty())
    record.standby_sites = {configuration.primary_site, stored.preferred_standby};
  record.allows_unlisted_standby = stored.is_standby_provisional || !stored.preferred_standby.empty();
  return record;
}

template <typename T>
Result<T> finish_decoding(const Decoder& decoder, uint32_t format_version, T value) {
  if (!decoder.is_truncated() && decoder.get_remaining_size() == 0) return value;
  return make_error(ErrorCode::kCorruption, "malformed control value: format_version={} truncated={}",
                    format_version, decoder.is_truncated());
}

}  // namespace

Result<ClusterRecord> decode_released_record(uint32_t format_version, ByteSpan body) {
  Decoder decoder(body);
  ClusterRecord record = read_released_record(decoder, format_version);
  return finish_decoding(decoder, format_version, std::move(record));
}

Result<SiteControlState> decode_released_control_state(uint32_t format_version, ByteSpan body) {
  Decoder decoder(body);
  const auto read_presence = [&] {
    bool is_present = false;
    decoder.read_value(is_present);
    return is_present;
  };
  SiteControlState state;
  if (read_presence()) state.newest_record = read_released_record(decoder, format_version);
  decoder.read_value(state.epoch_ids);
  decoder.read_value(state.verified_term);
  decoder.read_value(state.exported_epoch_id);
  if (read_presence()) read_leading_fields(decoder, format_version, {6, 9, 9}, state.copy.emplace());
  if (format_version == 3) {
    decoder.read_value(state.tail_copy);
    decoder.read_value(state.export_file);
  }
  return finish_decoding(decoder, format_version, std::move(state));
}

Result<WriteLease> decode_released_lease(uint32_t format_version, ByteSpan body) {
  Decoder decoder(body);
  WriteLease lease;
  read_leading_fields(decoder, format_version, {3, 3, 3}, lease);
  return finish_decoding(decoder, format_version, lease);
}

}  // namespace redoguard
