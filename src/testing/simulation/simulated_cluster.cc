#include "testing/simulation/simulated_cluster.h"

#include <spdlog/spdlog.h>

#include "testing/simulation/history.h"

namespace redoguard {
namespace {

std::vector<std::string> get_site_names(const std::vector<SiteTopology>& sites) {
  std::vector<std::string> names;
  std::ranges::transform(sites, std::back_inserter(names), &SiteTopology::name);
  return names;
}

void draw_applier_settings(Scheduler& scheduler, ApplierSettings& applier) {
  applier.worker_count = scheduler.draw_element({1, 2, 3});
  applier.cache_size = scheduler.draw_element({96, 256, 4096}) * kPageSize;
  applier.version_history_size = scheduler.draw_element({64, 1024, 8192}) * kKibibyte;
  applier.long_snapshot_age = 200ms;
  // Limits apply to the same rate as with the smallest history that a configuration allows.
  applier.min_history_age = applier.min_history_age * applier.version_history_size / (4 * kMebibyte);
  applier.frame_queue_size = scheduler.draw_element({128, 4096}) * kKibibyte;
  applier.redo_read_size = scheduler.draw_element({16, 256}) * kKibibyte;
  applier.batch_size = scheduler.draw_element({2, 64}) * kKibibyte;
  applier.max_batch_count = scheduler.draw_element({1, 8});
  applier.slice_change_count = scheduler.draw_element({2, 256});
  applier.io_page_count = scheduler.draw_element({4, 128});
  applier.checkpoint_redo_size = scheduler.draw_element({128, 1024, 16384}) * kKibibyte;
  applier.checkpoint_interval = scheduler.draw_element({200ms, 1000ms, 5000ms});
  applier.idle_checkpoint_interval = applier.checkpoint_interval;
  applier.handoff_log_size = applier.batch_size * applier.slice_change_count * 16;
  applier.change_buffer_size = 2 * applier.handoff_log_size;
  applier.min_bulk_format_size = applier.io_page_count * 16;
  applier.storage_timeout = 5s;
}

void draw_collector_settings(Scheduler& scheduler, CollectorSettings& collector) {
  collector.release_interval = scheduler.draw_element({100ms, 300ms, 1000ms});
  collector.request_timeout = 2s;
  collector.release_delay = 0s;
  collector.min_free_disk_size = scheduler.draw_element({uint64_t{0}, UINT64_MAX});
  collector.max_counter_leaf_count = scheduler.draw_element({0, 16, 16});
  collector.max_batch_row_count = scheduler.draw_element({1, 8, 64});
  collector.scan_row_count = scheduler.draw_element({16, 1024});
  collector.retry_interval = 2s;
}

void draw_slow_timing(Scheduler& scheduler, InstanceSettings& settings) {
  LogSettings& log = settings.log;
  ShippingSettings& shipping = settings.shipping;
  log.tick_interval = 20ms;
  log.gossip_interval = 50ms;
  log.heartbeat_delay = scheduler.draw_element({1ms, 5ms, 20ms});
  log.lazy_heartbeat_delay = std::max<Duration>(log.heartbeat_delay, 10ms);
  log.group_commit_interval = scheduler.draw_element({400us, 3000us});
  log.standby_silence_limit = scheduler.draw_element({200ms, 1000ms});
  shipping.keepalive_interval = 50ms;
  shipping.idle_probe_interval = 100ms;
  settings.applier.tick_interval = 25ms;
}

}  // namespace

void ClusterSettings::set_reference_horizon(uint64_t scn_count, Duration duration) {
  storage.reference_horizon = instance.log.reference_horizon = scn_count;
  instance.log.horizon_duration = duration;
}

void ClusterSettings::add_site_d() {
  sites.insert(sites.end() - 1, {"d", sites[1].instance_count});
  standby_list = "a,b,d";
}

ClusterSettings ClusterSettings::draw_settings(Scheduler& scheduler, bool has_production_timing) {
  const uint32_t instance_count =
      scheduler.draw_percent(2) ? kMaxStreamCount : scheduler.draw_element({1U, 2U, 2U, 3U, 3U, 3U, 4U});
  ClusterSettings settings{{{"a", instance_count},
                            {"b", scheduler.draw_element({instance_count, std::min(instance_count, 2U)})},
                            {"c", scheduler.draw_element({1U, 1U, std::min(instance_count, 2U)})}},
                           {},
                           StorageSettings::make_small()};
  settings.storage.segment_size = scheduler.draw_element({64, 256, 1024}) * kKibibyte;
  settings.storage.max_spare_redo_size = 8 * settings.storage.segment_size;
  settings.storage.max_retained_redo_size = scheduler.draw_element({4, 256, 256, 256}) * kMebibyte;

  LogSettings& log = settings.instance.log;
  log.commit_timeout = 4s;
  log.late_stream_margin = scheduler.draw_element({0ms, 5ms, 60000ms});
  // With the highest value, programs run at their origin and only pages move.
  log.min_placement_access_count = scheduler.draw_element({4, 4, 32, 1'000'000});

  WriterSettings& writer = settings.instance.writer;
  writer.cache_size = scheduler.draw_element({12, 64, 4096}) * kPageSize;
  // A payment does about 40 units of work. With the lower limits, many or all programs run in slices.
  writer.max_unsliced_work_count = scheduler.draw_element({0, 40, 100, 200, 2048});
  writer.slice_work_count = scheduler.draw_element({1, 32, 256});
  writer.max_undivided_size = scheduler.draw_element({0, 8191, 1 << 21});
  writer.record_part_size = scheduler.draw_element({1 << 13, 1 << 18});
  // The workloads have no long plan, so half of the clusters start planning runs for other work.
  if (writer.record_part_size == 1 << 13) writer.min_planning_work_count = 0;

  ShippingSettings& shipping = settings.instance.shipping;
  shipping.is_assistance_enabled = scheduler.draw_percent(50);
  shipping.window_size = scheduler.draw_element({256, 4096}) * kKibibyte;
  shipping.recent_frames_size = scheduler.draw_element({32, 4096}) * kKibibyte;
  shipping.read_size = scheduler.draw_element({64, 1024}) * kKibibyte;
  // Half of the clusters use the cascade at any rate, and half of those with a buffer that often lacks a
  // chunk.
  if (shipping.read_size == 64 * kKibibyte) shipping.min_cascade_rate = 0;
  shipping.cascade_buffer_size = shipping.recent_frames_size;
  shipping.cascade_retry_delay = 100ms;

  draw_applier_settings(scheduler, settings.instance.applier);
  settings.instance.snapshot.cache_size = scheduler.draw_element({16, 4096}) * kPageSize;
  settings.instance.snapshot.fetch_page_count = scheduler.draw_element({3, 256});
  settings.instance.snapshot.idle_timeout = scheduler.draw_element({300ms, 10000ms});
  draw_collector_settings(scheduler, settings.collector);
  settings.set_reference_horizon(scheduler.draw_element({128, 1024, 16384}), 1s);
  settings.instance.agent.standby_stability_duration = scheduler.draw_element({200ms, 500ms, 2000ms});
  settings.has_production_timing = has_production_timing;
  if (!has_production_timing) draw_slow_timing(scheduler, settings.instance);
  return settings;
}

SimulatedCluster::SimulatedCluster(Environment& environment, ClusterSettings settings, History& history)
    : environment_(environment),
      settings_(std::move(settings)),
      store_(environment, list_sites()),
      epoch_tracker_(environment.get_network()),
      redo_tracker_(environment.get_scheduler(), environment.get_network(), epoch_tracker_, history) {
  // All simulated processes share one version, and a seed must not depend on the seeds that ran before it.
  REDOGUARD_CHECK(
      get_process_versions().adopt_version(get_process_versions().get_range().newest).has_value());
  set_link_delays();
  for (const std::string& site : list_sites()) {
    disks_.emplace(site, environment_.get_scheduler());
    for (const Host& host : list_processes(site)) create_process(nodes_[host] = {host});
  }
}

SimulatedCluster::~SimulatedCluster() {
  for (const auto& [host, node] : nodes_) stop_host(host);
}

std::vector<std::string> SimulatedCluster::list_sites() const { return get_site_names(settings_.sites); }

std::vector<Host> SimulatedCluster::list_instances(const std::string& site) const {
  std::vector<Host> hosts(std::ranges::find(settings_.sites, site, &SiteTopology::name)->instance_count);
  for (uint32_t index = 0; index < hosts.size(); ++index) hosts[index] = {site, {index + 1}};
  return hosts;
}

std::vector<Host> SimulatedCluster::list_instances() const {
  std::vector<Host> hosts;
  for (const SiteTopology& site : settings_.sites) {
    std::ranges::copy(list_instances(site.name), std::back_inserter(hosts));
  }
  return hosts;
}

std::vector<Host> SimulatedCluster::list_processes(const std::string& site) const {
  std::vector<Host> hosts = list_instances(site);
  hosts.push_back({site});
  return hosts;
}

std::vector<Host> SimulatedCluster::list_hosts(const std::string& site) const {
  std::vector<Host> hosts = list_processes(site);
  hosts.push_back(MemoryStore::get_member_host(site));
  return hosts;
}

void SimulatedCluster::stop_host(const Host& host) {
  Node& node = get_node(host);
  if (node.stop_count++ != 0) return;
  std::exchange(node.process, nullptr)->crash_process();
  node.session_loop = nullptr;
  node.collector.reset();
  node.is_collecting = false;
  node.instance.reset();
  node.rejoiner.reset();
  node.process_server.reset();
  node.ingest.reset();
  node.storage.reset();
}

void SimulatedCluster::start_host(const Host& host) {
  Node& node = get_node(host);
  if (--node.stop_count == 0) create_process(node);
}

void SimulatedCluster::pause_host(const Host& host) {
  Node& node = get_node(host);
  ++node.pause_count;
  if (node.process != nullptr) node.process->pause_process();
}

void SimulatedCluster::resume_host(const Host& host) {
  Node& node = get_node(host);
  if (--node.pause_count == 0 && node.process != nullptr) node.process->resume_process();
}

void SimulatedCluster::drain_host(const Host& host) {
  Node& node = get_node(host);
  if (!node.instance) return;
  node.instance->drain_instance([this, &node, process = node.process] {
    environment_.get_scheduler().schedule_after(1ms, [this, &node, process] {
      if (node.process == process) restart_host(node.host);
    });
  });
}

void SimulatedCluster::set_link_delays() {
  std::vector<Host> hosts;
  for (const std::string& site : list_sites()) std::ranges::copy(list_hosts(site), std::back_inserter(hosts));
  const std::string& distant_site = settings_.sites.back().name;
  for (const Host& source : hosts) {
    for (const Host& destination : hosts) {
      if (source.site == destination.site) continue;
      environment_.get_network().get_link(source, destination).delay =
          source.site == distant_site || destination.site == distant_site ? 15ms : 1ms;
    }
  }
}

void SimulatedCluster::create_process(Node& node) {
  SimulatedProcess& process = environment_.create_process(node.host);
  node.process = &process;
  process.handle_termination([this, &node, &process](const std::string& reason) {
    if (node.process == &process) restart_after_termination(node.host, reason);
  });
  if (node.host.instance == InstanceId{}) {
    StorageSettings storage = settings_.storage;
    storage.site = node.host.site;
    storage.sites = list_sites();
    node.storage = std::make_unique<StorageService>(process, get_disk(node.host.site), storage);
    node.ingest = std::make_unique<RedoIngest>(
        node.storage->get_loop(), process.create_loop("cascade"), node.host.site, settings_.instance.shipping,
        [&storage = *node.storage] { return storage.get_stall_time(); });
    return create_rejoiner(node);
  }
  node.session_loop = &process.create_loop("session");
  node.executor = create_sql_executor();
  node.reader = create_sql_reader();
  node.submitter = create_sql_submitter();
  InstanceIdentity identity{settings_.sites, node.host.site, node.host.instance};
  if (settings_.outdated_sites.contains(identity.site))
    identity.sites = settings_.outdated_sites.at(identity.site);
  node.instance = std::make_unique<Instance>(process, identity, settings_.instance, *node.executor,
                                             [this](EventLoop& loop) { return store_.create_client(loop); });
  node.collector =
      std::make_unique<ValueCollector>(process, identity, settings_.collector, *node.instance, [this, &node] {
        node.is_collecting = !are_collectors_stopped_;
        return node.is_collecting ? node.instance->get_view() : std::nullopt;
      });
}

// The history omits the export of an automatic rejoin, which must never drop an acknowledged commit.
void SimulatedCluster::create_rejoiner(Node& node) {
  const auto export_transactions = [this, &node](const ExportRequest& request) -> Result<ExportReport> {
    if (is_export_failing_ ||
        (sites_with_disk_errors_.contains(node.host.site) && environment_.get_scheduler().draw_percent(25))) {
      return make_error(ErrorCode::kIoError, "injected export failure");
    }
    spdlog::info("automatic export: site={} epoch={}", node.host.site, request.new_epoch);
    if (request.is_limit_adopted) {
      exported_cuts_[node.host.site] = request.limit.value();
      redo_tracker_.record_export(node.host.site, request);
    }
    return ExportReport{"exported", fmt::format("epoch-{}", request.new_epoch)};
  };
  node.process_server = std::make_unique<RpcServer>(node.storage->get_loop(), Service::kProcess);
  node.rejoiner = std::make_unique<AutomaticRejoiner>(
      *node.process, settings_.sites, node.host.site,
      [this](EventLoop& loop) { return store_.create_client(loop); }, export_transactions,
      *node.process_server);
}

bool SimulatedCluster::has_published(const Host& host, Scn scn) {
  Instance* instance = get_node(host).instance.get();
  const auto point = instance ? instance->get_snapshot_source().get_commit_point() : std::nullopt;
  return point && point->scn >= scn;
}

bool SimulatedCluster::stop_collectors() {
  are_collectors_stopped_ = true;
  return std::ranges::none_of(nodes_, [](const auto& entry) { return entry.second.is_collecting; });
}

void SimulatedCluster::restart_after_termination(const Host& host, const std::string& reason) {
  if (host.instance != InstanceId{} || !sites_with_disk_errors_.contains(host.site)) {
    throw Violation("unexpected termination: host={} reason={}", host.get_name(), reason);
  }
  spdlog::info("storage terminated: site={} reason={}", host.site, reason);
  restart_host(host);
}

void SimulatedCluster::restart_host(const Host& host) {
  stop_host(host);
  environment_.get_scheduler().schedule_after(environment_.get_scheduler().draw_duration(10ms, 500ms),
                                              [this, host] { start_host(host); });
}

}  // namespace redoguard
