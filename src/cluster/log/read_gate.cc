#include "cluster/log/read_gate.h"

#include "common/base/mutation.h"

namespace redoguard {

ReadGate::ReadGate(EventLoop& loop, const LogSettings& settings, std::function<void()> on_probe_needed)
    : loop_(loop),
      settings_(settings),
      on_probe_needed_(std::move(on_probe_needed)),
      retry_timer_(loop.create_timer([this] {
        expire_requests();
        release_reads();
        release_floor_requests();
      })) {}

bool ReadGate::is_open_standby() const {
  // The window closes before a new incarnation replaces the clock, so the two are read under one lock.
  const std::lock_guard lock(mutex_);
  return !clock_ && window_.contains(loop_.get_time());
}

bool ReadGate::has_leases() const {
  const std::lock_guard lock(mutex_);
  return window_.contains(loop_.get_time());
}

void ReadGate::get_snapshot_floor(std::function<void(Result<Scn>)> callback) {
  if (is_open_standby()) return callback(Scn{});
  auto registered_callback =
      callbacks_.register_callback([this, callback = std::move(callback)](const Result<>& result) {
        callback(result.map([this] { return get_clock_scn(); }));
      });
  if (!registered_callback) return;
  loop_.post_task([this, callback = std::move(registered_callback)]() mutable {
    floor_requests_.push_back({loop_.get_time(), std::move(callback)});
    release_floor_requests();
    if (clock_) on_probe_needed_();
  });
}

void ReadGate::assign_probe(uint64_t probe_number) {
  for (auto request = floor_requests_.rbegin();
       request != floor_requests_.rend() && request->probe_number == kNoProbe; ++request) {
    request->probe_number = probe_number;
  }
}

void ReadGate::set_answered_probe_number(uint64_t probe_number) {
  answered_probe_number_ = probe_number;
  release_floor_requests();
}

void ReadGate::release_floor_requests() {
  if (floor_requests_.empty()) return;
  schedule_retry();
  if (!window_.contains(loop_.get_time())) return;
  while (!floor_requests_.empty() &&
         (!clock_ || floor_requests_.front().probe_number <= answered_probe_number_)) {
    floor_requests_.front().callback({});
    floor_requests_.pop_front();
  }
}

void ReadGate::expire_requests() {
  constexpr const char* kOutageReason =
      "the data read is not protected by the synchronous standby, or this instance has no valid lease";
  const TimePoint now = loop_.get_time();
  reads_.release_expired(now, [&](PendingRead& read) {
    read.callback(make_error(ErrorCode::kUnavailable, "{}", kOutageReason));
  });
  // A member that works on a large record may stay silent for longer than outage_timeout.
  const bool is_open = window_.contains(now);
  const Duration timeout = is_open ? settings_.commit_timeout : settings_.outage_timeout;
  const char* reason = is_open ? "another instance of the primary does not answer" : kOutageReason;
  while (!floor_requests_.empty() && floor_requests_.front().arrival_time + timeout <= now) {
    floor_requests_.front().callback(make_error(ErrorCode::kUnavailable, "{}", reason));
    floor_requests_.pop_front();
  }
}

void ReadGate::schedule_retry() {
  if (!retry_timer_->is_scheduled()) retry_timer_->start_after(settings_.tick_interval);
}

Scn ReadGate::peek_snapshot_floor() const {
  const std::lock_guard lock(mutex_);
  return get_clock_scn();
}

void ReadGate::confirm_read(const CommitPoint& snapshot, const ScnVector& dependencies,
                            std::function<void(Result<>)> callback) {
  std::unique_lock lock(mutex_);
  const bool may_pass =
      snapshot.epoch == epoch_ && window_.contains(loop_.get_time()) &&
      (dependencies.is_covered_by(revealable_) || is_mutation_enabled(Mutation::kRevealWithoutProtection));
  lock.unlock();
  if (may_pass) return callback({});
  queue_read(dependencies, {snapshot, std::move(callback)});
}

void ReadGate::queue_read(const ScnVector& dependencies, PendingRead read) {
  read.callback = callbacks_.register_callback(std::move(read.callback));
  if (!read.callback) return;
  loop_.post_task([this, dependencies, read = std::move(read)]() mutable {
    reads_.add_reply(dependencies, loop_.get_time() + settings_.outage_timeout, std::move(read));
    if (dependencies.is_covered_by(revealable_) || !retry_timer_->is_scheduled()) release_reads();
  });
}

void ReadGate::set_clock(std::shared_ptr<const ScnClock> clock) {
  // Each incarnation numbers its probes from 1.
  answered_probe_number_ = 0;
  for (FloorRequest& request : floor_requests_) request.probe_number = kNoProbe;
  const std::lock_guard lock(mutex_);
  clock_ = std::move(clock);
}

void ReadGate::update_limits(const ScnVector& revealable, ReplyWindow window) {
  if (revealable == revealable_ && window.start == window_.start && window.end == window_.end &&
      epoch_ == configuration_.epoch) {
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    epoch_ = configuration_.epoch;
    revealable_ = revealable;
    window_ = window;
  }
  release_reads();
  release_floor_requests();
}

void ReadGate::release_reads() {
  if (reads_.is_empty()) return;
  if (window_.contains(loop_.get_time())) {
    reads_.release_covered(revealable_, [this](PendingRead& read) {
      if (is_in_current_history(read.snapshot)) return read.callback({});
      read.callback(make_error(ErrorCode::kUnavailable,
                               "a role change discarded the snapshot: scn={} epoch={}", read.snapshot.scn,
                               read.snapshot.epoch));
    });
  }
  schedule_retry();
}

bool ReadGate::is_in_current_history(const CommitPoint& snapshot) const {
  return std::ranges::all_of(configuration_.cuts, [&](const EpochCut& cut) {
    return cut.epoch < snapshot.epoch || snapshot.scn <= cut.kept.get_minimum(configuration_.stream_count);
  });
}

}  // namespace redoguard
