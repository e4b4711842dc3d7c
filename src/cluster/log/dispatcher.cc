#include "cluster/log/dispatcher.h"

#include <spdlog/spdlog.h>

#include "common/base/mutation.h"

namespace redoguard {
namespace {

constexpr uint64_t kMaxFrameValuesSize = 2 * kMebibyte;  // Unless one block is larger.

}  // namespace

Dispatcher::Dispatcher(LogContext& context, const RouteTable& routes, ContentionDetector& contention,
                       const WriterControl& control, WriterProxy& writer, ReplyGate& replies,
                       std::function<void()> on_progress)
    : context_(context),
      routes_(routes),
      contention_(contention),
      control_(control),
      writer_(writer),
      replies_(replies),
      last_number_(context.loop.generate_random()),
      forwarded_programs_(context.links),
      recovery_(context, transactions_,
                {std::bind_front(&Dispatcher::process_outcome_record, this),
                 std::bind_front(&Dispatcher::report_unknown_outcome, this),
                 std::bind_front(&Dispatcher::refuse_lost_program, this), std::move(on_progress)}) {}

void Dispatcher::add_request(CommitRequest request, CommitCallback callback, TimePoint now) {
  if (context_.state.is_draining)
    return replies_.send_failure(
        callback, CommitOutcome::kUnavailable,
        "this instance is leaving its site, because it is stopping or is slower than the others");
  if (const char* reason = control_.find_refusal(get_task_kind(request.placement)))
    return replies_.send_failure(callback, CommitOutcome::kUnavailable, reason);
  // The copies of a relocation must also leave the space that DROP TABLE needs.
  if (const auto reason = control_.find_space_refusal(
          request.placement.frees_space ? TaskKind::kWrite : get_task_kind(request.placement),
          request.values.size()))
    return replies_.send_failure(callback, CommitOutcome::kUnavailable, reason->c_str());
  ClientTransaction& transaction = transactions_.add_transaction(
      request.values.empty() ? State::kAwaitingDispatch : State::kAwaitingFrame);
  transaction.needs_coordinator = request.placement.needs_coordinator;
  if (!request.placement.needs_coordinator) ++backlog_count_;
  transaction.number = ++last_number_;
  transaction.probe_number = context_.peers.start_probe();
  transaction.arrival_time = now;
  transaction.deadline =
      now + context_.settings.get_commit_timeout(request.program.size() + request.values.size());
  transaction.request = std::move(request);
  transaction.callback = std::move(callback);
  transactions_by_number_[transaction.number] = &transaction;
}

std::vector<ByteSpan> Dispatcher::list_value_blocks(uint64_t credit_size) {
  std::vector<ByteSpan> blocks;
  size_t size = 0;
  for (const ClientTransaction& transaction : transactions_.get_queue(State::kAwaitingFrame)) {
    size += transaction.request.values.size();
    if (size > std::min(kMaxFrameValuesSize, credit_size) && !blocks.empty()) break;
    blocks.push_back(transaction.request.values.get_span());
  }
  return blocks;
}

void Dispatcher::record_appended_values(size_t block_count, StoredValues values) {
  for (; block_count > 0; --block_count) {
    ClientTransaction& transaction = *transactions_.find_first(State::kAwaitingFrame);
    transaction.values = values;
    values.position.offset.value += transaction.request.values.size();
    context_.statistics.redo_size += transaction.request.values.size();
    transactions_.set_state(transaction, State::kAwaitingAcceptance);
  }
}

void Dispatcher::dispatch_programs(const LogStream& own_stream) {
  const InstanceId own_instance = context_.identity.instance;
  const PeerGroup::InstanceList instances = context_.peers.list_available_instances();
  // Before that, the heartbeat of an adopter could cover the SCN of values that were lost with this instance.
  const Scn accepted_scn = is_mutation_enabled(Mutation::kForwardBeforeAccepted)
                               ? kMaxScn
                               : own_stream.get_appender().get_accepted_scn();
  const auto find_covered = [this](State state, Scn scn) {
    ClientTransaction* transaction = transactions_.find_first(state);
    return transaction != nullptr && transaction->values->scn <= scn ? transaction : nullptr;
  };
  const bool is_late =
      find_covered(State::kAwaitingAcceptance, accepted_scn) != nullptr && own_stream.is_late();
  while (ClientTransaction* transaction = find_covered(State::kAwaitingAcceptance, accepted_scn)) {
    const bool needs_protection =
        is_late && select_executor(routes_, get_routing_key(*transaction), own_instance, instances,
                                   context_.peers.get_lagging_instances()) != own_instance;
    transactions_.set_state(*transaction,
                            needs_protection ? State::kAwaitingProtection : State::kAwaitingDispatch);
  }
  release_unaccepted_programs(own_stream.get_appender());
  const Scn protected_scn = context_.protection.get_protected_vector()[context_.own_stream];
  while (ClientTransaction* transaction = find_covered(State::kAwaitingProtection, protected_scn))
    transactions_.set_state(*transaction, State::kAwaitingDispatch);
  const uint64_t answered_probe_number = context_.peers.get_answered_probe_number();
  for (auto& queue = transactions_.get_queue(State::kAwaitingProbe);
       !queue.empty() && queue.front().probe_number <= answered_probe_number;)
    send_program(queue.front(), instances, accepted_scn);
  while (ClientTransaction* transaction = transactions_.find_first(State::kAwaitingDispatch))
    send_program(*transaction, instances, accepted_scn);
  forwarded_programs_.send_batches();
}

// A record of the own writer follows the values in the same stream, so it need not wait for their acceptance.
void Dispatcher::release_unaccepted_programs(const StreamAppender& appender) {
  // Values that storage may refuse for lack of space must leave their transactions refusable.
  if (!appender.get_failure().empty() || control_.disk_full_reason != nullptr ||
      appender.get_appended_tail().offset.value - appender.get_accepted_offset().value > kMaxFrameValuesSize)
    return;
  auto& queue = transactions_.get_queue(State::kAwaitingAcceptance);
  auto next = queue.end();
  while (next != queue.begin() && !std::prev(next)->needs_acceptance) --next;
  while (next != queue.end()) transactions_.set_state(*next++, State::kAwaitingDispatch);
}

// The first row whose tree has a route. A rare program may start with a table that no sample has shown.
RoutingKey Dispatcher::get_routing_key(const ClientTransaction& transaction) const {
  const auto& rows = transaction.request.placement.rows;
  const auto* routed_row = std::ranges::find_if(
      rows, [this](const KeyPosition& row) { return find_route(routes_, row) != nullptr; });
  return {routed_row != rows.end() ? *routed_row : rows.front(), transaction.needs_coordinator,
          is_batch_size(transaction.request.program.size())};
}

void Dispatcher::send_program(ClientTransaction& transaction, std::span<const InstanceId> available_instances,
                              Scn accepted_scn) {
  const CommitRequest& request = transaction.request;
  if (request.cancellation.stop_requested())
    return fail_transaction(transaction, CommitOutcome::kCancelled, kCancellationReason);
  // Routes that change faster than its pages arrive could otherwise return it without end.
  const int64_t remaining_timeout_ms =
      transaction.was_returned ? (transaction.deadline - context_.loop.get_time()) / 1ms : 0;
  if (transaction.was_returned && remaining_timeout_ms <= 0) {
    return fail_transaction(transaction, CommitOutcome::kUnavailable,
                            "timed out while it moved between the instances");
  }
  const TaskHeader header{.id = {context_.identity.instance, transaction.number},
                          .routing_key = get_routing_key(transaction),
                          .placement_version = control_.placement_version,
                          .values = transaction.values,
                          .kind = get_task_kind(request.placement),
                          .is_background = request.placement.is_background,
                          .size = static_cast<uint32_t>(request.program.size()),
                          .remaining_timeout_ms = static_cast<uint32_t>(remaining_timeout_ms)};
  const bool has_route = find_route(routes_, header.routing_key.position) != nullptr;
  // The header's key stays unchanged, so that the planner sees what the missing route would cost.
  RoutingKey key = header.routing_key;
  key.is_contended = contention_.is_contended() && request.program.size() < kMinBatchSize;
  const InstanceId executor = select_executor(routes_, key, header.id.origin, available_instances,
                                              context_.peers.get_lagging_instances());
  if (executor != header.id.origin && transaction.values && transaction.values->scn > accepted_scn) {
    transaction.needs_acceptance = true;
    return transactions_.set_state(transaction, State::kAwaitingAcceptance);
  }
  if (transaction.probe_number > context_.peers.get_answered_probe_number())
    return transactions_.set_state(transaction, State::kAwaitingProbe);
  contention_.record_program(has_route);
  transaction.executor = context_.links.get_member(executor);
  transaction.executor_offset = context_.peers.get_durable_offset(get_own_stream(executor));
  transactions_.set_state(transaction, State::kExecuting);
  if (executor == header.id.origin) return writer_.add_task(header, request.program);
  ++context_.statistics.forwarded_count;
  forwarded_programs_.add_part(transaction.executor, header, request.program);
}

ClientTransaction* Dispatcher::find_transaction(const TransactionId& id) {
  const auto entry = transactions_by_number_.find(id.number);
  return id.origin == context_.identity.instance && entry != transactions_by_number_.end() ? entry->second
                                                                                           : nullptr;
}

void Dispatcher::process_result(const ResultHeader& result, ByteSpan output, TimePoint now) {
  ClientTransaction* transaction = find_transaction(result.id);
  if (transaction == nullptr) return;
  REDOGUARD_CHECK(transaction->state == State::kExecuting, "state={}", static_cast<int>(transaction->state));
  if (result.disposition == Disposition::kFinished) {
    if (result.outcome != CommitOutcome::kUnknown || transaction->executor.instance == result.id.origin)
      return finish_transaction(*transaction, result, output, now);
    // An executor without storage gives up before its eviction, after which its stream shows the outcome.
    transaction->unknown_outcome_reason = Bytes(output);
    transaction->deadline = now + failure_timing::kEvictionTimeout;
    return;
  }
  transaction->was_returned = true;
  transaction->deadline += decode_value<Duration>(output).value_or(0s);
  transaction->needs_coordinator |= result.disposition == Disposition::kNeedsCoordinator;
  transactions_.set_state(*transaction, State::kAwaitingDispatch);
}

void Dispatcher::process_outcome_record(const CommitOutcomeRecord& outcome_record) {
  ClientTransaction* transaction = find_transaction(outcome_record.id);
  if (transaction == nullptr || transaction->state != State::kRecovering) return;
  // Once all streams have reached the SCN, so have the record's dependencies and the clocks of all members.
  const ResultHeader result{
      .outcome = CommitOutcome::kCommitted,
      .scn = outcome_record.scn,
      .dependencies = ScnVector::make_uniform(outcome_record.scn, context_.get_configuration().stream_count)};
  finish_transaction(*transaction, result, outcome_record.output, context_.loop.get_time());
}

void Dispatcher::finish_transaction(ClientTransaction& transaction, const ResultHeader& result,
                                    ByteSpan output, TimePoint now) {
  if (!ReplyGate::reveals_data(result.outcome)) return fail_transaction(transaction, result.outcome, output);
  const Duration timeout =
      context_.settings.get_commit_timeout(result.record_size + transaction.request.values.size());
  replies_.hold_reply(
      result.dependencies, now, timeout, std::move(transaction.callback),
      {result.outcome, result.scn, Bytes(output), {std::max(now - transaction.arrival_time, 0ns)}});
  erase_transaction(transaction);
}

void Dispatcher::fail_transaction(ClientTransaction& transaction, CommitOutcome outcome, ByteSpan reason) {
  replies_.send_failure(transaction.callback, outcome, reason,
                        {context_.loop.get_time() - transaction.arrival_time});
  erase_transaction(transaction);
}

void Dispatcher::report_unknown_outcome(ClientTransaction& transaction) {
  fail_transaction(
      transaction, CommitOutcome::kUnknown,
      fmt::format("instance {} ran the transaction and did not answer", transaction.executor.instance));
}

void Dispatcher::refuse_lost_program(ClientTransaction& transaction) {
  if (transaction.request.cancellation.stop_requested())
    return fail_transaction(transaction, CommitOutcome::kCancelled, kCancellationReason);
  fail_transaction(transaction, CommitOutcome::kUnavailable,
                   fmt::format("{}: instance={}", kExecutorFailureReason, transaction.executor.instance));
}

void Dispatcher::erase_transaction(ClientTransaction& transaction) {
  if (!transaction.request.placement.needs_coordinator) --backlog_count_;
  transactions_by_number_.erase(transaction.number);
  transactions_.erase_transaction(transaction);
}

void Dispatcher::find_departed_executors() {
  auto& queue = transactions_.get_queue(State::kExecuting);
  size_t transaction_count = 0;
  for (auto next = queue.begin(); next != queue.end();) {
    ClientTransaction& transaction = *next++;
    if (context_.links.is_member(transaction.executor)) continue;
    transactions_.set_state(transaction, State::kInDoubt);
    ++transaction_count;
  }
  if (transaction_count > 0)
    spdlog::info("recovering the outcomes of forwarded transactions: count={}", transaction_count);
}

// The executor enforces the deadline of a dispatched program. If the origin gave up on a silent executor that
// is still a member, the program could commit after the session's next transaction.
void Dispatcher::expire_requests(const Expiry& expiry) {
  transactions_.visit_transactions([&](ClientTransaction& transaction) {
    const bool is_cancelled = transaction.request.cancellation.stop_requested();
    const InstanceId executor = transaction.executor.instance;
    if (!transaction.may_have_record()) {
      if (is_cancelled) return fail_transaction(transaction, CommitOutcome::kCancelled, kCancellationReason);
      if (const char* reason = control_.find_refusal(get_task_kind(transaction.request.placement)))
        return fail_transaction(transaction, CommitOutcome::kUnavailable, reason);
      if (transaction.deadline <= expiry.time) fail_transaction(transaction, expiry.refusal, expiry.reason);
    } else if (transaction.unknown_outcome_reason && transaction.state == State::kExecuting) {
      if (is_cancelled || transaction.deadline <= expiry.time)
        fail_transaction(transaction, CommitOutcome::kUnknown, *transaction.unknown_outcome_reason);
    } else if (is_cancelled) {
      const TransactionId id{context_.identity.instance, transaction.number};
      if (executor == id.origin) writer_.cancel_task(id);
      if (RpcClient* client = context_.links.find_client(executor))
        client->send_notification(CancelProgram{id});
    }
  });
}

void Dispatcher::end_all_requests(const Expiry& expiry) {
  transactions_.visit_transactions([&](ClientTransaction& transaction) {
    if (transaction.may_have_record() && transaction.executor.instance != context_.identity.instance)
      return report_unknown_outcome(transaction);
    fail_transaction(transaction, expiry.refusal, expiry.reason);
  });
}

}  // namespace redoguard
