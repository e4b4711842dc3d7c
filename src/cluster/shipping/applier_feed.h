#pragma once

#include "common/protocol/applier_messages.h"
#include "common/protocol/site_view.h"

namespace redoguard {

// Offers durable frames to the site's applier and keeps its last progress report. While the applier allows
// it, offers are sent in groups, because each transmission wakes the applier.
class ApplierFeed {
 public:
  ApplierFeed(EventLoop& loop, const std::string& site, const Assignment& applier, Epoch epoch,
              std::function<void()> on_progress)
      : client_(loop, {site, applier.instance, Service::kApplier}),
        applier_token_(applier.token),
        epoch_(epoch),
        delay_timer_(loop.create_timer([this] { send_offers(); })) {
    client_.handle_notification<ApplyProgress>([this, on_progress](const ApplyProgress& progress) {
      if (progress.applier_token != applier_token_) return;
      progress_ = progress;
      if (!progress.may_delay_offers) send_offers();
      on_progress();
    });
  }

  void handle_open_parts(std::function<void(const OpenParts&)> handler) {
    client_.handle_notification<OpenParts>(std::move(handler));
  }

  // `frames` are valid and in FrameLayout::kStored.
  void offer_frames(StreamIndex stream, Scn protected_scn, const SharedBytes& frames) {
    offer_frames_without_values(stream, protected_scn, remove_frame_values(frames));
  }

  // Drops the offer if the applier does not keep up; it then reads the frames from storage.
  void offer_frames_without_values(StreamIndex stream, Scn protected_scn, SharedBytes frames) {
    if (client_.get_queued_size() > kMaxQueuedSize) return;
    delayed_size_ += frames.size();
    delayed_offers_.push_back({applier_token_, epoch_, stream, protected_scn, std::move(frames)});
    if (!progress_.may_delay_offers || delayed_size_ >= kMaxDelayedSize) return send_offers();
    if (!delay_timer_->is_scheduled()) delay_timer_->start_after(kMaxDelay);
  }

  // See OfferLeasedTime.
  void offer_leased_time(StreamIndex stream, Scn scn, WallTime time) {
    if (time == WallTime{} || std::chrono::abs(time - leased_times_[stream]) < kLeasedTimeInterval ||
        client_.get_queued_size() > kMaxQueuedSize) {
      return;
    }
    leased_times_[stream] = time;
    client_.send_notification(OfferLeasedTime{applier_token_, epoch_, stream, scn, time});
  }

  [[nodiscard]] FencingToken get_applier_token() const { return applier_token_; }
  [[nodiscard]] const ApplyProgress& get_progress() const { return progress_; }

 private:
  static constexpr size_t kMaxQueuedSize = 64 * kMebibyte;
  static constexpr size_t kMaxDelayedSize = 512 * kKibibyte;
  static constexpr Duration kMaxDelay = 5ms;
  static constexpr Duration kLeasedTimeInterval = 18ms;  // Just below the interval of the shippers' reports.

  void send_offers() {
    for (const OfferFrames& offer : delayed_offers_) client_.send_notification(offer);
    delayed_offers_.clear();
    delayed_size_ = 0;
  }

  RpcClient client_;
  FencingToken applier_token_;
  Epoch epoch_;
  ApplyProgress progress_;
  std::array<WallTime, kMaxStreamCount> leased_times_{};
  std::vector<OfferFrames> delayed_offers_;
  size_t delayed_size_ = 0;
  std::unique_ptr<Timer> delay_timer_;
};

}  // namespace redoguard
