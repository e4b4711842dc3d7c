#pragma once

#include <functional>
#include <random>
#include <utility>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace redoguard {

// Simulated time, the one event queue and the one source of randomness of a simulation.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  // Since the start of the simulation.
  [[nodiscard]] Duration get_time() const { return time_; }
  // Events with equal times run in the order of these calls.
  void schedule_after(Duration delay, std::function<void()> event);
  // Runs events until `condition` holds, and returns false if `timeout` passes first.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  void run_for(Duration duration);
  void discard_events();
  // Calls `observer` after every 4,096 events. That does not change the run.
  void set_progress_observer(std::function<void()> observer) { progress_observer_ = std::move(observer); }

  [[nodiscard]] uint64_t generate_random() { return random_(); }
  [[nodiscard]] uint64_t draw_below(uint64_t limit) { return random_() % limit; }
  [[nodiscard]] bool draw_percent(uint64_t percent) { return draw_below(100) < percent; }
  [[nodiscard]] Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_below((maximum - minimum).count() + 1));
  }
  template <typename Container>
  [[nodiscard]] auto draw_element(const Container& elements) {
    return *std::next(std::begin(elements), draw_below(std::size(elements)));
  }
  template <typename T>
  [[nodiscard]] T draw_element(std::initializer_list<T> elements) {
    return draw_element<std::initializer_list<T>>(elements);
  }

  // The trace hash covers the time of every event and whatever is passed to record_trace.
  void record_trace(uint64_t value) {
    trace_hash_ = (std::rotl(trace_hash_, 5) ^ value) * 0x9E3779B97F4A7C15;
  }
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }

 private:
  struct QueueEntry {
    Duration time;
    uint64_t sequence;
    size_t event_index;

    bool operator<(const QueueEntry& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  std::mt19937_64 random_;
  Duration time_{};
  std::vector<QueueEntry> queue_;  // A heap with the earliest entry first.
  std::vector<std::function<void()>> events_;
  std::vector<size_t> free_event_indexes_;
  uint64_t last_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t trace_hash_ = 0;
  std::function<void()> progress_observer_;
};

}  // namespace redoguard
