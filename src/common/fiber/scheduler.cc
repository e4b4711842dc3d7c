#include "common/fiber/scheduler.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <system_error>

#include "common/base/check.h"
#include "common/fiber/cache_prefetch.h"

namespace redoguard {
namespace {

constexpr Duration kTimeSlice = 500us;
constexpr size_t kTrimBatchSize = 8;

thread_local Fiber* current_fiber = nullptr;

}  // namespace

// The part of a scheduler that other threads use. Fibers keep it alive.
struct FiberMailbox {
  // Runs `change` under the lock, and interrupts epoll_wait if the loop is in it.
  template <typename Change>
  void apply_change(Change change) {
    std::unique_lock lock(mutex);
    if (is_closed) return;
    change();
    has_changes.store(true, std::memory_order_relaxed);
    if (!std::exchange(is_loop_sleeping, false)) return;
    lock.unlock();
    eventfd_write(event.get_number(), 1);
  }

  // Edge-triggered and never read: every write is an edge.
  const OwnedDescriptor event{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::mutex mutex;
  std::vector<std::shared_ptr<Fiber>> woken_fibers;
  std::vector<std::function<void()>> new_bodies;
  std::atomic<bool> has_changes = false;  // Written under the lock; a polling loop reads it without.
  bool is_stop_requested = false;
  bool is_loop_sleeping = false;
  bool is_closed = false;
};

Fiber::Fiber(FiberScheduler& scheduler, std::function<void()> body)
    : scheduler_(scheduler), mailbox_(scheduler.mailbox_) {
  coroutine_.emplace([body = std::move(body)] {
    try {
      body();
    } catch (const FiberStopped&) {
      return;
    }
  });
}

Fiber& Fiber::get_current() { return *current_fiber; }

void Fiber::wake_fiber() {
  mailbox_->apply_change([this] { mailbox_->woken_fibers.push_back(shared_from_this()); });
}

void Fiber::wait_for_wake(TimePoint deadline) {
  if (!scheduler_.is_stopping_) {
    if (deadline != kNoDeadline) scheduler_.deadlines_.emplace(deadline, this);
    Coroutine::suspend_current();
    if (deadline != kNoDeadline) scheduler_.deadlines_.erase({deadline, this});
  }
  if (scheduler_.is_stopping_) throw FiberStopped{};
}

void Fiber::yield_to_scheduler() {
  scheduler_.make_ready(*this);
  wait_for_wake();
}

bool Fiber::yield_after_time_slice() {
  if (TimePoint::clock::now() < scheduler_.slice_end_) return false;
  ++scheduler_.expired_slice_count_;
  yield_to_scheduler();
  return true;
}

PolledSocket::PolledSocket(OwnedDescriptor descriptor)
    : descriptor_(std::move(descriptor)), fiber_(Fiber::get_current()) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = this}};
  if (epoll_ctl(fiber_.scheduler_.epoll_.get_number(), EPOLL_CTL_ADD, get_descriptor(), &event) != 0) {
    throw std::system_error(errno, std::system_category(), "epoll_ctl");
  }
}

// Closing alone would leave the registration in place while a forked child shares the descriptor.
PolledSocket::~PolledSocket() {
  epoll_ctl(fiber_.scheduler_.epoll_.get_number(), EPOLL_CTL_DEL, get_descriptor(), nullptr);
}

FiberScheduler::FiberScheduler()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), mailbox_(std::make_shared<FiberMailbox>()) {
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.ptr = nullptr}};
  REDOGUARD_CHECK(epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, mailbox_->event.get_number(), &event) == 0,
                  "errno={}", errno);
}

FiberScheduler::~FiberScheduler() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->is_closed = true;
  mailbox_->woken_fibers.clear();
  mailbox_->new_bodies.clear();
}

void FiberScheduler::post_fiber(std::function<void()> body) {
  mailbox_->apply_change([&] { mailbox_->new_bodies.push_back(std::move(body)); });
}

void FiberScheduler::request_stop() {
  mailbox_->apply_change([this] { mailbox_->is_stop_requested = true; });
}

void FiberScheduler::run_loop(BusyPoller poller) {
  while (!is_stopping_ || !fibers_.empty()) {
    poll_sockets(poller);
    drain_mailbox();
    const TimePoint now = TimePoint::clock::now();
    for (const auto& [deadline, fiber] : deadlines_) {
      if (deadline > now) break;
      make_ready(*fiber);
    }
    if (is_stopping_) wake_all_fibers();
    run_ready_fibers();
  }
}

void FiberScheduler::wake_all_fibers() {
  for (const std::shared_ptr<Fiber>& fiber : fibers_) make_ready(*fiber);
}

void FiberScheduler::trim_stacks() {
  for (size_t count = 0; count < kTrimBatchSize && !trim_queue_.empty(); ++count) {
    Fiber& fiber = *trim_queue_.front();
    trim_queue_.pop_front();
    fiber.trim_position_.reset();
    if (&fiber != current_fiber && fiber.coroutine_) fiber.coroutine_->trim_stack();
  }
}

void FiberScheduler::make_ready(Fiber& fiber) {
  if (!std::exchange(fiber.is_ready_, true)) ready_fibers_.push_back(fiber.shared_from_this());
}

int FiberScheduler::prepare_to_sleep() {
  if (!ready_fibers_.empty()) return 0;
  {
    const std::lock_guard lock(mailbox_->mutex);
    mailbox_->is_loop_sleeping = !mailbox_->has_changes && !mailbox_->is_stop_requested;
    if (!mailbox_->is_loop_sleeping) return 0;
  }
  if (deadlines_.empty()) return -1;
  const Duration remaining = deadlines_.begin()->first - TimePoint::clock::now();
  return static_cast<int>(
      std::chrono::ceil<std::chrono::milliseconds>(std::clamp<Duration>(remaining, 0s, 1h)).count());
}

void FiberScheduler::poll_sockets(BusyPoller& poller) {
  std::array<epoll_event, 256> events;
  int event_count = 0;
  const auto wait_for_sockets = [&](int timeout_ms) {
    event_count = epoll_wait(epoll_.get_number(), events.data(), events.size(), timeout_ms);
  };
  // While the loop polls it is not marked as sleeping, so a wake-up costs the other thread no system call.
  poller.wait_for_event(
      [&] {
        wait_for_sockets(0);
        return event_count != 0 || !ready_fibers_.empty() ||
               mailbox_->has_changes.load(std::memory_order_relaxed) ||
               (!deadlines_.empty() && deadlines_.begin()->first <= TimePoint::clock::now());
      },
      [&] { wait_for_sockets(prepare_to_sleep()); });
  REDOGUARD_CHECK(event_count >= 0 || errno == EINTR, "errno={}", errno);
  for (int index = 0; index < event_count; ++index) __builtin_prefetch(events[index].data.ptr);
  for (int index = 0; index < event_count; ++index) {
    if (const auto* socket = static_cast<PolledSocket*>(events[index].data.ptr))
      prefetch_shared_object(&socket->fiber_);
  }
  for (int index = 0; index < event_count; ++index) {
    auto* socket = static_cast<PolledSocket*>(events[index].data.ptr);
    if (socket == nullptr) continue;
    const uint32_t flags = events[index].events;
    socket->is_closed_by_peer |= (flags & (EPOLLERR | EPOLLHUP | EPOLLRDHUP)) != 0;
    socket->is_readable |= socket->is_closed_by_peer || (flags & EPOLLIN) != 0;
    make_ready(socket->fiber_);
  }
}

void FiberScheduler::drain_mailbox() {
  std::vector<std::function<void()>> new_bodies;
  {
    const std::lock_guard lock(mailbox_->mutex);
    mailbox_->is_loop_sleeping = false;
    mailbox_->has_changes.store(false, std::memory_order_relaxed);
    is_stopping_ = mailbox_->is_stop_requested;
    batch_.swap(mailbox_->woken_fibers);
    new_bodies.swap(mailbox_->new_bodies);
  }
  for (const std::shared_ptr<Fiber>& fiber : batch_) prefetch_shared_object(fiber.get());
  for (const std::shared_ptr<Fiber>& fiber : batch_) make_ready(*fiber);
  batch_.clear();
  for (std::function<void()>& body : new_bodies) {
    try {
      make_ready(**fibers_.insert(std::make_shared<Fiber>(*this, std::move(body))).first);
    } catch (const std::system_error& error) {
      spdlog::error("cannot start a fiber: {}", error.what());
    }
  }
}

void FiberScheduler::run_ready_fibers() {
  batch_.swap(ready_fibers_);
  const auto prefetch_stack = [this](size_t index) {
    if (index < batch_.size() && batch_[index]->coroutine_) batch_[index]->coroutine_->prefetch_stack();
  };
  prefetch_stack(0);
  for (size_t index = 0; index < batch_.size(); ++index) {
    const std::shared_ptr<Fiber>& fiber = batch_[index];
    prefetch_stack(index + 1);
    if (!fiber->coroutine_) continue;
    fiber->is_ready_ = false;
    current_fiber = fiber.get();
    slice_end_ = TimePoint::clock::now() + kTimeSlice;
    fiber->coroutine_->resume_body();
    if (fiber->coroutine_->is_finished()) {
      fiber->coroutine_.reset();
      if (fiber->trim_position_) trim_queue_.erase(*fiber->trim_position_);
      fibers_.erase(fiber);
    } else if (!fiber->trim_position_) {
      fiber->trim_position_ = trim_queue_.insert(trim_queue_.end(), fiber.get());
    }
  }
  current_fiber = nullptr;
  batch_.clear();
}

}  // namespace redoguard
