#include "query/session/gap_stream.h"

namespace redoguard {

GapStream::GapStream(std::span<const OutputGap> gaps, Decoder& digests, ProgramBuilder& program,
                     SessionContext& context)
    : gaps_(gaps), program_(program), context_(context), responses_(std::exchange(context.output, {})) {
  for (const OutputGap& gap : gaps) {
    const StatementResult result = read_statement_result(digests);
    LoggedStatement& logged = program.get_statement(gap.statement_index);
    logged.action = StatementAction::kVerify;
    logged.digest = result.messages;
    row_counts_.push_back(result.row_count);
  }
  copy_responses(gaps.front().output_offset);
}

void GapStream::finish_output() {
  close_gap();
  copy_responses(responses_.size());
}

void GapStream::start_statement(size_t statement_index) {
  close_gap();
  is_gap_open_ = gap_index_ < gaps_.size() && gaps_[gap_index_].statement_index == statement_index;
  if (is_gap_open_) copy_responses(gaps_[gap_index_].output_offset);
}

// The reply to the program has already waited for the protection of these rows.
void GapStream::write_messages(ByteSpan messages) {
  if (is_gap_open_ && !gaps_[gap_index_].hides_notices) context_.output.append(messages);
  if (context_.output.size() >= SessionContext::kFlushThreshold) context_.flush_output();
  row_memory_.set_size(0);
}

void GapStream::close_gap() {
  if (!std::exchange(is_gap_open_, false)) return;
  append_result_end(gaps_[gap_index_], program_.get_statements()[gaps_[gap_index_].statement_index],
                    row_counts_[gap_index_], context_.output);
  ++gap_index_;
}

void GapStream::copy_responses(size_t end_offset) {
  context_.output.append(responses_, copied_size_, end_offset - copied_size_);
  copied_size_ = end_offset;
}

}  // namespace redoguard
