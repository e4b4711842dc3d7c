#pragma once

#include <absl/container/inlined_vector.h>

#include "query/sql/functions/sequence_source.h"

namespace redoguard {

// The answers that one statement has had from sequences, in their order for each sequence.
using SequenceValues = std::vector<sql::SequenceRange>;

[[nodiscard]] inline ByteSpan get_sequence_bytes(const SequenceValues& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(sql::SequenceRange)};
}
// The inverse. It omits an incomplete or empty range.
[[nodiscard]] SequenceValues decode_sequence_values(ByteSpan bytes);

// Serves one execution of a statement. It repeats the answers in `values`, and then appends those of
// `supplier`. Without a supplier it throws 0A000 instead.
class StatementSequences final : public sql::SequenceSource {
 public:
  StatementSequences(SequenceValues& values, sql::SequenceSource* supplier);

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;
  // For another execution of the statement, which gets the same answers.
  void restart_answers() {
    cursors_.clear();
    answer_count_ = 0;
  }
  // Whether the execution has not used all of `values`.
  [[nodiscard]] bool has_remaining_values() const { return answer_count_ < value_count_; }

 private:
  struct Cursor {
    uint64_t key = 0;
    size_t range_index = 0;  // Of the last range with `key` that it has used, if `used_count` is not 0.
    uint64_t used_count = 0;
  };

  // Returns a range of one value.
  template <typename Supply>
  sql::SequenceRange take_answer(uint64_t key, const Supply& supply_answer);

  SequenceValues& values_;
  sql::SequenceSource* supplier_;
  absl::InlinedVector<Cursor, 2> cursors_;
  uint64_t value_count_ = 0;
  uint64_t answer_count_ = 0;
};

}  // namespace redoguard
