#include "cluster/log/read_gate.h"

#include "common/base/mutation.h"

namespace redoguard {

ReadGate::ReadGate(EventLoop& loop, const LogSettings& settings)
    : loop_(loop), settings_(settings), retry_timer_(loop.create_timer([this] {
        reads_.release_expired(loop_.get_time(), [](PendingRead& read) {
          read.callback(
              make_error(ErrorCode::kUnavailable,
                         "the data read is not protected by the synchronous standby, or this instance "
                         "has no valid lease"));
        });
        release_reads();
      })) {}

void ReadGate::get_snapshot_floor(std::function<void(Result<Scn>)> callback) {
  std::unique_lock lock(mutex_);
  // The window closes before a new incarnation replaces the clock, so the two are read under one lock.
  const bool is_valid = window_.contains(loop_.get_time());
  const Scn scn = get_clock_scn();
  lock.unlock();
  if (is_valid) return callback(scn);
  queue_read({}, {std::nullopt, [this, callback = std::move(callback)](const Result<>& result) {
                    callback(result.map([this] { return get_clock_scn(); }));
                  }});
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
}

void ReadGate::release_reads() {
  if (reads_.is_empty()) return;
  if (window_.contains(loop_.get_time())) {
    reads_.release_covered(revealable_, [this](PendingRead& read) {
      if (!read.snapshot || is_in_current_history(*read.snapshot)) return read.callback({});
      read.callback(make_error(ErrorCode::kUnavailable,
                               "a role change discarded the snapshot: scn={} epoch={}", read.snapshot->scn,
                               read.snapshot->epoch));
    });
  }
  if (!retry_timer_->is_scheduled()) retry_timer_->start_after(settings_.tick_interval);
}

bool ReadGate::is_in_current_history(const CommitPoint& snapshot) const {
  return std::ranges::all_of(configuration_.cuts, [&](const EpochCut& cut) {
    return cut.epoch < snapshot.epoch || snapshot.scn <= cut.kept.get_minimum(configuration_.stream_count);
  });
}

}  // namespace redoguard
