#include "commands/bench/schema.h"

#include <atomic>

#include "commands/bench/connection.h"
#include "commands/bench/payment.h"
#include "commands/bench/payment_table.h"

namespace redoguard::bench {
namespace {

// Returns the number of accounts added. Batches are atomic, so the existing accounts are a prefix of `range`.
Result<uint64_t> load_accounts(PrimarySession& session, AccountRange range) {
  auto last_row =
      session.execute(fmt::format("SELECT balance FROM accounts WHERE account_id = {}", range.last_id));
  if (!last_row) return tl::unexpected(last_row.error());
  if (PQntuples(last_row->get()) == 1) return 0;

  auto row_count = session.execute(fmt::format(
      "SELECT count(*) FROM accounts WHERE account_id BETWEEN {} AND {}", range.first_id, range.last_id));
  if (!row_count) return tl::unexpected(row_count.error());
  const uint64_t first_id = range.first_id + get_integer(row_count->get(), 0, 0);
  std::string rows;
  for (uint64_t account_id = first_id; account_id <= range.last_id; ++account_id) {
    rows.append(fmt::format_int(account_id).c_str()).append("\t0\n");
  }
  // A duplicate key means that an attempt with an unknown outcome committed.
  if (auto copied = session.execute("COPY accounts (account_id, balance) FROM STDIN", rows);
      !copied && copied.error().code != ErrorCode::kConflict) {
    return tl::unexpected(copied.error());
  }
  return range.last_id + 1 - first_id;
}

}  // namespace

std::vector<AccountRange> split_accounts(uint32_t account_count) {
  std::vector<AccountRange> ranges;
  for (uint64_t first_id = 1; first_id <= account_count; first_id += kAccountBatchSize) {
    ranges.push_back({first_id, std::min<uint64_t>(first_id + kAccountBatchSize - 1, account_count)});
  }
  return ranges;
}

Result<> prepare_tables(const BenchSettings& settings) {
  const PaymentTables tables(settings);
  std::vector<TableDefinition> definitions{
      {"accounts", "account_id bigint, balance bigint NOT NULL", "account_id"},
      {.name = "bench_runs",
       .columns = "run_id bigint, heartbeat_number bigint NOT NULL",
       .key_columns = "run_id",
       .is_dropped_by_reset = false}};
  for (uint32_t table_index = 0; table_index < tables.get_table_count(); ++table_index) {
    definitions.push_back(tables.make_definition(table_index));
  }
  if (auto result = create_tables(settings, definitions); !result) return result;
  if (settings.overdraft_share > 0) {
    PrimarySession session(settings, 0);
    const auto result = session.execute(
        fmt::format("ALTER TABLE accounts ADD CONSTRAINT accounts_overdraft_limit CHECK (balance > {})",
                    -kOverdraftLimit));
    if (!result && session.get_last_sqlstate() != "42710") return tl::unexpected(result.error());
  }

  const std::vector<AccountRange> ranges = split_accounts(settings.get_total_account_count());
  std::atomic<size_t> finished_count = 0;
  const auto load_range = [&](PrimarySession& loader, size_t index) {
    return load_accounts(loader, ranges[index]).map([&](uint64_t added_count) {
      const size_t range_count = ++finished_count;
      if (added_count > 0 && range_count * 10 / ranges.size() != (range_count - 1) * 10 / ranges.size()) {
        fmt::print(stderr, "loading {} accounts: {}%\n", settings.get_total_account_count(),
                   range_count * 100 / ranges.size());
      }
    });
  };
  return run_parallel_tasks(settings, ranges.size(), load_range);
}

Result<uint64_t> register_run(const BenchSettings& settings) {
  PrimarySession session(settings, 0);
  while (true) {
    auto last_run = session.execute("SELECT max(run_id) FROM bench_runs");
    if (!last_run) return tl::unexpected(last_run.error());
    const uint64_t run_id = std::max<uint64_t>(kFirstRunId, get_integer(last_run->get(), 0, 0) + 1);
    if (run_id > kLastRunId) {
      return make_error(ErrorCode::kLimitExceeded,
                        "run_id={} exceeds {}; drop bench_runs and the payment tables", run_id, kLastRunId);
    }
    auto inserted = session.execute(fmt::format("INSERT INTO bench_runs VALUES ({}, 0)", run_id));
    if (inserted) return run_id;
    if (inserted.error().code != ErrorCode::kConflict) return tl::unexpected(inserted.error());
  }
}

Result<std::vector<int64_t>> read_balances(const BenchSettings& settings) {
  std::vector<int64_t> balances(uint64_t{settings.get_total_account_count()} + 1);
  const std::vector<AccountRange> ranges = split_accounts(settings.get_total_account_count());
  const auto read_range = [&](PrimarySession& session, size_t index) -> Result<> {
    const auto [first_id, last_id] = ranges[index];
    auto rows = session.execute(fmt::format(
        "SELECT account_id, balance FROM accounts WHERE account_id BETWEEN {} AND {} AND balance <> 0",
        first_id, last_id));
    if (!rows) return tl::unexpected(rows.error());
    for (int row = 0; row < PQntuples(rows->get()); ++row) {
      const uint64_t account_id = get_integer(rows->get(), row, 0);
      if (account_id < first_id || account_id > last_id) {
        return make_error(ErrorCode::kCorruption, "a query for account_id {} to {} returned account_id={}",
                          first_id, last_id, account_id);
      }
      balances[account_id] = get_integer(rows->get(), row, 1);
    }
    return {};
  };
  if (auto result = run_parallel_tasks(settings, ranges.size(), read_range); !result) {
    return tl::unexpected(result.error());
  }
  return balances;
}

}  // namespace redoguard::bench
