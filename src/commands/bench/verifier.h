#pragma once

#include "commands/bench/payment.h"
#include "commands/bench/run_state.h"
#include "common/base/result.h"

namespace redoguard::bench {

struct Verification {
  uint64_t checked_count = 0;    // Payments compared with their table.
  uint64_t truncated_count = 0;  // Payments in truncated tables, covered by the balances only.
  uint64_t lost_count = 0;       // Committed, but absent.
  uint64_t refused_present_count = 0;
  uint64_t unknown_present_count = 0;  // Not a violation.
  uint64_t unsent_row_count = 0;  // Rows with this run's run_id that the client never sent, or duplicates.
  uint64_t wrong_row_count = 0;
  uint64_t checked_message_count = 0;
  uint64_t wrong_balance_count = 0;
  std::vector<std::string> examples;  // The first few violations.

  [[nodiscard]] bool is_passed() const {
    return lost_count + refused_present_count + unsent_row_count + wrong_row_count + wrong_balance_count == 0;
  }
};

// Compares the client's record with rows. `balances` starts as the balances before the run, by account_id.
class RecordComparison {
 public:
  explicit RecordComparison(std::vector<int64_t> balances, BenchSettings settings = {})
      : settings_(std::move(settings)), expected_balances_(std::move(balances)) {}

  // `row` is the stored payment with the payment_id of `record`, or nullptr.
  void compare_payment(const PaymentRecord& record, const PaymentRecord* row);
  void compare_message(uint64_t payment_id, bool is_equal);
  void add_truncated_payment(const PaymentRecord& record);
  void add_unsent_row(uint64_t payment_id);
  // Call last.
  [[nodiscard]] Verification compare_balances(const std::vector<int64_t>& actual_balances);

 private:
  void add_violation(uint64_t& counter, std::string example);
  void transfer_amount(const PaymentRecord& record);

  BenchSettings settings_;
  std::vector<int64_t> expected_balances_;
  Verification verification_;
};

// Reads every payment of the run and every balance from the primary. Reorders `payments`.
[[nodiscard]] Result<Verification> verify_run(const RunState& state, PaymentRecords& payments,
                                              std::vector<int64_t> initial_balances);

}  // namespace redoguard::bench
