#pragma once

#include <deque>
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
  // `on_probe_needed` runs on `loop` after needs_probe has become true.
  ReadGate(EventLoop& loop, const LogSettings& settings, std::function<void()> on_probe_needed);

  // Returns the clock at a time when the leases hold; on a standby that is 0. A primary also waits for a
  // probe of all members, so the result is at or above every commit that any client has seen, and every
  // commit whose origin died before the call. Thread-safe.
  void get_snapshot_floor(std::function<void(Result<Scn>)> callback);
  // Whether any published commit point may be read. Thread-safe.
  [[nodiscard]] bool is_open_standby() const;
  // Whether the leases hold now. Otherwise the instance may have been evicted without knowing it.
  // Thread-safe.
  [[nodiscard]] bool has_leases() const;
  // A lower bound of what get_snapshot_floor would return. Thread-safe.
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

  [[nodiscard]] bool needs_probe() const {
    return !floor_requests_.empty() && floor_requests_.back().probe_number == kNoProbe;
  }
  // The requests without a probe wait for `probe_number`, which has not been sent yet.
  void assign_probe(uint64_t probe_number);
  void set_answered_probe_number(uint64_t probe_number);

 private:
  static constexpr uint64_t kNoProbe = UINT64_MAX;

  struct PendingRead {
    CommitPoint snapshot;
    std::function<void(Result<>)> callback;
  };
  struct FloorRequest {
    TimePoint arrival_time;
    std::function<void(Result<>)> callback;
    uint64_t probe_number = kNoProbe;
  };

  void queue_read(const ScnVector& dependencies, PendingRead read);
  void release_reads();
  void release_floor_requests();
  void expire_requests();
  void schedule_retry();
  [[nodiscard]] Scn get_clock_scn() const { return clock_ ? clock_->get_scn() : Scn{}; }
  [[nodiscard]] bool is_in_current_history(const CommitPoint& snapshot) const;

  EventLoop& loop_;
  const LogSettings& settings_;
  std::function<void()> on_probe_needed_;
  ClusterConfiguration configuration_;
  CallbackRegistry<Result<>> callbacks_;
  ReplyQueue<PendingRead> reads_;
  std::deque<FloorRequest> floor_requests_;
  uint64_t answered_probe_number_ = 0;
  std::unique_ptr<Timer> retry_timer_;

  // The loop writes these under the mutex, so that most reads can pass on their own thread.
  mutable std::mutex mutex_;
  std::shared_ptr<const ScnClock> clock_;
  Epoch epoch_;
  ScnVector revealable_;
  ReplyWindow window_;
};

}  // namespace redoguard
