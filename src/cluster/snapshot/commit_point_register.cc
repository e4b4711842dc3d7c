#include "cluster/snapshot/commit_point_register.h"

namespace redoguard {

std::optional<CommitPoint> CommitPointRegister::get_commit_point() const {
  const std::lock_guard lock(mutex_);
  return point_;
}

void CommitPointRegister::set_commit_point(std::optional<CommitPoint> point) {
  std::vector<Callback> callbacks;
  {
    const std::lock_guard lock(mutex_);
    point_ = point;
    while (point && !waiters_.empty() && waiters_.begin()->first <= point->scn) {
      callbacks.push_back(std::move(waiters_.begin()->second.callback));
      waiters_.erase(waiters_.begin());
    }
  }
  for (const Callback& callback : callbacks) callback(*point);
}

bool CommitPointRegister::add_waiter(Scn minimum_scn, TimePoint deadline, Callback callback) {
  std::unique_lock lock(mutex_);
  if (const std::optional<CommitPoint> point = point_; point && point->scn >= minimum_scn) {
    lock.unlock();
    callback(*point);
    return false;
  }
  waiters_.emplace(minimum_scn, Waiter{deadline, std::move(callback)});
  if (deadline >= earliest_deadline_) return false;
  earliest_deadline_ = deadline;
  return true;
}

std::optional<TimePoint> CommitPointRegister::fail_expired_waiters(TimePoint now) {
  std::vector<std::pair<Scn, Callback>> expired;
  std::unique_lock lock(mutex_);
  earliest_deadline_ = TimePoint::max();
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if (waiter->second.deadline <= now) {
      expired.emplace_back(waiter->first, std::move(waiter->second.callback));
      waiter = waiters_.erase(waiter);
    } else {
      earliest_deadline_ = std::min(earliest_deadline_, waiter++->second.deadline);
    }
  }
  const auto next_deadline = waiters_.empty() ? std::nullopt : std::optional(earliest_deadline_);
  const std::string published_scn = point_ ? std::to_string(point_->scn.value) : "none";
  lock.unlock();
  for (const auto& [minimum_scn, callback] : expired) {
    callback(make_error(ErrorCode::kTimeout,
                        "no commit point reached minimum_scn={} in time: published_scn={}", minimum_scn,
                        published_scn));
  }
  return next_deadline;
}

bool CommitPointRegister::has_waiters() const {
  const std::lock_guard lock(mutex_);
  return !waiters_.empty();
}

}  // namespace redoguard
