#include "testing/simulated_environment/scheduler.h"

#include <algorithm>

namespace redoguard {

void Scheduler::schedule_after(Duration delay, std::function<void()> event) {
  if (free_event_indexes_.empty()) {
    free_event_indexes_.push_back(events_.size());
    events_.emplace_back();
  }
  const size_t index = free_event_indexes_.back();
  free_event_indexes_.pop_back();
  events_[index] = std::move(event);
  queue_.push_back({time_ + std::clamp<Duration>(delay, 0s, 8760h), ++last_sequence_, index});
  std::push_heap(queue_.begin(), queue_.end());
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!condition()) {
    if (queue_.empty() || queue_.front().time > deadline) {
      time_ = deadline;
      return false;
    }
    std::pop_heap(queue_.begin(), queue_.end());
    const QueueEntry entry = queue_.back();
    queue_.pop_back();
    time_ = entry.time;
    ++event_count_;
    record_trace(time_.count());
    const std::function<void()> event = std::exchange(events_[entry.event_index], nullptr);
    free_event_indexes_.push_back(entry.event_index);
    event();
    if (event_count_ % 4096 == 0 && progress_observer_) progress_observer_();
  }
  return true;
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Scheduler::discard_events() {
  // The destructor of an event may schedule another.
  while (!events_.empty()) {
    queue_.clear();
    free_event_indexes_.clear();
    std::exchange(events_, {}).clear();
  }
}

}  // namespace redoguard
