#include "query/program/writer_calls.h"

#include <algorithm>

namespace redoguard {

std::optional<CallReport> take_call_report(Bytes& output) {
  if (output.size() < sizeof(uint32_t)) return std::nullopt;
  const size_t end_offset = output.size() - sizeof(uint32_t);
  const auto size = load_unaligned<uint32_t>(output.data() + end_offset);
  if (size > end_offset) return std::nullopt;
  Result<CallReport> report = decode_value<CallReport>(ByteSpan(output).substr(end_offset - size, size));
  if (!report) return std::nullopt;
  output.resize(end_offset - size);
  return std::move(*report);
}

void CallServer::start_run(ByteSpan encoded_request) {
  missing_sequence_.reset();
  report_.partial_uses.clear();
  report_.restarts.clear();
  if (!std::exchange(has_request_, !encoded_request.empty()) && !has_request_) return;
  request_ =
      has_request_ ? decode_value<CallRequest>(encoded_request).value_or(CallRequest()) : CallRequest();
  report_.used_value_counts.assign(request_.sequences.size(), 0);
  report_.last_sequence_index = 0;
  report_.rows.clear();
}

const RunContext& CallServer::start_statement(uint32_t statement_index, const RunContext& run) {
  statement_index_ = statement_index;
  may_use_values_ = statement_index >= request_.first_statement_index;
  run_control_ = &run.control;
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter): `run` outlives the statement.
  if (statement_index != request_.traced_statement_index) return run;
  next_observer_ = run.row_observer;
  traced_run_.emplace(run).row_observer = this;
  return *traced_run_;
}

void CallServer::append_report(Bytes& output) const {
  if (!has_request_) return;
  const size_t offset = output.size();
  Encoder(output).write_value(report_);
  Encoder(output).write_value(static_cast<uint32_t>(output.size() - offset));
}

bool CallServer::has_used_value(uint64_t sequence_id) const {
  for (size_t index = 0; index < request_.sequences.size(); ++index) {
    if ((sequence_id == 0 || sequence_id == request_.sequences[index].id) &&
        report_.used_value_counts[index] > 0)
      return true;
  }
  return false;
}

int64_t CallServer::take_next_value(uint64_t sequence_id, ByteSpan sequence) {
  for (size_t index = 0; may_use_values_ && index < request_.sequences.size(); ++index) {
    const OfferedSequence& offered = request_.sequences[index];
    uint32_t& used_count = report_.used_value_counts[index];
    if (offered.id != sequence_id || offered.definition != sequence ||
        used_count == offered.values.size() / sizeof(int64_t))
      continue;
    ++used_count;
    report_.last_sequence_index = index;
    return get_last_value(index);
  }
  missing_sequence_ = {sequence_id, Bytes(sequence), run_control_->is_sliced()};
  throw StatementStopped{ProgramStatus::kNeedsSession};
}

// No statement after the first that may use the offered values has any others, so these are the latest.
std::optional<int64_t> CallServer::find_current_value(uint64_t sequence_id) {
  for (size_t index = 0; may_use_values_ && index < request_.sequences.size(); ++index) {
    const bool is_match =
        sequence_id == 0 ? index == report_.last_sequence_index : sequence_id == request_.sequences[index].id;
    if (is_match && report_.used_value_counts[index] > 0) return get_last_value(index);
  }
  throw StatementStopped{ProgramStatus::kNeedsSession};
}

uint64_t CallServer::get_last_sequence_id() {
  if (!may_use_values_ || !has_used_value(0)) throw StatementStopped{ProgramStatus::kNeedsSession};
  return request_.sequences[report_.last_sequence_index].id;
}

int64_t CallServer::get_last_value(size_t sequence_index) const {
  return load_unaligned<int64_t>(request_.sequences[sequence_index].values.data() +
                                 (report_.used_value_counts[sequence_index] - 1) * sizeof(int64_t));
}

void CallServer::record_row_access(uint64_t tree_stamp, ByteSpan key) {
  if (next_observer_ != nullptr) next_observer_->record_row_access(tree_stamp, key);
  const uint64_t placement_stamp = placement_stamps_.get_stamp(tree_stamp);
  if (tree_stamp != kCatalogTree.stamp && report_.rows.size() < kMaxTracedTreeCount &&
      std::ranges::count(report_.rows, placement_stamp, &TracedRow::tree_stamp) == 0)
    report_.rows.push_back({placement_stamp, Bytes(key.substr(0, sizeof(KeyPosition::key_prefix)))});
}

void CallServer::record_scanned_row(uint64_t tree_stamp, ByteSpan key) {
  if (next_observer_ != nullptr) next_observer_->record_scanned_row(tree_stamp, key);
}

}  // namespace redoguard
