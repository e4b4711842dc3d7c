#pragma once

#include "cluster/operator/status_collector.h"
#include "query/sql/functions/execution_context.h"

namespace redoguard {

struct MonitorSample {
  ClusterStatus cluster;
  std::optional<WriterStatus> writer;  // Empty while this instance does not have the role.
  std::optional<ApplierStatus> applier;
};

// Collects the status of the cluster and of this instance's components on demand, on its own loop.
class InstanceMonitor {
 public:
  using Callback = std::function<void(const MonitorSample&)>;

  InstanceMonitor(Runtime& runtime, const InstanceIdentity& identity,
                  const ConfigurationStoreFactory& create_store);

  // Thread-safe. `callback` runs on the monitor's loop, with a sample that was started after this call.
  // Concurrent callers share one sample.
  void collect_sample(Callback callback);

 private:
  void start_collection();
  void finish_request();

  EventLoop& loop_;
  StatusCollector collector_;
  RpcClient writer_client_;
  RpcClient applier_client_;
  std::vector<Callback> waiting_callbacks_;
  std::vector<Callback> running_callbacks_;
  MonitorSample sample_;
  int pending_request_count_ = 0;
};

// The rows of the view redoguard_replication.
[[nodiscard]] std::vector<sql::ReplicationRow> make_replication_rows(const ClusterStatus& status);

}  // namespace redoguard
