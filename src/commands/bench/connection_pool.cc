#include "commands/bench/connection_pool.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/check.h"

namespace redoguard::bench {
namespace {

void subscribe_descriptor(int epoll_descriptor, int operation, int descriptor, uint32_t events,
                          SessionSlot* slot) {
  epoll_event event{.events = events, .data = {.ptr = slot}};
  const int status = epoll_ctl(epoll_descriptor, operation, descriptor, &event);
  REDOGUARD_CHECK(status == 0, "epoll_ctl: descriptor={} errno={}", descriptor, errno);
}

}  // namespace

ConnectionPool::ConnectionPool(const RunState& state)
    : state_(state),
      context_(state),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      timer_descriptor_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      endpoints_(state.roles.size()) {
  subscribe_descriptor(epoll_descriptor_, EPOLL_CTL_ADD, timer_descriptor_, EPOLLIN | EPOLLET, nullptr);
}

ConnectionPool::~ConnectionPool() {
  close(timer_descriptor_);
  close(epoll_descriptor_);
}

void ConnectionPool::add_connection(size_t endpoint_index, Connection connection) {
  ++endpoints_[endpoint_index].connection_count;
  const std::scoped_lock lock(mutex_);
  added_connections_.emplace_back(endpoint_index, std::move(connection));
}

void ConnectionPool::activate_connections(TimePoint now) {
  std::unique_lock lock(mutex_);
  auto added_connections = std::exchange(added_connections_, {});
  lock.unlock();
  for (auto& [endpoint_index, connection] : added_connections) {
    if (free_slots_.empty()) {
      free_slots_.push_back(&slots_.emplace_back());
      slots_.back().index = static_cast<uint32_t>(slots_.size() - 1);
    }
    SessionSlot& slot = *free_slots_.back();
    free_slots_.pop_back();
    slot.endpoint_index = endpoint_index;
    slot.session.emplace(context_, std::move(connection));
    slot.awaits_writable = false;
    subscribe_descriptor(epoll_descriptor_, EPOLL_CTL_ADD, slot.session->get_socket(), EPOLLIN, &slot);
    release_session(slot);
  }
  for (size_t endpoint_index = 0; endpoint_index < endpoints_.size(); ++endpoint_index) {
    if (state_.roles[endpoint_index] != EndpointRole::kPrimary) continue;
    for (SessionSlot* slot : std::exchange(endpoints_[endpoint_index].unprepared, {})) {
      slot->deadline = now + state_.settings.transaction_timeout;
      slot->session->send_preparation();
      update_subscription(*slot);
    }
  }
}

void ConnectionPool::select_endpoints(TimePoint now) {
  for (const bool accepts_suspects : {false, true}) {
    for (size_t index = 0; index < endpoints_.size(); ++index) {
      const bool is_suspect = now - state_.probe_answer_times[index].load() > kSuspicionDelay ||
                              now - endpoints_[index].refusal_time < kSuspicionDelay;
      endpoints_[index].is_selected =
          state_.roles[index] == EndpointRole::kPrimary && (accepts_suspects || !is_suspect);
    }
    if (std::ranges::any_of(endpoints_, &EndpointSessions::is_selected)) return;
  }
}

SessionSlot* ConnectionPool::acquire_session() {
  for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
    const size_t endpoint_index = next_endpoint_index_;
    if (++next_endpoint_index_ == endpoints_.size()) next_endpoint_index_ = 0;
    std::vector<SessionSlot*>& idle = endpoints_[endpoint_index].idle;
    if (idle.empty() || !endpoints_[endpoint_index].is_selected) continue;
    SessionSlot* slot = idle.back();
    idle.pop_back();
    return slot;
  }
  return nullptr;
}

void ConnectionPool::release_session(SessionSlot& slot) {
  if (slot.session->is_broken()) return close_session(slot);
  slot.deadline = TimePoint::max();
  EndpointSessions& sessions = endpoints_[slot.endpoint_index];
  (slot.session->is_prepared() ? sessions.idle : sessions.unprepared).push_back(&slot);
}

void ConnectionPool::close_session(SessionSlot& slot) {
  EndpointSessions& sessions = endpoints_[slot.endpoint_index];
  std::erase(sessions.idle, &slot);
  std::erase(sessions.unprepared, &slot);
  // Closing the socket also removes it from the epoll instance.
  slot.session.reset();
  slot.deadline = TimePoint::max();
  free_slots_.push_back(&slot);
  --sessions.connection_count;
}

void ConnectionPool::update_subscription(SessionSlot& slot) {
  if (slot.awaits_writable != slot.session->has_unsent_output()) {
    slot.awaits_writable = !slot.awaits_writable;
    subscribe_descriptor(epoll_descriptor_, EPOLL_CTL_MOD, slot.session->get_socket(),
                         slot.awaits_writable ? EPOLLIN | EPOLLOUT : EPOLLIN, &slot);
  }
}

void ConnectionPool::set_timer(TimePoint deadline) {
  // A pending earlier deadline only causes an early return.
  if (deadline >= timer_deadline_ && timer_deadline_ > Clock::now()) return;
  timer_deadline_ = deadline;
  const int64_t deadline_ns = deadline.time_since_epoch().count();
  const itimerspec setting{
      .it_value = {.tv_sec = deadline_ns / 1'000'000'000, .tv_nsec = deadline_ns % 1'000'000'000}};
  timerfd_settime(timer_descriptor_, TFD_TIMER_ABSTIME, &setting, nullptr);
}

const std::vector<SessionSlot*>& ConnectionPool::wait_for_sessions(TimePoint deadline) {
  std::array<epoll_event, 128> events;
  int event_count = 0;
  const auto wait_for_sockets = [&](int timeout_ms) {
    event_count = epoll_wait(epoll_descriptor_, events.data(), events.size(), timeout_ms);
    return event_count != 0;
  };
  BusyPoller::record_commit_activity();
  // Only a sleeping thread uses the timer: on a virtual machine, setting it exits to the host.
  poller_.wait_for_event([&] { return wait_for_sockets(0) || Clock::now() >= deadline; },
                         [&] {
                           set_timer(deadline);
                           wait_for_sockets(-1);
                         });
  ready_slots_.clear();
  for (int index = 0; index < event_count; ++index) {
    if (events[index].data.ptr != nullptr)
      ready_slots_.push_back(static_cast<SessionSlot*>(events[index].data.ptr));
  }
  return ready_slots_;
}

}  // namespace redoguard::bench
