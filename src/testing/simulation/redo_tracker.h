#pragma once

#include "cluster/operator/site_copy.h"
#include "testing/simulation/epoch_tracker.h"

namespace redoguard {

// Records in a History which sites flush each redo record, and which exports and seeds remove it from them.
class RedoTracker {
 public:
  RedoTracker(Scheduler& scheduler, Network& network, const EpochTracker& epoch_tracker, History& history);

  void record_export(const std::string& site, const ExportRequest& request);

 private:
  void record_append(const Network::Exchange& exchange);
  void record_status(const Network::Exchange& exchange);
  [[nodiscard]] bool is_record_void(const std::string& site, const RedoRecord& record) const;

  Scheduler& scheduler_;
  const EpochTracker& epoch_tracker_;
  History& history_;
  std::map<Host, std::vector<EpochCut>> member_cuts_;       // From the last view that each instance received.
  std::map<std::string, std::vector<EpochCut>> site_cuts_;  // From the last status that a command received.
};

}  // namespace redoguard
