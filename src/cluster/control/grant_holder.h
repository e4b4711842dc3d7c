#pragma once

#include "cluster/control/agent_settings.h"
#include "common/protocol/grant_messages.h"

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
  };

  struct Callbacks {
    std::function<std::optional<Source>()> find_source;
    std::function<bool()> is_lease_needed;
    std::function<void()> on_change;  // Runs when the deadline has changed.
    std::function<void()> on_gap;     // Runs when a series of grants has ended.
  };

  GrantHolder(EventLoop& loop, const InstanceIdentity& identity, const AgentSettings& settings,
              Callbacks callbacks);

  // Must be called after the result of is_lease_needed has changed.
  void update_role() { timer_->start_after(Duration::zero()); }
  // A grant counts only in its own term.
  [[nodiscard]] TimePoint get_deadline(uint64_t protection_term) const {
    return protection_term == granted_term_ ? deadline_ : TimePoint{};
  }
  // For how long grants have arrived without a gap.
  [[nodiscard]] Duration get_series_duration() const {
    return series_start_time_ ? loop_.get_time() - *series_start_time_ : Duration::zero();
  }

 private:
  void process_tick();
  void request_grant(const Source& source);
  void release_grant();

  EventLoop& loop_;
  const InstanceIdentity& identity_;
  const AgentSettings& settings_;
  Callbacks callbacks_;
  uint64_t holder_id_;
  uint64_t request_number_ = 0;
  uint64_t released_number_ = 0;  // The grants up to this request are ignored.
  uint64_t granted_term_ = 0;
  TimePoint deadline_;
  std::optional<TimePoint> series_start_time_;
  TimePoint response_time_;
  std::string grantor_site_;
  std::optional<RpcClient> grantor_;
  RpcClient log_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> gap_timer_;
};

}  // namespace redoguard
