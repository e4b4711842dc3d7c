#include "cluster/control/record_order.h"

#include "cluster/control/branch_rules.h"
#include "cluster/control/epoch_history.h"

namespace redoguard {
namespace {

constexpr size_t kMaxSupersededCount = 2 * kMaxLineageLength;

bool lists_record(const ClusterRecord& record, RecordId id) {
  return record.is_in_lineage(id) || std::ranges::count(record.superseded_ids, id) != 0;
}

// Also true for an epoch that `record` no longer lists.
bool shares_epoch(const ClusterRecord& record, Epoch epoch, uint64_t epoch_id) {
  return epoch < record.get_first_epoch() ||
         (epoch <= record.configuration.epoch && record.get_epoch(epoch).promotion.id == epoch_id);
}

// The epoch history decides for a record that is older than the whole lineage. A default-constructed record
// has no history and precedes every other.
bool precedes_lineage(const ClusterRecord& record, const ClusterRecord& descendant) {
  const RecordId oldest_id = descendant.lineage.empty() ? descendant.get_id() : descendant.lineage.front();
  return record.configuration.version < oldest_id.version &&
         (record.history.empty() ||
          shares_epoch(descendant, record.configuration.epoch, record.get_epoch_id()));
}

bool is_forced(const Promotion& promotion) {
  return promotion.reason == PromotionReason::kManualFailover && !promotion.is_lossless;
}

// The index in record.history of the first epoch that `other` lacks; the size if there is none.
size_t find_branch_start(const ClusterRecord& record, const ClusterRecord& other) {
  size_t index = record.history.size();
  while (index > 0 && !shares_epoch(other, {record.get_first_epoch().value + index - 1},
                                    record.history[index - 1].promotion.id)) {
    --index;
  }
  return index;
}

// The index of the last forced promotion among the epochs that `other` lacks.
std::optional<size_t> find_forced_epoch(const ClusterRecord& record, const ClusterRecord& other) {
  std::optional<size_t> forced_index;
  for (size_t index = find_branch_start(record, other); index < record.history.size(); ++index) {
    if (is_forced(record.history[index].promotion)) forced_index = index;
  }
  return forced_index;
}

// When the operator last accepted data loss in the part of the history of `record` that `other` lacks.
std::optional<WallTime> find_forced_promotion_time(const ClusterRecord& record, const ClusterRecord& other) {
  if (record.promotion && is_forced(*record.promotion) &&
      !shares_epoch(other, {record.configuration.epoch.value + 1}, record.promotion->id)) {
    return record.promotion->requested_time;
  }
  const std::optional<size_t> index = find_forced_epoch(record, other);
  if (!index) return std::nullopt;
  return record.history[*index].promotion.requested_time;
}

// The loss reports of `fork` that cover a third branch, of which `record` may never learn. Such a report
// starts before the last shared epoch, or earlier than the one that `record` has for the same epoch.
std::vector<LossStart> list_inherited_losses(const ClusterRecord& record, const ClusterRecord& fork) {
  std::vector<LossStart> starts = fork.unreported_losses;
  const size_t shared_count = find_branch_start(fork, record);
  for (size_t index = 0; index < fork.history.size(); ++index) {
    const EpochRecord& entry = fork.history[index];
    const Epoch epoch{fork.get_first_epoch().value + index};
    if (entry.promotion.is_lossless || epoch < record.get_first_epoch()) continue;
    const bool is_inherited =
        index < shared_count
            ? entry.complete_scn < record.get_epoch(epoch).complete_scn ||
                  entry.complete_time < record.get_epoch(epoch).complete_time
            : shared_count >= 2 &&
                  entry.complete_scn <= fork.configuration.cuts[shared_count - 2].get_last_scn();
    if (is_inherited) starts.push_back({entry.complete_scn, entry.complete_time});
  }
  return starts;
}

// No commit of an epoch that only `fork` has, or of a branch whose loss such an epoch reports, was
// acknowledged before this time.
WallTime find_branch_start_time(const ClusterRecord& fork, const ClusterRecord& record) {
  WallTime time = WallTime::max();
  for (const EpochRecord& entry : std::span(fork.history).subspan(find_branch_start(fork, record))) {
    const bool may_cover_other_branch = !entry.promotion.is_lossless && entry.promotion.keeps_durable_vector;
    // An epoch of which only the cut is known has no cut_time.
    time = std::min(
        time, may_cover_other_branch ? entry.complete_time : std::max(entry.cut_time, entry.complete_time));
  }
  return time;
}

// The epochs of `fork` may have lower SCNs and earlier times than those of `record`, so the report of a
// forced promotion that follows both must start where they parted.
void report_fork_loss(ClusterRecord& record, const ClusterRecord& fork) {
  std::vector<LossStart> starts = list_inherited_losses(record, fork);
  const bool is_pending = record.promotion && is_forced(*record.promotion);
  const std::optional<size_t> report_index =
      is_pending ? record.history.size() : find_forced_epoch(record, fork);
  if (!report_index) return;
  if (const size_t index = find_branch_start(record, fork); index < *report_index)
    starts.push_back({record.history[index].complete_scn, record.history[index].complete_time});
  // After a false --sites-off, the target may have followed the old primary while the fork was committing.
  starts.push_back({kMaxScn, find_branch_start_time(fork, record)});
  for (const LossStart& start : starts)
    is_pending ? record.unreported_losses.push_back(start) : record.history[*report_index].extend_loss(start);
}

}  // namespace

RecordOrder compare_records(const ClusterRecord& record, const ClusterRecord& other) {
  if (record.get_id() == other.get_id()) {
    return record.get_epoch_id() == other.get_epoch_id() ? RecordOrder::kSame : RecordOrder::kForked;
  }
  if (lists_record(record, other.get_id())) return RecordOrder::kDescendant;
  if (lists_record(other, record.get_id())) return RecordOrder::kAncestor;
  if (precedes_lineage(other, record)) return RecordOrder::kDescendant;
  return precedes_lineage(record, other) ? RecordOrder::kAncestor : RecordOrder::kForked;
}

bool includes_record(const ClusterRecord& record, const ClusterRecord& other) {
  const RecordOrder order = compare_records(record, other);
  return order == RecordOrder::kSame || order == RecordOrder::kDescendant;
}

std::optional<std::string> find_running_primary(const ClusterRecord& record, const SiteStatuses& statuses) {
  const SiteStatus* primary = find_site_status(statuses, record.configuration.primary_site);
  if (primary == nullptr || !primary->is_open_primary_of(record) || primary->storage.view.members.empty()) {
    return std::nullopt;
  }
  return record.configuration.primary_site;
}

bool can_supersede_fork(const ClusterRecord& record, const ClusterRecord& fork, const SiteStatuses& statuses,
                        bool is_serving) {
  const std::string& site = record.configuration.primary_site;
  const std::optional<WallTime> own_forced_time = find_forced_promotion_time(record, fork);
  const std::optional<WallTime> fork_forced_time = find_forced_promotion_time(fork, record);
  if (find_running_primary(fork, statuses).value_or(site) != site) {
    // Two sites serve only after a false --sites-off. Both evaluate the same order, so exactly one continues.
    return is_serving &&
           std::tuple(own_forced_time, record.configuration.epoch, site) >
               std::tuple(fork_forced_time, fork.configuration.epoch, fork.configuration.primary_site);
  }
  if (is_serving) return true;
  if (fork_forced_time) return false;
  // The operator has given up the commits of the fork. A restarted site must still see that it is not
  // serving.
  const bool is_open = statuses.at(site).is_verified();
  if (own_forced_time) return is_open || statuses.contains(fork.configuration.primary_site);
  return is_open && fork.get_epoch_id() == record.get_epoch_id();
}

void supersede_fork(ClusterRecord& record, const ClusterRecord& fork) {
  // A promotion that was judged without the fork's protection term proves nothing about its commits.
  const bool has_unknown_term = std::ranges::any_of(fork.lineage, [&](RecordId id) {
    return id.version == fork.configuration.protection_term && !lists_record(record, id);
  });
  if (const size_t index = find_branch_start(record, fork);
      has_unknown_term && index < record.history.size() && !find_forced_promotion_time(fork, record)) {
    record.history[index].promotion.is_lossless = false;
  }
  report_fork_loss(record, fork);
  supersede_branch(record.branch, fork.branch);

  std::vector<RecordId>& ids = record.superseded_ids;
  for (const RecordId id : fork.lineage.empty() ? std::vector{fork.get_id()} : fork.lineage) {
    if (!lists_record(record, id)) ids.push_back(id);
  }
  if (ids.size() > kMaxSupersededCount) ids.erase(ids.begin(), ids.end() - kMaxSupersededCount);
  // Within an epoch, storage refuses a lower version, and a barrier of the fork must not count for `record`.
  if (fork.get_epoch_id() == record.get_epoch_id()) {
    ClusterConfiguration& configuration = record.configuration;
    configuration.version = std::max(configuration.version, fork.configuration.version);
    if (!has_unknown_term) return;
    // Only the primary is known to hold the commits of the fork's terms.
    record.ended_terms.push_back(
        {++configuration.version, configuration.epoch, ProtectionMode::kMaximumPerformance});
    configuration.protection_term = ++configuration.version;
  }
}

std::string describe_unresolved_fork(const ClusterRecord& record, const ClusterRecord& fork) {
  return fmt::format(
      "the history has forked: site {0} is the primary of epoch {1} in one branch, and site {2} of epoch {3} "
      "in "
      "another; if neither is serving, keep one with `redoguard failover --to {0} --accept-data-loss` or "
      "`redoguard failover --to {2} --accept-data-loss`",
      record.configuration.primary_site, record.configuration.epoch, fork.configuration.primary_site,
      fork.configuration.epoch);
}

std::optional<ClusterRecord> select_current_record(std::optional<ClusterRecord> stored,
                                                   const SiteStatuses& statuses) {
  const ClusterRecord* current = stored ? &*stored : nullptr;
  for (const auto& [site, status] : statuses) {
    const std::optional<ClusterRecord>& record = status.control.newest_record;
    if (!record) continue;
    if (current == nullptr) current = &*record;
    if (record->configuration.database_id != current->configuration.database_id) continue;
    const RecordOrder order = compare_records(*record, *current);
    if (order == RecordOrder::kDescendant ||
        (order == RecordOrder::kForked && status.is_open_primary_of(*record) &&
         (!find_running_primary(*current, statuses) ||
          can_supersede_fork(*record, *current, statuses, true)))) {
      current = &*record;
    }
  }
  return current == nullptr ? std::nullopt : std::optional(*current);
}

std::vector<std::string> list_forked_sites(const ClusterRecord& record, const SiteStatuses& statuses) {
  std::vector<std::string> sites;
  for (const auto& [site, status] : statuses) {
    if (status.is_empty() || status.is_foreign_to(record)) continue;
    const Epoch common_epoch = find_last_common_epoch(record, status);
    if (compare_records(*status.control.newest_record, record) == RecordOrder::kForked ||
        (common_epoch != Epoch{} && common_epoch < status.get_configuration().epoch)) {
      sites.push_back(site);
    }
  }
  return sites;
}

std::string describe_fork(const ClusterRecord& record, const std::string& site, const SiteStatus& status) {
  const ClusterConfiguration& own = status.get_configuration();
  return fmt::format(
      "the history of site {} forked from that of site {} in epoch {}, and ends in epoch {} with "
      "primary {}",
      site, record.configuration.primary_site, find_last_common_epoch(record, status), own.epoch,
      own.primary_site);
}

}  // namespace redoguard
