#pragma once

#include "commands/bench/settings.h"
#include "common/base/result.h"

namespace redoguard::bench {

// Accounts are loaded and read in key ranges of this size.
inline constexpr uint64_t kAccountBatchSize = 50'000;

struct AccountRange {
  uint64_t first_id;
  uint64_t last_id;
};
[[nodiscard]] std::vector<AccountRange> split_accounts(uint32_t account_count);

// Creates the missing tables and loads the missing accounts with a balance of 0. Can be interrupted and
// repeated.
[[nodiscard]] Result<> prepare_tables(const BenchSettings& settings);
// Inserts a row into bench_runs and returns its run_id.
[[nodiscard]] Result<uint64_t> register_run(const BenchSettings& settings);
// Indexed by account_id.
[[nodiscard]] Result<std::vector<int64_t>> read_balances(const BenchSettings& settings);

}  // namespace redoguard::bench
