#pragma once

#include "cluster/operator/status_collector.h"

namespace redoguard {

struct OperatorSettings {
  bool is_dry_run = false;  // Check and describe, and change nothing.
  Duration timeout = 60s;   // Of a procedure; a copy starts it again whenever it makes progress.
  Duration status_timeout = 800ms;
  Duration request_timeout = 20s;
  Duration poll_interval = 20ms;
  uint32_t copy_batch_page_count = 512;
  uint32_t copy_batch_count = 8;             // Batches in flight.
  uint32_t copy_progress_page_count = 8192;  // A seed stores its progress after this many pages.
};

// What the operator's procedures share.
class OperatorContext {
 public:
  OperatorContext(EventLoop& event_loop, std::vector<SiteTopology> topology,
                  const ConfigurationStoreFactory& create_store, OperatorSettings operator_settings);

  void restart_timeout() { deadline_ = loop.get_time() + settings.timeout; }
  // Waits one poll interval. Fails with `error` if it is a refusal, or if the timeout has expired.
  Task<Result<>> wait_before_retry(const Error& error);
  [[nodiscard]] Result<> check_site_name(const std::string& site) const;
  // Fails if no configuration record is found.
  Task<Result<ClusterState>> fetch_state();
  // Waits until `site` has passed the barrier of `record` or of a later one.
  Task<Result<>> wait_for_standby(const std::string& site, const ClusterRecord& record,
                                  Duration max_duration);
  // Waits until the lag of `site` permits a role change. The timeout restarts whenever the lag is lower than
  // before.
  Task<Result<>> wait_for_backlog(const std::string& site, const std::string& primary_site);
  [[nodiscard]] Duration get_request_timeout() const;

  EventLoop& loop;
  const std::vector<SiteTopology> sites;
  const OperatorSettings settings;
  StatusCollector collector;
  RpcPool clients;

 private:
  TimePoint deadline_;
  Alarm alarm_;
};

}  // namespace redoguard
