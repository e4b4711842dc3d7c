#include "cluster/log/outcome_recovery.h"

#include <map>

#include "common/base/mutation.h"

namespace redoguard {
namespace {

// A program that was forwarded this much earlier gets a later scan, so that it does not delay the recent
// ones.
constexpr uint64_t kMaxOffsetDifference = 16 * kMebibyte;
// Far below the redo that storage always retains.
constexpr uint64_t kMaxOffsetLag = kMebibyte;

using State = ClientTransaction::State;

}  // namespace

void OutcomeRecovery::start_next_scan() {
  auto& queue = transactions_.get_queue(State::kInDoubt);
  if (scanner_ || queue.empty()) return;
  const StreamIndex stream = get_own_stream(queue.back().executor.instance);
  const RedoOffset newest_offset = queue.back().executor_offset;
  StreamRange range{stream, newest_offset, context_.peers.get_durable_offset(stream)};
  for (auto next = queue.begin(); next != queue.end();) {
    ClientTransaction& transaction = *next++;
    if (get_own_stream(transaction.executor.instance) != stream ||
        transaction.executor_offset.value + kMaxOffsetDifference < newest_offset.value) {
      continue;
    }
    range.start = std::min(range.start, transaction.executor_offset);
    transactions_.set_state(transaction, State::kRecovering);
  }
  if (range.start == range.end || is_mutation_enabled(Mutation::kRefuseWithoutOutcomeRecords))
    return finish_scan(true);
  scanner_.emplace(context_.loop, context_.identity.site, context_.get_configuration().epoch, range,
                   CommitOutcomeScanner::Callbacks{callbacks_.on_outcome_record,
                                                   std::bind_front(&OutcomeRecovery::finish_scan, this)});
}

void OutcomeRecovery::advance_executor_offsets() {
  std::map<InstanceId, std::vector<TransactionId>> ids_by_executor;
  for (const ClientTransaction& transaction : transactions_.get_queue(State::kExecuting)) {
    const InstanceId executor = transaction.executor.instance;
    if (executor != context_.identity.instance &&
        context_.peers.get_durable_offset(get_own_stream(executor)).value >
            transaction.executor_offset.value + kMaxOffsetLag) {
      ids_by_executor[executor].push_back({context_.identity.instance, transaction.number});
    }
  }
  for (auto& [executor, ids] : ids_by_executor) request_offset(executor, std::move(ids));
}

void OutcomeRecovery::request_offset(InstanceId executor, std::vector<TransactionId> ids) {
  ExecutorClient& entry = executor_clients_[get_own_stream(executor)];
  if (std::exchange(entry.has_pending_request, true)) return;
  if (!entry.client)
    entry.client.emplace(context_.loop, Address{context_.identity.site, executor, Service::kLog});
  entry.client->send_request(GetUnfinishedPrograms{std::move(ids)}, failure_timing::kBrokenConnectionTimeout,
                             [this, executor, &entry](Result<UnfinishedPrograms> programs) {
                               entry.has_pending_request = false;
                               if (programs) adopt_offset(executor, std::move(*programs));
                             });
}

// A program that was returned and forwarded again has no earlier record in that stream either.
void OutcomeRecovery::adopt_offset(InstanceId executor, UnfinishedPrograms programs) {
  std::ranges::sort(programs.ids);
  for (ClientTransaction& transaction : transactions_.get_queue(State::kExecuting)) {
    const TransactionId id{context_.identity.instance, transaction.number};
    if (transaction.executor.instance == executor && std::ranges::binary_search(programs.ids, id))
      transaction.executor_offset = std::max(transaction.executor_offset, programs.offset);
  }
}

void OutcomeRecovery::finish_scan(bool is_complete) {
  scanner_.reset();
  while (ClientTransaction* transaction = transactions_.find_first(State::kRecovering)) {
    if (!is_complete) {
      callbacks_.on_unknown_outcome(*transaction);
    } else {
      callbacks_.on_refusal(*transaction);
    }
  }
  callbacks_.on_progress();
}

}  // namespace redoguard
