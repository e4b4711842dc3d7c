#include "cluster/storage/membership/health_arbiter.h"

#include <ranges>

namespace redoguard::storage {
namespace {

// One lost request is enough for this.
bool is_store_overdue(const MemberHealth& health) {
  return health.store_downtime > failure_timing::kWriteLeaseDuration / 2;
}

}  // namespace

void HealthArbiter::record_health(InstanceId instance, MemberHealth health, TimePoint now) {
  Report& report = reports_[instance];
  report.health = std::move(health);
  if (report.is_starved && report.fault_time && now - report.time > failure_timing::kRenewalSilenceLimit)
    report.fault_time = now;
  report.time = now;
}

void HealthArbiter::record_silence(InstanceId instance, TimePoint join_time, TimePoint now) {
  Report& report = reports_.at(instance);
  const bool was_silent = std::exchange(report.was_silent, true);
  report.is_starved =
      was_silent && now - join_time < failure_timing::kEvictionTimeout + failure_timing::kRejoinDelay;
  if (report.is_starved) report.fault_time = now;
}

Result<> HealthArbiter::check_admission(InstanceId instance, TimePoint now) {
  std::optional<TimePoint>& fault_time = reports_.at(instance).fault_time;
  const bool has_other_member = std::ranges::any_of(
      view_.members, [&](const Assignment& member) { return member.instance != instance; });
  if (has_other_member || blocks_role_changes(instance, now) || blocks_commits(instance, now)) {
    if (Result<> health = check_health(instance, now); !health) {
      if (fault_time) fault_time = now;
      return health;
    }
    if (fault_time && now - *fault_time < failure_timing::kRejoinDelay) {
      return make_error(ErrorCode::kConflict,
                        "it had a stalled loop, a failed link or a pause less than {} ms ago",
                        failure_timing::kRejoinDelay / 1ms);
    }
    if (Result<> preparation = check_preparation(instance); !preparation) return preparation;
  }
  fault_time.reset();
  return {};
}

Result<> HealthArbiter::check_health(InstanceId instance, TimePoint now) const {
  if (get_health(instance).has_stalled_loop) return make_error(ErrorCode::kConflict, "it has a stalled loop");
  if (blocks_role_changes(instance, now)) return make_error(ErrorCode::kConflict, "it cannot reach etcd");
  if (view_.record.role != SiteRole::kPrimary) return {};
  if (blocks_commits(instance, now)) {
    return make_error(ErrorCode::kConflict,
                      "it lacks etcd or the synchronous standby, and cannot reach an instance that has both");
  }
  for (const Assignment& member : view_.members) {
    // A stalled member is evicted as soon as another has joined.
    if (!get_health(member.instance).has_stalled_loop && has_link_failed(instance, member.instance)) {
      return make_error(ErrorCode::kConflict, "it has no connection to or from instance {}", member.instance);
    }
  }
  return {};
}

Result<> HealthArbiter::check_preparation(InstanceId instance) const {
  // No commit would wait for its handshakes.
  if (view_.record.role != SiteRole::kPrimary || view_.verification.protection_term == 0) return {};
  for (const Assignment& member : view_.members) {
    if (!get_health(member.instance).has_stalled_loop &&
        std::ranges::count(get_health(instance).unprepared_instances.value, member.instance) != 0)
      return make_error(ErrorCode::kConflict, "it is still connecting to the members");
  }
  return {};
}

std::optional<HealthArbiter::Eviction> HealthArbiter::choose_eviction(TimePoint now) {
  count_applier_stall(now);
  if (!view_.members.empty() && blocks_role_changes(view_.members.front().instance, now)) {
    coordinator_detector_.advance_timeout(now);
  } else {
    coordinator_detector_.record_progress(now);
  }
  const auto blocking_member = std::ranges::find_if(
      view_.members, [&](const Assignment& member) { return blocks_commits(member.instance, now); });
  if (blocking_member != view_.members.end()) {
    commit_detector_.advance_timeout(now);
  } else {
    commit_detector_.record_progress(now);
  }
  std::optional<Eviction> eviction;
  if (const std::optional<InstanceId> stalled = find_stalled_member()) {
    eviction = {*stalled, "one of its loops has stalled"};
    if (*stalled == view_.applier.instance) {
      ++applier_eviction_count_;
      applier_detector_.record_progress(now);
    }
  } else if (const std::optional<InstanceId> disconnected = find_disconnected_member(now)) {
    link_detector_.advance_timeout(now);
    // The choice waits until the store has answered another member, or all their write leases have expired.
    const bool may_be_last =
        is_certain_to_commit(*disconnected) &&
        std::ranges::count_if(view_.members, std::bind_front(&HealthArbiter::is_certain_to_commit, this),
                              &Assignment::instance) == 1;
    if (!link_detector_.has_failed()) return std::nullopt;
    if (may_be_last) {
      // If its connections have closed, that member leaves during the wait, and must replace the others at
      // once.
      immediate_replacement_deadline_ = now + failure_timing::kWriteLeaseDuration;
      return std::nullopt;
    }
    eviction = {*disconnected, "its link to another member has failed"};
  } else if (coordinator_detector_.has_failed()) {
    eviction = {view_.members.front().instance, "it coordinates the site, but cannot reach etcd"};
    coordinator_detector_.record_progress(now);
  } else if (blocking_member != view_.members.end() &&
             (commit_detector_.has_failed() || now < immediate_replacement_deadline_)) {
    eviction = {blocking_member->instance, "it cannot commit, and cannot reach an instance that can"};
  } else {
    link_detector_.record_progress(now);
    return std::nullopt;
  }
  reports_.at(eviction->instance).fault_time = now;
  return eviction;
}

void HealthArbiter::count_applier_stall(TimePoint now) {
  if (now - applier_stall_time_ > failure_timing::kApplierStallWindow) applier_eviction_count_ = 0;
  if (view_.applier.instance == InstanceId{} || !get_health(view_.applier.instance).has_stalled_loop)
    return applier_detector_.record_progress(now);
  applier_stall_time_ = now;
  applier_detector_.advance_timeout(now);
}

std::optional<InstanceId> HealthArbiter::find_stalled_member() const {
  const auto has_stalled = [this](const Assignment& member) {
    return get_health(member.instance).has_stalled_loop;
  };
  // Without another member to take over, an eviction only adds a reconfiguration to the stall.
  if (std::ranges::all_of(view_.members, has_stalled)) return std::nullopt;
  // Each successor starts with a cold cache, so moving the role again would only repeat the stall.
  const bool keeps_applier =
      applier_eviction_count_ >= failure_timing::kMaxApplierEvictionCount && !applier_detector_.has_failed();
  const auto member = std::ranges::find_if(view_.members, [&](const Assignment& candidate) {
    return has_stalled(candidate) && !(keeps_applier && candidate.instance == view_.applier.instance);
  });
  return member == view_.members.end() ? std::nullopt : std::optional(member->instance);
}

// Prefers the member with the most failed links, so that the majority stays, but never the last one that can
// commit. Among equals it keeps one that can renew its write lease, then one that reaches the synchronous
// standby, then the applier, and then the lowest identifier, which is the coordinator.
std::optional<InstanceId> HealthArbiter::find_disconnected_member(TimePoint now) const {
  if (view_.record.role != SiteRole::kPrimary) return std::nullopt;
  std::optional<std::tuple<int64_t, bool, bool, bool, InstanceId>> worst;
  for (const Assignment& member : view_.members) {
    // Nobody reaches a paused or dead instance. That is no fault of the others, and its silence evicts it.
    const auto is_disconnected_from = [&](InstanceId other) {
      return has_current_report(member.instance, now) && has_current_report(other, now) &&
             has_link_failed(member.instance, other);
    };
    if (std::ranges::none_of(view_.members, is_disconnected_from, &Assignment::instance)) continue;
    if (can_commit(member.instance, now) && count_committing_members(now) == 1) continue;
    const int64_t failed_link_count =
        std::ranges::count_if(reports_, [&](const auto& entry) { return is_disconnected_from(entry.first); });
    const bool has_lost_store = is_store_overdue(get_health(member.instance));
    const std::tuple rank(failed_link_count, has_lost_store, !reaches_standby(member.instance),
                          member.instance != view_.applier.instance, member.instance);
    worst = std::max(worst.value_or(rank), rank);
  }
  return worst ? std::optional(std::get<InstanceId>(*worst)) : std::nullopt;
}

InstanceId HealthArbiter::choose_applier() const {
  const auto get_rank = [this](const Assignment& member) {
    const MemberHealth& health = get_health(member.instance);
    return std::tuple(!health.has_stalled_loop, health.receiver.is_probed, member.instance);
  };
  return std::ranges::max(view_.members, {}, get_rank).instance;
}

// A receiver that was too busy to acknowledge explains the primary's request, and keeps its role.
std::optional<InstanceId> HealthArbiter::choose_new_receiver(TimePoint now) const {
  const InstanceId receiver = view_.applier.instance;
  if (view_.record.role != SiteRole::kStandby || view_.members.empty() ||
      !has_current_report(receiver, now) || !get_health(receiver).receiver.is_acknowledging) {
    return std::nullopt;
  }
  for (const Assignment& member : std::views::reverse(view_.members)) {
    if (member.instance != receiver && has_current_report(member.instance, now) &&
        get_health(member.instance).receiver.is_requested) {
      return member.instance;
    }
  }
  return std::nullopt;
}

bool HealthArbiter::blocks_role_changes(InstanceId instance, TimePoint now) const {
  const auto can_coordinate = [&](const auto& entry) {
    return has_current_report(entry.first, now) && can_hold_write_lease(entry.first);
  };
  return get_health(instance).store_downtime > failure_timing::kStoreOutageTimeout &&
         (view_.members.empty() || instance <= view_.members.front().instance) &&
         std::ranges::any_of(reports_, can_coordinate);
}

bool HealthArbiter::can_hold_write_lease(InstanceId instance) const {
  const MemberHealth& health = get_health(instance);
  return !health.has_stalled_loop &&
         health.store_downtime < failure_timing::kWriteLeaseDuration + failure_timing::kStoreRequestTimeout;
}

bool HealthArbiter::reaches_standby(InstanceId instance) const {
  const std::string& standby = view_.record.configuration.synchronous_site;
  return std::ranges::count(get_health(instance).reachable_sites, standby) != 0;
}

bool HealthArbiter::reaches_required_services(InstanceId instance) const {
  // A degraded primary needs the standby to return to protection.
  return can_hold_write_lease(instance) &&
         (reaches_standby(instance) ||
          view_.record.configuration.protection_mode == ProtectionMode::kMaximumPerformance);
}

bool HealthArbiter::is_certain_to_commit(InstanceId instance) const {
  return reaches_required_services(instance) && !is_store_overdue(get_health(instance));
}

bool HealthArbiter::can_commit(InstanceId instance, TimePoint now) const {
  // While the store answers another instance, an expired write lease is not due to an election.
  const auto has_store = [&](const auto& entry) {
    return has_current_report(entry.first, now) && is_certain_to_commit(entry.first);
  };
  return reaches_required_services(instance) &&
         (get_health(instance).store_downtime < failure_timing::kWriteLeaseDuration ||
          std::ranges::none_of(reports_, has_store));
}

int64_t HealthArbiter::count_committing_members(TimePoint now) const {
  return std::ranges::count_if(view_.members,
                               [&](const Assignment& member) { return can_commit(member.instance, now); });
}

bool HealthArbiter::blocks_commits(InstanceId instance, TimePoint now) const {
  if (view_.record.role != SiteRole::kPrimary || can_commit(instance, now) ||
      count_committing_members(now) != 0)
    return false;
  const auto successor = std::ranges::find_if(reports_, [&](const auto& entry) {
    return has_current_report(entry.first, now) && can_commit(entry.first, now);
  });
  return successor != reports_.end() && has_link_failed(instance, successor->first);
}

bool HealthArbiter::has_link_failed(InstanceId first, InstanceId second) const {
  return std::ranges::count(get_health(first).unreachable_instances, second) != 0 ||
         std::ranges::count(get_health(second).unreachable_instances, first) != 0;
}

bool HealthArbiter::has_current_report(InstanceId instance, TimePoint now) const {
  return now - reports_.at(instance).time <= failure_timing::kHealthReportLifetime;
}

}  // namespace redoguard::storage
