#pragma once

#include "cluster/control/grant_router.h"

namespace redoguard {

// Keeps one instance's write grant from the storage of the synchronous standby.
class GrantHolder {
 public:
  // What the instance may ask for at present.
  struct Source {
    std::string site;
    uint64_t grantor_start_id = 0;
    uint64_t protection_term = 0;
    TimePoint max_deadline;
    bool allows_relays = false;
  };

  struct Callbacks {
    std::function<std::optional<Source>()> find_source;
    std::function<bool()> is_lease_needed;
    std::function<void()> on_change;  // Runs when the deadline has changed.
    std::function<void()> on_gap;     // Runs when a series of grants has ended.
  };

  GrantHolder(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
              RpcServer& server, Callbacks callbacks);

  // Must be called after the result of is_lease_needed has changed.
  void update_role() { timer_->start_after(Duration::zero()); }
  // A grant counts only in its own term. In another it has just ended: commits fail at once if the deadline
  // is long past, and wait otherwise.
  [[nodiscard]] TimePoint get_deadline(uint64_t protection_term) const {
    if (protection_term == granted_term_) return deadline_;
    return std::min(deadline_, loop_.get_time() - kWriteGrantDuration);
  }
  // When the last granted request of `protection_term` was sent.
  [[nodiscard]] std::optional<TimePoint> get_grant_time(uint64_t protection_term) const {
    return protection_term == granted_term_ ? std::optional(grant_time_) : std::nullopt;
  }
  // For how long grants have arrived without a gap.
  [[nodiscard]] Duration get_series_duration() const {
    return series_start_time_ ? loop_.get_time() - *series_start_time_ : Duration::zero();
  }

 private:
  void process_tick();
  void request_grant(const Source& source);
  void accept_grant(uint64_t protection_term, TimePoint send_time, TimePoint deadline);
  void release_grant();

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  Callbacks callbacks_;
  uint64_t holder_id_;
  uint64_t request_number_ = 0;
  uint64_t released_number_ = 0;  // The grants up to this request are ignored.
  uint64_t granted_number_ = 0;   // Of the newest grant. The routes can reorder responses.
  uint64_t granted_term_ = 0;
  TimePoint grant_time_;
  TimePoint deadline_;
  std::optional<TimePoint> series_start_time_;
  TimePoint response_time_;
  std::string grantor_site_;
  Duration round_trip_{};  // Of the last request that storage has answered.
  GrantRouter router_;
  RpcClient log_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> gap_timer_;
};

}  // namespace redoguard
