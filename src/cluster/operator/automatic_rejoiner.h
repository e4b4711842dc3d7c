#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "cluster/operator/operator_client.h"

namespace redoguard {

// In a storage process: runs the rejoin procedure when the site returns as the old primary of a lossless
// failover. After a forced promotion of the site, exports what the cut has voided in the site's own redo. It
// has its own loop, which an export blocks.
class AutomaticRejoiner {
 public:
  // Answers GetRejoinStatus and GetVoidExportStatus on `server`, which may belong to another loop.
  AutomaticRejoiner(Runtime& runtime, std::vector<SiteTopology> sites, std::string site,
                    ConfigurationStoreFactory create_store, TransactionExporter export_transactions,
                    RpcServer& server);

  // Takes effect with the next rejoin attempt. Callable from any thread.
  void set_sites(std::vector<SiteTopology> sites);

 private:
  Task<> run_monitor_loop();
  Task<Result<std::string>> rejoin_site(OperatorSettings settings);
  [[nodiscard]] Result<> export_void_transactions(const ClusterRecord& record, const SiteStatus& status);
  void report_failure(const std::string& failure);

  EventLoop& loop_;
  std::vector<SiteTopology> sites_;
  const std::string site_;
  ConfigurationStoreFactory create_store_;
  TransactionExporter export_transactions_;
  std::set<uint64_t> exported_epoch_ids_;        // Of the site's forced promotions.
  std::atomic<uint64_t> complete_epoch_id_ = 0;  // See VoidExportStatus.
  std::mutex failure_mutex_;
  std::string failure_;
  RpcPool clients_;
  InterruptibleTimer timer_;
  TaskScope tasks_;
};

}  // namespace redoguard
