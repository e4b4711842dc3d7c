#include "cluster/operator/status_readiness.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

#include "common/protocol/failure_timing.h"
#include "common/protocol/stream_positions.h"

namespace redoguard {
namespace {

// The new primary acknowledges nothing until it and its standby have received and applied their backlogs.
constexpr Duration kMaxTakeoverLag = 1s;
// A coordinator polls the store several times per second.
constexpr Duration kMaxStoreDowntime = 1500ms;

// The storage of `site` has not answered. It is down only if the other sites cannot reach it either.
void add_unreachable_site(Readiness& readiness, const std::string& site, const ClusterResponses& responses) {
  bool is_confirmed = false;
  for (const auto& [source_site, source] : responses) {
    const LinkReport* coordinator = source.find_coordinator();
    if (source_site == site || coordinator == nullptr) continue;
    is_confirmed = !coordinator->reaches_site(site);
    if (!is_confirmed) break;
  }
  if (is_confirmed) return readiness.add_failure(fmt::format("the storage of site {} is unreachable", site));
  readiness.add_uncertainty(fmt::format("the storage of site {} is unreachable from this machine", site));
}

Result<> check_any_instance_running(const std::string& site, const SiteView& view,
                                    const SiteResponses& responses) {
  const auto has_fault = [&](const Assignment& member) {
    return responses.agents.contains(member.instance) &&
           !responses.agents.at(member.instance).instance_fault.empty();
  };
  if (!std::ranges::all_of(view.members, has_fault)) return {};
  return make_error(ErrorCode::kUnavailable, "every instance of site {} has stalled", site);
}

// What both the new primary and its standby need.
void assess_apply(Readiness& readiness, const ClusterStatus& cluster, const SiteReport& site,
                  const ClusterResponses& all_responses) {
  const auto primary = all_responses.find(cluster.state.record->configuration.primary_site);
  const auto is_stalled = [](const StandbyLinkStatus& link) {
    return link.apply_stall_time >= failure_timing::kDowngradeTimeout;
  };
  if (primary != all_responses.end() && primary->second.has_link(site.name, is_stalled)) {
    readiness.add_failure(fmt::format("apply on site {} has stalled", site.name));
  }
  const SiteResponses& responses = all_responses.at(site.name);
  const SiteView& view = cluster.state.statuses.at(site.name).storage.view;
  if (const Result<> health = check_any_instance_running(site.name, view, responses); !health)
    readiness.add_failure(health.error().message);
  if (const Result<> progress = check_apply_progress(cluster, site, responses); !progress) {
    readiness.add_failure(progress.error().message);
  } else if (!responses.agents.contains(view.applier.instance)) {
    readiness.add_uncertainty(
        fmt::format("instance {}.{}, which applies redo, does not answer", site.name, view.applier.instance));
  } else if (!site.published_scn) {
    readiness.add_failure(fmt::format("the applier of site {} reports no commit point", site.name));
  }
}

void assess_store(Readiness& readiness, const ClusterState& state, const LinkReport* coordinator) {
  const ClusterConfiguration& configuration = state.record->configuration;
  const std::string& target = configuration.synchronous_site;
  if (state.record->is_detached) return readiness.add_failure("etcd does not hold the configuration record");
  if (coordinator != nullptr && coordinator->store_downtime > kMaxStoreDowntime) {
    return readiness.add_failure(state.has_store_majority
                                     ? fmt::format("site {} cannot reach a majority of etcd", target)
                                     : "etcd has no majority");
  }
  if (!state.has_store_majority) readiness.add_uncertainty("etcd has no majority that this machine reaches");
  size_t voter_count = 0;
  size_t uncertain_count = 0;  // Possibly only this machine cannot reach them.
  std::vector<std::string> failures;
  for (const StoreMemberStatus& member : state.store_members) {
    if (member.name == configuration.primary_site) continue;
    const bool is_usable =
        coordinator == nullptr || !absl::c_linear_search(coordinator->unusable_store_members, member.name);
    if (member.is_current_voter && is_usable) {
      if (coordinator != nullptr && absl::c_linear_search(coordinator->slow_store_voters, member.name)) {
        failures.push_back(fmt::format("etcd member {} is too slow for a write lease", member.name));
      } else {
        ++voter_count;
      }
      continue;
    }
    if (!member.is_reachable && is_usable) ++uncertain_count;
    failures.push_back(member.is_current_voter
                           ? fmt::format("site {} cannot reach etcd member {}", target, member.name)
                           : describe_store_member(member));
  }
  const size_t member_count = state.store_members.size();
  if (2 * voter_count > member_count) return;
  if (failures.empty()) failures.emplace_back("add a witness");
  std::string reason =
      fmt::format("without site {}, etcd has {} of {} members, which is no majority: {}",
                  configuration.primary_site, voter_count, member_count, fmt::join(failures, "; "));
  if (2 * (voter_count + uncertain_count) > member_count) return readiness.add_uncertainty(std::move(reason));
  readiness.add_failure(std::move(reason));
}

// Repeats the promotion's own check with the sites that would be left.
void assess_record_evidence(Readiness& readiness, const ClusterState& state, const LinkReport& coordinator) {
  SiteStatuses remaining = state.statuses;
  std::erase_if(remaining, [&](const auto& entry) {
    return entry.first == state.record->configuration.primary_site || !coordinator.reaches_site(entry.first);
  });
  std::vector<SiteTopology> sites{{state.record->configuration.primary_site}};
  for (const auto& [site, status] : remaining) sites.push_back({site});
  for (const std::string& site : coordinator.unreachable_sites) sites.push_back({site});
  if (!check_record_current(*state.record, sites, remaining,
                            {.is_store_continuous = coordinator.is_store_continuous})) {
    readiness.add_failure(
        "without the primary, no running site could confirm that the configuration record is current");
  }
}

// The conditions by which the new primary selects its standby.
Readiness assess_standby_candidate(const ClusterStatus& cluster, const SiteReport& candidate,
                                   const ClusterResponses& responses) {
  const ClusterState& state = cluster.state;
  const std::string& target = state.record->configuration.synchronous_site;
  const SiteStatus& target_status = state.statuses.at(target);
  const SiteStatus* status = find_site_status(state.statuses, candidate.name);
  Readiness readiness;
  for (const Assignment& member : target_status.storage.view.members) {
    const auto& links = responses.at(target).links;
    const auto link = links.find(member.instance);
    if (link == links.end() || link->second.reaches_site(candidate.name)) continue;
    readiness.add_failure(fmt::format("{}.{} cannot reach site {}", target, member.instance, candidate.name));
  }
  if (status == nullptr) {
    add_unreachable_site(readiness, candidate.name, responses);
  } else if (const Result<> usable = check_standby_candidate(*state.record, candidate.name, state.statuses);
             !usable) {
    // The repair command after the semicolon belongs only among the candidate's own reasons.
    readiness.add_failure(usable.error().message.substr(0, usable.error().message.find(';')));
  } else if (candidate.needs_seed || has_redo_gap(target_status, *status)) {
    readiness.add_failure(fmt::format("site {} would need a seed", candidate.name));
  } else if (const Duration lag = get_transport_lag(target_status, *status); lag > kMaxTakeoverLag) {
    readiness.add_failure(describe_transport_lag(candidate.name, lag));
  }
  return readiness;
}

// Under maximum protection the new primary acknowledges nothing without a synchronous standby of its own.
void assess_next_standby(Readiness& readiness, const ClusterStatus& cluster,
                         const ClusterResponses& responses) {
  const ClusterConfiguration& configuration = cluster.state.record->configuration;
  if (configuration.protection_mode != ProtectionMode::kMaximumProtection) return;
  std::vector<std::string> reasons;
  bool is_uncertain = false;
  bool has_candidate = false;
  for (const SiteReport& site : cluster.sites) {
    if (site.name == configuration.primary_site || site.name == configuration.synchronous_site) continue;
    const Readiness candidate = assess_standby_candidate(cluster, site, responses);
    if (candidate.is_ready == true) {
      // The selection ignores apply, so it may choose any of these candidates.
      assess_apply(readiness, cluster, site, responses);
      has_candidate = true;
      continue;
    }
    is_uncertain = is_uncertain || !candidate.is_ready.has_value();
    reasons.push_back(candidate.reasons.front());
  }
  if (has_candidate) return;
  if (reasons.empty()) reasons.emplace_back("there is no third site");
  std::string reason = fmt::format("site {} needs a synchronous standby after a failover, but {}",
                                   configuration.synchronous_site, fmt::join(reasons, ", and "));
  if (is_uncertain) return readiness.add_uncertainty(std::move(reason));
  readiness.add_failure(std::move(reason));
}

}  // namespace

void Readiness::add_failure(std::string reason) {
  is_ready = false;
  reasons.insert(reasons.begin() + static_cast<ptrdiff_t>(failure_count_++), std::move(reason));
}

void Readiness::add_uncertainty(std::string reason) {
  if (failure_count_ == 0) is_ready.reset();
  reasons.push_back(std::move(reason));
}

Readiness assess_readiness(const ClusterStatus& cluster, const std::string& site,
                           const ClusterResponses& responses) {
  const ClusterState& state = cluster.state;
  const ClusterConfiguration& configuration = state.record->configuration;
  std::vector<SiteTopology> sites;
  sites.reserve(cluster.sites.size());
  for (const SiteReport& report : cluster.sites) sites.push_back({report.name});
  Readiness readiness;
  if (!state.statuses.contains(site) && site == configuration.synchronous_site &&
      configuration.requires_standby()) {
    add_unreachable_site(readiness, site, responses);
    return readiness;
  }
  if (const Result<> eligibility = check_all_commits_held(*state.record, sites, state.statuses, site);
      !eligibility) {
    readiness.add_failure(eligibility.error().message);
    return readiness;
  }
  const LinkReport* coordinator = responses.at(site).find_coordinator();
  if (coordinator == nullptr) {
    readiness.add_uncertainty(fmt::format("the instance that would promote site {} does not answer", site));
  }
  if (state.statuses.at(site).storage.view.is_disk_full) {
    readiness.add_failure(fmt::format("the disk of site {} is full", site));
  }
  for (const auto& [instance, agent] : responses.at(site).agents) {
    if (!agent.failure.empty()) readiness.add_failure(agent.failure);
  }
  assess_apply(readiness, cluster, *std::ranges::find(cluster.sites, site, &SiteReport::name), responses);
  assess_next_standby(readiness, cluster, responses);
  assess_store(readiness, state, coordinator);
  if (coordinator != nullptr) assess_record_evidence(readiness, state, *coordinator);
  return readiness;
}

Result<> check_apply_progress(const ClusterStatus& cluster, const SiteReport& site,
                              const SiteResponses& responses) {
  const ClusterConfiguration& configuration = cluster.state.record->configuration;
  const SiteStatus* status = find_site_status(cluster.state.statuses, site.name);
  if (status != nullptr && responses.has_page_read_failed) {
    return make_error(ErrorCode::kUnavailable,
                      "apply on site {} cannot read pages: the data files do not answer", site.name);
  }
  if (status == nullptr || !site.published_scn || status->get_role() == SiteRole::kClosed) return {};
  WallTime applicable_time = get_oldest_time(status->get_tails());
  // A standby applies only redo that the synchronous standby holds.
  if (configuration.requires_standby() && status->get_role() == SiteRole::kStandby) {
    const SiteStatus* synchronous = find_site_status(cluster.state.statuses, configuration.synchronous_site);
    applicable_time = synchronous == nullptr || synchronous->is_empty()
                          ? WallTime{}
                          : std::min(applicable_time, get_oldest_time(synchronous->get_tails()));
  }
  // Both times are of the primary's clock. Redo that arrived after the applier had answered is no backlog.
  const ApplierStatus& applier = responses.appliers.at(status->storage.view.applier.instance);
  const Duration lag = applier.progress.published_time == WallTime{}
                           ? applier.backlog_time
                           : applicable_time - applier.progress.published_time -
                                 std::max<Duration>(responses.storage_time - responses.applier_time, 0ns);
  if (lag <= kMaxTakeoverLag) return {};
  return make_error(ErrorCode::kUnavailable, "apply on site {} is {} ms behind the redo on its disk",
                    site.name, lag / 1ms);
}

Result<> check_role_readiness(const ClusterStatus& cluster, const SiteReport& site,
                              const SiteResponses& responses) {
  const SiteStatus* status = find_site_status(cluster.state.statuses, site.name);
  // The role rules refuse such a site, and say why.
  if (status == nullptr || status->get_role() != SiteRole::kStandby || status->storage.view.members.empty())
    return {};
  const SiteView& view = status->storage.view;
  if (Result<> health = check_any_instance_running(site.name, view, responses); !health) return health;
  if (!responses.appliers.contains(view.applier.instance))
    return make_error(ErrorCode::kUnavailable, "the applier of site {} does not answer", site.name);
  return check_apply_progress(cluster, site, responses);
}

}  // namespace redoguard
