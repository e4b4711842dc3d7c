#pragma once

// The simulated application: accounts, payments between them, and a scratch table that is filled, emptied and
// replaced to exercise schema changes and page reuse.

#include <map>
#include <optional>
#include <vector>

#include "query/tree/tree_store.h"

namespace redoguard {

using PaymentId = uint64_t;

struct Payment {
  PaymentId id = 0;
  uint32_t source = 0;
  uint32_t destination = 0;
  int64_t amount = 0;
  uint32_t message_size = 0;

  friend bool operator==(const Payment&, const Payment&) = default;
};

struct PaymentRow {
  Payment payment;
  uint64_t attempt_index = 0;  // The submission that wrote the row.
  // The versions that the payment gave its accounts.
  uint64_t source_version = 0;
  uint64_t destination_version = 0;

  friend bool operator==(const PaymentRow&, const PaymentRow&) = default;
};

struct AccountRow {
  int64_t balance = 0;
  uint64_t version = 0;  // The number of payments that changed it.
  PaymentId last_payment_id = 0;

  friend bool operator==(const AccountRow&, const AccountRow&) = default;
};

struct Program {
  // kAudit reads all accounts and, if `argument` is not 0, all payments, and checks them against each other.
  // kChangeScratchBatch inserts or erases a fixed batch of rows; a query must see all of them or none.
  enum class Kind : uint8_t {
    kCreateSchema,
    kPay,
    kChangeScratch,
    kReplaceScratch,
    kAudit,
    kChangeScratchBatch
  };

  Kind kind = Kind::kPay;
  Payment payment;
  uint64_t attempt_index = 0;
  uint64_t argument =
      0;  // The account count for kCreateSchema; the row to insert or erase for kChangeScratch.
};

struct ProgramOutput {
  PaymentRow row;     // For kPay: the row written, or the existing one after a rollback for a duplicate key.
  std::string error;  // The pages were inconsistent.
};

struct Schema {
  TreeId accounts;
  TreeId payments;
  TreeId scratch;
};

class PaymentExecutor final : public ProgramExecutor {
 public:
  bool execute_program(ByteSpan encoded_program, PageAccess& pages, Bytes& output) override;

 private:
  std::map<uint64_t, Schema> schemas_;  // By catalog stamp.
};

struct Query {
  std::vector<uint32_t> accounts;
  std::vector<PaymentId> payment_ids;
  bool scans_accounts = false;
  bool scans_payments = false;
  bool scans_scratch = false;
};

struct QueryResult {
  std::map<uint32_t, AccountRow> accounts;
  std::map<PaymentId, std::optional<PaymentRow>> payments;
  std::string error;  // The pages were inconsistent.
};

// Meaningless if `pages` is incomplete afterwards. Empty if the schema does not exist.
[[nodiscard]] QueryResult execute_query(const Query& query, PageAccess& pages);

}  // namespace redoguard
