#include "query/session/session_sequences.h"

#include <map>

#include "query/program/service_program.h"
#include "query/session/errors.h"
#include "query/session/session_context.h"

namespace redoguard {
namespace {

// Beyond this, values are not returned and leave a gap.
constexpr size_t kMaxTakenRangeCount = 1024;

void check_reservation_result(const CommitResult& result) {
  if (result.outcome == CommitOutcome::kCommitted) return;
  if (has_status(result, ProgramStatus::kAborted)) {
    const auto failure = decode_service_output<StatementFailure>(result.output);
    throw sql::SqlError(failure.code, failure.message);
  }
  // After an unknown outcome the values stay unused, so the statement itself has had no effect.
  const std::string_view code = result.outcome == CommitOutcome::kNotPrimary ? sqlstate::kReadOnlyTransaction
                                : result.outcome == CommitOutcome::kDamaged  ? sqlstate::kDataCorrupted
                                                                             : sqlstate::kCannotConnectNow;
  sql::throw_error(code, "could not reserve values of a sequence: {}", result.output);
}

}  // namespace

int64_t SessionSequences::take_next_value(uint64_t sequence_id, ByteSpan sequence) {
  return take_checked_value(sequence_id, sequence, [] {});
}

int64_t SessionSequences::take_checked_value(uint64_t sequence_id, ByteSpan sequence,
                                             absl::FunctionRef<void()> check_value) {
  const std::optional<TakenValue> returned = take_returned_value(sequence_id, sequence);
  const TakenValue taken = returned ? *returned : allocate_value(sequence_id, sequence);
  check_value();
  record_value(sequence_id, taken);
  return taken.value;
}

std::optional<BorrowedValue> SessionSequences::borrow_value(uint64_t sequence_id, ByteSpan sequence,
                                                            bool is_required) {
  if (const std::optional<TakenValue> taken = take_returned_value(sequence_id, sequence))
    return BorrowedValue{taken->value, true};
  SequenceAllocator& allocator = *context_.environment.sequence_allocator;
  const uint64_t generation = context_.identity.access.generation;
  if (const std::optional<TakenValue> taken = allocator.take_value(sequence_id, sequence, generation))
    return BorrowedValue{taken->value};
  if (!is_required && !allocator.is_busy(sequence_id, sequence)) return std::nullopt;
  return BorrowedValue{allocate_value(sequence_id, sequence).value};
}

void SessionSequences::return_unused_value(uint64_t sequence_id, ByteSpan sequence, BorrowedValue value) {
  if (value.is_from_rewind)
    return returned_values_.push_back({{sequence_id, value.value, 1, 1}, std::hash<ByteSpan>()(sequence)});
  context_.environment.sequence_allocator->return_value(sequence_id, sequence,
                                                        context_.identity.access.generation, value.value);
}

void SessionSequences::record_used_value(uint64_t sequence_id, ByteSpan sequence, int64_t value) {
  record_value(sequence_id, {value, std::hash<ByteSpan>()(sequence)});
}

void SessionSequences::record_restart(const sql::SequenceRestart& restart) {
  restarts_.push_back({restart, savepoint_number_});
  if (!restart.is_used) return;
  current_values_[restart.id] = restart.value;
  if (last_id_ == restart.previous_id) last_id_ = restart.id;
}

std::vector<sql::SequenceRestart> SessionSequences::take_rolled_back_restarts(uint64_t savepoint_number) {
  // Consecutive restarts of one sequence have the effect of the last on the numbering before the first.
  std::map<uint64_t, sql::SequenceRestart> restarts;  // By `previous_id`.
  for (; !restarts_.empty() && restarts_.back().savepoint_number >= savepoint_number; restarts_.pop_back()) {
    sql::SequenceRestart& restart = restarts_.back().restart;
    if (const auto later = restarts.extract(restart.id)) {
      restart.value = later.mapped().value;
      restart.is_used = later.mapped().is_used;
    } else if (const std::optional<int64_t> value = find_current_value(restart.id)) {
      restart.value = *value;
      restart.is_used = true;
    }
    if (restart.is_used) current_values_[restart.previous_id] = restart.value;
    if (last_id_ == restart.id) last_id_ = restart.previous_id;
    restarts.emplace(restart.previous_id, restart);
  }
  std::vector<sql::SequenceRestart> result;
  result.reserve(restarts.size());
  for (auto& entry : restarts) result.push_back(std::move(entry.second));
  return result;
}

void SessionSequences::skip_rolled_back_values(uint64_t savepoint_number) {
  for (const sql::SequenceRestart& restart : take_rolled_back_restarts(savepoint_number)) {
    if (const auto error = capture_statement_error([&] { skip_values(restart, savepoint_number != 0); }))
      context_.append_warning(error->code,
                              fmt::format("the rollback may have undone setval: {}", error->what()));
  }
}

void SessionSequences::abandon_transaction() {
  if (restarts_.empty() || !context_.refresh_access()) return;
  for (const sql::SequenceRestart& restart : take_rolled_back_restarts(0)) {
    context_.environment.engine.submit_commit(
        build_skip_request(restart, false),
        [allocator = context_.environment.sequence_allocator,
         id = restart.previous_id](const CommitResult& /*result*/) { allocator->discard_values(id); });
  }
}

CommitRequest SessionSequences::build_skip_request(const sql::SequenceRestart& restart,
                                                   bool may_be_uncommitted) const {
  return build_sequence_request({.sequence = restart.previous_sequence,
                                 .may_be_uncommitted = may_be_uncommitted,
                                 .branch = context_.branch,
                                 .skipped_value = restart.value,
                                 .is_skipped_value_used = restart.is_used});
}

void SessionSequences::skip_values(const sql::SequenceRestart& restart, bool may_be_uncommitted) {
  const CommitRequest request = build_skip_request(restart, may_be_uncommitted);
  const auto result = context_.await_cancellable<CommitResult>(
      [&](auto callback) { context_.environment.engine.submit_commit(request, std::move(callback)); });
  context_.environment.sequence_allocator->discard_values(restart.previous_id);
  if (!has_status(result, ProgramStatus::kCompleted)) check_reservation_result(result);
}

void SessionSequences::correct_current_value(uint64_t sequence_id, std::optional<int64_t> value) {
  current_values_[sequence_id] = value;
}

// An outdated plan may have taken a value under a definition that ALTER SEQUENCE has replaced.
std::optional<SessionSequences::TakenValue> SessionSequences::take_returned_value(uint64_t sequence_id,
                                                                                  ByteSpan sequence) {
  if (returned_values_.empty()) return std::nullopt;
  const size_t sequence_hash = std::hash<ByteSpan>()(sequence);
  const auto returned =
      std::find_if(returned_values_.rbegin(), returned_values_.rend(), [&](const TakenRange& range) {
        return range.values.sequence_id == sequence_id && range.sequence_hash == sequence_hash;
      });
  if (returned == returned_values_.rend()) return std::nullopt;
  const int64_t value = returned->values.take_value();
  if (returned->values.count == 0) returned_values_.erase(std::next(returned).base());
  return TakenValue{value, sequence_hash};
}

SessionSequences::TakenValue SessionSequences::allocate_value(uint64_t sequence_id, ByteSpan sequence) {
  SequenceAllocator& allocator = *context_.environment.sequence_allocator;
  const uint64_t generation = context_.identity.access.generation;
  while (true) {
    if (const std::optional<TakenValue> taken = allocator.take_value(sequence_id, sequence, generation))
      return *taken;
    check_reservation_result(context_.await_cancellable<CommitResult>([&](auto callback) {
      allocator.reserve_values(context_.environment.engine, sequence_id, sequence, has_schema_change(),
                               generation, std::move(callback));
    }));
  }
}

void SessionSequences::record_value(uint64_t sequence_id, TakenValue value) {
  extend_history(sequence_id, value);
  current_values_[sequence_id] = value.value;
  last_id_ = sequence_id;
}

void SessionSequences::extend_history(uint64_t sequence_id, TakenValue value) {
  const sql::SequenceRange taken{sequence_id, value.value, 0, 1};
  for (size_t index = history_.size(); index-- > position_;) {
    TakenRange& range = history_[index];
    if (range.values.sequence_id != sequence_id) continue;
    if ((range.sequence_hash == value.sequence_hash && range.values.extend_range(taken)) ||
        history_.size() >= kMaxTakenRangeCount)
      return;
    break;
  }
  history_.push_back({taken, value.sequence_hash, find_current_value(sequence_id), last_id_});
}

std::optional<int64_t> SessionSequences::find_current_value(uint64_t sequence_id) {
  const auto found = current_values_.find(sequence_id == 0 ? last_id_ : sequence_id);
  return found == current_values_.end() ? std::nullopt : found->second;
}

void SessionSequences::return_values(size_t position) {
  for (; history_.size() > position; history_.pop_back()) {
    const TakenRange& taken = history_.back();
    current_values_[taken.values.sequence_id] = taken.previous_value;
    last_id_ = taken.previous_last_id;
    returned_values_.push_back(taken);
  }
  position_ = history_.size();
}

void SessionSequences::release_returned_values() {
  for (const TakenRange& range : std::exchange(returned_values_, {})) {
    context_.environment.sequence_allocator->return_range(range.values, range.sequence_hash,
                                                          context_.identity.access.generation);
  }
}

void SessionSequences::end_round() {
  history_.clear();
  position_ = 0;
  // Another session may have taken later values by now, or have changed the sequence.
  returned_values_.clear();
}

void SessionSequences::forget_current_values() { current_values_.clear(); }

}  // namespace redoguard
