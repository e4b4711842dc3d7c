#pragma once

#include "cluster/storage/site_store.h"

namespace redoguard::storage {

// Decides which accepted frames of a primary its synchronous standby may get before they are durable. Storage
// sees every acceptance, so a drain needs no answer from the instances.
class EarlyShippingGate {
 public:
  EarlyShippingGate(const SiteView& view, SiteStore& store) : view_(view), store_(store) {}

  // Call it when `stream` has accepted the frames up to `end`. Returns FramesAccepted::early_shipping_term.
  [[nodiscard]] uint64_t release_frames(StreamIndex stream, RedoOffset end);
  void start_drain(const DrainEarlyShipping& request, ResultCallback<EmptyResponse> callback);
  void handle_view_change();

  [[nodiscard]] bool is_drained() const { return view_.record.configuration.version <= drained_version_; }

 private:
  Task<Result<EmptyResponse>> drain_frames(DrainEarlyShipping request);

  const SiteView& view_;
  SiteStore& store_;
  uint64_t drained_version_ = 0;
  std::array<RedoOffset, kMaxStreamCount> released_ends_{};
  TaskScope tasks_;
};

}  // namespace redoguard::storage
