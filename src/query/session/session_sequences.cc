#include "query/session/session_sequences.h"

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
  const std::optional<int64_t> returned = take_returned_value(sequence_id);
  const int64_t value = returned ? *returned : allocate_value(sequence_id, sequence);
  record_used_value(sequence_id, value);
  return value;
}

std::optional<BorrowedValue> SessionSequences::borrow_value(uint64_t sequence_id, ByteSpan sequence,
                                                            bool is_required) {
  if (const std::optional<int64_t> value = take_returned_value(sequence_id))
    return BorrowedValue{*value, true};
  SequenceAllocator& allocator = *context_.environment.sequence_allocator;
  const uint64_t generation = context_.identity.access.generation;
  if (const std::optional<int64_t> value = allocator.take_value(sequence_id, sequence, generation))
    return BorrowedValue{*value};
  if (!is_required && !allocator.is_busy(sequence_id, sequence)) return std::nullopt;
  return BorrowedValue{allocate_value(sequence_id, sequence)};
}

void SessionSequences::return_unused_value(uint64_t sequence_id, ByteSpan sequence, BorrowedValue value) {
  if (value.is_from_rewind) return returned_values_.push_back({sequence_id, value.value, 1, 1});
  context_.environment.sequence_allocator->return_value(sequence_id, sequence,
                                                        context_.identity.access.generation, value.value);
}

void SessionSequences::record_used_value(uint64_t sequence_id, int64_t value) {
  record_value(sequence_id, value);
  current_values_[sequence_id] = value;
  current_values_[0] = value;
}

std::optional<int64_t> SessionSequences::take_returned_value(uint64_t sequence_id) {
  const auto returned = std::find_if(
      returned_values_.rbegin(), returned_values_.rend(),
      [sequence_id](const sql::SequenceRange& range) { return range.sequence_id == sequence_id; });
  if (returned == returned_values_.rend()) return std::nullopt;
  const int64_t value = returned->take_value();
  if (returned->count == 0) returned_values_.erase(std::next(returned).base());
  return value;
}

int64_t SessionSequences::allocate_value(uint64_t sequence_id, ByteSpan sequence) {
  SequenceAllocator& allocator = *context_.environment.sequence_allocator;
  const uint64_t generation = context_.identity.access.generation;
  while (true) {
    if (const std::optional<int64_t> value = allocator.take_value(sequence_id, sequence, generation))
      return *value;
    check_reservation_result(context_.await_cancellable<CommitResult>([&](auto callback) {
      allocator.reserve_values(context_.environment.engine, sequence_id, sequence, generation,
                               std::move(callback));
    }));
  }
}

void SessionSequences::record_value(uint64_t sequence_id, int64_t value) {
  const sql::SequenceRange taken{sequence_id, value, 0, 1};
  for (size_t index = history_.size(); index-- > position_;) {
    if (history_[index].values.sequence_id != sequence_id) continue;
    if (history_[index].values.extend_range(taken) || history_.size() >= kMaxTakenRangeCount) return;
    break;
  }
  history_.push_back({taken, find_current_value(sequence_id), find_current_value(0)});
}

std::optional<int64_t> SessionSequences::find_current_value(uint64_t sequence_id) {
  const auto found = current_values_.find(sequence_id);
  return found == current_values_.end() ? std::nullopt : found->second;
}

void SessionSequences::return_values(size_t position) {
  for (; history_.size() > position; history_.pop_back()) {
    const TakenRange& taken = history_.back();
    current_values_[taken.values.sequence_id] = taken.previous_value;
    current_values_[0] = taken.previous_last_value;
    returned_values_.push_back(taken.values);
  }
  position_ = history_.size();
}

void SessionSequences::end_round() {
  history_.clear();
  position_ = 0;
  // Another session may have taken later values by now, or have changed the sequence.
  returned_values_.clear();
}

void SessionSequences::forget_current_values() { current_values_.clear(); }

}  // namespace redoguard
