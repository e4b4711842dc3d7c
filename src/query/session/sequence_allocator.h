#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/protocol/engine.h"
#include "query/sql/functions/sequence_source.h"

namespace redoguard {

// The values that one instance has reserved. A reservation is a commit of its own, and its values are used
// only after it is protected, so a crash or a lossless failover leaves a gap but no duplicate. Thread-safe.
class SequenceAllocator : public std::enable_shared_from_this<SequenceAllocator> {
 public:
  struct TakenValue {
    int64_t value = 0;
    size_t sequence_hash =
        0;  // Of the definition to which it conforms, which may be newer than the requested one.
  };

  // nullopt if no reserved value remains. `sequence` is an encoded sql::NamedSequence.
  [[nodiscard]] std::optional<TakenValue> take_value(uint64_t sequence_id, ByteSpan sequence,
                                                     uint64_t generation);
  // Undoes the take_value of the unused `value`, unless a later value has been taken. It is then a gap.
  void return_value(uint64_t sequence_id, ByteSpan sequence, uint64_t generation, int64_t value);
  // The same for several values, which have `sequence_hash`.
  void return_range(const sql::SequenceRange& range, size_t sequence_hash, uint64_t generation);
  // Makes a gap of the remaining values.
  void discard_values(uint64_t sequence_id);
  // Whether the values of another reservation would soon be used.
  [[nodiscard]] bool is_busy(uint64_t sequence_id, ByteSpan sequence);
  // 0, unless the last reservation has found no committed definition. It is then unique to that reservation.
  [[nodiscard]] uint64_t get_unconfirmed_reservation_id(uint64_t sequence_id);
  // Reserves values unless some remain. `callback` gets the result on any thread; other sessions may have
  // taken the values by then. See sql::reserve_current_values for `may_be_uncommitted`.
  void reserve_values(Engine& engine, uint64_t sequence_id, ByteSpan sequence, bool may_be_uncommitted,
                      uint64_t generation, std::function<void(CommitResult)> callback);

 private:
  struct Block {
    [[nodiscard]] bool serves_definition(ByteSpan definition) const {
      return sequence == definition || outdated_sequence == definition;
    }
    [[nodiscard]] bool has_values(ByteSpan definition, uint64_t session_generation) const {
      return values.count > 0 && generation == session_generation && serves_definition(definition);
    }

    // Does nothing unless `range` directly precedes `values`.
    void prepend_range(const sql::SequenceRange& range, uint64_t session_generation);

    Bytes sequence;           // The definition for which `values` were reserved.
    Bytes outdated_sequence;  // The last one that the writer has replaced with `sequence`.
    size_t sequence_hash = 0;
    uint64_t generation = 0;  // See Engine::Access.
    sql::SequenceRange values;
    uint64_t reserved_count = 0;
    TimePoint reservation_time;
    uint64_t unconfirmed_reservation_id = 0;
    std::vector<std::function<void(CommitResult)>> waiters;  // Not empty during a reservation.
  };

  void finish_reservation(uint64_t sequence_id, ByteSpan requested_sequence, const CommitResult& result);

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Block> blocks_;
  uint64_t unconfirmed_reservation_count_ = 0;
};

}  // namespace redoguard
