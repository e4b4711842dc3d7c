#include "cluster/control/store_member_health.h"

#include <algorithm>
#include <utility>

namespace redoguard {
namespace {

constexpr Duration kMaxLatency = failure_timing::kStoreRequestTimeout * 2 / 3;
// A single slow probe can be due to an election or a busy machine.
constexpr size_t kMinSlowProbeCount = 2;
// A member reports its status without the leader. If no member does so within kMaxStatusRoundTrip in most
// recent probes, this process or all members are overloaded, and a transfer would only drop renewals.
constexpr Duration kMaxStatusRoundTrip = 20ms;
constexpr size_t kMinDelayedProbeCount = 3;
// Each probe earns one credit for transfers, so the leader rarely moves while every member is slow. A
// transfer from a prompt leader leaves the credit for two from a slow one.
constexpr int kTransferCost = 10;
constexpr int kMaxTransferDebt = 4 * kTransferCost;
constexpr int kReservedCredit = 2 * kTransferCost;
// A leader whose links are slow only to its followers looks like a stall of all members, but that ends.
constexpr Duration kMaxCommonStallDuration = 5s;

bool has_prompt_read(const StoreMemberStatus& status) {
  return status.is_current_voter && status.read_latency <= kMaxLatency;
}

// A read starts after its member's status. Of the reads that end together with a stall, one that started
// later can be prompt although the leader's is slow, so only one that has ended clearly earlier is evidence.
bool has_early_read(const StoreMemberStatus& status) {
  return status.is_current_voter && status.read_latency <= kMaxLatency / 2 - status.round_trip;
}

Duration get_min_round_trip(const std::vector<StoreMemberStatus>& statuses) {
  Duration round_trip = Duration::max();
  for (const StoreMemberStatus& status : statuses) {
    if (status.is_current_voter) round_trip = std::min(round_trip, status.round_trip);
  }
  return round_trip;
}

}  // namespace

bool StoreMemberHealth::add_probe(const std::vector<StoreMemberStatus>& statuses) {
  bool has_slow_read = false;
  const bool is_outdated = std::exchange(is_probe_outdated_, false);
  const Duration min_round_trip = get_min_round_trip(statuses);
  (delayed_probes_ <<= 1)[0] = min_round_trip > kMaxStatusRoundTrip;
  if (min_round_trip != Duration::max()) (slow_round_trips_ <<= 1)[0] = min_round_trip > kMaxLatency / 2;
  transfer_debt_ = std::max(transfer_debt_ - 1, 0);
  std::erase_if(members_, [&](const auto& entry) {
    return std::ranges::count(statuses, entry.first, &StoreMemberStatus::name) == 0;
  });
  compare_round_trips(statuses);
  const bool is_common_stall = is_leader_suspected_ && is_store_unavailable() &&
                               store_downtime_ < kMaxCommonStallDuration &&
                               std::ranges::none_of(statuses, has_prompt_read);
  for (const StoreMemberStatus& status : statuses) {
    Member& member = members_[status.name];
    member.is_current_voter = status.is_current_voter;
    if (!status.is_current_voter || is_outdated || is_common_stall) continue;
    member.has_led_during_timeout &= status.read_latency > kMaxLatency;
    (member.slow_votes <<= 1)[0] = status.read_latency - status.round_trip > kMaxLatency;
    (member.slow_reads <<= 1)[0] = status.read_latency > kMaxLatency;
    has_slow_read |= member.slow_reads[0];
  }
  if (is_leader_suspected_) resolve_suspicion(statuses);
  return (has_slow_read || is_common_stall) && !is_overloaded();
}

void StoreMemberHealth::compare_round_trips(const std::vector<StoreMemberStatus>& statuses) {
  const auto leader = std::ranges::find(statuses, leader_site_, &StoreMemberStatus::name);
  is_leader_status_late_ =
      leader != statuses.end() && get_min_round_trip(statuses) <= kMaxLatency / 4 &&
      (!leader->is_reachable ||
       (leader->round_trip > kMaxLatency / 2 &&
        leader == std::ranges::max_element(statuses, {}, &StoreMemberStatus::round_trip)));
}

void StoreMemberHealth::resolve_suspicion(const std::vector<StoreMemberStatus>& statuses) {
  const auto leader = std::ranges::find(statuses, leader_site_, &StoreMemberStatus::name);
  if (leader == statuses.end() || has_prompt_read(*leader)) {
    is_leader_suspected_ = false;
  } else if (std::ranges::any_of(statuses, has_early_read)) {
    confirm_suspicion();
  }
}

void StoreMemberHealth::confirm_suspicion() {
  is_leader_suspected_ = false;
  if (const auto leader = members_.find(leader_site_); leader != members_.end())
    is_probe_outdated_ = leader->second.has_led_during_timeout = leader->second.is_current_voter;
}

bool StoreMemberHealth::is_own_link_slow() const { return slow_round_trips_.count() >= kMinSlowProbeCount; }

bool StoreMemberHealth::is_overloaded() const { return delayed_probes_.count() >= kMinDelayedProbeCount; }

void StoreMemberHealth::observe_downtime(Duration store_downtime) {
  const bool was_unavailable = is_store_unavailable();
  store_downtime_ = store_downtime;
  const bool is_new_timeout =
      is_store_unavailable() && !was_unavailable && !is_overloaded() && !is_own_link_slow();
  const bool is_repeated_timeout = is_new_timeout && is_leader_suspected_;
  is_leader_suspected_ |= is_new_timeout;
  if (is_repeated_timeout || (is_leader_suspected_ && is_leader_status_late_)) confirm_suspicion();
}

std::vector<std::string> StoreMemberHealth::list_unusable_members() const {
  std::vector<std::string> names;
  for (const auto& [name, member] : members_) {
    if (!member.is_current_voter) names.push_back(name);
  }
  return names;
}

std::vector<std::string> StoreMemberHealth::list_slow_voters() const {
  std::vector<std::string> names;
  for (const auto& [name, member] : members_) {
    if (member.slow_votes.count() >= kMinSlowProbeCount) names.push_back(name);
  }
  return names;
}

std::string StoreMemberHealth::select_leader_site(std::vector<std::string> other_sites,
                                                  const std::string& own_site) {
  const auto is_slow = [&](const std::string& site) {
    // No transfer shortens the prober's own link.
    if (is_own_link_slow()) return false;
    const auto member = members_.find(site);
    return member != members_.end() &&
           ((member->second.has_led_during_timeout && member->second.is_current_voter) ||
            member->second.slow_reads.count() >= kMinSlowProbeCount);
  };
  const auto is_absent = [&](const std::string& site) {
    return !members_.contains(site) || !members_.at(site).is_current_voter;
  };
  // The absence of a site alone is no reason for a transfer, which delays the renewals.
  if (other_sites.empty() && !is_slow(own_site)) return {};
  std::vector<std::string> sites = std::move(other_sites);
  sites.push_back(own_site);
  // A slow leader delays the first probe too.
  if (members_.empty()) {
    for (const std::string& site : sites) members_[site].is_current_voter = true;
  }
  if (is_slow(own_site) || is_slow(leader_site_)) std::erase_if(sites, is_absent);
  if (sites.empty()) return {};
  auto selected = std::ranges::find_if_not(sites, is_slow);
  if (selected == sites.end()) {
    // A slow leader delays the reads through every member, so the next site is tried with fresh probes.
    selected = std::ranges::find(sites, leader_site_);
    if (selected != sites.end()) ++selected;
    if (selected == sites.end()) selected = sites.begin();
  }
  // If the followers have replaced a suspected leader, a transfer back to it could drop further renewals.
  if (is_absent(*selected) || (*selected == leader_site_ && is_leader_suspected_)) return {};
  if (*selected != leader_site_ && std::ranges::count(sites, leader_site_) != 0 && !is_absent(leader_site_)) {
    if (is_overloaded() && !members_.at(leader_site_).slow_reads.all()) return {};
    if (transfer_debt_ + kTransferCost + (is_slow(leader_site_) ? 0 : kReservedCredit) > kMaxTransferDebt)
      return leader_site_;
    transfer_debt_ += kTransferCost;
  }
  if (is_slow(*selected)) members_.at(*selected).slow_reads.reset();
  if (*selected != leader_site_) is_leader_suspected_ = is_leader_status_late_ = false;
  return leader_site_ = *selected;
}

}  // namespace redoguard
