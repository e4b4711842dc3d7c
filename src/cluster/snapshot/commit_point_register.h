#pragma once

#include <map>
#include <mutex>

#include "common/protocol/engine.h"

namespace redoguard {

// The commit point that sessions see, and those who wait for a later one. Thread-safe; callbacks run without
// the lock.
class CommitPointRegister {
 public:
  using Callback = std::function<void(Result<CommitPoint>)>;

  [[nodiscard]] std::optional<CommitPoint> get_commit_point() const;
  // Calls the waiters that `point` satisfies.
  void set_commit_point(std::optional<CommitPoint> point);
  // Returns true if `callback` has to wait and `deadline` is now the earliest.
  bool add_waiter(Scn minimum_scn, TimePoint deadline, Callback callback);
  // Returns the earliest remaining deadline.
  std::optional<TimePoint> fail_expired_waiters(TimePoint now);
  [[nodiscard]] bool has_waiters() const;

 private:
  struct Waiter {
    TimePoint deadline;
    Callback callback;
  };

  mutable std::mutex mutex_;
  std::optional<CommitPoint> point_;
  std::multimap<Scn, Waiter> waiters_;
  TimePoint earliest_deadline_ = TimePoint::max();  // Of the waiters since the last fail_expired_waiters.
};

}  // namespace redoguard
