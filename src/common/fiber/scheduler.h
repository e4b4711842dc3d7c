#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <list>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/base/busy_poller.h"
#include "common/base/time.h"
#include "common/fiber/coroutine.h"
#include "common/fiber/owned_descriptor.h"

namespace redoguard {

inline constexpr TimePoint kNoDeadline = TimePoint::max();

class FiberScheduler;
struct FiberMailbox;

// Thrown by every wait once the scheduler is stopping. It may leave a fiber's body.
struct FiberStopped {};

// A coroutine that a FiberScheduler runs. Only wake_fiber may be called from outside the fiber.
class Fiber : public std::enable_shared_from_this<Fiber> {
 public:
  Fiber(FiberScheduler& scheduler, std::function<void()> body);

  [[nodiscard]] static Fiber& get_current();
  [[nodiscard]] FiberScheduler& get_scheduler() const { return scheduler_; }
  // Ends the current or next wait_for_wake. Thread-safe, also after the scheduler has been destroyed.
  void wake_fiber();
  // May return early, so callers test their condition in a loop.
  void wait_for_wake(TimePoint deadline = kNoDeadline);
  // Returns after the scheduler has polled the sockets once.
  void yield_to_scheduler();
  // Lets the other fibers run if this one has used up its time slice, and returns whether it did.
  bool yield_after_time_slice();

 private:
  friend class FiberScheduler;
  friend class PolledSocket;

  FiberScheduler& scheduler_;
  std::shared_ptr<FiberMailbox> mailbox_;
  std::optional<Coroutine> coroutine_;  // Empty once the body has returned.
  bool is_ready_ = false;
  std::optional<std::list<Fiber*>::iterator> trim_position_;
};

// A non-blocking socket that wakes the fiber which created it. Readiness is edge-triggered: the owner clears
// `is_readable` when it has emptied the socket, and the scheduler sets it again.
class PolledSocket {
 public:
  // Throws std::system_error.
  explicit PolledSocket(OwnedDescriptor descriptor);
  PolledSocket(const PolledSocket&) = delete;
  PolledSocket& operator=(const PolledSocket&) = delete;
  ~PolledSocket();

  [[nodiscard]] int get_descriptor() const { return descriptor_.get_number(); }

  bool is_readable = true;
  bool is_closed_by_peer = false;

 private:
  friend class FiberScheduler;

  OwnedDescriptor descriptor_;
  Fiber& fiber_;
};

// An epoll loop that runs fibers on one thread. Wake-ups from other threads cost a system call only when the
// loop sleeps.
class FiberScheduler {
 public:
  FiberScheduler();
  ~FiberScheduler();

  // Thread-safe. `body` may throw only FiberStopped. It is dropped if its stack cannot be mapped.
  void post_fiber(std::function<void()> body);
  // Thread-safe.
  void request_stop();
  // Returns after request_stop, when every fiber has ended.
  void run_loop(BusyPoller poller = BusyPoller());
  // These must be called from a fiber of this scheduler.
  void wake_all_fibers();
  // Frees the unused stack pages of a few of the fibers that have run since their last turn.
  void trim_stacks();
  // How often yield_after_time_slice has yielded since the last call.
  [[nodiscard]] uint32_t take_expired_slice_count() { return std::exchange(expired_slice_count_, 0); }

 private:
  friend class Fiber;
  friend class PolledSocket;

  void make_ready(Fiber& fiber);
  // Returns the timeout for epoll_wait. Unless it is 0, other threads interrupt that call from now on.
  int prepare_to_sleep();
  void poll_sockets(BusyPoller& poller);
  void drain_mailbox();
  void run_ready_fibers();

  OwnedDescriptor epoll_;
  std::shared_ptr<FiberMailbox> mailbox_;
  absl::flat_hash_set<std::shared_ptr<Fiber>> fibers_;
  absl::btree_set<std::pair<TimePoint, Fiber*>> deadlines_;
  std::vector<std::shared_ptr<Fiber>> ready_fibers_;
  std::vector<std::shared_ptr<Fiber>> batch_;
  std::list<Fiber*> trim_queue_;
  TimePoint slice_end_{};
  uint32_t expired_slice_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace redoguard
