#pragma once

#include "cluster/log/client_transaction.h"
#include "cluster/log/commit_outcomes.h"
#include "cluster/log/log_context.h"
#include "cluster/log/messages.h"

namespace redoguard {

// Finds out whether the programs of an executor that has left were committed. Those that were not are
// refused, because any of them may have caused the failure and would repeat it on the next executor.
class OutcomeRecovery {
 public:
  struct Callbacks {
    std::function<void(const CommitOutcomeRecord&)>
        on_outcome_record;                                       // Ends the transaction, if it is an own one.
    std::function<void(ClientTransaction&)> on_unknown_outcome;  // Ends the transaction.
    std::function<void(ClientTransaction&)> on_refusal;          // Ends a transaction that has not committed.
    std::function<void()> on_progress;
  };

  OutcomeRecovery(LogContext& context, TransactionTable<ClientTransaction>& transactions, Callbacks callbacks)
      : context_(context), transactions_(transactions), callbacks_(std::move(callbacks)) {}

  // Requires that all members are ready: only then have the appends of the departed ones ended.
  void start_next_scan();
  // Moves the executor_offset of long programs forward, because storage would recycle the start of their
  // scan. Call it periodically.
  void advance_executor_offsets();

 private:
  struct ExecutorClient {
    std::optional<RpcClient> client;
    bool has_pending_request = false;
  };

  void request_offset(InstanceId executor, std::vector<TransactionId> ids);
  void adopt_offset(InstanceId executor, UnfinishedPrograms programs);
  void finish_scan(bool is_complete);

  LogContext& context_;
  TransactionTable<ClientTransaction>& transactions_;
  Callbacks callbacks_;
  std::optional<CommitOutcomeScanner> scanner_;
  // By stream. Not those of MemberLinks, because a timeout closes the connection.
  std::array<ExecutorClient, kMaxStreamCount> executor_clients_;
};

}  // namespace redoguard
