#include "cluster/control/failover_plan.h"
#include "cluster/operator/status_readiness.h"
#include "common/base/wall_time.h"

namespace redoguard {
namespace {

// A standby that has acknowledged nothing for this long protects nothing.
constexpr Duration kMaxLinkSilence = 1s;

std::string get_role_name(const ClusterRecord& record, const std::string& site, const SiteStatus& status) {
  if (status.is_empty()) return "empty";
  if (record.promotion && record.promotion->target == site) return "promoting";
  if (site == record.configuration.primary_site) {
    return status.is_in_epoch_of(record) ? "primary" : "promoting";
  }
  // Every site is closed for a moment while it adopts an epoch.
  if (status.get_role() != SiteRole::kStandby && !status.is_in_epoch_of(record) &&
      !can_adopt_epoch(record, site, status)) {
    return "deposed";
  }
  return site == record.configuration.synchronous_site ? "synchronous" : "asynchronous";
}

void add_reason(SiteReport& report, const std::string& reason) {
  if (!reason.empty() && std::ranges::find(report.reasons, reason) == report.reasons.end()) {
    report.reasons.push_back(reason);
  }
}

void describe_redo(SiteReport& report, const SiteStatus& status, const SiteResponses& responses) {
  const SiteView& view = status.storage.view;
  report.watermark_scn = status.get_watermark();
  report.limiting_stream = status.get_limiting_stream();
  if (status.get_role() == SiteRole::kStandby && view.applier.instance != InstanceId{}) {
    report.receiver = view.applier.instance;
  }
  const auto receiver = responses.receivers.find(view.applier.instance);
  if (receiver != responses.receivers.end()) add_reason(report, receiver->second.failure);
  const auto applier = responses.appliers.find(view.applier.instance);
  const ApplyProgress progress =
      applier == responses.appliers.end() ? ApplyProgress{} : applier->second.progress;
  // The last frames are dated after their arrival, or the applier has not seen them arrive.
  const bool has_wrong_times = progress.published_scn != Scn{} && progress.published_time == WallTime{};
  report.streams.resize(status.storage.streams.size());
  for (StreamIndex stream = 0; stream < report.streams.size(); ++stream) {
    const StreamPosition& tail = status.storage.streams[stream].tail;
    InstanceId shipper;
    // An idle stream is current for longer than the time of its last frame shows.
    WallTime time = std::max(tail.time, progress.published_time);
    if (status.get_role() == SiteRole::kPrimary && stream < view.stream_writers.size()) {
      shipper = view.stream_writers[stream].instance;
    } else if (receiver != responses.receivers.end() && stream < receiver->second.streams.size()) {
      shipper = receiver->second.streams[stream].shipper;
      time = std::max(time, receiver->second.streams[stream].leased_time);
    }
    report.streams[stream] = {shipper == InstanceId{} ? std::nullopt : std::optional(shipper), tail.scn,
                              has_wrong_times ? std::nullopt : get_age(time, responses.storage_time)};
  }
  if (progress.published_scn == Scn{} && progress.published_time == WallTime{}) return;

  report.published_scn = progress.published_scn;
  report.apply_lag = get_age(progress.published_time, responses.applier_time);
  if (report.apply_lag) return;
  add_reason(
      report,
      fmt::format("the lag of site {} is unknown: its last redo is dated ahead of the clock of {}",
                  report.name,
                  has_wrong_times ? "that site, or arrived before its applier started" : "this machine"));
}

SiteReport describe_site(const ClusterState& state, const std::string& site,
                         const ClusterResponses& responses) {
  const SiteStatus* status = find_site_status(state.statuses, site);
  SiteReport report{site, status == nullptr ? "unreachable" : "empty"};
  if (!state.record) {
    add_reason(report, "there is no configuration record");
    return report;
  }
  const ClusterRecord& record = *state.record;
  report.streams.resize(record.configuration.stream_count);
  if (status == nullptr) return report;

  report.role = get_role_name(record, site, *status);
  for (const auto& [instance, links] : responses.at(site).links)
    std::ranges::copy(links.unreachable_sites, std::back_inserter(report.unreachable_sites));
  if (status->storage.view.is_disk_full) {
    add_reason(report, fmt::format("the disk of site {} is full", site));
    if (status->get_role() == SiteRole::kStandby && site != record.configuration.synchronous_site) {
      add_reason(report,
                 fmt::format("site {} may need more space or a seed; see the runbook \"Full disk\"", site));
    }
  }
  if (!status->storage.corruptions.is_empty()) {
    add_reason(report, fmt::format("the storage of site {} is damaged: {}", site,
                                   status->storage.corruptions.get_description()));
  }
  report.needs_seed = status->is_empty();
  if (status->has_page_that_primary_lost()) {
    add_reason(report, fmt::format("site {} holds a commit that the primary's disk lost, which a seed would "
                                   "erase; see the runbook \"Commit on an outdated page\"",
                                   site));
  } else if (!status->storage.corruptions.is_empty() && status->get_role() == SiteRole::kStandby) {
    report.needs_seed = true;
    add_reason(report, fmt::format("run `redoguard seed {}` to replace the damaged copy", site));
  } else if (!status->storage.corruptions.is_empty() && status->is_open_primary_of(record)) {
    add_reason(
        report,
        fmt::format(
            "switch over to an intact standby and then seed site {}; see the runbook \"Lost page write\"",
            site));
  }
  if (status->is_empty()) return report;
  if (std::ranges::count(list_forked_sites(record, state.statuses), site) != 0) {
    add_reason(report, describe_fork(record, site, *status));
  }
  for (const auto& [instance, agent] : responses.at(site).agents) {
    add_reason(report, agent.failure);
    if (agent.instance_fault.empty()) continue;
    add_reason(report, fmt::format("instance {}.{}: {}", site, instance, agent.instance_fault));
  }
  if (!status->is_in_epoch_of(record) || !list_cuts_with_void_redo(record, site, *status).empty())
    add_reason(report, responses.at(site).rejoin_failure);
  describe_redo(report, *status, responses.at(site));

  const std::string& primary_site = record.configuration.primary_site;
  const SiteStatus* primary = find_site_status(state.statuses, primary_site);
  if (primary == nullptr || status->get_role() != SiteRole::kStandby || !status->is_in_epoch_of(record))
    return report;
  const SiteResponses& primary_responses = responses.at(primary_site);
  if (has_redo_gap(*primary, *status) && primary_responses.has_link(site, &StandbyLinkStatus::needs_seed)) {
    report.needs_seed = true;
    add_reason(
        report,
        fmt::format("the primary has recycled redo that site {0} needs; run `redoguard seed {0}`", site));
  } else if (primary_responses.has_link(site, &StandbyLinkStatus::has_other_history)) {
    report.needs_seed = true;
    add_reason(report, fmt::format("the redo of site {0} differs from the primary's; run "
                                   "`redoguard seed {0} --discard-data`",
                                   site));
  }
  return report;
}

void describe_loss(SiteReport& report, const std::vector<SiteTopology>& sites, const ClusterState& state,
                   const SiteResponses& responses) {
  const LinkReport* coordinator = responses.find_coordinator();
  const bool is_store_continuous = coordinator != nullptr && coordinator->is_store_continuous;
  const std::vector<ClusterRecord> forks = state.list_unknown_records(*state.record);
  const PromotionEvidence evidence{*state.record,
                                   sites,
                                   state.statuses,
                                   forks,
                                   {.is_store_continuous = is_store_continuous},
                                   state.stored_record.has_value()};
  report.holds_all_commits =
      check_all_commits_held(*state.record, sites, state.statuses, report.name) &&
      check_lossless_promotion(evidence, report.name, PromotionReason::kManualFailover);
  report.branch_loss = find_branch_loss(evidence, report.name);
}

void refuse_commits(ClusterStatus& cluster, std::string refusal) {
  cluster.actual_protection = "unavailable";
  cluster.accepts_commits = false;
  cluster.refusal = std::move(refusal);
}

// No instance with a write lease has answered, and neither has the primary's storage. Commits are known to
// have stopped only if the standby that they wait for receives nothing.
void describe_unreachable_primary(ClusterStatus& cluster, const ClusterResponses& responses) {
  const ClusterConfiguration& configuration = cluster.state.record->configuration;
  cluster.refusal = fmt::format("site {} is unreachable from this machine", configuration.primary_site);
  const auto standby = std::ranges::find(cluster.sites, configuration.synchronous_site, &SiteReport::name);
  if (!configuration.requires_standby() || standby == cluster.sites.end()) return;
  const LinkReport* coordinator = responses.at(standby->name).find_coordinator();
  const auto is_silent = [](const StreamReport& stream) { return stream.transport_lag > kMaxLinkSilence; };
  // Without the store, the record may be outdated and the primary may have another standby.
  if (cluster.state.has_store_majority && coordinator != nullptr &&
      !coordinator->reaches_site(configuration.primary_site) &&
      std::ranges::all_of(standby->streams, is_silent)) {
    refuse_commits(cluster, fmt::format("site {} is unreachable, also from site {}",
                                        configuration.primary_site, standby->name));
  }
}

void describe_leased_primary(ClusterStatus& cluster, const SiteResponses& instances, std::string refusal) {
  const ClusterConfiguration& configuration = cluster.state.record->configuration;
  // A link keeps its last state for a while after the standby was erased.
  const SiteStatus* standby = find_site_status(cluster.state.statuses, configuration.synchronous_site);
  const bool is_protected = (standby == nullptr || !standby->is_empty()) &&
                            instances.has_link(configuration.synchronous_site, [](const auto& link) {
                              return link.is_protecting && link.silence < kMaxLinkSilence;
                            });
  if (configuration.is_degraded) {
    cluster.actual_protection = "degraded";
  } else if (configuration.requires_standby() && !is_protected) {
    cluster.actual_protection = "blocked";
    if (refusal.empty())
      refusal = fmt::format("site {} acknowledges no redo", configuration.synchronous_site);
  } else {
    cluster.actual_protection = get_protection_mode_name(configuration.protection_mode);
  }
  cluster.accepts_commits = refusal.empty();
  cluster.refusal = std::move(refusal);
}

// Empty if the instance that applies the redo of `site` reports no fault.
std::string describe_applier_fault(const ClusterState& state, const std::string& site,
                                   const ClusterResponses& responses) {
  const SiteStatus* status = find_site_status(state.statuses, site);
  if (status == nullptr) return {};
  const auto& agents = responses.at(site).agents;
  const auto applier = agents.find(status->storage.view.applier.instance);
  if (applier == agents.end() || applier->second.instance_fault.empty()) return {};
  return fmt::format("commits need instance {}.{}, but {}", site, applier->first,
                     applier->second.instance_fault);
}

// Why commits may fail although a writer admits them; empty if there is no such sign. A writer does not know
// whether its applier can serve the pages that it lacks. It also takes an exhausted apply credit for pacing
// at first, and the remaining credit may end at any moment.
std::string describe_commit_risk(const ClusterStatus& cluster, const ClusterResponses& responses) {
  const ClusterConfiguration& configuration = cluster.state.record->configuration;
  const std::string& site = configuration.primary_site;
  std::string fault = describe_applier_fault(cluster.state, site, responses);
  if (fault.empty() && configuration.requires_standby())
    fault = describe_applier_fault(cluster.state, configuration.synchronous_site, responses);
  if (!fault.empty() || !cluster.state.statuses.contains(site)) return fault;
  const SiteReport& primary = *std::ranges::find(cluster.sites, site, &SiteReport::name);
  if (responses.at(site).has_page_read_failed)
    return check_apply_progress(cluster, primary, responses.at(site)).error().message;
  if (!primary.published_scn)
    return fmt::format("commits need pages, but the applier of site {} reports no commit point", site);
  if (!cluster.state.statuses.at(site).storage.corruptions.is_empty())
    return fmt::format("the storage of site {} is damaged, and commits that need the damaged data fail",
                       site);
  return {};
}

// Prefers a writer that admits commits.
const WriterStatus* find_leased_writer(const SiteResponses& instances) {
  const WriterStatus* found = nullptr;
  for (const auto& [instance, writer] : instances.writers) {
    const auto agent = instances.agents.find(instance);
    if (agent == instances.agents.end() || !agent->second.holds_write_lease) continue;
    if (found == nullptr || writer.refusal.empty()) found = &writer;
  }
  return found;
}

void describe_commits(ClusterStatus& cluster, const SiteTopology& site, const ClusterResponses& responses) {
  const ClusterRecord& record = *cluster.state.record;
  const SiteStatus* primary = find_site_status(cluster.state.statuses, site.name);
  if (record.promotion || (primary != nullptr && !primary->is_open_primary_of(record))) {
    return refuse_commits(cluster, fmt::format("site {} is not open", site.name));
  }
  const SiteResponses& instances = responses.at(site.name);
  if (const WriterStatus* writer = find_leased_writer(instances)) {
    describe_leased_primary(cluster, instances, writer->refusal);
    if (cluster.accepts_commits == true) {
      cluster.refusal = describe_commit_risk(cluster, responses);
      if (!cluster.refusal.empty()) cluster.accepts_commits.reset();
    }
    for (const auto& [instance, other] : instances.writers) {
      if (other.refusal.empty() || other.refusal == writer->refusal) continue;
      add_reason(*std::ranges::find(cluster.sites, site.name, &SiteReport::name),
                 fmt::format("{}.{} refuses commits: {}", site.name, instance, other.refusal));
    }
    return;
  }
  for (InstanceId instance{1}; instance.value <= site.instance_count; ++instance.value) {
    const auto agent = instances.agents.find(instance);
    if (agent != instances.agents.end() && !agent->second.holds_write_lease) continue;
    if (primary == nullptr) return describe_unreachable_primary(cluster, responses);
    if (std::ranges::count(primary->storage.view.members, instance, &Assignment::instance) != 0) {
      cluster.refusal = fmt::format("the writer of {}.{} does not answer", site.name, instance);
      return;
    }
  }
  refuse_commits(cluster, fmt::format("no instance of site {} holds the write lease", site.name));
}

void describe_readiness(ClusterStatus& cluster, SiteReport& report, const ClusterResponses& responses) {
  Readiness readiness = assess_readiness(cluster, report.name, responses);
  report.is_failover_ready = readiness.is_ready;
  for (const std::string& problem : std::exchange(report.reasons, std::move(readiness.reasons))) {
    add_reason(report, problem);
  }
  const SiteResponses& instances = responses.at(report.name);
  report.role_readiness = check_role_readiness(cluster, report, instances);
  if (const Result<> progress = check_apply_progress(cluster, report, instances); !progress) {
    add_reason(report, progress.error().message);
  }
  const LinkReport* coordinator = instances.find_coordinator();
  if (coordinator != nullptr && report.name == cluster.state.record->configuration.synchronous_site) {
    cluster.is_failover_automatic = coordinator->is_automatic_failover_enabled;
  }
}

// A seed copies from the primary, so it cannot be the first repair while that is closed or damaged.
void add_seed_conditions(ClusterStatus& cluster) {
  const ClusterRecord& record = *cluster.state.record;
  const SiteStatus* primary = find_site_status(cluster.state.statuses, record.configuration.primary_site);
  if (primary == nullptr && cluster.accepts_commits != false) return;
  const bool is_open = primary != nullptr && primary->is_open_primary_of(record);
  if (is_open && primary->storage.corruptions.is_empty()) return;
  for (SiteReport& report : cluster.sites) {
    for (std::string& reason : report.reasons) {
      if (reason.find("`redoguard seed") == std::string::npos) continue;
      reason += is_open ? " once the primary is undamaged" : " once a primary is open";
    }
  }
}

// For a primary without a copy or with an old disk. While a site is unreachable, its return may still allow a
// lossless failover.
void advise_successor(ClusterStatus& cluster, const std::vector<SiteTopology>& sites) {
  const ClusterState& state = cluster.state;
  const auto primary = std::ranges::find(cluster.sites, state.record->get_next_primary(), &SiteReport::name);
  if (primary == cluster.sites.end() || state.statuses.size() != sites.size() ||
      std::ranges::any_of(cluster.sites, &SiteReport::holds_all_commits)) {
    return;
  }
  const ClusterRecord& record = *state.record;
  const SiteStatus& status = state.statuses.at(primary->name);
  // The statuses are not simultaneous, so only storage that has restarted can be compared.
  const bool has_restarted =
      !record.promotion && !status.is_foreign_to(record) &&
      record.history.back().promotion.storage_start_id != status.storage.view.storage_start_id;
  if (!status.is_empty() && (!has_restarted || check_disk_current(record, primary->name, state.statuses)))
    return;
  if (const std::optional<std::string> successor = find_newest_site(*state.record, state.statuses)) {
    add_reason(*primary, fmt::format("site {} cannot open, and no other is known to hold every commit; {}",
                                     primary->name,
                                     describe_forced_promotion(*state.record, *successor, sites,
                                                               state.statuses, state.has_store_majority)));
  }
}

}  // namespace

bool SiteResponses::has_link(const std::string& site,
                             const std::function<bool(const StandbyLinkStatus&)>& predicate) const {
  return std::ranges::any_of(writers, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.links,
                               [&](const auto& link) { return link.site == site && predicate(link); });
  });
}

const LinkReport* SiteResponses::find_coordinator() const {
  const auto entry = std::ranges::find_if(links, [](const auto& link) { return link.second.is_coordinator; });
  return entry == links.end() ? nullptr : &entry->second;
}

std::string describe_store_member(const StoreMemberStatus& member) {
  return fmt::format("etcd member {} {}", member.name,
                     member.is_reachable ? "cannot vote" : "is unreachable");
}

ClusterStatus summarize_cluster(const std::vector<SiteTopology>& sites, ClusterState state,
                                const ClusterResponses& responses) {
  for (auto& [site, status] : state.statuses) {
    const auto& appliers = responses.at(site).appliers;
    const auto applier = appliers.find(status.storage.view.applier.instance);
    if (applier != appliers.end()) status.add_apply_failure(applier->second);
  }
  ClusterStatus cluster{std::move(state)};
  for (const SiteTopology& site : sites) {
    cluster.sites.push_back(describe_site(cluster.state, site.name, responses));
  }
  if (!cluster.state.record) {
    cluster.refusal = "no configuration record is reachable from this machine";
    if (cluster.state.statuses.size() == sites.size())
      refuse_commits(cluster, "there is no configuration record");
    return cluster;
  }
  for (SiteReport& report : cluster.sites) {
    describe_loss(report, sites, cluster.state, responses.at(report.name));
    describe_readiness(cluster, report, responses);
  }
  advise_successor(cluster, sites);
  const uint32_t stream_count = cluster.state.record->configuration.stream_count;
  for (size_t index = 0; index < sites.size(); ++index) {
    cluster.sites[index].instance_count = sites[index].instance_count;
    for (uint32_t number = stream_count + 1; number <= sites[index].instance_count; ++number) {
      add_reason(cluster.sites[index],
                 fmt::format("instance {}.{} cannot serve: the database was created with thread_count={}",
                             sites[index].name, number, stream_count));
    }
  }
  const std::string& primary_site = cluster.state.record->configuration.primary_site;
  if (const auto primary = std::ranges::find(sites, primary_site, &SiteTopology::name);
      primary != sites.end()) {
    describe_commits(cluster, *primary, responses);
  } else {
    cluster.refusal = fmt::format("site {} is not in the configuration file", primary_site);
  }
  add_seed_conditions(cluster);
  return cluster;
}

}  // namespace redoguard
