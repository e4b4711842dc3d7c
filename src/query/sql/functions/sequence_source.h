#pragma once

// How statements get the values of sequences; README.md has the protocol.

#include <utility>

#include "query/sql/functions/catalog_object.h"

namespace redoguard::sql {

// How a plan names a sequence. The plan may be outdated, or from a transaction that has not committed.
struct NamedSequence {
  SequenceDefinition definition;
  QualifiedName name;
};

// Equally spaced values of one sequence.
struct SequenceRange {
  // Removes the first value.
  [[nodiscard]] int64_t take_value() {
    --count;
    return std::exchange(first_value, get_value(1));
  }
  // Wraps around after the last value.
  [[nodiscard]] int64_t get_value(uint64_t index) const {
    return static_cast<int64_t>(static_cast<uint64_t>(first_value) +
                                index * static_cast<uint64_t>(increment));
  }
  // Appends the one value of `next` if it fits. A second value always does, and determines `increment`.
  [[nodiscard]] bool extend_range(const SequenceRange& next) {
    if (count == 1)
      increment =
          static_cast<int64_t>(static_cast<uint64_t>(next.first_value) - static_cast<uint64_t>(first_value));
    const bool fits = get_value(count) == next.first_value;
    count += fits ? 1 : 0;
    return fits;
  }

  uint64_t sequence_id = 0;
  int64_t first_value = 0;
  int64_t increment = 1;
  uint64_t count = 0;
};

// A call of setval has made `value` the last used or the next one of a sequence, and has replaced its
// identifier.
struct SequenceRestart {
  uint64_t previous_id = 0;
  uint64_t id = 0;
  int64_t value = 0;
  bool is_used = true;
  Bytes previous_sequence;  // An encoded NamedSequence.
};

// Methods may block and throw.
class SequenceSource {
 public:
  virtual ~SequenceSource() = default;
  // `sequence` is an encoded NamedSequence with this identifier.
  virtual int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) = 0;
  // The last value that the session has taken from that sequence, or with 0 from any.
  virtual std::optional<int64_t> find_current_value(uint64_t sequence_id) = 0;
  // The sequence of the last value from any. Requires that there is one.
  virtual uint64_t get_last_sequence_id() = 0;
  virtual void record_restart(const SequenceRestart& restart) = 0;
};

// A call of setval, which takes effect at the end of its statement.
struct SequenceAssignment {
  QualifiedName name;
  int64_t value = 0;
  bool is_used = true;
};

}  // namespace redoguard::sql
