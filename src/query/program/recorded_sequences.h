#pragma once

#include "query/program/statement_sequences.h"
#include "query/program/writer_calls.h"

namespace redoguard {

// Repeats the sequence values that the session has taken for one statement. If the statement needs more, it
// and all later ones take their values of that sequence from `offer`, so that they still ascend.
class RecordedSequences final : public sql::SequenceSource {
 public:
  RecordedSequences(ByteSpan encoded_values, CallServer& offer)
      : values_(decode_sequence_values(encoded_values)), offer_(offer) {}
  RecordedSequences(const RecordedSequences&) = delete;
  RecordedSequences& operator=(const RecordedSequences&) = delete;

  int64_t take_next_value(uint64_t sequence_id, ByteSpan sequence) override;
  std::optional<int64_t> find_current_value(uint64_t sequence_id) override;
  uint64_t get_last_sequence_id() override;
  void record_restart(const sql::SequenceRestart& restart) override { offer_.record_restart(restart); }
  // Tells `offer` which values remain. Call it if the statement has run to its end.
  void report_unused_values();

 private:
  SequenceValues values_;
  CallServer& offer_;
  StatementSequences answers_{values_, &offer_};
  std::optional<int64_t> last_value_;
  uint64_t last_id_ = 0;  // The sequence of `last_value_`.
};

}  // namespace redoguard
