#include "query/session/gap_stream.h"

#include <algorithm>

#include "query/session/errors.h"

namespace redoguard {

GapStream::GapStream(std::span<const ResponseSlot> gaps, Decoder& digests, ProgramBuilder& program,
                     SessionContext& context)
    : gaps_(gaps), program_(program), context_(context), responses_(std::exchange(context.output, {})) {
  for (const ResponseSlot& gap : gaps) {
    const StatementResult result = read_statement_result(digests);
    LoggedStatement& logged = program.get_statement(gap.statement_index);
    logged.action = StatementAction::kVerify;
    logged.digest = result.messages;
    program.set_lock_decisions(logged, result.lock_decisions);
    gap_order_.push_back(row_counts_.size());
    row_counts_.push_back(result.row_count);
  }
  std::ranges::sort(gap_order_, {},
                    [gaps](size_t index) { return std::pair(gaps[index].statement_index, index); });
  copy_responses(gaps.front().output_offset);
}

void GapStream::finish_pass() {
  close_gap();
  if (std::exchange(opened_gap_count_, 0) != gaps_.size())
    sql::throw_error(sqlstate::kInternalError, "a pass skipped a result: gap_count={}", gaps_.size());
  if (is_complete()) copy_responses(responses_.size());
}

void GapStream::start_statement(size_t statement_index) {
  close_gap();
  if (!has_unopened_gap(statement_index)) return;
  const size_t gap_index = open_gap_index_.emplace(gap_order_[opened_gap_count_++]);
  written_row_count_ = 0;
  if (gap_index == filled_gap_count_) {
    copy_responses(gaps_[gap_index].output_offset);
  } else if (gap_index > filled_gap_count_) {
    // An earlier pass may have left the same rows.
    buffered_size_ -= std::exchange(buffers_[gap_index], {}).size();
  }
}

void GapStream::reserve_row(size_t row_size) {
  evict_buffers(row_size);
  memory_.set_size(buffered_size_ + row_size);
}

// The reply to the program has already waited for the protection of these rows.
void GapStream::write_messages(ByteSpan messages) {
  // It is called once for each row, and once at the end of the statement.
  while (open_gap_index_ && written_row_count_ == row_counts_[*open_gap_index_] &&
         has_unopened_gap(gaps_[*open_gap_index_].statement_index))
    start_statement(gaps_[*open_gap_index_].statement_index);
  ++written_row_count_;
  if (open_gap_index_) {
    const ResponseSlot& gap = gaps_[*open_gap_index_];
    if (*open_gap_index_ == filled_gap_count_) {
      append_visible_messages(gap, messages, context_.output);
    } else if (const auto buffer = buffers_.find(*open_gap_index_); buffer != buffers_.end()) {
      const size_t old_size = buffer->second.size();
      append_visible_messages(gap, messages, buffer->second);
      buffered_size_ += buffer->second.size() - old_size;
    }
  }
  send_full_output();
}

bool GapStream::has_unopened_gap(size_t statement_index) const {
  return opened_gap_count_ < gaps_.size() &&
         gaps_[gap_order_[opened_gap_count_]].statement_index == statement_index;
}

void GapStream::close_gap() {
  if (std::exchange(open_gap_index_, std::nullopt) != filled_gap_count_) return;
  finish_first_unfilled_gap();
  while (buffers_.contains(filled_gap_count_)) {
    copy_responses(gaps_[filled_gap_count_].output_offset);
    context_.output.append(take_buffer(filled_gap_count_));
    finish_first_unfilled_gap();
    send_full_output();
  }
}

void GapStream::finish_first_unfilled_gap() {
  const ResponseSlot& gap = gaps_[filled_gap_count_];
  append_result_end(gap, program_.get_statements()[gap.statement_index], row_counts_[filled_gap_count_],
                    context_.output);
  ++filled_gap_count_;
}

Bytes GapStream::take_buffer(size_t gap_index) {
  Bytes buffer = std::move(buffers_.extract(gap_index).mapped());
  buffered_size_ -= buffer.size();
  return buffer;
}

void GapStream::evict_buffers(size_t additional_size) {
  const auto try_reserve_memory = [this](size_t size) {
    return size <= kMaxProgramOutputSize && memory_.try_set_size(size);
  };
  while (!try_reserve_memory(buffered_size_ + additional_size) && !buffers_.empty())
    std::ignore = take_buffer(buffers_.rbegin()->first);
}

void GapStream::send_full_output() {
  if (context_.output.size() >= SessionContext::kFlushThreshold) context_.flush_output();
  evict_buffers(0);
}

void GapStream::copy_responses(size_t end_offset) {
  context_.output.append(responses_, copied_size_, end_offset - copied_size_);
  copied_size_ = end_offset;
}

}  // namespace redoguard
