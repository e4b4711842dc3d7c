#pragma once

#include <mutex>

#include "cluster/log/callback_registry.h"
#include "cluster/log/reply_queue.h"
#include "cluster/log/scn_clock.h"
#include "cluster/log/settings.h"
#include "common/protocol/engine.h"
#include "common/protocol/site_view.h"
#include "common/runtime/runtime.h"

namespace redoguard {

// The times between which an instance's leases allow replies.
struct ReplyWindow {
  TimePoint start;
  TimePoint end;

  [[nodiscard]] bool contains(TimePoint time) const { return start <= time && time < end; }
};

// Holds back snapshot reads until what they reveal is protected and the instance's leases hold.
class ReadGate {
 public:
  ReadGate(EventLoop& loop, const LogSettings& settings);

  // Returns the clock at a time when the leases hold. On a primary that is at or above every commit that any
  // client has seen; on a standby it is 0. Thread-safe.
  void get_snapshot_floor(std::function<void(Result<Scn>)> callback);
  // What get_snapshot_floor would return if the leases hold. Thread-safe.
  [[nodiscard]] Scn peek_snapshot_floor() const;
  // Thread-safe.
  void confirm_read(const CommitPoint& snapshot, const ScnVector& dependencies,
                    std::function<void(Result<>)> callback);

  // Of the reads that wait for the loop.
  [[nodiscard]] CallbackRegistry<Result<>>& get_callbacks() { return callbacks_; }

  void update_configuration(const ClusterConfiguration& configuration) { configuration_ = configuration; }
  // nullptr unless the instance is a primary. The window must be closed.
  void set_clock(std::shared_ptr<const ScnClock> clock);
  // Reads whose dependencies `revealable` covers pass within `window`.
  void update_limits(const ScnVector& revealable, ReplyWindow window);

 private:
  struct PendingRead {
    std::optional<CommitPoint> snapshot;
    std::function<void(Result<>)> callback;
  };

  void queue_read(const ScnVector& dependencies, PendingRead read);
  void release_reads();
  [[nodiscard]] Scn get_clock_scn() const { return clock_ ? clock_->get_scn() : Scn{}; }
  [[nodiscard]] bool is_in_current_history(const CommitPoint& snapshot) const;

  EventLoop& loop_;
  const LogSettings& settings_;
  ClusterConfiguration configuration_;
  CallbackRegistry<Result<>> callbacks_;
  ReplyQueue<PendingRead> reads_;
  std::unique_ptr<Timer> retry_timer_;

  // The loop writes these under the mutex, so that most reads can pass on their own thread.
  mutable std::mutex mutex_;
  std::shared_ptr<const ScnClock> clock_;
  Epoch epoch_;
  ScnVector revealable_;
  ReplyWindow window_;
};

}  // namespace redoguard
