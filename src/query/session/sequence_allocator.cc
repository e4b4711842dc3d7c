#include "query/session/sequence_allocator.h"

#include "query/program/service_program.h"
#include "query/sql/types/record_codec.h"

namespace redoguard {
namespace {

// A sequence that is used less often than this gets one value per reservation, so its values ascend across
// all instances without gaps. A busier one gets about one reservation in this time.
constexpr Duration kTargetBlockDuration = 250ms;
constexpr uint64_t kMaxBlockValueCount = uint64_t{1} << 20;
// Dropped sequences would otherwise remain forever.
constexpr size_t kMaxSequenceBlockCount = 16'384;

uint64_t choose_value_count(uint64_t previous_count, Duration previous_duration) {
  const double factor = std::min(
      4.0, std::chrono::duration<double>(kTargetBlockDuration) / std::max<Duration>(previous_duration, 1us));
  return std::clamp<uint64_t>(static_cast<uint64_t>(static_cast<double>(previous_count) * factor), 1,
                              kMaxBlockValueCount);
}

CommitResult make_role_change_result() {
  return {CommitOutcome::kUnavailable, {}, "the role of the site is changing"};
}

}  // namespace

std::optional<SequenceAllocator::TakenValue> SequenceAllocator::take_value(uint64_t sequence_id,
                                                                           ByteSpan sequence,
                                                                           uint64_t generation) {
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(sequence_id);
  if (found == blocks_.end() || !found->second.has_values(sequence, generation)) return std::nullopt;
  return TakenValue{found->second.values.take_value(), found->second.sequence_hash};
}

void SequenceAllocator::return_value(uint64_t sequence_id, ByteSpan sequence, uint64_t generation,
                                     int64_t value) {
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(sequence_id);
  if (found != blocks_.end() && found->second.serves_definition(sequence))
    found->second.prepend_range({sequence_id, value, 0, 1}, generation);
}

void SequenceAllocator::return_range(const sql::SequenceRange& range, size_t sequence_hash,
                                     uint64_t generation) {
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(range.sequence_id);
  if (found != blocks_.end() && found->second.sequence_hash == sequence_hash)
    found->second.prepend_range(range, generation);
}

void SequenceAllocator::Block::prepend_range(const sql::SequenceRange& range, uint64_t session_generation) {
  const sql::SequenceRange joined{values.sequence_id, range.first_value, values.increment,
                                  range.count + values.count};
  if (reserved_count != 0 && generation == session_generation &&
      (range.count == 1 || range.increment == values.increment) &&
      joined.get_value(range.count) == values.first_value)
    values = joined;
}

void SequenceAllocator::discard_values(uint64_t sequence_id) {
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(sequence_id);
  if (found != blocks_.end()) found->second.values.count = found->second.reserved_count = 0;
}

bool SequenceAllocator::is_busy(uint64_t sequence_id, ByteSpan sequence) {
  constexpr uint64_t kMinBusyValueCount = 16;
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(sequence_id);
  return found != blocks_.end() && found->second.serves_definition(sequence) &&
         (!found->second.waiters.empty() || found->second.reserved_count >= kMinBusyValueCount);
}

uint64_t SequenceAllocator::get_unconfirmed_reservation_id(uint64_t sequence_id) {
  const std::lock_guard lock(mutex_);
  const auto found = blocks_.find(sequence_id);
  return found != blocks_.end() ? found->second.unconfirmed_reservation_id : 0;
}

void SequenceAllocator::reserve_values(Engine& engine, uint64_t sequence_id, ByteSpan sequence,
                                       bool may_be_uncommitted, uint64_t generation,
                                       std::function<void(CommitResult)> callback) {
  const auto cache_size =
      static_cast<uint64_t>(sql::decode_record<sql::NamedSequence>(sequence).definition.cache_size);
  const std::optional<HistoryBranch> branch = engine.get_access().branch;
  if (!branch) return callback(make_role_change_result());
  std::unique_lock lock(mutex_);
  if (blocks_.size() >= kMaxSequenceBlockCount)
    absl::erase_if(blocks_, [](const auto& entry) { return entry.second.waiters.empty(); });
  Block& block = blocks_[sequence_id];
  if (block.has_values(sequence, generation)) {
    lock.unlock();
    return callback({CommitOutcome::kCommitted});
  }
  block.waiters.push_back(std::move(callback));
  if (block.waiters.size() > 1) return;
  const TimePoint now = TimePoint::clock::now();
  const uint64_t count =
      std::max(cache_size, choose_value_count(block.reserved_count, now - block.reservation_time));
  block.generation = generation;
  block.values = {};
  block.reserved_count = 0;
  block.reservation_time = now;
  if (!block.serves_definition(sequence)) block.sequence = block.outdated_sequence = sequence;
  lock.unlock();
  engine.submit_commit(
      build_sequence_request({sequence, may_be_uncommitted, count, *branch}),
      [self = shared_from_this(), &engine, sequence_id, sequence = Bytes(sequence),
       branch](const CommitResult& result) {
        // After a promotion, the request may have taken values that lost commits had used.
        const bool is_stale =
            result.outcome == CommitOutcome::kCommitted && engine.get_access().branch != branch;
        self->finish_reservation(sequence_id, sequence, is_stale ? make_role_change_result() : result);
      });
}

void SequenceAllocator::finish_reservation(uint64_t sequence_id, ByteSpan requested_sequence,
                                           const CommitResult& result) {
  std::unique_lock lock(mutex_);
  Block& block = blocks_[sequence_id];
  if (result.outcome == CommitOutcome::kCommitted) {
    auto reservation = decode_service_output<sql::SequenceReservation>(result.output);
    if (reservation.sequence != requested_sequence || reservation.sequence != block.sequence)
      block.outdated_sequence = requested_sequence;
    block.sequence = std::move(reservation.sequence);
    block.sequence_hash = std::hash<ByteSpan>()(block.sequence);
    block.values = reservation.values;
    block.unconfirmed_reservation_id = reservation.lacks_definition ? ++unconfirmed_reservation_count_ : 0;
  }
  block.reserved_count = block.values.count;
  const std::vector<std::function<void(CommitResult)>> waiters = std::exchange(block.waiters, {});
  lock.unlock();
  // An error of the definition concerns only the session that has sent it. The others ask again.
  const bool is_definition_error = has_status(result, ProgramStatus::kAborted);
  for (size_t index = 0; index < waiters.size(); ++index)
    waiters[index](index > 0 && is_definition_error ? CommitResult{CommitOutcome::kCommitted} : result);
}

}  // namespace redoguard
