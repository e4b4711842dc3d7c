#include "cluster/storage/retention/hold_service.h"

#include "common/protocol/stream_positions.h"

namespace redoguard::storage {
namespace {

constexpr size_t kMaxQueuedTaskCount = 512;

}  // namespace

// Requests that need neither the disk nor the result of a recycling in progress bypass the queue, so a slow
// disk delays no renewal and no coordinator.
HoldService::HoldService(RetentionHolds& holds, RpcServer& server, SerialQueue& control_queue,
                         std::function<StorageStatus()> get_status)
    : holds_(holds), server_(server), control_queue_(control_queue), get_status_(std::move(get_status)) {
  server.handle_request<StoreHold>([this](StoreHold request, Responder<StoreHold> responder) {
    const bool is_queued = request.hold.backup || request.scope == HoldScope::kRetainedRedo;
    schedule_task(store_hold(std::move(request), responder), responder, is_queued);
  });
  server.handle_request<ReleaseHold>([this](ReleaseHold request, Responder<ReleaseHold> responder) {
    const bool is_queued = is_backup_hold_owner(request.owner);
    schedule_task(release_hold(std::move(request), responder), responder, is_queued);
  });
}

template <typename Request>
void HoldService::schedule_task(Task<> task, Responder<Request> responder, bool is_queued) {
  if (!is_queued) {
    tasks_.start_task(std::move(task));
  } else if (control_queue_.get_task_count() < kMaxQueuedTaskCount) {
    control_queue_.enqueue_task(std::move(task));
  } else {
    server_.send_response(responder, make_error(ErrorCode::kUnavailable, "control queue is full"));
  }
}

Result<RetentionHold> HoldService::resolve_hold(const StoreHold& request) const {
  const StorageStatus status = get_status_();
  const DatabaseId database_id = status.view.record.configuration.database_id;
  if (request.database_id.value_or(database_id) != database_id) {
    return make_error(ErrorCode::kConflict,
                      "the hold is for another database: database_id={} site_database_id={}",
                      *request.database_id, database_id);
  }
  RetentionHold hold = request.hold;
  switch (request.scope) {
    case HoldScope::kExplicit:
      return hold;
    case HoldScope::kRetainedRedo:
      hold.offsets.clear();
      for (const StreamExtent& extent : status.streams) hold.offsets.push_back(extent.start.offset);
      hold.scn = status.deletion_scn;
      return hold;
    case HoldScope::kCheckpoint:
    case HoldScope::kCheckpointValues:
      hold.offsets.clear();
      if (request.scope == HoldScope::kCheckpoint) hold.offsets = list_offsets(status.checkpoint.starts);
      // A seed inherits a deletion SCN that may be above its checkpoint.
      hold.scn = std::max(status.checkpoint.scn, status.deletion_scn);
      return hold;
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown scope={}", static_cast<int>(request.scope));
}

Task<> HoldService::store_hold(StoreHold request, Responder<StoreHold> responder) {
  const Result<RetentionHold> hold = resolve_hold(request);
  Result<> outcome;
  if (!hold) {
    outcome = tl::unexpected(hold.error());
  } else if (hold->backup) {
    outcome = co_await holds_.store_backup_hold(*hold);
  } else {
    outcome = holds_.store_hold(*hold, responder.peer);
  }
  server_.send_response(responder, outcome.map(get_status_));
}

Task<> HoldService::release_hold(ReleaseHold request, Responder<ReleaseHold> responder) {
  Result<> outcome;
  if (is_backup_hold_owner(request.owner)) {
    outcome = co_await holds_.release_backup_hold(request.owner);
  } else {
    outcome = holds_.release_hold(request);
  }
  server_.send_response(responder, outcome.map([] { return EmptyResponse{}; }));
}

}  // namespace redoguard::storage
