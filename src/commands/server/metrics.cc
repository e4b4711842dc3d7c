#include "commands/server/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <nlohmann/json.hpp>

#include "cluster/control/maintenance_rules.h"

namespace redoguard {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  // A name that ends in _total is a counter, any other a gauge. A duration is exported in seconds.
  template <typename T>
  void add_sample(const std::string& name, const char* help, const T& value, const Labels& labels = {}) {
    if constexpr (requires { value.has_value(); }) {
      if (value) add_sample(name, help, *value, labels);
    } else if constexpr (requires { value.count(); }) {
      add_sample(name, help, value / 1.0s, labels);
    } else if constexpr (requires { value.value; }) {
      add_sample(name, help, value.value, labels);
    } else {
      prometheus::ClientMetric& metric = add_metric(
          name, help,
          name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge, labels);
      metric.counter.value = metric.gauge.value = static_cast<double>(value);
    }
  }

  void add_histogram(const std::string& name, const char* help, const LatencyDistribution& latencies,
                     const Labels& labels = {}) {
    auto& histogram = add_metric(name, help, prometheus::MetricType::Histogram, labels).histogram;
    histogram.sample_sum = latencies.total_microseconds * 1us / 1.0s;
    for (size_t index = 0; index < latencies.bucket_counts.size(); ++index) {
      histogram.sample_count += latencies.bucket_counts[index];
      // The serializer adds the bucket without a bound.
      if (index < kLatencyBounds.size())
        histogram.bucket.push_back(
            {histogram.sample_count, std::chrono::duration<double>(kLatencyBounds[index]).count()});
    }
  }

  [[nodiscard]] std::string format_text() const {
    std::vector<prometheus::MetricFamily> families;
    families.reserve(families_.size());
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  prometheus::ClientMetric& add_metric(const std::string& name, const char* help, prometheus::MetricType type,
                                       const Labels& labels) {
    prometheus::MetricFamily& family = families_[name];
    family.name = "redoguard_" + name;
    family.help = help;
    family.type = type;
    return family.metric.emplace_back(prometheus::ClientMetric{.label = labels});
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

void add_session_metrics(MetricSet& metrics, const PgwireServer::Statistics& sessions) {
  metrics.add_sample("client_connections", "Open client connections.", sessions.connection_count);
  metrics.add_sample("client_connections_accepted_total", "Accepted client connections.",
                     sessions.accepted_connection_count);
  metrics.add_sample("authentication_failures_total", "Failed client logins.",
                     sessions.authentication_failure_count);
  for (const auto& [outcome, count] : {std::pair{"committed", sessions.commit_count},
                                       {"conflict", sessions.serialization_failure_count},
                                       {"refused", sessions.refused_commit_count},
                                       {"unknown", sessions.unknown_commit_count}}) {
    metrics.add_sample("transactions_total", "Commit requests of this instance's clients.", count,
                       {{"outcome", outcome}});
  }
  metrics.add_sample("certificate_expiry_seconds", "Time until the certificate that clients see expires.",
                     sessions.certificate_lifetime);
  metrics.add_sample("slow_transactions_total", "Transactions that reached slow_transaction_threshold.",
                     sessions.slow_transaction_count);
  const CommitLatencies& latencies = sessions.latencies;
  metrics.add_histogram("commit_duration_seconds", "Time from a commit request to its success.",
                        latencies.total);
  for (const auto& [stage, distribution] : {std::pair{"session", &latencies.session},
                                            {"execution", &latencies.execution},
                                            {"protection", &latencies.protection}}) {
    metrics.add_histogram("commit_stage_duration_seconds", "The stages of commit_duration_seconds.",
                          *distribution, {{"stage", stage}});
  }
}

void add_writer_metrics(MetricSet& metrics, const WriterStatus& writer) {
  metrics.add_sample("writer_commits_total", "Transactions committed by this writer.", writer.commit_count);
  metrics.add_sample("writer_forwarded_total", "Transactions forwarded to another instance.",
                     writer.forwarded_count);
  metrics.add_sample("writer_page_transfers_total", "Pages moved between instances.",
                     writer.page_transfer_count);
  metrics.add_sample("writer_redo_bytes_total", "Redo written.", writer.redo_size);
  metrics.add_sample("writer_cached_pages", "Pages in the writer's cache.", writer.cached_page_count);
  metrics.add_sample("writer_append_age_seconds", "Age of the oldest unfinished redo write.",
                     writer.oldest_append_age);
  for (const StandbyLinkStatus& link : writer.links) {
    const Labels labels = {{"standby", link.site}};
    metrics.add_sample("link_round_trip_seconds", "Round trip from this instance to a standby.",
                       link.round_trip, labels);
    metrics.add_sample("link_silence_seconds", "Time since a standby's last acknowledgement.", link.silence,
                       labels);
    metrics.add_sample("link_assisted", "1 if a peer ships this instance's redo.",
                       link.relay_instance.value != 0, labels);
  }
}

void add_applier_metrics(MetricSet& metrics, const ApplierStatus& applier) {
  metrics.add_sample("applier_records_total", "Redo records applied.", applier.applied_record_count);
  metrics.add_sample("applier_redo_bytes_total", "Redo applied.", applier.applied_size);
  metrics.add_sample("applier_backlog_bytes", "Durable redo that is not applied.",
                     applier.progress.backlog_size);
  metrics.add_sample("applier_backlog_seconds", "Estimated time to apply that redo.", applier.backlog_time);
  metrics.add_sample("applier_checkpoint_scn", "SCN of the last checkpoint.", applier.checkpoint_scn);
  metrics.add_sample("applier_failed", "1 if apply has stopped.", !applier.failure.empty());
}

void add_collector_metrics(MetricSet& metrics, const CollectorStatistics& collector) {
  metrics.add_sample("values_live_bytes", "Size of the large values that rows reference.",
                     collector.live_size);
  metrics.add_sample("values_stored_bytes", "Segments that are kept only for their values.",
                     collector.stored_size);
  metrics.add_sample("values_relocated_total", "Values moved out of sparse segments.",
                     collector.relocated_row_count);
  metrics.add_sample("values_relocated_bytes_total", "Values written by relocations.",
                     collector.relocated_size);
}

void add_site_metrics(MetricSet& metrics, const SiteReport& site) {
  const Labels labels = {{"site", site.name}};
  metrics.add_sample("site_role", "1 for the role of a site.", 1, {{"site", site.name}, {"role", site.role}});
  metrics.add_sample("site_failover_ready", "1 if the site would commit soon after a loss of the primary.",
                     site.is_failover_ready, labels);
  metrics.add_sample("site_holds_all_commits", "1 if promoting the site is known to lose nothing.",
                     site.get_known_value(site.holds_all_commits), labels);
  metrics.add_sample("site_needs_seed", "1 if the site must be seeded.",
                     site.get_known_value(site.needs_seed), labels);
  metrics.add_sample("site_watermark_scn", "SCN up to which all threads are durable.", site.watermark_scn,
                     labels);
  metrics.add_sample("site_published_scn", "SCN that reads see.", site.published_scn, labels);
  metrics.add_sample("site_apply_lag_seconds", "Age of the published commit point.", site.apply_lag, labels);
  for (size_t index = 0; index < site.streams.size(); ++index) {
    metrics.add_sample("thread_transport_lag_seconds", "Time since a thread last lacked no commit.",
                       site.streams[index].transport_lag,
                       {{"site", site.name}, {"thread", std::to_string(index + 1)}});
  }
}

// Prometheus rejects a whole scrape if a label is not UTF-8. Uses U+FFFD, as `status --json` does.
std::string replace_invalid_utf8(const std::string& text) {
  using Json = nlohmann::json;
  return Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace)).get<std::string>();
}

void add_backup_metrics(MetricSet& metrics, const BackupReport& backup) {
  if (!backup.progress.is_followed) return;
  // Two machines may use the same path.
  const Labels labels = {{"directory", replace_invalid_utf8(backup.progress.directory)},
                         {"id", fmt::format("{:016x}", backup.progress.backup_id)}};
  metrics.add_sample("backup_lag_seconds", "Age of the newest archived redo.", backup.lag, labels);
  metrics.add_sample("backup_restorable", "1 if a complete base backup precedes that redo.",
                     backup.progress.is_restorable, labels);
  metrics.add_sample("backup_gap", "1 if redo was recycled before it was archived, for 24 hours.",
                     !backup.gap.empty(), labels);
}

void add_cluster_metrics(MetricSet& metrics, const ClusterStatus& cluster) {
  metrics.add_sample("cluster_accepts_commits", "1 if the primary accepts commits.", cluster.accepts_commits);
  metrics.add_sample("cluster_etcd_majority", "1 if a majority of etcd answers.",
                     cluster.state.has_store_majority);
  for (const StoreMemberStatus& member : cluster.state.store_members) {
    metrics.add_sample("etcd_member_voting", "1 if the etcd member answers and can vote.",
                       member.is_current_voter, {{"member", member.name}});
  }
  metrics.add_sample("cluster_configuration_differences",
                     "Settings, including the program version, in which processes differ.",
                     list_differences(cluster.processes).size());
  if (!cluster.actual_protection.empty()) {
    metrics.add_sample("cluster_protection", "1 for the actual protection.", 1,
                       {{"actual", cluster.actual_protection}});
  }
  if (cluster.state.record)
    metrics.add_sample("cluster_epoch", "The current epoch.", cluster.state.record->configuration.epoch);
  for (const SiteReport& site : cluster.sites) {
    add_site_metrics(metrics, site);
    if (!cluster.state.record) continue;
    metrics.add_sample("site_in_maintenance", "1 between `maintenance begin` and `maintenance end`.",
                       find_maintenance_entry(*cluster.state.record, site.name) != nullptr,
                       {{"site", site.name}});
  }
  for (const BackupReport& backup : cluster.backups) add_backup_metrics(metrics, backup);
  for (const auto& [site, status] : cluster.state.statuses) {
    const StorageStatus& storage = status.storage;
    const Labels labels = {{"site", site}};
    metrics.add_sample("storage_free_bytes", "Free space of a site's storage.", storage.free_disk_size,
                       labels);
    metrics.add_sample("storage_full", "1 if free space is below the reserve.", storage.view.is_disk_full,
                       labels);
    metrics.add_sample("storage_damaged", "1 if a damaged frame or page was found.",
                       !storage.corruptions.is_empty(), labels);
    for (const auto& [outcome, count] :
         {std::pair{"repaired", storage.repair_count + storage.repaired_page_count},
          {"failed", storage.failed_repair_count}}) {
      metrics.add_sample("storage_repairs_total",
                         "Damaged pages, values and redo requested from another site.", count,
                         {{"site", site}, {"outcome", outcome}});
    }
    metrics.add_sample("site_members", "Instances that are members of a site.", storage.view.members.size(),
                       labels);
  }
}

}  // namespace

std::string format_metrics(const InstanceHealth& health, const PgwireServer::Statistics& sessions,
                           const CollectorStatistics& collector, const MonitorSample& sample) {
  MetricSet metrics;
  metrics.add_sample("instance_primary", "1 if this instance accepts writing sessions.",
                     health.mode == AccessMode::kReadWrite);
  metrics.add_sample("instance_standby", "1 if this instance accepts only reading sessions.",
                     health.mode == AccessMode::kReadOnly);
  metrics.add_sample("instance_commit_point_age_seconds", "Age of this instance's newest commit point.",
                     health.commit_point_age);
  add_session_metrics(metrics, sessions);
  add_collector_metrics(metrics, collector);
  if (sample.writer) add_writer_metrics(metrics, *sample.writer);
  if (sample.applier) add_applier_metrics(metrics, *sample.applier);
  add_cluster_metrics(metrics, sample.cluster);
  return metrics.format_text();
}

}  // namespace redoguard
