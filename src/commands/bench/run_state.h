#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "commands/bench/payment_table.h"

namespace redoguard::bench {

enum class EndpointRole : uint8_t { kUnreachable, kStandby, kPrimary };

// A request that has been unanswered for this long makes its endpoint suspect.
inline constexpr Duration kSuspicionDelay = 200ms;

// The state that the threads of one run share.
struct RunState {
  RunState(const BenchSettings& run_settings, uint64_t new_run_id)
      : settings(run_settings),
        run_id(new_run_id),
        tables(run_settings),
        roles(run_settings.endpoints.size()),
        probe_answer_times(roles.size()) {}

  [[nodiscard]] uint32_t count_primaries() const {
    uint32_t primary_count = 0;
    for (const auto& role : roles) primary_count += role == EndpointRole::kPrimary ? 1 : 0;
    return primary_count;
  }

  const BenchSettings& settings;
  const uint64_t run_id;
  const PaymentTables tables;
  std::vector<std::atomic<EndpointRole>> roles;  // Indexed as settings.endpoints.
  std::vector<std::atomic<TimePoint>> probe_answer_times;
  std::atomic<TimePoint> promotion_time;  // When an endpoint last changed from standby to primary.

  // Transactions are scheduled in [start_time, end_time). An interrupt moves end_time forward.
  std::atomic<TimePoint> start_time = TimePoint::max();
  std::atomic<TimePoint> end_time = TimePoint::max();

  // New payments go to table `generation % table_count`.
  std::atomic<uint32_t> generation = 0;
  // Payments of earlier generations may have been truncated.
  std::atomic<uint32_t> first_retained_generation = 0;
  alignas(64) std::atomic<uint64_t> next_increasing_sequence = 1;
};

}  // namespace redoguard::bench
