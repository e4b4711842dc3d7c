#pragma once

// The simulated application and its SQL: accounts, payments between them, and a scratch table that is filled,
// emptied and replaced to exercise schema changes and page reuse.

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "testing/simulation/sql_adapter.h"

namespace redoguard {

using PaymentId = uint64_t;

struct Payment {
  PaymentId id = 0;
  uint32_t source = 0;
  uint32_t destination = 0;
  int64_t amount = 0;

  friend bool operator==(const Payment&, const Payment&) = default;
};

struct PaymentRow {
  Payment payment;
  uint64_t attempt_index = 0;  // The submission that inserted the row.

  friend bool operator==(const PaymentRow&, const PaymentRow&) = default;
};

struct AccountRow {
  int64_t balance = 0;
  uint64_t version = 0;  // The number of payments that changed it.
  PaymentId last_payment_id = 0;

  friend bool operator==(const AccountRow&, const AccountRow&) = default;
};

// A column of each account. The entry at index `version % size()` is the attempt that made that version. It
// orders the payments whose clients got no answer.
using AccountLog = std::vector<uint32_t>;

struct Program {
  enum class Kind : uint8_t {
    kCreateSchema,  // `argument` is the number of accounts.
    kLockAccounts,  // The locking read of `payment`.
    kPay,           // `argument` is the attempt of its locking read, or 0.
    kLookUp,        // A point lookup of `payment` and its source account.
    kReplaceMessage,
    kDeletePayment,  // `argument` is the attempt that inserted it.
    kWriteScratch,   // `argument` is the row, or kScratchBatch.
    kDeleteScratch,
    kReplaceScratch,
    kAudit,  // Checks the sums of all accounts and, if `argument` is not 0, the number of payments.
  };
  // Many rows, of which a query must see all or none.
  static constexpr uint64_t kScratchBatch = 1000;

  Kind kind = Kind::kPay;
  Payment payment;
  uint64_t attempt_index = 0;
  uint64_t argument = 0;
  uint32_t message_size = 0;  // The content follows from `attempt_index`.
  // Of the source and the destination. Their logs keep these and all later entries, however many outcomes are
  // unknown.
  std::array<uint64_t, 2> acknowledged_versions{};
};

struct Query {
  std::vector<uint32_t> accounts;
  std::vector<PaymentId> payment_ids;
  bool scans_accounts = false;
  bool scans_payments = false;  // With `scans_accounts`, it also reads their logs.
  bool scans_scratch = false;
};

// The rows that a query or a program returned.
struct QueryResult {
  std::map<uint32_t, AccountRow> accounts;
  // A deleted payment stays here: the deletion copies all columns but the message to another table.
  std::map<PaymentId, std::optional<PaymentRow>> payments;
  // The attempt that last wrote the payment's message, or deleted the payment.
  std::map<PaymentId, uint64_t> last_writers;
  std::map<uint32_t, AccountLog> account_logs;
  std::string error;  // The pages were inconsistent.
};

[[nodiscard]] SqlTransaction make_transaction(const Program& program);
// For kPay, the rows that it wrote or, after a duplicate key, the existing payment.
[[nodiscard]] QueryResult parse_program_result(const Program& program, const SqlResult& sql_result);

[[nodiscard]] std::vector<SqlStatement> make_statements(const Query& query);
[[nodiscard]] QueryResult parse_query_result(const Query& query, const SqlResult& sql_result);

}  // namespace redoguard
