#include "cluster/storage/redo/early_shipping_gate.h"

namespace redoguard::storage {

uint64_t EarlyShippingGate::release_frames(StreamIndex stream, RedoOffset end) {
  if (is_drained() || !view_.record.configuration.requires_standby() ||
      end.value - store_.get_stream(stream).get_tail().offset.value > kMaxEarlyShippingSize)
    return 0;
  released_ends_[stream] = end;
  return view_.record.configuration.protection_term;
}

void EarlyShippingGate::start_drain(const DrainEarlyShipping& request,
                                    ResultCallback<EmptyResponse> callback) {
  tasks_.start_task(forward_result<EmptyResponse>(drain_frames(request), std::move(callback)));
}

// A role change has flushed all accepted frames, and the next history may have lower versions.
void EarlyShippingGate::handle_view_change() {
  if (view_.record.role == SiteRole::kPrimary) return;
  drained_version_ = 0;
  released_ends_ = {};
}

Task<Result<EmptyResponse>> EarlyShippingGate::drain_frames(DrainEarlyShipping request) {
  if (request.storage_start_id != view_.storage_start_id ||
      request.epoch != view_.record.configuration.epoch || view_.record.role != SiteRole::kPrimary) {
    co_return make_error(ErrorCode::kUnavailable, "storage has restarted or is not the primary of epoch={}",
                         request.epoch);
  }
  drained_version_ = std::max(drained_version_, request.version);
  const std::array ends = released_ends_;
  for (StreamIndex stream = 0; stream < view_.record.configuration.stream_count; ++stream) {
    RedoStream& redo = *store_.find_stream(stream).value();
    co_await redo.wait_until_durable(ends[stream]);
  }
  co_return EmptyResponse{};
}

}  // namespace redoguard::storage
