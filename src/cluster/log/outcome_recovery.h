#pragma once

#include "cluster/log/client_transaction.h"
#include "cluster/log/log_context.h"
#include "cluster/log/receipts.h"

namespace redoguard {

// Finds out whether the programs of an executor that has left were committed. Those that were not are
// refused, because any of them may have caused the failure and would repeat it on the next executor.
class OutcomeRecovery {
 public:
  struct Callbacks {
    std::function<void(const Receipt&)> on_receipt;              // Ends the transaction, if it is an own one.
    std::function<void(ClientTransaction&)> on_unknown_outcome;  // Ends the transaction.
    std::function<void(ClientTransaction&)> on_refusal;          // Ends a transaction that has not committed.
    std::function<void()> on_progress;
  };

  OutcomeRecovery(LogContext& context, TransactionTable<ClientTransaction>& transactions, Callbacks callbacks)
      : context_(context), transactions_(transactions), callbacks_(std::move(callbacks)) {}

  // Requires that all members are ready: only then have the appends of the departed ones ended.
  void start_next_scan();

 private:
  void finish_scan(bool is_complete);

  LogContext& context_;
  TransactionTable<ClientTransaction>& transactions_;
  Callbacks callbacks_;
  std::optional<ReceiptScanner> scanner_;
};

}  // namespace redoguard
