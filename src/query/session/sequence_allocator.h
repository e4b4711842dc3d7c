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
  // nullopt if no reserved value remains. `sequence` is an encoded sql::SequenceDefinition.
  [[nodiscard]] std::optional<int64_t> take_value(uint64_t sequence_id, ByteSpan sequence,
                                                  uint64_t generation);
  // Undoes the take_value of the unused `value`, unless a later value has been taken. It is then a gap.
  void return_value(uint64_t sequence_id, ByteSpan sequence, uint64_t generation, int64_t value);
  // Whether the values of another reservation would soon be used.
  [[nodiscard]] bool is_busy(uint64_t sequence_id, ByteSpan sequence);
  // Reserves values unless some remain. `callback` gets the result on any thread; other sessions may have
  // taken the values by then.
  void reserve_values(Engine& engine, uint64_t sequence_id, ByteSpan sequence, uint64_t generation,
                      std::function<void(CommitResult)> callback);

 private:
  struct Block {
    [[nodiscard]] bool has_values(ByteSpan definition, uint64_t session_generation) const {
      return values.count > 0 && generation == session_generation && sequence == definition;
    }

    Bytes sequence;           // The definition for which `values` were reserved.
    uint64_t generation = 0;  // See Engine::Access.
    sql::SequenceRange values;
    uint64_t reserved_count = 0;
    TimePoint reservation_time;
    std::vector<std::function<void(CommitResult)>> waiters;  // Not empty during a reservation.
  };

  void finish_reservation(uint64_t sequence_id, const CommitResult& result);

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Block> blocks_;
};

}  // namespace redoguard
