#pragma once

#include "cluster/storage/retention/retention_holds.h"

namespace redoguard::storage {

// Serves StoreHold and ReleaseHold, on the main loop.
class HoldService {
 public:
  // `control_queue` also runs the recycling.
  HoldService(RetentionHolds& holds, RpcServer& server, SerialQueue& control_queue,
              std::function<StorageStatus()> get_status);

 private:
  [[nodiscard]] Result<RetentionHold> resolve_hold(const StoreHold& request) const;
  Task<> store_hold(StoreHold request, Responder<StoreHold> responder);
  Task<> release_hold(ReleaseHold request, Responder<ReleaseHold> responder);
  template <typename Request>
  void schedule_task(Task<> task, Responder<Request> responder, bool is_queued);

  RetentionHolds& holds_;
  RpcServer& server_;
  SerialQueue& control_queue_;
  const std::function<StorageStatus()> get_status_;
  TaskScope tasks_;
};

}  // namespace redoguard::storage
