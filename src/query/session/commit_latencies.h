#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "common/base/time.h"

namespace redoguard {

inline constexpr auto kLatencyBounds =
    std::to_array<Duration>({250us, 500us, 1ms, 2ms, 3ms, 4ms, 5ms, 7500us, 10ms, 15ms, 25ms, 50ms, 100ms,
                             250ms, 500ms, 1s, 2500ms, 10s});

// One thread adds samples, and any thread may pass the object to add_distribution meanwhile.
struct LatencyDistribution {
  void add_samples(Duration latency, uint64_t count) {
    increase_counter(
        bucket_counts[std::ranges::lower_bound(kLatencyBounds, latency) - kLatencyBounds.begin()], count);
    increase_counter(total_microseconds,
                     count * std::chrono::round<std::chrono::microseconds>(latency).count());
  }
  void add_distribution(LatencyDistribution& other) {
    for (size_t index = 0; index < bucket_counts.size(); ++index)
      bucket_counts[index] += std::atomic_ref(other.bucket_counts[index]).load();
    total_microseconds += std::atomic_ref(other.total_microseconds).load();
  }

  std::array<uint64_t, kLatencyBounds.size() + 1> bucket_counts{};  // Not cumulative.
  uint64_t total_microseconds = 0;

 private:
  // With a single writer, this needs no locked instruction.
  static void increase_counter(uint64_t& counter, uint64_t amount) {
    std::atomic_ref(counter).store(counter + amount, std::memory_order_relaxed);
  }
};

// Of committed transactions. docs/monitoring.md defines the stages, whose sum is `total`.
struct CommitLatencies {
  void add_latencies(CommitLatencies& other) {
    total.add_distribution(other.total);
    session.add_distribution(other.session);
    execution.add_distribution(other.execution);
    protection.add_distribution(other.protection);
  }

  LatencyDistribution total;
  LatencyDistribution session;
  LatencyDistribution execution;
  LatencyDistribution protection;
};

}  // namespace redoguard
