#pragma once

// When payments start and which accounts they use.

#include <utility>

#include "commands/bench/random.h"
#include "commands/bench/settings.h"

namespace redoguard::bench {

// Exact Zipf ranks in constant time and memory, by rejection-inversion (Hörmann and Derflinger, 1996).
// absl::zipf_distribution requires an exponent above 1.
class ZipfDistribution {
 public:
  ZipfDistribution(uint64_t rank_count, double exponent);
  // In [1, rank_count], with probability proportional to rank^-exponent.
  [[nodiscard]] uint64_t generate_rank(Random& random) const;

 private:
  [[nodiscard]] double compute_integral(double rank) const;
  [[nodiscard]] double invert_integral(double area) const;

  double rank_count_;
  double exponent_;
  double first_area_;
  double last_area_;
};

class AccountSelector {
 public:
  explicit AccountSelector(const BenchSettings& settings);
  // The debtor and the creditor, each in [1, account_count], of a payment scheduled `elapsed` into the run.
  [[nodiscard]] std::pair<uint32_t, uint32_t> select_accounts(Random& random, Duration elapsed) const;
  [[nodiscard]] uint32_t get_ledger_index(uint32_t account_id) const {
    return (account_id - 1) / ledger_size_;
  }

 private:
  const BenchSettings& settings_;
  uint32_t ledger_size_;  // In accounts.
  ZipfDistribution zipf_;
  uint64_t stride_;  // Coprime to `ledger_size_`, so that ranks map to accounts one to one.
};

// Poisson arrivals. Only the next arrival is stored, so a backlog takes no memory.
class ArrivalSchedule {
 public:
  ArrivalSchedule(const BenchSettings& settings, double rate, uint64_t seed);
  // Relative to the start of the run.
  [[nodiscard]] Duration get_next_offset() const { return Duration(static_cast<int64_t>(offset_ns_)); }
  void advance_schedule();

 private:
  const BenchSettings& settings_;
  double rate_;
  Random random_;
  double offset_ns_ = 0;
};

}  // namespace redoguard::bench
