#pragma once

#include "cluster/operator/status_collector.h"

namespace redoguard {

struct OperatorSettings {
  bool is_dry_run = false;  // Check and describe, and change nothing.
  Duration timeout = 60s;   // Of a procedure; a copy starts it again whenever it makes progress.
  Duration status_timeout = kDefaultStatusTimeout;
  Duration max_status_timeout = kDefaultMaxStatusTimeout;  // See StatusRounds.
  Duration request_timeout = 20s;
  Duration poll_interval = 20ms;
  // A switchover first waits this long for a new primary to record its opening in the history.
  Duration opening_record_timeout{};
  // A change of the synchronous standby first waits this long for that site to adopt the current epoch.
  Duration epoch_adoption_timeout{};
  // Of a new database. It gets at least one stream for each instance of the largest site.
  StreamIndex stream_count = 0;
  uint32_t copy_batch_page_count = 128;      // A redo write of the source may wait for one whole request.
  uint32_t copy_batch_count = 32;            // Batches in flight.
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
  // Waits up to `opening_record_timeout`. Fails like fetch_state.
  Task<Result<>> wait_for_opening_record();
  // Waits up to `epoch_adoption_timeout`, because a role command can return before `site` has followed.
  Task<> wait_for_epoch_adoption(const std::string& site);
  [[nodiscard]] Duration get_status_timeout() const { return collector.get_adapted_timeout(); }
  [[nodiscard]] Duration get_request_timeout() const;

  EventLoop& loop;
  const std::vector<SiteTopology> sites;
  const OperatorSettings settings;
  StatusCollector collector;
  RpcPool clients;

 private:
  TimePoint deadline_;
  InterruptibleTimer timer_;
};

}  // namespace redoguard
