#include "cluster/log/outcome_recovery.h"

#include "common/base/mutation.h"

namespace redoguard {
namespace {

// A program that was forwarded this much earlier gets a later scan, so that it does not delay the recent
// ones.
constexpr uint64_t kMaxOffsetDifference = 16 * kMebibyte;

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
  if (range.start == range.end || is_mutation_enabled(Mutation::kRefuseWithoutReceipts))
    return finish_scan(true);
  scanner_.emplace(
      context_.loop, context_.identity.site, context_.get_configuration().epoch, range,
      ReceiptScanner::Callbacks{callbacks_.on_receipt, std::bind_front(&OutcomeRecovery::finish_scan, this)});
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
