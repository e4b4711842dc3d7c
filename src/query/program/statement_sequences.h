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

// The number of the values of nextval for one sequence.
[[nodiscard]] uint64_t count_taken_values(const SequenceValues& values, uint64_t sequence_id);
// The value of that sequence at `index`, which is below count_taken_values.
[[nodiscard]] int64_t get_taken_value(const SequenceValues& values, uint64_t sequence_id, uint64_t index);
// The identifier of a sequence is odd. The even keys stand for a current value, its presence, its sequence,
// or an error.
[[nodiscard]] inline bool is_current_value(const sql::SequenceRange& range) {
  return range.sequence_id % 2 == 0;
}

// Serves one execution of a statement. It repeats the answers in `values`, and then appends those of
// `supplier`. Without a supplier it throws 0A000 instead. A current value that the execution has taken itself
// is not recorded. The end of a sequence is, because a handler may have caught it.
class StatementSequences final : public sql::SequenceSource {
 public:
  StatementSequences(SequenceValues& values, sql::SequenceSource* supplier);

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;
  uint64_t get_last_sequence_id() override;
  void record_restart(const sql::SequenceRestart& restart) override {
    if (supplier_ != nullptr) supplier_->record_restart(restart);
  }
  // For another execution of the statement, which gets the same answers.
  void restart_answers() {
    cursors_.clear();
    answer_count_ = 0;
    last_value_.reset();
  }
  // Whether the execution has not used all of `values`.
  [[nodiscard]] bool has_remaining_values() const { return answer_count_ < value_count_; }
  // How often the execution has called nextval.
  [[nodiscard]] uint64_t get_taken_count(uint64_t sequence_id) const;

 private:
  struct Cursor {
    uint64_t key = 0;
    size_t range_index = 0;  // Of the last range with `key` that it has used, if `used_count` is not 0.
    uint64_t used_count = 0;
    uint64_t total_count = 0;  // Of all ranges.
  };

  // Returns a range of one value.
  template <typename Supply>
  sql::SequenceRange take_answer(uint64_t key, const Supply& supply_answer);

  SequenceValues& values_;
  sql::SequenceSource* supplier_;
  absl::InlinedVector<Cursor, 2> cursors_;
  uint64_t value_count_ = 0;
  uint64_t answer_count_ = 0;
  bool has_failure_ = false;
  std::optional<int64_t> last_value_;  // Of nextval.
  uint64_t last_id_ = 0;               // The sequence of `last_value_`.
};

}  // namespace redoguard
