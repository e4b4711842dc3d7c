#include "testing/simulation/simulation.h"

#include <spdlog/spdlog.h>

#include "cluster/log/messages.h"
#include "cluster/operator/rejoin_messages.h"
#include "common/base/check.h"
#include "common/protocol/failure_timing.h"
#include "query/tree/page_allocator.h"
#include "testing/simulation/clock_steps.h"
#include "testing/simulation/fault_injector.h"
#include "testing/simulation/frame_checker.h"
#include "testing/simulation/history_checker.h"
#include "testing/simulation/index_workload.h"
#include "testing/simulation/simulation_log.h"
#include "testing/simulation/value_checker.h"

namespace redoguard {
namespace {

constexpr Duration kProgressTimeout = 40s;
// Per request. A long run can have more than kMaxRequestPageCount pages.
constexpr uint64_t kDigestPageCount = 16384;

// The tests with fixed seeds use lower ones.
constexpr uint64_t kFirstBucketSeed = 10'000;

bool uses_buckets(const SimulationOptions& options) {
  return options.has_buckets || (!options.run_scenario && options.mutation == Mutation::kNone &&
                                 options.seed >= kFirstBucketSeed && options.seed % 10 == 3);
}

bool uses_index_workload(const SimulationOptions& options) {
  return options.has_index_workload || uses_buckets(options) ||
         (!options.run_scenario && options.seed % 10 == 9);
}

bool uses_clock_steps(const SimulationOptions& options) {
  return options.has_clock_steps ||
         (options.mutation == Mutation::kNone && options.fault_names.empty() && options.seed % 10 == 7);
}

bool uses_site_d(const SimulationOptions& options) {
  return options.has_site_d ||
         (!options.run_scenario && options.mutation == Mutation::kNone && options.seed % 4 == 2);
}

ClusterSettings draw_settings(Environment& environment, const SimulationOptions& options) {
  Scheduler& scheduler = environment.get_scheduler();
  ClusterSettings settings =
      ClusterSettings::draw_settings(scheduler, !options.run_scenario && scheduler.draw_percent(10));
  if (!options.run_scenario && !settings.has_production_timing && scheduler.draw_percent(20))
    environment.set_clock_slew(failure_timing::kClockSlewDivisor);
  settings.collector.pending_change_timeout = 500ms;
  if (!options.run_scenario)
    settings.instance.agent.isolation_timeout = scheduler.draw_element({0s, 0s, 1s, 2s});
  if (!options.run_scenario && scheduler.draw_percent(25)) settings.instance.agent.failover_timeout = 250ms;
  // A script that cuts the links from the primary to a site expects that no redo reaches that site.
  if (options.run_scenario) settings.instance.shipping.min_cascade_rate = ShippingSettings{}.min_cascade_rate;
  if (uses_site_d(options)) settings.add_site_d();
  if (uses_buckets(options)) {
    // Only a tree that exceeds both forms buckets.
    WriterSettings& writer = settings.instance.writer;
    writer.max_plain_leaf_count = 0;
    writer.cache_size = std::min<uint64_t>(writer.cache_size, 64 * kPageSize);
  }
  if (options.adjust_settings) options.adjust_settings(settings);
  return settings;
}

class Simulation {
 public:
  explicit Simulation(const SimulationOptions& options)
      : environment_(options.seed),
        scheduler_(environment_.get_scheduler()),
        log_(environment_, options.trace_level),
        cluster_(environment_, draw_settings(environment_, options), history_),
        operator_(environment_, cluster_, history_),
        workload_(environment_, cluster_, history_),
        faults_(environment_, cluster_, operator_, workload_, index_workload_, history_, options.fault_names),
        clients_(operator_.get_loop()) {
    if (options.mutation != Mutation::kNone && !options.checks_protection_of_mutation)
      workload_.get_protection_checker().disable_check();
    scheduler_.set_progress_observer([this, &options] {
      if (options.on_progress) options.on_progress();
      if (scheduler_.get_event_count() > options.max_event_count)
        throw Violation("the run does not end: max_event_count={}", options.max_event_count);
    });
    check_appended_frames(environment_.get_network());
    check_rollback_parts(environment_.get_network());
    record_frame_times(environment_.get_network(), history_);
    environment_.get_network().add_observer([this](const Host&, const Host&, const Message& message) {
      has_forwarded_programs_ |= message.type == ForwardedPrograms::kType;
    });
    const Duration max_stall_duration = scheduler_.draw_element({1ms, 20ms});
    environment_.set_thread_stalls(scheduler_.draw_element({0, 100, 3000}), max_stall_duration);
  }

  void run_phases(const SimulationOptions& options) {
    if (options.first_redo_offset != RedoOffset{}) reset_streams(options.first_redo_offset);
    operator_.start_initialization();
    faults_.wait_for_complete_cluster();
    create_schema();

    workload_.start_clients();
    if (uses_index_workload(options)) index_workload_.start_clients(uses_buckets(options));
    if (options.run_scenario) {
      options.run_scenario({environment_, cluster_, operator_, workload_, history_});
    } else {
      const Duration duration = scheduler_.draw_duration(1s, scheduler_.draw_percent(10) ? 30s : 8s);
      if (uses_clock_steps(options))
        schedule_clock_steps({environment_, cluster_, operator_, workload_, history_}, options.seed,
                             duration);
      faults_.run_faults(duration);
    }
    faults_.wait_for_complete_cluster();
    workload_.stop_clients();
    index_workload_.stop_clients();

    if (scheduler_.draw_percent(25)) {
      faults_.restart_all_sites();
      faults_.wait_for_complete_cluster();
    }
    if (uses_index_workload(options))
      wait_for("the end of all index builds", [&] { return index_workload_.confirm_no_pending_change(); });
    wait_for("the collectors to stop", [&] { return cluster_.stop_collectors(); });
    // A role change that was under way may take the primary away again.
    std::optional<QueryResult> final_state;
    wait_for("every instance to serve clients",
             [&] { return (final_state = read_final_state()).has_value(); });
    std::ranges::copy(operator_.list_reported_losses(), std::back_inserter(history_.losses));
    for (const std::string& site : cluster_.list_sites()) {
      for (const SimulatedDisk::Restoration& restoration : cluster_.get_disk(site).get_restorations())
        history_.removed_tails.push_back(
            {.site = site, .time = restoration.restore_time, .copy_time = restoration.copy_time});
    }
    check_damage_reports();
    compare_pages();
    for (const std::string& site : cluster_.list_sites())
      wait_for("the values of site " + site, [&] { return try_value_check(site); });
    for (const std::string& site : cluster_.list_sites())
      wait_for("the void export of site " + site, [&] { return has_exported_void_redo(site); });
    wait_for("every lag to be known", [&] {
      return std::ranges::all_of(operator_.get_status().sites, [](const SiteReport& site) {
        return site.apply_lag || !site.published_scn;
      });
    });
    check_history(history_, *final_state);
    cluster_.get_epoch_tracker().check_scn_ranges();
    operator_.check_rewinds();
    log_coverage();
  }

  void describe_run(SimulationResult& result) const {
    result.trace_hash = scheduler_.get_trace_hash();
    result.event_count = scheduler_.get_event_count();
    result.simulated_time = scheduler_.get_time();
    result.commit_count =
        std::ranges::count(history_.attempts, CommitOutcome::kCommitted, &CommitAttempt::outcome);
    result.read_count = history_.reads.size();
    for (const auto& [site, status] : operator_.get_status().state.statuses) {
      for (const StreamPosition& tail : status.get_tails())
        result.max_redo_offset = std::max(result.max_redo_offset, tail.offset);
    }
    result.branch_counts = log_.get_branch_counts();
  }

 private:
  // `condition` may run the simulation.
  void wait_for(std::string_view goal, const std::function<bool()>& condition) {
    const Duration deadline = scheduler_.get_time() + kProgressTimeout;
    while (!condition()) {
      if (scheduler_.get_time() > deadline) {
        throw Violation("no progress: waiting for {}: {}", goal, operator_.describe_status());
      }
      scheduler_.run_for(20ms);
    }
  }

  // Runs the simulation until `start` has called back, for at most 6 s.
  template <typename T>
  std::optional<T> await_result(const std::function<void(std::function<void(T)>)>& start) {
    const auto result = std::make_shared<std::optional<T>>();
    start([result](T value) { *result = std::move(value); });
    scheduler_.run_until([&] { return result->has_value(); }, 6s);
    return *result;
  }

  // Returns the SCN, or nothing unless the program committed.
  std::optional<Scn> try_program(const Host& host, const Program& program) {
    if (!cluster_.get_node(host).instance) return std::nullopt;
    const auto attempt = await_result<CommitAttempt>(
        [&](auto callback) { workload_.submit_program(host, program, callback); });
    if (attempt && !attempt->output.error.empty())
      throw Violation("inconsistent pages: {}", attempt->output.error);
    return attempt && attempt->outcome == CommitOutcome::kCommitted ? std::optional(attempt->scn)
                                                                    : std::nullopt;
  }

  // Every site must have the schema, because a forced failover could lose it.
  void create_schema() {
    const Program program{Program::Kind::kCreateSchema, {}, 0, workload_.get_account_count()};
    wait_for("the schema",
             [&] { return try_program(cluster_.list_instances().front(), program).has_value(); });
    const Scn scn = history_.attempts.back().scn;
    wait_for("the schema on all sites", [&] {
      return std::ranges::all_of(cluster_.list_instances(),
                                 [&](const Host& host) { return cluster_.has_published(host, scn); });
    });
  }

  // Commits on every instance of the primary, then reads those commits on every instance of every site.
  std::optional<QueryResult> read_final_state() {
    if (workload_.has_pending_attempt(history_.attempts) ||
        workload_.has_pending_attempt(index_workload_.get_attempts()))
      return std::nullopt;
    for (const Host& host : cluster_.list_instances(operator_.get_configuration().primary_site)) {
      const std::optional<Scn> scn = try_program(host, workload_.draw_payment(0));
      if (!scn) return std::nullopt;
      final_scn_ = *scn;
    }
    const Host auditor{operator_.get_configuration().primary_site, {1}};
    if (!try_program(auditor, {.kind = Program::Kind::kAudit, .argument = 1})) return std::nullopt;
    QueryResult state;
    for (const Host& host : cluster_.list_instances()) {
      wait_for(fmt::format("a read on {}", host.get_name()), [&] {
        if (!cluster_.has_published(host, final_scn_)) return false;
        const auto read = await_result<const CompletedRead*>([&](auto callback) {
          workload_.submit_query(host, {{}, {}, true, host.instance.value == 1, true}, callback);
        });
        if (read && *read != nullptr && host.instance.value == 1) state = (*read)->result;
        return read && *read != nullptr;
      });
    }
    return state;
  }

  template <typename Request>
  typename Request::Response ask_applier(const std::string& site, const Request& request) {
    using Answer = Result<typename Request::Response>;
    std::optional<Answer> answer;
    wait_for("the applier of site " + site, [&] {
      answer = await_result<Answer>([&](auto callback) {
        const InstanceId applier =
            operator_.get_status().state.statuses.at(site).storage.view.applier.instance;
        clients_.get_client({site, applier, Service::kApplier}).send_request(request, 5s, callback);
      });
      return answer && answer->has_value();
    });
    return **answer;
  }

  template <typename Request>
  Result<typename Request::Response> send_request(const Address& address, const Request& request) {
    return await_result<Result<typename Request::Response>>(
               [&](auto callback) { clients_.get_client(address).send_request(request, 5s, callback); })
        .value_or(make_error(ErrorCode::kTimeout, "no response"));
  }

  // Lets the streams of all sites, which are still empty, start at `offset`.
  void reset_streams(RedoOffset offset) {
    const size_t stream_count =
        std::ranges::max(cluster_.get_settings().sites, {}, &SiteTopology::instance_count).instance_count;
    const ResetStreams request{.checkpoint = {.starts = std::vector<StreamPosition>(stream_count, {offset})},
                               .discards_pages = true};
    for (const std::string& site : cluster_.list_sites())
      wait_for("the reset of site " + site, [&] { return send_request({site}, request).has_value(); });
  }

  bool try_value_check(const std::string& site) try {
    const SiteView view = get_value_or_throw(send_request({site}, GetStorageStatus{})).view;
    const Scn scn = ask_applier(site, GetApplierStatus{}).progress.published_scn;
    if (scn < final_scn_) return false;
    SnapshotPageAccess snapshot = open_applier_snapshot(view, scn, [&](const GetPagesAsOf& request) {
      return send_request({site, view.applier.instance, Service::kApplier}, request);
    });
    check_values(site, snapshot.get_context(),
                 [&](const ReadValues& request) { return send_request({site}, request); });
    check_indexes(site, snapshot.get_context());
    BucketTable::check_rows(snapshot.get_context());
    return true;
  } catch (const TreeError& error) {
    spdlog::info("the value check is repeated: {}", error.what());
    return false;
  }

  // A site that was promoted with data loss repeats a failed export in the background.
  bool has_exported_void_redo(const std::string& site) {
    const Result<SiteStatus> status = decode_site_status(send_request({site}, GetStorageStatus{}));
    const auto void_export = send_request({site, {}, Service::kProcess}, GetVoidExportStatus{});
    return status && void_export && !status->is_empty() &&
           void_export->epoch_id == status->control.epoch_ids.back();
  }

  // The branch counts include only what is logged.
  void log_coverage() const {
    const auto is_answered_lookup = [](const CommitAttempt& attempt) {
      return attempt.program.kind == Program::Kind::kLookUp && attempt.outcome == CommitOutcome::kRolledBack;
    };
    const auto has_deleted_values = [](const auto& entry) {
      return entry.second.storage.deletion_scn > entry.second.storage.page_deletion_scn;
    };
    if (has_forwarded_programs_) spdlog::info("the run forwarded programs");
    if (std::ranges::any_of(history_.attempts, is_answered_lookup))
      spdlog::info("the run answered point lookups");
    if (workload_.get_cached_lookup_count() > 0) spdlog::info("the run answered lookups from cached pages");
    if (std::ranges::any_of(operator_.get_status().state.statuses, has_deleted_values))
      spdlog::info("the run deleted values");
  }

  // The operator seeds a site that reports damage, which would hide a false report.
  void check_damage_reports() {
    const auto has_lost_write = [&](const std::string& site) {
      return cluster_.get_disk(site).has_lost_write();
    };
    const std::vector<BranchCount> branches = log_.get_branch_counts();
    if (std::ranges::find(branches, kLostPageWriteMessage, &BranchCount::name) != branches.end() &&
        std::ranges::none_of(cluster_.list_sites(), has_lost_write)) {
      throw Violation("false damage report: {}", kLostPageWriteMessage);
    }
  }

  // Each site deletes such a page at its own time.
  bool is_page_unused(const std::string& site, PageId page_id) {
    if (free_extent_pages_ && contains_page(*free_extent_pages_, page_id)) return true;
    const SiteView view = operator_.get_status().state.statuses.at(site).storage.view;
    const Scn scn = ask_applier(site, GetApplierStatus{}).progress.published_scn;
    SnapshotPageAccess snapshot = open_applier_snapshot(
        view, scn, [&](const GetPagesAsOf& request) { return ask_applier(site, request); });
    const RunContext& run = snapshot.get_context();
    if (!free_extent_pages_) free_extent_pages_ = list_free_extent_pages(run);
    return contains_page(*free_extent_pages_, page_id) || is_page_of_earlier_tree(run, page_id);
  }

  // No page changes any more, so each site is read at its own commit point.
  void compare_pages() {
    PageId page_limit;
    std::map<std::string, std::vector<PageDigest>> digests;
    const auto fetch_digests = [&](const std::string& site, uint64_t page_count) {
      const Scn scn = ask_applier(site, GetApplierStatus{}).progress.published_scn;
      PageDigests result;
      for (uint64_t index = 0; index < page_count; index += kDigestPageCount) {
        const PageRange range{{index}, {std::min(page_count, index + kDigestPageCount)}};
        const PageDigests part = ask_applier(site, GetPageDigests{scn, {range}});
        result.page_limit = part.page_limit;
        std::ranges::copy(part.digests, std::back_inserter(result.digests));
      }
      return result;
    };
    for (const std::string& site : cluster_.list_sites()) {
      page_limit = std::max({page_limit, fetch_digests(site, 1).page_limit,
                             operator_.get_status().state.statuses.at(site).storage.page_limit});
    }
    for (const std::string& site : cluster_.list_sites()) {
      const std::vector<PageDigest>& actual = digests[site] = fetch_digests(site, page_limit.value).digests;
      const std::vector<PageDigest>& expected = digests.begin()->second;
      for (size_t index = 0; index < actual.size(); ++index) {
        if (actual[index] == expected[index] && !actual[index].is_damaged) continue;
        const bool is_absent = actual[index].scn == Scn{};
        if (!actual[index].is_damaged && is_absent != (expected[index].scn == Scn{}) &&
            is_page_unused(is_absent ? digests.begin()->first : site, {index}))
          continue;
        throw Violation("pages differ: page_id={} site={} scn={} is_damaged={} other_site={} other_scn={}",
                        index, site, actual[index].scn, actual[index].is_damaged, digests.begin()->first,
                        expected[index].scn);
      }
    }
  }

  Environment environment_;
  Scheduler& scheduler_;
  SimulationLog log_;
  History history_;
  SimulatedCluster cluster_;
  SimulatedOperator operator_;
  Workload workload_;
  IndexWorkload index_workload_{scheduler_, cluster_, workload_};
  FaultInjector faults_;
  RpcPool clients_;
  Scn final_scn_;
  bool has_forwarded_programs_ = false;
  std::optional<std::vector<PageRange>> free_extent_pages_;  // Of the final state.
};

}  // namespace

SimulationResult run_simulation(const SimulationOptions& options) {
#ifdef REDOGUARD_MUTATIONS
  enabled_mutation = options.mutation;
#else
  REDOGUARD_CHECK(options.mutation == Mutation::kNone, "mutations need cmake -DREDOGUARD_MUTATIONS=ON");
#endif
  SimulationResult result{options.seed};
  Simulation simulation(options);
  try {
    simulation.run_phases(options);
  } catch (const Violation& violation) {
    result.failure = violation.what();
  }
  simulation.describe_run(result);
  return result;
}

}  // namespace redoguard
