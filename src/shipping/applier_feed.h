#pragma once

#include "protocol/applier_messages.h"
#include "protocol/site_view.h"

namespace redoguard {

// Offers durable frames to the site's applier and keeps its last progress report.
class ApplierFeed {
 public:
  ApplierFeed(EventLoop& loop, const std::string& site, const Assignment& applier, Epoch epoch,
              std::function<void()> on_progress)
      : client_(loop, {site, applier.instance, Service::kApplier}),
        applier_token_(applier.token),
        epoch_(epoch) {
    client_.handle_notification<ApplyProgress>([this, on_progress](const ApplyProgress& progress) {
      if (progress.applier_token != applier_token_) return;
      progress_ = progress;
      on_progress();
    });
  }

  // Drops the offer if the applier does not keep up; it then reads the frames from storage.
  void offer_frames(ThreadIndex thread, Scn protected_scn, SharedBytes frames) {
    if (client_.get_queued_size() > kMaxQueuedSize) return;
    client_.send_notification(OfferFrames{applier_token_, epoch_, thread, protected_scn, std::move(frames)});
  }

  [[nodiscard]] FencingToken get_applier_token() const { return applier_token_; }
  [[nodiscard]] const ApplyProgress& get_progress() const { return progress_; }

 private:
  static constexpr size_t kMaxQueuedSize = 64 * kMebibyte;

  RpcClient client_;
  FencingToken applier_token_;
  Epoch epoch_;
  ApplyProgress progress_;
};

}  // namespace redoguard
