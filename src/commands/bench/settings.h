#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "platform/config/config.h"

namespace redoguard::bench {

enum class KeyKind : uint8_t { kBigint, kIncreasing, kUuid, kText, kComposite };
enum class AccountDistribution : uint8_t { kZipf, kUniform };
enum class TransactionStyle : uint8_t { kPipeline, kSimple, kInteractive };

// The options of `redoguard bench`, which describes each of them.
struct BenchSettings {
  std::vector<Endpoint> endpoints;  // The user, password and database come from libpq's PG* variables.
  double rate = 10'000;             // 0 selects a closed loop.
  Duration duration = 25s;
  Duration warmup = 5s;
  uint32_t connection_count = 0;      // 0: derived from `rate`.
  int standby_connection_count = -1;  // Negative: derived from `connection_count`.
  uint32_t thread_count = 0;          // 0: derived from `rate`.
  std::vector<uint32_t> cores;        // For the load threads alone.
  uint64_t seed = 0;                  // 0: random.
  // run_benchmark replaces `rate` and the connection counts with the share of one machine.
  uint32_t machine_count = 1;
  uint32_t machine_number = 1;

  uint32_t account_count = 10'000'000;
  AccountDistribution distribution = AccountDistribution::kZipf;
  double zipf_exponent = 0.99;
  double hot_account_share = 0;
  Duration hot_set_period{};
  uint32_t ledger_count = 1;
  double cross_ledger_share = 0.05;
  uint32_t participant_count = 0;
  double overdraft_share = 0;
  KeyKind key_kind = KeyKind::kBigint;
  uint32_t message_size = 4000;
  TransactionStyle style = TransactionStyle::kPipeline;
  double lookup_ratio = 0;
  double burst_factor = 1;
  Duration burst_duration = 1s;
  Duration burst_period = 10s;
  Duration rotation_period{};

  Duration transaction_timeout = 5s;
  Duration max_queue_delay = 5s;
  Duration recovery_timeout = 30s;

  bool resets_tables = false;
  bool loads_only = false;
  bool prints_json = false;
  std::string record_path;

  [[nodiscard]] bool is_first_machine() const { return machine_number == 1; }
  // The settlement accounts of the participants follow the other accounts.
  [[nodiscard]] uint32_t get_total_account_count() const { return account_count + participant_count; }
  // Of the participant that holds `account_id`. Requires participants.
  [[nodiscard]] uint32_t get_settlement_account_id(uint32_t account_id) const {
    return account_count + 1 + account_id % participant_count;
  }
};

}  // namespace redoguard::bench
