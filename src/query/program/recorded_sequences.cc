#include "query/program/recorded_sequences.h"

#include <algorithm>

namespace redoguard {

int64_t RecordedSequences::take_next_value(uint64_t sequence_id, ByteSpan sequence) {
  last_value_ = offer_.has_used_value(sequence_id) ? offer_.take_next_value(sequence_id, sequence)
                                                   : answers_.take_next_value(sequence_id, sequence);
  last_id_ = sequence_id;
  return *last_value_;
}

std::optional<int64_t> RecordedSequences::find_current_value(uint64_t sequence_id) {
  if (sequence_id == 0 && last_value_) return last_value_;
  if (!offer_.has_used_value(sequence_id)) return answers_.find_current_value(sequence_id);
  // An earlier statement may have taken a recorded value of another sequence last.
  if (sequence_id == 0) throw StatementStopped{ProgramStatus::kNeedsSession};
  return offer_.find_current_value(sequence_id);
}

uint64_t RecordedSequences::get_last_sequence_id() {
  return last_value_ ? last_id_ : answers_.get_last_sequence_id();
}

void RecordedSequences::report_unused_values() {
  if (!answers_.has_remaining_values()) return;
  absl::InlinedVector<uint64_t, 2> visited_ids;
  for (const sql::SequenceRange& range : values_) {
    const uint64_t id = range.sequence_id;
    if (is_current_value(range) || std::ranges::count(visited_ids, id) > 0) continue;
    visited_ids.push_back(id);
    const uint64_t used_count = answers_.get_taken_count(id);
    if (used_count < count_taken_values(values_, id) && !offer_.has_used_value(id))
      offer_.record_partial_use(id, used_count);
  }
}

}  // namespace redoguard
